package probe

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/membership/reachability"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// retryDelay separates the attempts of one probe, so that a reset connection is not a failure.
const retryDelay = 500 * time.Millisecond

// probeHeader makes a committee exchange that transfers nothing: no node has a later epoch. Nodes of every release
// answer it, with or without a store.
var probeHeader = codec.Marshal(wire.CommitteeExchange{Stamp: wire.Stamp{Epoch: math.MaxUint64}})

// shouldProbe reports whether node is another member, whose failure the controller does not know of already.
func (p *prober) shouldProbe(view *membership.View, node committee.NodeID) bool {
	_, isMember := view.Committee.GetMember(node)
	return isMember && (p.isGateway() || node != p.self) && !view.RoutingState.IsDown(node)
}

// probeNodes probes nodes concurrently, and returns whether each answered.
func (p *prober) probeNodes(
	ctx context.Context, view *membership.View, nodes []committee.NodeID,
) map[committee.NodeID]bool {
	ctx, cancel := context.WithTimeout(ctx, reachability.ProbeTimeout)
	defer cancel()
	nodes = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(nodes))), func(node committee.NodeID) bool {
		return !p.shouldProbe(view, node)
	})
	answers := make([]bool, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		member, _ := view.Committee.GetMember(node)
		calls.Go(func() { answers[index] = p.callNode(ctx, member) })
	}
	calls.Wait()
	isReachable := make(map[committee.NodeID]bool, len(nodes))
	for index, node := range nodes {
		isReachable[node] = answers[index]
	}
	return isReachable
}

// callNode reports whether member answers before ctx ends. A refusal is an answer.
func (p *prober) callNode(ctx context.Context, member committee.Member) bool {
	// Each role uses the connection of its other traffic, and goes first on it.
	request := rpc.Request{
		Method: wire.MethodExchangeCommittee, Class: rpc.ClassRepair, Priority: math.MinInt32, Header: probeHeader,
	}
	if p.isGateway() {
		request.Class = rpc.ClassControl
	}
	for {
		part, err := p.Endpoint.Call(ctx, wire.GetTarget(member), request)
		part.Release()
		_, isRemote := errors.AsType[*rpc.RemoteError](err)
		if err == nil || isRemote || errors.Is(err, rpc.ErrOverloaded) {
			return true
		}
		if !wait.Sleep(ctx, retryDelay) {
			return false
		}
	}
}
