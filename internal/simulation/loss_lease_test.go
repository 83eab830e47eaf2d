package simulation

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// readUncheckedRepeatedly reads b without a token for duration, and returns the last status. It bypasses the history,
// which has no model of a loss.
func (s script) readUncheckedRepeatedly(b *blobHistory, duration time.Duration) (status int) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); s.advanceTime(3 * time.Second) {
		status, _ = s.reader.serveRequest(httptest.NewRequest(http.MethodGet, "/v1/blobs/"+b.id.String(), nil))
	}
	return status
}

// Bug 8130. The private upload finds no record, so it has a first rank and revokes no lease.
func TestLossEndsTheLeaseOfACachedResult(t *testing.T) {
	t.Parallel()
	runCachedCopyScript(t, func(t *testing.T, s script) {
		b := s.newBlobHeldBy('C')
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.cacheResultWithLease("", b)
		s.loseEveryIndex(b)
		s.requireSuccess(b, newPrivateOperation(history.Put, alice))
		s.forgetHistory(b)
		for range 3 { // These reads make the tables current.
			require.Equal(t, http.StatusOK, s.reader.readBlob(s.storeBlob(0)))
			s.advanceTime(2 * time.Second)
		}
		require.Equal(t, http.StatusNotFound, s.readUncheckedRepeatedly(b, staleReadLimit))
	})
}

// Bug 8130. C holds the copy, and keeps its disk.
func TestHolderRenewsItsLeasesAfterALoss(t *testing.T) {
	t.Parallel()
	runCopyScript(t, func(t *testing.T, s script) {
		b := s.newBlobHeldBy('C')
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.advanceTime(time.Minute)
		s.forgetHistory(b)
		s.swapDisks(newEmptyDisks("AB"))
		s.applyChange(control.Change{DeclareLost: getNodeIDs("AB")})
		s.requireSettled()
		s.advanceTime(15 * time.Minute)
		for range 3 { // These reads make the tables current, and take the sample of the slivers.
			require.Equal(t, http.StatusOK, s.reader.readBlob(s.storeBlob(0)))
			s.advanceTime(2 * time.Second)
		}
		sliverRequestCount := s.countMessages(func(m message) bool { return m.method == wire.MethodRead })
		s.requireUncheckedStatus(b, http.StatusOK)
		require.Zero(t, sliverRequestCount.Load())
	})
}
