package wire

import (
	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// ServeExchange answers a call of MethodExchangeCommittee with reply, completed from the documents of agent.
func ServeExchange(agent *membership.Agent, call *rpc.Call, reply CommitteeExchange) error {
	var request CommitteeExchange
	if err := codec.Unmarshal(call.Header, &request); err != nil {
		return err
	}
	if len(call.Payload) > 0 {
		if err := agent.InstallCommittee(call.Payload); err != nil {
			return err
		}
	}
	var signedCommittee []byte
	if current := agent.GetCommittee(); current != nil {
		if reply.Epoch = current.Epoch; reply.Epoch > request.Epoch {
			signedCommittee = current.Bytes()
		}
	}
	if request.PolicyVersion != nil {
		version, history := agent.GetSignedPolicy()
		if reply.PolicyVersion = &version; version > *request.PolicyVersion {
			reply.Policy = history.GetUpdate(request.PolicyID)
		}
	}
	return call.Send(codec.Marshal(reply), signedCommittee)
}
