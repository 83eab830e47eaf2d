package simulation

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
)

// enableDiskCache restarts e with a disk cache. countStripes returns the number of its files that have content.
func (s script) enableDiskCache(t *testing.T, e *edgeHost) (countStripes func() int) {
	e.stop()
	e.diskCacheBytes, e.diskCacheDirectory = 1<<30, t.TempDir()
	e.start()
	s.advanceTime(10 * time.Second)
	return func() (count int) {
		s.advanceTime(time.Second)
		paths, err := filepath.Glob(filepath.Join(e.diskCacheDirectory, "*", "*"))
		require.NoError(t, err)
		for _, path := range paths { // In virtual time, the kernel's timestamp would end a private file's lifetime.
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
			info, err := os.Stat(path)
			require.NoError(t, err)
			count += int(min(info.Size(), 1))
		}
		return count
	}
}

// Bug 7354. No sweep can check a private blob.
func TestExpiredContentLeavesTheDiskCacheWithinMinutes(t *testing.T) {
	runFeedScript(t, func(t *testing.T, s script, e *edgeHost) {
		countStripes := s.enableDiskCache(t, e)
		put := newPrivateOperation(history.Put, alice)
		kept := s.storeReference(put)
		put.TTL = 2 * time.Minute
		for _, b := range []*blobHistory{kept, s.storeReference(put)} {
			require.Equal(t, http.StatusOK, e.readBlobAs(alice, b))
		}
		require.Equal(t, 6, countStripes())
		s.advanceTime(put.TTL + 2*time.Minute)
		require.Equal(t, 3, countStripes())
	})
}

// Bug 7353. The collector has dropped the epoch of the deletion, so no table lists that.
func TestDeletedContentLeavesTheDiskCacheAfterATableHasOverflowed(t *testing.T) {
	runFeedScript(t, func(t *testing.T, s script, e *edgeHost) {
		countStripes := s.enableDiskCache(t, e)
		b := s.storeReference(newPrivateOperation(history.Put, alice))
		require.Equal(t, http.StatusOK, e.readBlobAs(alice, b))
		require.Equal(t, 3, countStripes())
		s.advanceTime(2 * time.Minute)
		require.Equal(t, 3, countStripes())

		s.getNode('A').lies.Store(lieInflatedList)
		s.refuseMessages(func(m message) bool { return m.isFeedCall() && m.isTo("CD") })
		s.advanceTime(15 * time.Second)
		s.getNode('A').lies.Store(0)
		s.clearFilter()
		s.requireSuccess(b, newOperation(history.Delete, alice))
		s.advanceTime(3 * time.Minute)
		require.Zero(t, countStripes())
	})
}
