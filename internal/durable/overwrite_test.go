package durable

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOverwriteFileIsDurableAndNeverCreatesOrResizes(t *testing.T) {
	fs := vfs.NewCrashableMem()
	require.ErrorIs(t, OverwriteFile(fs, "/file", []byte("new")), os.ErrNotExist)
	require.NoError(t, WriteFile(fs, "/file", []byte("old")))
	require.NoError(t, OverwriteFile(fs, "/file", []byte("new")))
	require.ErrorIs(t, OverwriteFile(fs, "/file", []byte("longer")), ErrSizeMismatch)
	content, err := ReadFile(fs.CrashClone(vfs.CrashCloneCfg{}), "/file")
	require.NoError(t, err)
	require.Equal(t, "new", string(content))
}
