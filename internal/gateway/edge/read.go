package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// maxCheckAge is the oldest result that a fetch without stripes accepts. An older one would soon need the next.
	maxCheckAge = fetch.RevalidationAge / 3
	// An attempt is slow after slowFactor times the usual latency of its substitute, for which unknownLatency stands
	// at first. A stream waits behind all reads, so it is slow only after streamHedgeDelay more.
	slowFactor       = 4
	unknownLatency   = 40 * time.Millisecond
	streamHedgeDelay = time.Second
	// A refusal is not hedged at a substitute whose getSharedWait exceeds maxSharedWait, since that would refuse next.
	maxSharedWait = admission.TargetDelay * 4 / 5
	// A gateway that has lost the hedge of a stream is suspended for streamSuspension.
	streamSuspension = 10 * streamHedgeDelay
	// readHeaderCount counts the parts of a reply that are no stripe: two notices, the record, the decision and a failure.
	readHeaderCount = 5
)

var errIncompleteReply = errors.New("the reply is incomplete")

// hedgeCause is the fault of an attempt for which a further gateway is asked.
type hedgeCause string

// The first three show that the gateway gets nothing from the nodes, so their hedges add no load and need no budget.
const (
	causeUnreachable hedgeCause = "unreachable"
	causeStalled     hedgeCause = "stalled"
	causeUnavailable hedgeCause = "unavailable"
	causeRefused     hedgeCause = "refused"
	causeSlow        hedgeCause = "slow"
)

// read is one fetch. It asks the owner, and further gateways only for a hedgeCause.
type read struct {
	*Upstream
	request fetch.Request
	sink    download.Sink
	key     route.Key
	events  chan *readEvent
	// signal follows the events that must not wait for the timer.
	signal chan struct{}
	timer  *time.Timer

	attempts  []*attempt
	tried     []*route.Gateway
	openCount int
	// size and endStripe are known once hasRecord is set. nextStripe is the first that no attempt has delivered.
	hasRecord             bool
	size                  int64
	nextStripe, endStripe int
	hasLeftWindow         bool
	hasUnavailable        bool
	err                   error // of the last attempt that a gateway has answered
}

// readEvent is an event with the decoded header of its part, or else headerError.
type readEvent struct {
	event
	header      wire.EdgeReadPart
	headerError error
}

// attempt is a read's request to one gateway.
type attempt struct {
	*call
	decoder         fetch.FillDecoder
	decidedScope    blob.Scope
	nodeWait        time.Duration
	progressTime    time.Time
	fault           hedgeCause // "" until it has one
	isOpen          bool
	connectionIndex int
	epoch           uint64 // the edge's at the start
}

// AllowInline lets the read that creates a fetch run it.
func (*Upstream) AllowInline() {}

// Fetch implements fetch.Origin.
func (u *Upstream) Fetch(ctx context.Context, request fetch.Request, sink download.Sink) (cache.Result, error) {
	r := &read{
		Upstream: u, request: request, sink: sink, key: route.NewKey(request.ID, request.FirstStripe/fetch.ChunkStripeCount),
		nextStripe: request.FirstStripe, endStripe: request.FirstStripe + request.StripeCount,
		events: make(chan *readEvent, maxAttemptCount*(request.StripeCount+readHeaderCount+1)), signal: make(chan struct{}, 1),
	}
	owner := u.findDeletionGateway(request.ID)
	if owner == nil {
		if owner, _ = u.selectGateway(r.key, nil); owner == nil {
			return cache.Result{}, fmt.Errorf("%w: %w", download.ErrUnavailable, errNoGateways)
		}
	}
	r.startAttempt(owner)
	timeout := r.getCheckInterval()
	if r.timer = time.NewTimer(timeout); request.IsInline && time.Until(request.Deadline) < timeout {
		return r.continueRead(ctx)
	}
	return r.waitForEnd(ctx, request.IsInline)
}

