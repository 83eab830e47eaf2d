package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/codec"
	"github.com/vanterra/gimbal/internal/download"
	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// FillConfig lets gateways fill their caches from each other, so that the nodes send a popular
// stripe once instead of once per gateway. journal/launch.md has the measurements.
type FillConfig struct {
	Endpoint *rpc.Endpoint
	// SelfID is this gateway's key in membership.Advice.FillAddresses.
	SelfID string
	// GetView returns a view whenever Config.GetCommittee returns a committee.
	GetView func() *membership.View
	// IsLinkLimited reports whether the nodes' uplinks are the bottleneck. Otherwise a fill would
	// only add a hop and its CPU time.
	IsLinkLimited func() bool
}

// HandleFill is the rpc.Handler that serves other gateways.
func (g *Gateway) HandleFill(ctx context.Context, call *rpc.Call) error {
	if call.Peer.Role != identity.RoleGateway || call.Method != wire.MethodFill || call.Class != rpc.ClassRead && call.Class != rpc.ClassStream {
		return fmt.Errorf("%s may not call method %d in class %s", call.Peer, call.Method, call.Class)
	}
	var request wire.FillRequest
	if err := codec.Unmarshal(call.Header, &request); err != nil {
		return err
	}
	c := g.config.GetCommittee()
	switch {
	case c == nil:
		return errNoCommittee
	case g.fetcher.memory.isCritical():
		return errOverloaded
	}
	reader := g.newBlobReader(ctx, nil, request.ID, c.Params, time.Now())
	defer reader.close()
	if request.FirstStripe < 0 || request.FirstStripe > blob.MaxSize/c.Params.StripeSize || request.StripeCount < 1 || request.StripeCount > reader.getMaxFetchCount() {
		return fmt.Errorf("invalid range of %d stripes from stripe %d, expected 1 to %d stripes", request.StripeCount, request.FirstStripe, reader.getMaxFetchCount())
	}
	// The other gateway has admitted the read.
	reader.demand.class, reader.demand.priority, reader.demand.isFill = call.Class, priorityStarted, true
	err := reader.sendFill(call, stripeRun{request.FirstStripe, request.StripeCount})
	if errors.Is(err, download.ErrNotFound) || errors.Is(err, errStaleFailure) {
		return call.Send(codec.Marshal(wire.FillPart{IsDeclined: true}))
	}
	return err
}

func (r *blobReader) sendFill(call *rpc.Call, run stripeRun) error {
	if err := call.Send(nil); err != nil {
		return err
	}
	if err := r.obtainRecord(run); err != nil {
		return err
	}
	if err := call.Send(codec.Marshal(wire.FillPart{Record: r.demand.record, Age: time.Since(r.validationTime)})); err != nil {
		return err
	}
	layout := blob.Layout{Params: r.demand.params, Size: r.demand.record.Size}
	run.count = layout.ClampStripeCount(run.first, run.count)
	r.planStripes([]stripeRun{run})
	r.fillReadAhead()
	if err := r.waitForStripes(); err != nil {
		return err
	}
	var sentProof *blob.RangeProof
	for _, handle := range r.handles {
		var header wire.FillPart
		if proof := handle.buffer.proof; proof != sentProof {
			header.Proof, sentProof = proof, proof
		}
		if err := call.Send(codec.Marshal(header), handle.buffer.data); err != nil {
			return err
		}
	}
	return nil
}
