package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// extendThroughProxy sends an extension without X-Reservation, and returns its status.
func (s script) extendThroughProxy(b *blobHistory, ttl string) int {
	status, _ := s.writer.sendRequest(http.MethodPost, "/v1/blobs/"+b.id.String()+"/extend?ttl="+ttl, nil, http.Header{"Via": {"1.1 proxy"}})
	return status
}

// Bug 7631.
func TestLateRenewalBehindAProxyDoesNotChangeALaterGeneration(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, 2*time.Second))
		require.Equal(t, http.StatusPreconditionRequired, s.extendThroughProxy(b, "none"))
	})
}

func TestProxiedRenewalInALaterEraNeedsItsReservationOnlyAfterADeletion(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		kept, recreated := s.storeBlob(time.Hour), s.storeDeletedBlob()
		s.waitForEras(1)
		require.Equal(t, http.StatusCreated, s.writer.putBlob(recreated, time.Hour))
		for range 3 {
			require.Equal(t, http.StatusOK, s.extendThroughProxy(kept, "2h"))
			require.Equal(t, http.StatusPreconditionRequired, s.extendThroughProxy(recreated, "none"))
			s.requireSuccess(recreated, newUpload("", time.Hour))
			s.waitForEras(1)
		}
	})
}
