package fetch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxFillIdleTime bounds the stall of a fill whose peer answers only probes.
const maxFillIdleTime = 3 * time.Second

var errFillDeclined = errors.New("the peer declined the fill")

// fill is one request to a peer.
type fill struct {
	peer     *peer
	request  Request
	sendTime time.Time
	parts    chan rpc.Part // closed after err is set
	err      error

	// These fields belong to the goroutine of Fetch.
	result         cache.Result
	decoder        FillDecoder
	peerWait       time.Duration // for the nodes
	isAcknowledged bool
}

// OnPart implements rpc.Receiver. It drops the parts that the request did not ask for.
func (f *fill) OnPart(part rpc.Part) {
	select {
	case f.parts <- part:
	default:
		part.Release()
	}
}

// OnDone implements rpc.Receiver.
func (f *fill) OnDone(err error) {
	f.err = err
	close(f.parts)
}

// GetName implements Attempt.
func (p *peer) GetName() string { return "peer" }

// Fetch implements Attempt.
func (p *peer) Fetch(ctx context.Context, request Request, sink download.Sink) (cache.Result, error) {
	f := &fill{peer: p, request: request, sendTime: time.Now()}
	f.decoder = FillDecoder{Request: request.Request, Params: request.Params, Sink: sink}
	f.parts = make(chan rpc.Part, 2+request.StripeCount)
	p.silenceTime.CompareAndSwap(nil, &f.sendTime)
	call := p.config.Endpoint.Start(p.target, rpc.Request{
		Method: wire.MethodFill, Class: request.Class, Priority: request.StartTime.UnixNano(),
		Header: codec.Marshal(wire.FillRequest{
			ID: request.ID, FirstStripe: request.FirstStripe, StripeCount: request.StripeCount,
			MayShrink: request.MayShrink, Timeout: max(time.Until(request.Deadline), maxFillIdleTime),
		}),
	}, f)
	defer call.Cancel()
	err := f.receiveParts(ctx)
	if err == nil {
		// The time per stripe counts, so that a large fill says no more about the peer than a small one.
		p.addSample(max(time.Since(f.sendTime)-f.peerWait, 0) / time.Duration(max(f.decoder.NeededCount, 1)))
		p.stall.Store(nil)
	} else if ctx.Err() == nil && !errors.Is(err, errFillDeclined) {
		if p.addSample(maxOverheadSample); f.isAcknowledged {
			p.recordStall(time.Since(f.sendTime))
		}
	}
	if !f.isAcknowledged { // Only the end of another call can end the silence now.
		p.sendProbe()
	}
	return f.result, err
}

// getIdleLimit leaves a quarter of the fill's time to a fetch from the nodes, unless that would not suffice.
func (f *fill) getIdleLimit() time.Duration {
	totalTime := f.request.Deadline.Sub(f.sendTime)
	if f.request.GetNodeTime() > totalTime/4 {
		return maxFillIdleTime
	}
	return min(totalTime*3/4, maxFillIdleTime)
}

// receiveParts waits up to getIdleLimit for a peer that still answers probes. Such a peer is waiting for the nodes, so
// asking them again would only add to their backlog.
func (f *fill) receiveParts(ctx context.Context) error {
	timeout, progressTime := f.request.SilenceTimeout, f.sendTime
	ticker := time.NewTicker(timeout)
	defer ticker.Stop()
	for partIndex := 0; ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case now := <-ticker.C:
			idleTime, silence := now.Sub(progressTime), f.peer.getSilence(now)
			remainingTime := f.getIdleLimit() - idleTime
			if len(f.parts) == 0 && (min(idleTime, silence) >= timeout || remainingTime <= 0) {
				return fmt.Errorf("the peer sent nothing for %s", idleTime)
			}
			if silence == 0 {
				f.peer.sendProbe()
			}
			ticker.Reset(min(timeout, max(remainingTime, time.Millisecond)))
		case part, isOpen := <-f.parts:
			if !isOpen {
				if f.err == nil && partIndex < 2+f.decoder.NeededCount {
					return fmt.Errorf("the reply ended after %d parts", partIndex)
				}
				return f.err
			}
			err := f.acceptPart(partIndex, part)
			if part.Release(); err != nil {
				return err
			}
			partIndex, progressTime = partIndex+1, time.Now()
		}
	}
}

func (f *fill) acceptPart(partIndex int, part rpc.Part) error {
	if partIndex == 0 {
		f.isAcknowledged = true
		f.peer.silenceTime.Store(nil)
		return nil
	}
	var header wire.FillPart
	err := codec.Unmarshal(part.Header, &header)
	switch f.peerWait = max(f.peerWait, header.Wait); {
	case err != nil:
		return err
	case header.IsDeclined:
		return errFillDeclined
	case partIndex == 1:
		return f.acceptRecord(header.Record, header.Age)
	default:
		return f.decoder.AcceptStripe(header.Proof, part.Payload)
	}
}

// acceptRecord takes a public record whose check began age ago.
func (f *fill) acceptRecord(record *blob.Record, age time.Duration) error {
	if record == nil {
		return errors.New("the reply has no record")
	}
	if record.ID != f.request.ID || !record.IsLive(f.peer.now()) || !record.IsVisibleTo("") ||
		age < 0 || age >= MaxResultAge {
		return fmt.Errorf("%w: the record of blob %s, checked %s ago, allows no read", errFillDeclined, record.ID, age)
	}
	f.result = cache.Result{
		Result: liveness.Result{Record: *record, ExpiresAt: record.ExpiresAt}, CheckTime: f.sendTime.Add(-age),
	}
	return f.decoder.AcceptRecord(record, f.peer.config.GetView().Committee)
}