// getCheckInterval returns the time between two calls of checkProgress. The round trip of a starved gateway includes its
// delay, so the interval is no longer than that of a healthy substitute.
func (r *read) getCheckInterval() time.Duration {
	interval := r.getLatestAttempt().getAnswerTimeout()
	if substitute, state := r.selectGateway(r.key, r.tried); state == route.StateHealthy {
		interval = min(interval, substitute.getAnswerTimeout())
	}
	return interval
}

func (r *read) continueRead(ctx context.Context) (cache.Result, error) {
	return cache.Result{}, fetch.Continuation(func() (cache.Result, error) { return r.waitForEnd(ctx, false) })
}

// waitForEnd takes events until the read ends. With isInline, it continues elsewhere after the first timeout, and once
// the record shows several stripes.
func (r *read) waitForEnd(ctx context.Context, isInline bool) (cache.Result, error) {
	for {
		var timerTime time.Time
		select {
		case <-ctx.Done():
			return r.finishRead(nil, ctx.Err())
		case timerTime = <-r.timer.C:
		case <-r.signal:
		}
		for len(r.events) > 0 {
			switch winner, err := r.acceptEvent(<-r.events); {
			case winner != nil && winner.decoder.Result.IsPrivate && winner.decidedScope != r.request.Audience.Scope:
				return r.finishUnscopedRead(ctx, winner, isInline)
			case winner != nil || err != nil:
				return r.finishRead(winner, err)
			case r.openCount == 0:
				return r.finishRead(nil, r.err)
			}
		}
		if !timerTime.IsZero() {
			if timerTime.Sub(wait.GetLaterTime(r.request.Deadline, r.getLatestAttempt().progressTime)) > fetch.LingerDuration {
				return r.finishRead(nil, fmt.Errorf("%w: no gateway has made progress for %s", download.ErrUnavailable, fetch.LingerDuration))
			}
			r.checkProgress(timerTime)
			r.timer.Reset(r.getCheckInterval())
		}
		if isInline && (!timerTime.IsZero() || r.hasRecord && r.endStripe-r.request.FirstStripe > 1) {
			return r.continueRead(ctx)
		}
	}
}

// finishRead returns the result of winner, or err if that is nil.
func (r *read) finishRead(winner *attempt, err error) (result cache.Result, _ error) {
	if r.timer.Stop(); winner != nil {
		r.recordOutcome(winner)
		result = *winner.decoder.Result
	}
	for _, a := range r.attempts {
		r.closeAttempt(a)
	}
	return result, err
}

// deliverEvent runs on the connection's reader. A small blob's record and decision share the wake-up of its stripe.
func (r *read) deliverEvent(received event) {
	decoded := &readEvent{event: received}
	if !received.isDone {
		decoded.headerError = codec.Unmarshal(received.part.Header, &decoded.header)
	}
	record := decoded.header.Record
	mayWait := decoded.header.Decision != nil || record != nil && !fetch.IsUrgentRecord(record, r.request.Params)
	if r.events <- decoded; !mayWait {
		wait.SendSignal(r.signal)
	}
}

// getLatestAttempt returns the last attempt that is open.
func (r *read) getLatestAttempt() (latest *attempt) {
	for _, a := range r.attempts {
		if a.isOpen {
			latest = a
		}
	}
	return latest
}

