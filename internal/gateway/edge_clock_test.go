package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestEdgeKeepsTheTimeBesideAGatewayThatDoesNotKnowIt(t *testing.T) {
	runEdgeGroup(t, 2, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		g.rewritePart.Store(new(func(gatewayID string, header, payload []byte) ([]byte, []byte) {
			var reply wire.EdgeSyncReply
			if gatewayID == "g0" && codec.Unmarshal(header, &reply) == nil && reply.LatestUnixMilli > 0 {
				reply.LatestUnixMilli += time.Hour.Milliseconds()
				header = codec.Marshal(reply)
			}
			return header, payload
		}))
		// Each reply of g0 in this time follows one that is recent enough to be kept.
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			require.WithinDuration(t, time.Now(), g.edge.gateway.config.Now(), time.Second)
		}
	})
}
