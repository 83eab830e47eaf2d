package gateway

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/wire"
)

// A stale node supplies the deleted public record and every stripe, before the quorum calls the blob absent.
func TestFillThatIsDeclinedAfterItsLastStripeAllowsNoRead(t *testing.T) {
	runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
		g.afterStripes = func(context.Context) error {
			time.Sleep(time.Millisecond)
			return liveness.ErrNotFound
		}
		for range 20 {
			require.Equal(t, http.StatusNotFound, g.members[0].sendGet(g.addRemoteBlob(1000).path, "Range", "bytes=0-999").Code)
		}
		g.afterStripes = func(context.Context) error { return liveness.ErrNotFound }
		for range 20 {
			require.Equal(t, http.StatusNotFound, g.members[0].sendGet(g.addRemoteBlob(1000).path, "Range", "bytes=0-999").Code)
		}
	})
}

func TestFillWithoutAPublicDecisionIsNotUsed(t *testing.T) {
	for name, rewrite := range map[string]func(*wire.FillPart){
		"absent":  func(part *wire.FillPart) { part.Decision = nil },
		"private": func(part *wire.FillPart) { part.Decision.IsPrivate = true },
		"expired": func(part *wire.FillPart) { part.Decision.ExpiresAt = time.Now().UnixMilli() },
		"old":     func(part *wire.FillPart) { part.Decision.Age = time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			runFillGroup(t, 2, func(t *testing.T, g *fillGroup) {
				g.rewritePart = func(header, payload []byte) ([]byte, []byte) {
					if part := new(wire.FillPart); codec.Unmarshal(header, part) == nil && part.Decision != nil {
						rewrite(part)
						header = codec.Marshal(part)
					}
					return header, payload
				}
				g.members[0].requireRead(g.addRemoteBlob(1000))
				require.Equal(t, 2, g.getCallCount(), "the peer and then the gateway itself ask the nodes")
			})
		})
	}
}
