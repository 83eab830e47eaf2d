package daemon

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/node/disk"
)

func TestGuardAcceptsAWipedDirectoryAndRefusesAReplacedOne(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	path := filepath.Join(directory, "file")
	require.NoError(t, os.Mkdir(directory, 0o700))
	guard, err := newDirectoryGuard(directory, "n0")
	require.NoError(t, err)
	defer guard.closeDirectory()
	guarded := disk.GuardedFS{FS: vfs.Default, Check: guard.checkDirectory}

	require.NoError(t, os.Remove(directory))
	require.NoError(t, guarded.MkdirAll(directory, 0o700))
	require.NoError(t, durable.WriteFile(guarded, path, nil))

	require.NoError(t, os.Rename(directory, directory+".hidden"))
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	for _, err := range []error{
		durable.CreateEmptyFile(guarded, path), guarded.Remove(path), guarded.RemoveAll(directory),
		guarded.Rename(path, path+".new"), guard.watchDirectory(t.Context()),
	} {
		require.ErrorIs(t, err, syscall.ESTALE)
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}

func TestGuardDoesNotRecreateADirectoryThatWasDetached(t *testing.T) {
	mountPoint := filepath.Join(t.TempDir(), "mount")
	directory := filepath.Join(mountPoint, "data")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	guard, err := newDirectoryGuard(directory, "n0")
	require.NoError(t, err)
	defer guard.closeDirectory()

	require.NoError(t, os.Rename(mountPoint, mountPoint+".detached"))
	require.ErrorIs(t, disk.GuardedFS{FS: vfs.Default, Check: guard.checkDirectory}.MkdirAll(directory, 0o700), syscall.ESTALE)
	require.NoDirExists(t, directory)
}
