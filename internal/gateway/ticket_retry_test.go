package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/signedtoken"
)

// Bug 8244.
func TestTicketOfADeletedBlobIsRequestedOnce(t *testing.T) {
	runWithIssuer(t, func(t *testing.T, g *edgeGroup) {
		b := g.addPrivateBlob(47 << 20)
		b.path = getSignedPath(signToken(t, signedtoken.Claims{Scope: scopeRead, BlobID: &b.id, ExpiresAt: time.Now().Add(time.Hour)}), b.path)
		time.AfterFunc(time.Second, func() { g.removeBlob(b) })
		client := &testClient{expected: b.content, pauseOffset: 20 << 20}
		client.readBlob(t.Context(), g.edge, b.path)
		require.False(t, client.isComplete())
		require.EqualValues(t, 1, g.ticketCallCount.Load())
	})
}
