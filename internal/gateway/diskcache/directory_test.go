package diskcache

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The directory may be a mount point or a link to a disk that has other users (bug 5320).
func TestFilesOfOthersAreNeverRemoved(t *testing.T) {
	runInBubble(t, 16*blockSize, func(t *testing.T, h *harness) {
		b, linkTarget := h.storeBlob(1, 100, false), t.TempDir()
		stripePath := h.getStripePath(b, 0, false)
		otherPaths := []string{stripePath + ".bak", filepath.Join(h.getStripePath(b, 1, false), "file"), filepath.Join(linkTarget, "file")}
		for _, path := range []string{"100/photo.jpg", "101/album/photo.jpg", "102", "lost+found/file", "sweep.json"} {
			otherPaths = append(otherPaths, filepath.Join(h.directory, path))
		}
		for _, path := range otherPaths {
			require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("other"), 0o600)))
		}
		require.NoError(t, os.Symlink(linkTarget, filepath.Join(h.directory, "103")))
		requireOtherFiles := func() {
			for _, path := range otherPaths {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.Equal(t, "other", string(content), path)
			}
		}

		h.restartCache()
		require.Empty(t, h.readStripes(b, 1, 1))
		for seed := range 32 {
			h.storeBlob(seed, 100, false)
		}
		h.waitForSweep()
		requireOtherFiles()

		stripePath = h.getStripePath(h.storeBlob(100, 100, false), 0, false)
		require.FileExists(t, stripePath)
		h.Close()
		require.NoError(t, RemoveFiles(h.directory))
		requireOtherFiles()
		require.NoDirExists(t, filepath.Dir(stripePath))
		require.NoFileExists(t, filepath.Join(h.directory, sweepFileName))
	})
}

// Bug 5323.
func TestCacheEvictsBeforeItsFileSystemLacksInodes(t *testing.T) {
	runInBubble(t, 1<<30, func(t *testing.T, h *harness) {
		const inodeCount, blockCount = 100, 1 << 16
		h.Close()
		h.createCache()
		h.usage.readSpace = func(string) (int64, int64, error) {
			fileCount := uint64(h.getSize() / blockSize)
			freeSize, totalSize := getSpace(&unix.Statfs_t{
				Bsize: blockSize, Blocks: blockCount, Bavail: blockCount - fileCount, Files: inodeCount, Ffree: inodeCount - min(fileCount, inodeCount),
			})
			return freeSize, totalSize, nil
		}
		h.Start()
		defer h.Close()
		for seed := range 150 {
			require.Equal(t, 1, h.countHits(h.storeBlob(seed, 100, false)))
		}
		paths, _ := h.listPaths()
		require.InDelta(t, 90, len(paths), 5)
	})
	freeSize, _ := getSpace(&unix.Statfs_t{Bsize: blockSize, Blocks: 10, Bavail: 3})
	require.EqualValues(t, 3*blockSize, freeSize, "Btrfs reports no inodes")
}
