package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestRepliesWithDocumentsWaitForEarlierOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		document := make([]byte, maxReplyBytesInFlight/16)
		serve := limitReplyBytes(func(_ context.Context, _ identity.Peer, poll membership.Heartbeat) (reply membership.HeartbeatReply, _ error) {
			if poll.Epoch == 0 {
				reply.Documents.Committee = document
			}
			return reply, nil
		})
		measureDelay := func(ctx context.Context, epoch uint64) time.Duration {
			startTime := time.Now()
			_, err := serve(ctx, identity.Peer{}, membership.Heartbeat{Epoch: epoch})
			require.NoError(t, err)
			return time.Since(startTime)
		}
		firstContext, endFirstRequest := context.WithCancel(t.Context())
		require.Zero(t, measureDelay(firstContext, 0))
		for range 15 {
			require.Zero(t, measureDelay(t.Context(), 0))
		}
		require.Zero(t, measureDelay(t.Context(), 1), "a reply without documents")
		time.AfterFunc(time.Second, endFirstRequest)
		require.Equal(t, time.Second, measureDelay(t.Context(), 0))
		require.Equal(t, membership.PollDuration-time.Second, measureDelay(t.Context(), 0), "the other receivers are paused")
	})
}
