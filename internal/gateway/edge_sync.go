package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const maxSyncHoldTime = 3 * time.Second

// serveEdgeSync sends the documents that the edge lacks, after waiting for one if it lacks none.
func (g *Gateway) serveEdgeSync(ctx context.Context, call *rpc.Call) error {
	var request wire.EdgeSyncRequest
	if err := codec.Unmarshal(call.Header, &request); err != nil {
		return err
	}
	agent, arrivalTime := g.config.Agent, time.Now()
	agent.WaitForPolicy()
	ctx, cancel := context.WithTimeout(ctx, min(request.MaxHoldTime, maxSyncHoldTime))
	defer cancel()
	for {
		viewChanged, policyChanged := agent.GetChangeSignal(), agent.GetPolicyChangeSignal()
		reply := wire.EdgeSyncReply{HoldTime: time.Since(arrivalTime)}
		reply.PolicyAge = agent.GetPolicyAge() // A renewal follows the policy that it confirms, so the age is read first.
		current := agent.GetCommittee()
		if current == nil || reply.PolicyAge >= membership.MaxPolicyAge {
			return errNoPolicy
		}
		_, err := agent.FindToken("")
		reply.IsPolicyConfirmed = !errors.Is(err, membership.ErrNoPolicy)
		if version, history := agent.GetSignedPolicy(); version > request.PolicyVersion {
			reply.Policy = history.GetUpdate(request.PolicyID)
		}
		var signedCommittee []byte
		if current.Epoch > request.Epoch {
			signedCommittee = current.Bytes()
		}
		if reply.Policy != nil || signedCommittee != nil || ctx.Err() != nil {
			earliest, latest := g.config.GetTimeBounds()
			reply.LatestUnixMilli, reply.EarliestUnixMilli = latest.UnixMilli(), earliest.UnixMilli()
			reply.ControllerUnixMilli = agent.GetControllerClock()
			if request.NeedsPadding {
				reply.Padding = make([]byte, wire.SyncPaddingSize)
			}
			return call.Send(codec.Marshal(reply), signedCommittee)
		}
		select {
		case <-viewChanged:
		case <-policyChanged:
		case <-ctx.Done():
		}
	}
}
