package edge

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/revocation"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// minLeaseRoundTrip is the round trip from which a lease is worth its lookup, which asks every shard.
	minLeaseRoundTrip = 20 * time.Millisecond
	// feedTimeout limits one call, and how long a gateway may be outdated before another one sends all its tables.
	feedTimeout = 5 * time.Second
)

// CheckLease is revocation.Feed.CheckLease. The edge must have a committee.
func (u *Upstream) CheckLease(id blob.ID, epoch uint64) (checkTime time.Time, isValid bool) {
	return u.revocations.CheckLease(u.config.Agent.GetCommittee().Params, id, epoch)
}

// HasRevocation is revocation.Feed.HasRevocation.
func (u *Upstream) HasRevocation(params blob.Params, id blob.ID) bool {
	return u.revocations.HasRevocation(params, id)
}

// getLeaseTimeout returns how long a miss at m may wait for a lease, or 0.
func (m *member) getLeaseTimeout() time.Duration {
	if roundTrip := m.roundTrip.GetMean(); roundTrip >= minLeaseRoundTrip {
		return roundTrip / 2
	}
	return 0
}

// pollRevocations copies the tables of one gateway for as long as they are current, and then those of another.
func (u *Upstream) pollRevocations(ctx context.Context) {
	var excluded []*route.Gateway
	for wait.Sleep(ctx, syncRetryDelay) {
		m, _ := u.selectGateway(route.Key(rand.Uint64()), excluded)
		if excluded = nil; m == nil || u.config.Agent.GetCommittee() == nil {
			continue
		}
		var position revocation.Position
		for currentTime := time.Now(); time.Since(currentTime) < feedTimeout && ctx.Err() == nil; wait.Sleep(ctx, revocation.CopyInterval) {
			// A failure is a gateway that is not current.
			if isCurrent, _ := u.revocations.CopyTables(ctx, u.config.Agent.GetCommittee(), &position, m.listRevocations, fetch.RevalidationAge); isCurrent {
				currentTime = time.Now()
			}
		}
		excluded = []*route.Gateway{m.route}
	}
}

// listRevocations is a revocation.Caller.
func (m *member) listRevocations(ctx context.Context, request wire.TablesRequest) (wire.TablesReply, error) {
	return callGateway[wire.TablesReply](ctx, m, wire.MethodListRevocations, request, nil)
}

// callGateway calls a method whose reply is one header. Unless mayAbandon is nil, the call fails once m is silent and
// mayAbandon returns true.
func callGateway[Reply any](ctx context.Context, m *member, method uint8, request any, mayAbandon func() bool) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, feedTimeout)
	defer cancel()
	events := make(chan event, 2)
	c := m.startCall(rpc.Request{Method: method, Class: rpc.ClassControl, Header: codec.Marshal(request)}, events, 1)
	defer c.pending.Cancel()
	for {
		select {
		case <-ctx.Done():
			return reply, ctx.Err()
		case <-time.After(m.getAnswerTimeout()):
			if mayAbandon != nil && c.checkSilence() && mayAbandon() {
				return reply, errors.New("the gateway has not answered")
			}
		case received := <-events:
			if received.isDone {
				return reply, cmp.Or(received.err, errIncompleteReply)
			}
			err = codec.Unmarshal(received.part.Header, &reply)
			received.part.Release()
			return reply, err
		}
	}
}
