package control

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// maxReplyBytesInFlight bounds the documents that are being encoded or sent. An epoch of 13,000 processes sends 7 GB.
// At once, that would fill the memory, and the transfers would share the link until all of them time out.
const maxReplyBytesInFlight = 128 << 20

type heartbeatServer = func(context.Context, identity.Peer, membership.Heartbeat) (membership.HeartbeatReply, error)

// limitReplyBytes delays replies with documents, in order of arrival. A reply counts until its request's context ends,
// but at most for PollDuration, since its receiver may be paused.
func limitReplyBytes(serve heartbeatServer) heartbeatServer {
	budget := semaphore.NewWeighted(maxReplyBytesInFlight)
	return func(ctx context.Context, peer identity.Peer, heartbeat membership.Heartbeat) (membership.HeartbeatReply, error) {
		reply, err := serve(ctx, peer, heartbeat)
		size := int64(len(reply.Documents.Committee) + len(reply.Documents.Checkpoint) + len(reply.Documents.Policy))
		if err != nil || size == 0 {
			return reply, err
		}
		if err := budget.Acquire(ctx, size); err != nil {
			return membership.HeartbeatReply{}, err
		}
		ctx, cancel := context.WithTimeout(ctx, membership.PollDuration)
		context.AfterFunc(ctx, func() {
			cancel()
			budget.Release(size)
		})
		return reply, nil
	}
}
