package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxNodeSilence leaves most of FirstByteTimeout to the other gateway's own fetch.
const maxNodeSilence = FirstByteTimeout * 3 / 8

// cancelOnNodeSilence calls cancel once no node has replied for maxNodeSilence, unless ctx ends first. Behind a backlog
// replies keep arriving, so only this gateway can distinguish that from being cut off.
func (s *Fetcher) cancelOnNodeSilence(ctx context.Context, cancel context.CancelFunc) {
	defer cancel()
	for silence := time.Duration(0); silence < maxNodeSilence && wait.Sleep(ctx, maxNodeSilence-silence); {
		silence = s.config.Origin.GetSilence()
	}
}

// ServeFill answers another gateway, for the public audience.
func (s *Fetcher) ServeFill(ctx context.Context, call *rpc.Call, params blob.Params) error {
	isRead := call.Class == rpc.ClassRead || call.Class == rpc.ClassStream
	if call.Peer.Role != identity.RoleGateway || call.Method != wire.MethodFill || !isRead {
		return fmt.Errorf("%s may not call method %d in class %s", call.Peer, call.Method, call.Class)
	}
	var request wire.FillRequest
	if err := codec.Unmarshal(call.Header, &request); err != nil || request == (wire.FillRequest{}) {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := s.NewReader(ctx, ReadRequest{ID: request.ID, Params: params, ArrivalTime: time.Now()})
	defer r.Close()
	run := stripeRun{request.FirstStripe, request.StripeCount}
	if err := r.checkFillRun(run, 1); err != nil {
		return err
	}
	if !s.limiter.Memory.HasRoom(admission.UseNewStream, 0) {
		return admission.ErrOverloaded
	}
	// The other gateway has admitted the read, and sets its deadline.
	r.isForPeer, r.isStarted, r.mayStream, r.isStreamed = true, true, request.MayShrink, call.Class == rpc.ClassStream
	r.peerStartTime = time.Unix(0, call.Priority)
	r.timeout = min(cmp.Or(request.Timeout, StreamTimeout), StreamTimeout)
	if r.recalledFetchID = request.RecalledFetchID; !r.isStreamed {
		r.caller = delegation{call.Peer.ID, request.FetchID}
		go s.cancelOnNodeSilence(ctx, cancel)
	}
	err := r.sendFill(call, run)
	if errors.Is(err, errDelegated) {
		s.metrics.delegatedFills.Inc()
		return rpc.ErrRefused
	}
	if errors.Is(err, liveness.ErrNotFound) || errors.Is(err, errNotApplicable) {
		return call.Send(codec.Marshal(wire.FillPart{IsDeclined: true}))
	}
	return err
}

func (r *Reader) checkFillRun(run stripeRun, minCount int) error {
	if run.first < 0 || run.first > blob.MaxSize/r.request.Params.StripeSize || run.count < minCount || run.count > r.getMaxFetchCount() {
		return fmt.Errorf("invalid range of %d stripes from stripe %d, expected %d to %d stripes",
			run.count, run.first, minCount, r.getMaxFetchCount())
	}
	return nil
}

func (r *Reader) sendFill(call *rpc.Call, run stripeRun) error {
	if err := call.Send(nil); err != nil {
		return err
	}
	startTime := time.Now()
	if err := r.obtainRecord(run); err != nil {
		return err
	}
	waitTime := time.Since(startTime)
	if err := call.Send(codec.Marshal(wire.FillPart{Record: r.record, Wait: waitTime})); err != nil {
		return err
	}
	if err := r.requestFillStripes(run); err != nil {
		return err
	}
	if err := r.sendStripes(call, &waitTime); err != nil {
		return err
	}
	startTime = time.Now()
	if err := r.waitForStripes(); err != nil {
		return err
	}
	return call.Send(codec.Marshal(wire.FillPart{Decision: r.buildDecision(r.record), Wait: waitTime + time.Since(startTime)}))
}

// buildDecision encodes the final result, for a reply that has sentRecord.
func (r *Reader) buildDecision(sentRecord *blob.Record) *wire.ReadDecision {
	decision := &wire.ReadDecision{
		ExpiresAt: r.result.ExpiresAt, IsPrivate: r.result.IsPrivate, LeaseEpoch: r.result.LeaseEpoch, Scope: r.request.Audience.Scope,
		Age: max(wait.GetAge(r.result.CheckTime)-time.Since(r.request.ArrivalTime), 0),
	}
	if r.result.Record != *sentRecord {
		decision.Record = &r.result.Record
	}
	return decision
}

// requestFillStripes follows obtainRecord. It requests the stripes of run that exist, or only the first of a stream.
func (r *Reader) requestFillStripes(run stripeRun) error {
	run.count = r.getLayout(r.record.Size).ClampStripeCount(run.first, run.count)
	if r.mayStream && r.record.Size > MaxBufferedSize {
		run.count = min(run.count, 1)
	}
	r.runs = []stripeRun{run}
	return r.requestStripes(allStripes)
}

// sendStripes sends each stripe of requestFillStripes when it arrives. It adds its wait for the nodes to waitTime.
func (r *Reader) sendStripes(call *rpc.Call, waitTime *time.Duration) error {
	var sentProof *blob.RangeProof
	for _, h := range r.handles {
		for index := h.first; index < min(h.getEnd(), r.runs[0].getEnd()); index++ {
			stripe := h.stripe
			for stripe == nil {
				var added <-chan struct{}
				if stripe, added = h.fetch.getStripe(index); stripe == nil {
					if index > r.runs[0].first {
						call.Flush()
					}
					startTime := time.Now()
					if err := r.waitForFetch(h, added); err != nil || !wait.IsClosed(added) {
						return cmp.Or(err, errForgedSize) // Without err, the fetch had a record with a smaller size.
					}
					*waitTime += time.Since(startTime)
				}
			}
			header := wire.FillPart{Wait: *waitTime}
			if stripe.Proof != sentProof {
				header.Proof, sentProof = stripe.Proof, stripe.Proof
			}
			if err := call.SendOwned(codec.Marshal(header), stripe.Data, stripe.Retain()); err != nil {
				return err
			}
			r.Trace.FilledBytes += int64(len(stripe.Data))
		}
	}
	return nil
}
