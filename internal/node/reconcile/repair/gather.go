package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// stragglerRatio is how many times longer than the other holders the last one may take.
	stragglerRatio = 4
	// stallTimeout is how long the calls for one plan may receive no byte before they are repeated. Their own timeouts
	// can be minutes.
	stallTimeout = 20 * time.Second
)

// errMissing means that a holder answered, but lacks some of what was requested.
var errMissing = errors.New("the holder lacks the pair")

// holder is a node that may hold the pairs of one shard.
type holder struct {
	shard  int
	member committee.Member
}

func (h holder) isSameAs(other holder) bool {
	return h.shard == other.shard && h.member.ID == other.member.ID
}

// gatherPlan describes data to collect from several shards of a partition. Its functions are
// called on one goroutine.
type gatherPlan[Reply any] struct {
	// target is the slot under repair.
	target assignment.Slot
	// initialCount is the number of replies needed if none fails.
	initialCount int
	// deliveredShards have delivered to an earlier plan.
	deliveredShards committee.ShardSet
	// totalSize is the bytes of all needed replies.
	totalSize int
	// hasFallback means that the data can be obtained another way, so the last holders are not awaited
	// for their whole timeout.
	hasFallback bool
	// method labels the received bytes in the metrics.
	method string
	// replies, unless nil, receives the parts that were passed to accept.
	replies    *replyBuffers
	isComplete func() bool
	// buildCall returns nil if the holder has nothing that is still needed.
	buildCall func(holder) *gatherCall[Reply]
}

// replyBuffers holds the memory of replies whose payloads are in use.
type replyBuffers []rpc.Part

// releaseParts recycles the memory. Without that, each decode would allocate and clear as many bytes as it receives.
func (b *replyBuffers) releaseParts() {
	for _, part := range *b {
		part.Release()
	}
	*b = nil
}

// gatherCall is one request. An error from accept makes gatherReplies ask one more holder.
type gatherCall[Reply any] struct {
	request wire.Request
	accept  func(reply Reply, payload []byte) error
}

// gatherAttempt is a call in progress, and then its result.
type gatherAttempt[Reply any] struct {
	*gatherCall[Reply]
	helper   holder
	isHedged bool
	reply    Reply
	part     rpc.Part
	err      error
}

// gatherer is the state of one call of gatherReplies.
type gatherer[Reply interface{ GetEpoch() uint64 }] struct {
	gatherPlan[Reply]
	repairer *Repairer
	calls    sync.WaitGroup
	results  chan *gatherAttempt[Reply]
	running  map[*gatherAttempt[Reply]]bool
	// spares have not been asked. The unreachable holders become spares again at retryAt, if no other is left.
	spares, unreachable []holder
	retryAt             time.Time
	// isRepeating means that every spare has been asked before.
	isRepeating bool
	// possibleShards have a holder that has delivered, or that is unreachable.
	possibleShards committee.ShardSet
	// callError is that of the latest unreachable holder.
	callError error

	// lastReplyAt is zero until a holder has replied.
	startedAt, lastReplyAt time.Time
	// receivedBytes had the value progressBytes from progressAt on.
	receivedBytes atomic.Int64
	progressBytes int64
	progressAt    time.Time
}

