package simulation

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// Bug 8640: the build of a missing copy waited for the pending pairs, and the requests for leases waited behind it.
func TestLeaseIsRenewedWhileABuildWaitsForPendingPairs(t *testing.T) {
	t.Parallel()
	runCopyScript(t, func(t *testing.T, s script) {
		leased, unbuilt := s.newBlobHeldBy('C'), s.newBlobHeldBy('C')
		s.requireSuccess(leased, newOperation(history.Put, alice), newOperation(history.Put, bob))
		s.advanceTime(10 * time.Second)

		var missesWrites atomic.Bool
		var leaseCount atomic.Int32
		missesWrites.Store(true)
		s.setFilter(func(m message, replaced <-chan struct{}) bool {
			if m.isFrom("C") && m.isTransfer() {
				<-replaced
			}
			var request wire.ExchangeLeasesRequest
			if m.isTo("C") && m.method == wire.MethodExchangeLeases && codec.Unmarshal(m.header, &request) == nil {
				leaseCount.Add(int32(len(request.Leases)))
			}
			return !m.isTo("C") || m.method != wire.MethodStoreCopy && (!m.isWrite() || !missesWrites.Load())
		})
		for range 24 { // More batches than can run at once, so that their retries leave no pause.
			require.Equal(t, http.StatusCreated, s.writer.putBlob(s.newBlob(700_000), 0))
		}
		missesWrites.Store(false)
		s.advanceTime(time.Minute)
		s.requireSuccess(unbuilt, newOperation(history.Put, alice))
		s.advanceTime(10 * time.Second)

		s.requireSuccess(leased, newOperation(history.Delete, alice))
		leaseCount.Store(0)
		s.advanceEpoch()
		s.advanceTime(time.Minute)
		receivedCount, copyPaths := leaseCount.Load(), s.listCopyFiles("C")
		s.clearFilter()
		require.Len(t, copyPaths, 1, "the build waits")
		require.Positive(t, receivedCount, "leases that C received")

		s.advanceTime(time.Minute)
		s.requireFirstReadFromCopy("", leased)
		s.requireFirstReadFromCopy("", unbuilt)
	})
}
