package fetch

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxFillIdleTime bounds the stall of a fill whose peer answers only probes.
const maxFillIdleTime = 3 * time.Second

// fillHeaderCount counts the parts after the acknowledgement that are no stripe: the record and the decision.
const fillHeaderCount = 2

var errFillDeclined = errors.New("the peer declined the fill")

// fill is one request to a peer.
type fill struct {
	peer      *peer
	request   Request
	sendTime  time.Time
	sendEpoch uint64
	call      *rpc.PendingCall
	parts     chan *fillPart // those after the acknowledgement; closed after err is set
	err       error
	// signal follows the parts that must not wait for the next tick.
	signal         chan struct{}
	isAcknowledged atomic.Bool

	// These fields belong to the goroutine of Fetch, and then to that of its Continuation.
	ticker       *time.Ticker
	progressTime time.Time
	decoder      FillDecoder
	peerWait     time.Duration // for the nodes
}

// fillPart is a part with its decoded header, or else err.
type fillPart struct {
	part        rpc.Part
	header      wire.FillPart
	err         error
	arrivalTime time.Time
}

// OnPart implements rpc.Receiver. It drops the parts that the request did not ask for.
func (f *fill) OnPart(part rpc.Part) {
	if !f.isAcknowledged.Swap(true) {
		f.peer.silenceTime.Store(nil)
		part.Release()
		return
	}
	received := &fillPart{part: part, arrivalTime: time.Now()}
	received.err = codec.Unmarshal(part.Header, &received.header)
	isUrgent := len(part.Payload) > 0 || IsUrgentRecord(received.header.Record, f.request.Params)
	select {
	case f.parts <- received:
	default:
		part.Release()
	}
	if isUrgent {
		wait.SendSignal(f.signal)
	}
}

// OnDone implements rpc.Receiver.
func (f *fill) OnDone(err error) {
	if f.err = err; errors.Is(err, rpc.ErrOverloaded) { // It may replace the acknowledgement.
		f.err = errDelegated
		f.isAcknowledged.Store(true)
		f.peer.silenceTime.Store(nil)
	}
	close(f.parts)
	wait.SendSignal(f.signal)
}

// GetName implements Attempt.
func (p *peer) GetName() string { return "peer" }

// AllowInline implements inliner.
func (p *peer) AllowInline() {}

// Fetch implements Attempt.
func (p *peer) Fetch(ctx context.Context, request Request, sink download.Sink) (cache.Result, error) {
	return p.runFill(ctx, request, sink, 0)
}

func (p *peer) runFill(ctx context.Context, request Request, sink download.Sink, recalledFetchID uint64) (cache.Result, error) {
	now := time.Now()
	f := &fill{peer: p, request: request, sendTime: now, progressTime: now, ticker: time.NewTicker(request.SilenceTimeout)}
	f.sendEpoch = p.config.GetView().Committee.Epoch
	f.decoder = FillDecoder{Request: request.Request, Params: request.Params, Sink: sink}
	f.parts, f.signal = make(chan *fillPart, fillHeaderCount+request.StripeCount), make(chan struct{}, 1)
	p.silenceTime.CompareAndSwap(nil, &f.sendTime)
	f.call = p.config.Endpoint.StartInline(p.target, rpc.Request{
		Method: wire.MethodFill, Class: request.Class, Priority: request.StartTime.UnixNano(),
		Header: codec.Marshal(wire.FillRequest{
			ID: request.ID, FirstStripe: request.FirstStripe, StripeCount: request.StripeCount,
			MayShrink: request.MayShrink, Timeout: max(time.Until(request.Deadline), maxFillIdleTime),
			FetchID: request.fetchID, RecalledFetchID: recalledFetchID,
		}),
	}, f)
	return f.waitForEnd(ctx, request.IsInline)
}

// waitForEnd receives parts until the fill ends. With isInline, it continues elsewhere after the first tick, and once
// the read knows of several stripes.
func (f *fill) waitForEnd(ctx context.Context, isInline bool) (cache.Result, error) {
	for {
		var tickTime time.Time
		select {
		case <-ctx.Done():
			return f.finish(ctx, context.Cause(ctx))
		case tickTime = <-f.ticker.C:
		case <-f.signal:
		}
		isDone, err := f.acceptParts()
		if !isDone && !tickTime.IsZero() {
			err = f.checkProgress(tickTime)
		}
		if isDone || err != nil {
			return f.finish(ctx, err)
		}
		if isInline && (!tickTime.IsZero() || f.decoder.NeededCount > 1) {
			return cache.Result{}, Continuation(func() (cache.Result, error) { return f.waitForEnd(ctx, false) })
		}
	}
}