// gatherReplies calls holders until plan is complete, and replaces each one that fails or falls behind.
// It returns ErrLost if all that are not declared lost have answered without completing it, or if those that have not
// would be too few for a decode.
func gatherReplies[Reply interface{ GetEpoch() uint64 }](ctx context.Context, r *Repairer, plan gatherPlan[Reply]) error {
	holders, now := r.getHelpers(plan.target), time.Now()
	g := &gatherer[Reply]{
		gatherPlan: plan, repairer: r, spares: holders, possibleShards: plan.deliveredShards,
		results: make(chan *gatherAttempt[Reply], len(holders)), running: map[*gatherAttempt[Reply]]bool{},
		startedAt: now, progressAt: now, retryAt: now.Add(assignment.BaseTransferTimeout),
	}
	defer g.calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	for g.startCalls(ctx, plan.initialCount); len(g.running) > 0; {
		previousSize := g.receivedBytes.Load()
		select {
		case attempt := <-g.results:
			isSufficient := g.finishAttempt(attempt)
			if plan.isComplete() {
				return nil
			}
			if !isSufficient && !attempt.isHedged || len(g.running) == 0 {
				g.startCalls(ctx, 1)
			}
		case <-time.After(r.Peers.GetHedgeDelay()):
			if g.isFallbackDue() {
				return fmt.Errorf("%d holders are silent and no spare is left", len(g.running))
			}
			// Replies that share this node's link all end late. Spares would add to that queue, and to the helpers' work.
			if isLinkBusy := g.receivedBytes.Load() > previousSize && len(g.running) > r.Params.GetMaxFaulty(); !isLinkBusy {
				g.hedgeCalls(ctx)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if g.callError == nil || g.possibleShards.Count() < r.Params.GetDecodeThreshold() {
		return ErrLost
	}
	return fmt.Errorf("too few shards are reachable: %w", g.callError)
}

// startCalls asks up to count spares.
func (g *gatherer[Reply]) startCalls(ctx context.Context, count int) {
	// All calls of all repairs share this node's link. Hedging, not the timeout, replaces a slow holder.
	timeout := assignment.GetTransferTimeout(g.totalSize * MaxConcurrency)
	deadline := time.Now().Add(timeout)
	if g.isRepeating {
		deadline = g.startedAt.Add(timeout) // Otherwise two silent holders could be asked in turn forever.
	}
	for ; count > 0 && len(g.spares) > 0; g.spares = g.spares[1:] {
		attempt := &gatherAttempt[Reply]{gatherCall: g.buildCall(g.spares[0]), helper: g.spares[0]}
		if attempt.gatherCall != nil {
			count--
			g.running[attempt] = true
			g.calls.Go(func() {
				g.runAttempt(ctx, attempt, deadline)
				select {
				case g.results <- attempt:
				case <-ctx.Done():
				}
			})
		}
	}
}

func (g *gatherer[Reply]) runAttempt(ctx context.Context, attempt *gatherAttempt[Reply], deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	request, startedAt := attempt.request, time.Now()
	request.ReceivedBytes = &g.receivedBytes
	reply, part, err := wire.Call[Reply](ctx, g.repairer.Client, attempt.helper.member, request)
	if err == nil {
		g.repairer.Peers.AddLatency(time.Since(startedAt))
	}
	attempt.reply, attempt.part, attempt.err = reply, part, err
}

// finishAttempt reports whether attempt delivered everything that it asked for.
func (g *gatherer[Reply]) finishAttempt(attempt *gatherAttempt[Reply]) bool {
	delete(g.running, attempt)
	if attempt.err != nil {
		g.repairer.Peers.DemoteSlowPeer(attempt.helper.member.ID)
		if !attempt.helper.member.Lost {
			g.unreachable, g.callError = append(g.unreachable, attempt.helper), attempt.err
			g.possibleShards = g.possibleShards.With(attempt.helper.shard)
		}
		return false
	}
	if g.lastReplyAt = time.Now(); g.replies != nil {
		*g.replies = append(*g.replies, attempt.part)
	}
	g.repairer.Metrics.ReceivedBytes.WithLabelValues(g.method).Add(float64(len(attempt.part.Payload)))
	err := attempt.accept(attempt.reply, attempt.part.Payload)
	if err == nil {
		g.repairer.acceptedBytes.Add(uint64(len(attempt.part.Payload)))
		g.possibleShards = g.possibleShards.With(attempt.helper.shard)
	} else if errors.Is(err, assignment.ErrInvalidData) {
		g.repairer.QuarantinePeer(attempt.helper.member.ID, err)
	}
	return err == nil
}

// hedgeCalls asks a spare for each running call that has none yet. It asks at least one, since the running calls may
// be fewer than the missing replies.
func (g *gatherer[Reply]) hedgeCalls(ctx context.Context) {
	hedgeCount := 0
	for attempt := range g.running {
		if !attempt.isHedged {
			attempt.isHedged = true
			g.repairer.Peers.DemoteSlowPeer(attempt.helper.member.ID)
			hedgeCount++
		}
	}
	if len(g.spares) == 0 && time.Now().After(g.retryAt) {
		g.renewSpares()
		hedgeCount = len(g.running)
	}
	g.startCalls(ctx, max(hedgeCount, 1))
}

// renewSpares makes spares of the unreachable holders and, after stallTimeout, of those that are still being asked.
func (g *gatherer[Reply]) renewSpares() {
	now := time.Now()
	g.spares, g.unreachable, g.isRepeating = g.unreachable, nil, true
	g.retryAt = now.Add(assignment.BaseTransferTimeout)
	if receivedBytes := g.receivedBytes.Load(); receivedBytes != g.progressBytes {
		g.progressBytes, g.progressAt = receivedBytes, now
	}
	if now.Sub(g.progressAt) < stallTimeout {
		return
	}
	g.progressAt = now
	for attempt := range g.running {
		if !slices.ContainsFunc(g.spares, attempt.helper.isSameAs) {
			g.spares = append(g.spares, attempt.helper)
		}
	}
}

// isFallbackDue reports whether the plan has a fallback, no spare is left and the running calls are stragglers.
func (g *gatherer[Reply]) isFallbackDue() bool {
	return g.hasFallback && len(g.spares) == 0 && !g.lastReplyAt.IsZero() &&
		time.Since(g.startedAt) > assignment.BaseTransferTimeout+stragglerRatio*g.lastReplyAt.Sub(g.startedAt)
}

// getHelpers returns the holders of every shard in target's partition, in the order in which to
// ask them: healthy before suspect, likely holders before unlikely ones, connected peers
// before those that need a handshake, and otherwise random.
func (r *Repairer) getHelpers(target assignment.Slot) []holder {
	type rankedHolder struct {
		holder
		penaltyLevel, position, dialCount int
	}
	var ranked []rankedHolder
	current := r.GetRoles()
	for _, shard := range rand.Perm(r.Params.ShardCount) {
		for position, node := range current.GetHolders(assignment.Slot{Partition: target.Partition, Shard: shard}) {
			if node == r.Self && shard == target.Shard {
				continue
			}
			member, _ := current.View.Committee.GetMember(node)
			penaltyLevel := r.Peers.GetPenaltyLevel(node)
			if member.Lost || current.View.RoutingState.IsDown(node) || current.View.RoutingState.IsQuarantined(node) {
				penaltyLevel = assignment.MaxPenaltyLevel
			}
			dialCount := 1
			if r.Client.Endpoint.IsConnected(wire.GetTarget(member), rpc.ClassRepair) {
				dialCount = 0
			}
			ranked = append(ranked, rankedHolder{holder{shard, member}, penaltyLevel, position, dialCount})
		}
	}
	slices.SortStableFunc(ranked, func(a, b rankedHolder) int {
		return cmp.Or(a.penaltyLevel-b.penaltyLevel, a.position-b.position, a.dialCount-b.dialCount)
	})
	holders := make([]holder, len(ranked))
	for index := range ranked {
		holders[index] = ranked[index].holder
	}
	return holders
}
