package simulation

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A misses 40 uploads and repairs them slowly, in the order of their IDs. B then fails, so a quorum needs A.
func TestExtensionsSucceedBehindABacklogOfRepairs(t *testing.T) {
	runScriptWithStripeSize(t, 256<<10, func(t *testing.T, s script) {
		s.getNode('A').stop()
		blobs := make([]*blobHistory, 40)
		for index := range blobs {
			blobs[index] = s.newBlob(1300 << 10)
			require.Equal(t, http.StatusCreated, s.writer.putBlob(blobs[index], time.Hour))
		}
		slices.SortFunc(blobs, func(a, b *blobHistory) int { return bytes.Compare(b.id[:], a.id[:]) })
		s.setFilter(func(m message, replaced <-chan struct{}) bool {
			if m.isTransfer() && m.isFrom("A") {
				select {
				case <-time.After(2 * time.Second):
				case <-replaced:
				}
			}
			return true
		})
		s.getNode('A').start()
		s.advanceTime(5 * time.Second)
		s.getNode('B').stop()

		// The repair of these blobs alone takes longer than the stall timeout of a write.
		const extendedCount = 16
		statuses := make(chan int, extendedCount)
		for _, b := range blobs[:extendedCount] {
			require.False(t, s.holdsPair('A', b))
			go func() { statuses <- s.writer.extendBlob(b, 2*time.Hour) }()
		}
		for range extendedCount {
			require.Equal(t, http.StatusOK, <-statuses)
		}
		require.False(t, s.holdsPair('A', blobs[extendedCount]), "the extensions have waited for the whole backlog")
		s.clearFilter()
		s.getNode('B').start()
		s.finishScript(blobs[0])
	})
}