func (f *fill) finish(ctx context.Context, err error) (cache.Result, error) {
	p, isAcknowledged := f.peer, f.isAcknowledged.Load()
	f.ticker.Stop()
	defer f.call.Cancel()
	switch {
	case err == nil:
		// The time per stripe counts, so that a large fill says no more about the peer than a small one.
		p.addSample(max(time.Since(f.sendTime)-f.peerWait, 0) / time.Duration(max(f.decoder.NeededCount, 1)))
		p.stall.Store(nil)
	case errors.Is(err, errDelegated):
		p.addSample(time.Since(f.sendTime))
	case ctx.Err() == nil && !errors.Is(err, errFillDeclined):
		if p.addSample(maxOverheadSample); isAcknowledged {
			p.recordStall(time.Since(f.sendTime))
		}
	}
	if !isAcknowledged { // Only the end of another call can end the silence now.
		p.sendProbe()
	}
	if err != nil {
		return cache.Result{}, err
	}
	return *f.decoder.Result, nil
}

// getIdleLimit leaves a quarter of the fill's time to a fetch from the nodes, unless that would not suffice.
func (f *fill) getIdleLimit() time.Duration {
	totalTime := f.request.Deadline.Sub(f.sendTime)
	if f.request.GetNodeTime() > totalTime/4 {
		return maxFillIdleTime
	}
	return min(totalTime*3/4, maxFillIdleTime)
}

// checkProgress allows getIdleLimit to a peer that still answers probes. Such a peer is waiting for the nodes, so asking
// them again would only add to their backlog.
func (f *fill) checkProgress(now time.Time) error {
	timeout, idleTime, silence := f.request.SilenceTimeout, now.Sub(f.progressTime), f.peer.getSilence(now)
	remainingTime := f.getIdleLimit() - idleTime
	if min(idleTime, silence) >= timeout || remainingTime <= 0 {
		return fmt.Errorf("the peer sent nothing for %s", idleTime)
	}
	if silence == 0 {
		f.peer.sendProbe()
	}
	f.ticker.Reset(min(timeout, max(remainingTime, time.Millisecond)))
	return nil
}

// acceptParts takes the parts that have arrived.
func (f *fill) acceptParts() (isDone bool, err error) {
	for {
		select {
		case received, isOpen := <-f.parts:
			if !isOpen {
				if f.err == nil && (f.decoder.Result == nil || f.decoder.ReceivedCount < f.decoder.NeededCount) {
					return true, fmt.Errorf("the reply ended after %d of %d stripes, or without a decision", f.decoder.ReceivedCount, f.decoder.NeededCount)
				}
				return true, f.err
			}
			err := f.acceptPart(received)
			if received.part.Release(); err != nil {
				return true, err
			}
		default:
			return false, nil
		}
	}
}

func (f *fill) acceptPart(received *fillPart) error {
	header := &received.header
	f.peerWait, f.progressTime = max(f.peerWait, header.Wait), received.arrivalTime
	switch {
	case received.err != nil:
		return received.err
	case header.IsDeclined:
		return errFillDeclined
	case header.Record != nil:
		return f.decoder.AcceptRecord(header.Record, f.peer.config.GetView().Committee)
	case header.Decision != nil:
		return f.acceptDecision(header.Decision)
	default:
		return f.decoder.AcceptStripe(header.Proof, &received.part)
	}
}

// acceptDecision takes only a public decision that is still valid.
func (f *fill) acceptDecision(decision *wire.ReadDecision) error {
	if err := f.decoder.AcceptDecision(decision, f.peer.config.GetView().Committee, f.sendTime, f.sendEpoch); err != nil {
		return err
	}
	if result := f.decoder.Result; result.IsPrivate || !result.Record.IsVisibleTo("") || result.IsExpired(f.peer.now()) || decision.Age >= MaxResultAge {
		return fmt.Errorf("%w: the decision on blob %s, checked %s ago, allows no public read", errFillDeclined, f.request.ID, decision.Age)
	}
	return nil
}
