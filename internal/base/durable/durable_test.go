package durable_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
)

func TestReplacedFileSurvivesPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	require.NoError(t, durable.CreateDirectory(fs, "/a/b"))
	require.NoError(t, durable.WriteFile(fs, "/a/b/file", []byte("first")))
	require.NoError(t, durable.WriteFile(fs, "/a/b/file", []byte("second")))

	content, err := durable.ReadFile(fs.CrashClone(vfs.CrashCloneCfg{}), "/a/b/file")
	require.NoError(t, err)
	require.Equal(t, "second", string(content))
}
