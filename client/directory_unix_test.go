//go:build unix

package client_test

import (
	"context"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

func TestPutFilesRefusesAFileThatWasReplacedWithAFIFO(t *testing.T) {
	createFiles(t, "tree/a", "tree/b")
	files, _ := client.ListFiles("tree")
	require.NoError(t, os.Remove("tree/a"))
	require.NoError(t, syscall.Mkfifo("tree/a", 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	files = slices.Collect(startFakeGateway(t).newClient(t).PutFiles(ctx, files, 1))
	require.Len(t, files, 2)
	require.ErrorContains(t, files[0].Err, "names another file")
	require.NoError(t, files[1].Err)
}
