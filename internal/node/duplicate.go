package node

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	duplicateCheckInterval = 4 * time.Second
	duplicateCheckTimeout  = time.Second
)

func (n *Node) sendIncarnation(call *rpc.Call) error {
	reply := wire.IncarnationReply{Incarnation: n.config.Agent.GetIncarnation()}
	if current := n.config.Agent.GetCommittee(); current != nil {
		reply.Epoch = current.Epoch
	}
	return sendReply(call, reply)
}

func (n *Node) runDuplicateChecks(ctx context.Context, client *wire.Client) {
	for wait.Sleep(ctx, duplicateCheckInterval) {
		// Without heartbeats, only a peer can deliver the committee that registers this process's address.
		if agent := n.config.Agent; agent.AreHeartbeatsSuspended() {
			current := agent.GetCommittee()
			client.FetchCommittee(ctx, current.Members[rand.IntN(len(current.Members))])
		}
		n.checkForDuplicate(ctx)
	}
}

// checkForDuplicate suspends the heartbeats once another process with this node's identity answers at the registered
// address, until this process does. No answer is only reported, since a node need not have a route to its own address.
func (n *Node) checkForDuplicate(ctx context.Context) {
	agent := n.config.Agent
	if agent.GetCommittee() == nil {
		return
	}
	member, isMember := agent.GetCommittee().GetMember(n.config.ID)
	if !isMember {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, duplicateCheckTimeout)
	defer cancel()
	part, err := n.config.Endpoint.Call(ctx, wire.GetTarget(member), rpc.Request{Method: wire.MethodGetIncarnation, Class: rpc.ClassControl})
	defer part.Release()
	// A timeout at a confirmed address shows congestion, not a process at another address.
	confirmedAddress := n.confirmedAddress.Load()
	agent.SetAddressSilent(err != nil && (confirmedAddress == nil || *confirmedAddress != member.Address))
	var reply wire.IncarnationReply
	if err != nil || codec.Unmarshal(part.Header, &reply) != nil {
		return
	}
	isDuplicate := reply.Incarnation != agent.GetIncarnation()
	if isDuplicate {
		n.confirmedAddress.Store(nil)
	} else {
		n.confirmedAddress.Store(&member.Address)
	}
	if wasDuplicate := agent.SuspendHeartbeats(isDuplicate); isDuplicate && !wasDuplicate {
		n.config.Logger.Error("another process with this identity answers at the registered address; suspending heartbeats",
			"address", member.Address)
	}
}
