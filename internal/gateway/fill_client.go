package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/bufferpool"
	"github.com/vanterra/gimbal/internal/codec"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// A home is unresponsive if it sends this gateway nothing for fillReplyTimeout after a request, or if
	// the first part of the reply, which needs no node, takes fillQueueTimeout.
	fillReplyTimeout = 100 * time.Millisecond
	fillQueueTimeout = 250 * time.Millisecond
	// fillTimeout leaves the nodes time to answer within firstByteTimeout.
	fillTimeout = 600 * time.Millisecond
	// streamFillTimeout is longer, because a stream waits behind all other reads.
	streamFillTimeout = 2 * time.Second
)

var (
	errUnresponsiveHome = errors.New("the home gateway did not begin its reply in time")
	errFillTimeout      = errors.New("the home gateway did not finish its reply in time")
	errFillDeclined     = errors.New("the home gateway declined the fill")
)

// fillReceiver queues the reply of one fill for the goroutine of its fetch.
type fillReceiver struct {
	home  *home
	parts chan rpc.Part // closed after err is set
	err   error
	// verifier is built from the last proof in the reply. Only the goroutine of the fetch uses it.
	verifier *blob.StripeVerifier
}

// OnPart implements rpc.Receiver. It drops the parts that the request did not ask for.
func (r *fillReceiver) OnPart(part rpc.Part) {
	r.home.partCount.Add(1)
	select {
	case r.parts <- part:
	default:
		part.Release()
	}
}

// OnDone implements rpc.Receiver.
func (r *fillReceiver) OnDone(err error) {
	r.err = err
	close(r.parts)
}

// fillFromHome obtains the record and the stripes of f from its home, and verifies them. After an
// error, f must ask the nodes: only their votes can establish that a blob is absent (invariant I5).
func (f *fetch) fillFromHome(ctx context.Context) error {
	receiver := &fillReceiver{home: f.home, parts: make(chan rpc.Part, 2+f.request.StripeCount)}
	call := f.fetcher.fill.Endpoint.Start(f.home.target, rpc.Request{
		Method: wire.MethodFill, Class: f.request.Class, Priority: f.request.StartTime.UnixNano(),
		Header: codec.Marshal(wire.FillRequest{ID: f.request.ID, FirstStripe: f.request.FirstStripe, StripeCount: f.request.StripeCount}),
	}, receiver)
	defer call.Cancel()
	err := f.receiveFill(ctx, receiver)
	switch {
	case err == nil, errors.Is(err, errFillDeclined):
		f.home.recordSuccess(f.ticket.admissionTime)
	case ctx.Err() == nil:
		f.home.recordFailure(time.Now(), errors.Is(err, errUnresponsiveHome))
		f.fetcher.metrics.failedFills.Inc()
	}
	return err
}

func (f *fetch) receiveFill(ctx context.Context, receiver *fillReceiver) error {
	timeout := fillTimeout
	if f.ticket.isStream {
		timeout = streamFillTimeout
	}
	startTime, initialPartCount := time.Now(), f.home.partCount.Load()
	replyDeadline, deadline := time.After(fillReplyTimeout), time.After(timeout)
	for partIndex := 0; ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-deadline:
			return errFillTimeout
		case <-replyDeadline:
			if partIndex > 0 || len(receiver.parts) > 0 {
				continue
			}
			if f.home.partCount.Load() == initialPartCount || time.Since(startTime) >= fillQueueTimeout {
				return errUnresponsiveHome
			}
			replyDeadline = time.After(fillQueueTimeout - fillReplyTimeout)
		case part, isOpen := <-receiver.parts:
			if !isOpen {
				if receiver.err == nil && (!f.isSizeKnown || partIndex != 2+f.getStripeCount()) {
					return fmt.Errorf("the reply ended after %d parts", partIndex)
				}
				return receiver.err
			}
			err := f.acceptFillPart(receiver, partIndex, part)
			if part.Release(); err != nil {
				return err
			}
			partIndex++
		}
	}
}

// getStripeCount returns how many of the requested stripes exist. The size must be known.
func (f *fetch) getStripeCount() int {
	layout := blob.Layout{Params: f.params, Size: f.record.Size}
	return layout.ClampStripeCount(f.request.FirstStripe, f.request.StripeCount)
}

func (f *fetch) acceptFillPart(receiver *fillReceiver, partIndex int, part rpc.Part) error {
	if partIndex == 0 {
		return nil
	}
	var header wire.FillPart
	switch err := codec.Unmarshal(part.Header, &header); {
	case err != nil:
		return err
	case header.IsDeclined:
		return errFillDeclined
	case partIndex == 1:
		return f.acceptFillRecord(header)
	default:
		return f.acceptFillStripe(receiver, partIndex-2, header.Proof, part.Payload)
	}
}

func (f *fetch) acceptFillRecord(reply wire.FillPart) error {
	if reply.Record == nil {
		return errors.New("the reply has no record")
	}
	if f.request.Record != nil {
		f.OnRecord(*f.request.Record)
		return nil
	}
	if reply.Record.ID != f.request.ID || !reply.Record.IsLive(f.fetcher.now()) || reply.Age < 0 || reply.Age >= maxRecordAge {
		return fmt.Errorf("the record of blob %s, checked %s ago, does not allow the read", reply.Record.ID, reply.Age)
	}
	if err := f.fetcher.fill.GetView().Committee.VerifyRecord(*reply.Record); err != nil {
		return err
	}
	f.setRecord(validatedRecord{*reply.Record, f.ticket.admissionTime.Add(-reply.Age)})
	return nil
}

func (f *fetch) acceptFillStripe(receiver *fillReceiver, offset int, proof *blob.RangeProof, content []byte) (err error) {
	switch {
	case offset >= f.getStripeCount():
		return fmt.Errorf("the reply has more than %d stripes", offset)
	case proof != nil:
		layout := blob.Layout{Params: f.params, Size: f.record.Size}
		if receiver.verifier, err = blob.VerifyProof(f.request.ID, layout, proof.FirstStripe, proof.StripeCount, proof.Hashes); err != nil {
			return err
		}
	case receiver.verifier == nil:
		return errors.New("the first stripe of the reply has no proof")
	}
	index := f.request.FirstStripe + offset
	if err := receiver.verifier.Verify(index, content); err != nil {
		return err
	}
	f.OnStripe(index, append(bufferpool.Get(len(content))[:0], content...), receiver.verifier.GetProof())
	return nil
}