// startAttempt asks m for the stripes that are still missing.
func (r *read) startAttempt(m *member) {
	remaining := r.request.Request
	remaining.FirstStripe, remaining.StripeCount = min(r.nextStripe, r.endStripe), max(r.endStripe-r.nextStripe, 0)
	header := wire.EdgeReadRequest{
		FillRequest: wire.FillRequest{
			ID: remaining.ID, FirstStripe: remaining.FirstStripe, StripeCount: remaining.StripeCount,
			MayShrink: r.request.MayShrink && !r.hasRecord, Timeout: time.Until(remaining.Deadline) - m.roundTrip.GetMean(),
		},
		Client: r.request.Client, IsStarted: r.request.IsStarted, RequestID: r.request.Requester.RequestID,
	}
	if header.Audience = remaining.Audience.Owner; header.Audience != "" {
		header.Token, header.Ticket = []byte(r.request.Requester.Token), getTicket(r.request.Requester)
	}
	if changeAge := max(time.Since(r.request.ChangeTime), 1); remaining.StripeCount == 0 {
		header.MaxAge = min(changeAge, maxCheckAge)
	} else if changeAge < fetch.MaxResultAge {
		header.MaxAge = changeAge
	}
	if remaining.Record == nil { // Only such a result is cached.
		header.LeaseTimeout = m.getLeaseTimeout()
	}
	a := &attempt{isOpen: true, progressTime: time.Now(), epoch: r.config.Agent.GetCommittee().Epoch}
	a.decoder = fetch.FillDecoder{Request: remaining, Params: r.request.Params, Sink: r.sink}
	r.selector.BeginRequest(m.route)
	if remaining.Class == rpc.ClassRead {
		a.connectionIndex = m.selectConnection()
		m.readCounts[a.connectionIndex].Add(1)
	}
	a.call = m.startCallWith(rpc.Request{
		Method: wire.MethodEdgeRead, Class: remaining.Class, Priority: remaining.StartTime.UnixNano(), Header: codec.Marshal(header),
		ConnectionIndex: a.connectionIndex,
	}, r.deliverEvent, remaining.StripeCount+readHeaderCount)
	r.attempts, r.tried, r.openCount = append(r.attempts, a), append(r.tried, m.route), r.openCount+1
}

func (r *read) closeAttempt(a *attempt) {
	if a.isOpen {
		a.isOpen, r.openCount = false, r.openCount-1
		a.pending.Cancel()
		if r.selector.EndRequest(a.route); r.request.Class == rpc.ClassRead {
			a.readCounts[a.connectionIndex].Add(-1)
		}
	}
}

// checkProgress hedges the latest attempt if it is silent, stalled or slow.
func (r *read) checkProgress(now time.Time) {
	switch a := r.getLatestAttempt(); {
	case a.checkSilence():
		r.hedgeAttempt(a, causeUnreachable)
	case a.fault == causeStalled:
		r.hedgeAttempt(a, causeStalled)
	case r.openCount == 1 && !r.hasLeftWindow && r.isSlow(a, now):
		if a.fault != causeSlow {
			a.fault = causeSlow
			r.addLatency(a) // Its end may come too late to protect other reads.
		}
		if !a.isWaitingForNodes() || r.request.Class != rpc.ClassRead || a.getState() != route.StateHealthy {
			r.hedgeAttempt(a, causeSlow)
		}
	}
}

// isWaitingForNodes reports whether the gateway has a miss. A hedge would be a second one, on the same nodes and cores.
func (a *attempt) isWaitingForNodes() bool { return a.isAcknowledged.Load() && a.decoder.Result == nil }

// isSlow compares a with its substitute, so a backlog at the nodes, which delays all gateways, causes no hedges.
func (r *read) isSlow(a *attempt, now time.Time) bool {
	substitute, _ := r.selectGateway(r.key, r.tried)
	if substitute == nil {
		return false
	}
	roundTrip := substitute.roundTrip.GetMean()
	stripeTime := max(cmp.Or(r.selector.GetLatency(substitute.route), roundTrip+unknownLatency)-roundTrip, 0)
	if r.hasRecord { // Until then, the blob may be much smaller than the request.
		stripeTime *= time.Duration(max(r.endStripe-a.decoder.Request.FirstStripe, 1))
	}
	delay := substitute.getAnswerTimeout() + 2*r.GetQueueDelay() + slowFactor*stripeTime
	if a.isWaitingForNodes() {
		delay += substitute.getSharedWait()
	}
	if r.request.Class == rpc.ClassStream {
		delay += streamHedgeDelay
	}
	return now.Sub(a.sendTime) > delay
}

