package durable

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOverwriteFileIsDurableAndNeverCreatesOrShrinks(t *testing.T) {
	fs := vfs.NewCrashableMem()
	require.ErrorIs(t, OverwriteFile(fs, "/file", []byte("new")), os.ErrNotExist)
	require.NoError(t, WriteFile(fs, "/file", []byte("o")))
	require.NoError(t, OverwriteFile(fs, "/file", []byte("new")))
	require.ErrorContains(t, OverwriteFile(fs, "/file", []byte("x")), "expected at most 1")
	content, err := ReadFile(fs.CrashClone(vfs.CrashCloneCfg{}), "/file")
	require.NoError(t, err)
	require.Equal(t, "new", string(content))
}
