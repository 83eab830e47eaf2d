package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 6600: a killed instance holds its lock until its last thread has exited.
func TestLockCatalogWaitsForAnExitingInstance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "settings")
		openCluster := func() *localCluster {
			file, err := os.Create(path)
			require.NoError(t, err)
			return &localCluster{file: file}
		}
		instance, restorer := openCluster(), openCluster()
		defer restorer.close()
		require.NoError(t, instance.lockCatalog(syscall.LOCK_SH))
		require.ErrorContains(t, restorer.lockCatalog(syscall.LOCK_EX), "stop it first")
		time.AfterFunc(time.Second, instance.close)
		require.NoError(t, restorer.lockCatalog(syscall.LOCK_EX))
	})
}
