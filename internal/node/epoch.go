package node

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/codec"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// catchUpTimeout is how long a request from a later epoch waits for that committee, which is
// usually on its way from the controller.
const catchUpTimeout = 100 * time.Millisecond

// waitForCallerEpoch waits briefly if the caller's epoch is later than the node's.
func (s *service) waitForCallerEpoch(ctx context.Context, epoch uint64) {
	if s.getStamp().Epoch < epoch {
		ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		s.config.Agent.WaitForEpoch(ctx, epoch)
	}
}

// getStamp returns the current epoch. Handlers call it before they read the store.
func (s *service) getStamp() wire.Stamp {
	return wire.Stamp{Epoch: s.config.Agent.GetView().Committee.Epoch}
}

func (n *Node) handleExchangeCommittee(call *rpc.Call) error {
	var request, reply wire.CommitteeExchange
	if err := codec.Unmarshal(call.Header, &request); err != nil {
		return err
	}
	if len(call.Payload) > 0 {
		if err := n.config.Agent.InstallCommittee(call.Payload); err != nil {
			return err
		}
	}
	var signed []byte
	if view := n.config.Agent.GetView(); view != nil {
		if reply.Epoch = view.Committee.Epoch; reply.Epoch > request.Epoch {
			signed = view.Committee.Bytes()
		}
	}
	return sendReply(call, reply, signed)
}
