package fetch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// stallDelay is how long no node may answer before an edge is told that another gateway may do better.
const stallDelay = 100 * time.Millisecond

// idleFetchTime covers a fetch from the nodes without a queue.
const idleFetchTime = 10 * time.Millisecond

// maxLeaseTimeout limits wire.EdgeReadRequest.LeaseTimeout.
const maxLeaseTimeout = 100 * time.Millisecond

// ErrBlocked is the error of an Origin whose blocklist is ahead of the caller's.
var ErrBlocked = errors.New("the blob is blocked")

// GetFetchDelay returns wire.GatewayStatus.FetchDelay.
func (s *Fetcher) GetFetchDelay() time.Duration { return max(s.nodeTime.GetMean()-idleFetchTime, 0) }

// ServeEdgeRead sends the parts that answer request, for the audience that the caller has authenticated. No stripe precedes
// the decision, so an edge gets only what that audience may read. The errors are those of Reader.Open.
func (s *Fetcher) ServeEdgeRead(
	ctx context.Context, call *rpc.Call, request wire.EdgeReadRequest, audience blob.Audience, params blob.Params,
) (trace Trace, err error) {
	arrivalTime := time.Now()
	r := s.NewReader(ctx, ReadRequest{
		ID: request.ID, Params: params, Audience: audience, Client: request.Client, ArrivalTime: arrivalTime,
	})
	defer r.Close()
	r.isForPeer, r.isForEdge, r.mayStream, r.isStreamed = true, true, request.MayShrink, call.Class == rpc.ClassStream
	r.timeout = min(max(request.Timeout, minFetchTime), StreamTimeout)
	if request.MaxAge > 0 {
		r.request.MinCheckTime = arrivalTime.Add(-request.MaxAge)
	}
	run, isStarted := stripeRun{request.FirstStripe, request.StripeCount}, request.IsStarted || r.isStreamed
	if err := r.checkFillRun(run, 0); err != nil {
		return trace, err
	}
	if !isStarted && !s.limiter.Memory.HasRoom(admission.UseNewResponse, 0) {
		return trace, admission.ErrOverloaded
	}
	sentRecord, err := r.prepareEdgeRead(call, run, isStarted)
	if err != nil {
		return r.Trace, err
	}
	// The lease is optional, so it leaves half of the remaining time to the reply.
	leaseTimeout := min(request.LeaseTimeout, maxLeaseTimeout, (request.Timeout-time.Since(arrivalTime))/2)
	if r.result.LeaseEpoch == 0 && leaseTimeout > 0 && s.config.ObtainLeaseEpoch != nil {
		leaseCtx, cancel := context.WithTimeout(ctx, leaseTimeout)
		r.result.LeaseEpoch = s.config.ObtainLeaseEpoch(leaseCtx, r.result)
		cancel()
	}
	if r.result.IsPrivate && sentRecord.Reference != r.result.Record.Reference {
		r.result.LeaseEpoch = 0 // An edge of d74b435e would take it for a lease on sentRecord.
	}
	decision := wire.FillPart{Decision: r.buildDecision(sentRecord), Wait: r.Trace.Admission + r.Trace.Fetch}
	if err := call.Send(codec.Marshal(decision)); err != nil {
		return r.Trace, err
	}
	err = r.sendStripes(call, new(time.Duration))
	return r.Trace, err
}

// prepareEdgeRead sends the record as soon as it is known, and returns with the result and every stripe of run.
func (r *Reader) prepareEdgeRead(call *rpc.Call, run stripeRun, isStarted bool) (sentRecord *blob.Record, err error) {
	defer r.fetcher.watchForStall(call)()
	r.onLeftWindow = func(f *fetch) { // Otherwise such fetches would fill the edge's window.
		hasRecord := wait.IsClosed(f.hasRecord)
		_ = call.Send(codec.Marshal(wire.EdgeReadPart{IsLookup: !hasRecord, IsDeferred: hasRecord})) // The next part fails too.
	}
	for err = errNotApplicable; errors.Is(err, errNotApplicable); {
		r.releaseHandles()
		r.record, r.result, r.isStarted = nil, cache.Result{}, isStarted
		if err = r.obtainRecord(run); err != nil {
			continue
		}
		if sentRecord == nil {
			sentRecord = r.record
			if err := call.Send(codec.Marshal(wire.FillPart{Record: sentRecord})); err != nil {
				return nil, err
			}
			if IsUrgentRecord(sentRecord, r.request.Params) {
				call.Flush()
			}
		}
		if err = r.requestFillStripes(run); err == nil {
			err = r.waitForStripes()
		}
	}
	if err == nil && (r.result.Record.Size != sentRecord.Size || r.record.Size != sentRecord.Size) {
		return nil, fmt.Errorf("%w: the records have %d and %d bytes", errForgedSize, sentRecord.Size, r.result.Record.Size)
	}
	return sentRecord, err
}

// watchForStall sends one notice if no node answers for stallDelay before stop is called.
func (s *Fetcher) watchForStall(call *rpc.Call) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(stallDelay, func() {
		for ctx.Err() == nil {
			silence := s.config.Origin.GetSilence()
			if silence >= stallDelay {
				_ = call.Send(codec.Marshal(wire.EdgeReadPart{IsStalled: true})) // The handler's next part fails too.
				call.Flush()
				return
			}
			wait.Sleep(ctx, stallDelay-silence)
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}