// hedgeAttempt asks a further gateway for the fault of a, if that one is likely to do better. a may still complete.
func (r *read) hedgeAttempt(a *attempt, cause hedgeCause) {
	a.fault = cause
	substitute, state := r.selectGateway(r.key, r.tried)
	var isAllowed bool
	switch {
	case substitute == nil || cause == causeRefused && substitute.getSharedWait() > maxSharedWait:
	case cause == causeUnreachable:
		isAllowed = state != route.StateUnreachable || !a.isOpen
	case cause == causeStalled:
		isAllowed = state == route.StateHealthy
	case cause == causeUnavailable:
		isAllowed, r.hasUnavailable = state != route.StateUnreachable && (!r.hasUnavailable || a.getState() > state), true
	default:
		isAllowed = state == route.StateHealthy && (a.getState() != route.StateHealthy || r.selector.ClaimHedge())
	}
	if isAllowed {
		r.metrics.hedges.WithLabelValues(string(cause)).Inc()
		r.startAttempt(substitute)
	}
}

// acceptEvent returns the attempt that has completed the read, or the error that ends it, or neither.
func (r *read) acceptEvent(received *readEvent) (winner *attempt, finalError error) {
	defer func() { received.part.Release() }() // The decoder may have taken its payload.
	var a *attempt
	for _, candidate := range r.attempts {
		if candidate.call == received.call {
			a = candidate
		}
	}
	if !a.isOpen {
		return nil, nil
	}
	cause, err := causeUnreachable, cmp.Or(received.err, errIncompleteReply)
	if !received.isDone {
		if cause, err = r.acceptPart(a, received); err == nil {
			if a.decoder.Result != nil && r.nextStripe >= r.endStripe {
				return a, nil
			}
			return nil, nil
		}
	}
	if errors.Is(err, liveness.ErrNotFound) || errors.Is(err, fetch.ErrBlocked) {
		return nil, err
	}
	if r.err == nil || cause != causeUnreachable {
		// A running response waits out ErrUnavailable, so a refusal has it too.
		r.err = fmt.Errorf("%w: gateway %s: %w", download.ErrUnavailable, a.target.ID, err)
	}
	isLatest := a == r.getLatestAttempt()
	if r.closeAttempt(a); isLatest {
		r.hedgeAttempt(a, cause)
	}
	return nil, nil
}

// acceptPart returns an error and its cause if the attempt has failed.
func (r *read) acceptPart(a *attempt, received *readEvent) (cause hedgeCause, err error) {
	header := received.header
	if err = received.headerError; err == nil && header.Failure != 0 {
		return r.acceptFailure(a, header.Failure)
	}
	a.progressTime = time.Now()
	switch {
	case err != nil:
	case header.IsStalled:
		r.selector.SuspendGateway(a.route)
		if a.fault = causeStalled; a == r.getLatestAttempt() {
			r.hedgeAttempt(a, causeStalled)
		}
	case header.IsLookup || header.IsDeferred:
		r.leaveWindow(header.IsLookup)
	case header.Record != nil:
		err = r.acceptRecord(a, header)
	case a.decoder.Record == nil:
		err = errors.New("the reply has no record")
	case header.Decision != nil:
		if a.fault == causeStalled {
			a.fault = ""
		}
		a.nodeWait, a.decidedScope = header.Wait, header.Decision.Scope
		err = a.decoder.AcceptDecision(header.Decision, r.config.Agent.GetCommittee(), a.sendTime, a.epoch)
	default:
		if err = a.decoder.AcceptStripe(header.Proof, &received.part); err == nil {
			r.nextStripe = max(r.nextStripe, a.decoder.Request.FirstStripe+a.decoder.ReceivedCount)
		}
	}
	if err != nil {
		r.config.Logger.Warn("a gateway sent an invalid reply", "gateway", a.target.ID, "blob_id", r.request.ID, "error", err)
		r.selector.SuspendGateway(a.route)
	}
	return causeUnavailable, err
}

