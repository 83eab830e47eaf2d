package gateway

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/upload"
)

// refusingUploader is that of a gateway that can read but not delete.
type refusingUploader struct{ Uploader }

func (refusingUploader) Delete(context.Context, upload.Target) (*committee.Certificate, error) {
	return nil, upload.ErrUnavailable
}

// Bug 7271.
func TestRetryThroughAnEdgeLeavesAGatewayThatCannotWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startEdgeGroup(t, 3, localRoundTrip)
		g.editState(func() {
			for _, member := range g.gateways[:2] {
				member.gateway.config.Uploader = refusingUploader{g.fakeCluster}
			}
		})
		time.Sleep(2 * time.Second)
		refusalCount := 0
		for range 12 {
			b := g.addOwnedBlob(100)
			status := g.edge.sendAuthorized(http.MethodDelete, b.path, nil).Code
			for attempt := 1; attempt < len(g.gateways) && status == http.StatusServiceUnavailable; attempt++ {
				refusalCount++
				status = g.edge.sendAuthorized(http.MethodDelete, b.path, nil).Code
			}
			require.Equal(t, http.StatusNoContent, status)
		}
		require.Positive(t, refusalCount)
	})
}