// leaveWindow follows a notice that the fetch waits for votes, or else behind other reads. Either is no gateway's fault.
func (r *read) leaveWindow(isLookup bool) {
	switch {
	case r.hasLeftWindow || isLookup == r.hasRecord:
		return
	case isLookup:
		r.sink.OnLookup()
	default:
		r.sink.OnDeferral()
	}
	r.hasLeftWindow = true
}

func (r *read) acceptRecord(a *attempt, header wire.EdgeReadPart) error {
	if r.hasRecord && header.Record.Size != r.size {
		return fmt.Errorf("the record has %d bytes, but an earlier one had %d", header.Record.Size, r.size)
	}
	if err := a.decoder.AcceptRecord(header.Record, r.config.Agent.GetCommittee()); err != nil {
		return err
	}
	r.hasRecord, r.size, r.endStripe = true, header.Record.Size, r.request.FirstStripe+a.decoder.NeededCount
	return nil
}

func (r *read) acceptFailure(a *attempt, failure wire.ReadFailure) (hedgeCause, error) {
	switch failure {
	case wire.FailureNotFound:
		return "", liveness.ErrNotFound
	case wire.FailureBlocked:
		return "", fetch.ErrBlocked
	case wire.FailureOverloaded:
		return causeRefused, admission.ErrOverloaded
	case wire.FailureOutage:
		r.outageTimes[r.request.Params.GetPartition(r.request.ID)].Store(new(time.Now()))
		return causeRefused, errors.New("too few shards are up")
	}
	if r.request.Record == nil && a.decoder.Record != nil { // It has reached the nodes, and may have read from them.
		return causeRefused, errors.New("too few shards delivered")
	}
	return causeUnavailable, errors.New("too few shards answered")
}

// recordOutcome suspends the gateways that failed where winner did not. A slow read only gives a sample, since any
// gateway loses a short hedge now and then.
func (r *read) recordOutcome(winner *attempt) {
	*r.request.NodeWait = winner.nodeWait
	for _, a := range r.attempts {
		switch {
		case a == winner:
			r.addLatency(a)
		case a.fault == causeUnavailable || a.fault == causeRefused:
			r.selector.SuspendGateway(a.route)
		case a.fault == causeUnreachable && a.getState() == route.StateUnreachable:
			r.selector.SuspendGateway(a.route) // Otherwise one that keeps pausing would return with each answer to a probe.
		case a.fault == causeSlow && r.request.Class == rpc.ClassStream:
			r.selector.SuspendGatewayFor(a.route, streamSuspension)
		}
	}
}

// addLatency records the time of a so far, as if it had one stripe, and without the wait that its substitute would
// have had too. A read that has left the window counts only if that is its whole wait, since the rest is no fault. Without
// any such sample, a backlog would freeze the latency of a gateway that has only misses, while hits lower the others'.
func (r *read) addLatency(a *attempt) {
	stripeCount := r.endStripe - r.request.FirstStripe
	if !r.hasRecord {
		stripeCount = min(stripeCount, 1)
	}
	if r.request.Class != rpc.ClassRead || stripeCount <= 0 {
		return
	}
	var sharedWait time.Duration
	if a.nodeWait > 0 {
		substitute, _ := r.selectGateway(r.key, r.tried)
		sharedWait = min(a.nodeWait, substitute.getSharedWait())
	}
	if !r.hasLeftWindow || a.nodeWait > 0 && sharedWait == a.nodeWait {
		roundTrip := a.roundTrip.GetMean()
		r.selector.AddLatency(a.route, roundTrip+(time.Since(a.sendTime)-sharedWait-roundTrip)/time.Duration(stripeCount))
	}
}
