package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// method is a request handler and the roles that may call it.
type method struct {
	handle func(*service, context.Context, *rpc.Call) error
	roles  []identity.Role
}

var methods = map[uint8]method{
	wire.MethodRead:         newMethod((*service).handleRead, identity.RoleGateway),
	wire.MethodLookup:       newMethod((*service).handleLookup, identity.RoleGateway, identity.RoleAdmin),
	wire.MethodStore:        newMethod((*service).handleStore, identity.RoleGateway),
	wire.MethodCommit:       newMethod((*service).handleCommit, identity.RoleGateway),
	wire.MethodGetDigests:   newMethod((*service).handleGetDigests, identity.RoleNode),
	wire.MethodListRecords:  newMethod((*service).handleListRecords, identity.RoleNode, identity.RoleAdmin, identity.RoleGateway),
	wire.MethodGetPair:      newMethod((*service).handleGetPair, identity.RoleNode, identity.RoleGateway),
	wire.MethodGetGroups:    newMethod((*service).handleGetGroups, identity.RoleNode),
	wire.MethodGetSymbols:   newMethod((*service).handleGetSymbols, identity.RoleNode),
	wire.MethodGetProgress:  newMethod((*service).handleGetProgress, identity.RoleNode),
	wire.MethodCheckRecords: newMethod((*service).handleCheckRecords, identity.RoleNode, identity.RoleAdmin, identity.RoleGateway),
	wire.MethodConfirm:      newMethod((*service).handleConfirm, identity.RoleNode),

	wire.MethodClaimRepair:  newMethod((*service).handleClaimRepair, identity.RoleNode),
	wire.MethodStoreRebuilt: newMethod((*service).handleStoreRebuilt, identity.RoleNode),

	wire.MethodKeepUpload:  newMethod((*service).handleKeepUpload, identity.RoleGateway),
	wire.MethodAbortUpload: newMethod((*service).handleAbortUpload, identity.RoleGateway),
	wire.MethodVerifyPairs: newMethod((*service).handleVerifyPairs, identity.RoleGateway),

	wire.MethodCommitAtSource:     newMethod((*service).handleCommitAtSource, identity.RoleNode),
	wire.MethodListUnacknowledged: newMethod((*service).handleListUnacknowledged, identity.RoleNode),
	wire.MethodCheckEndedBlobs:    newMethod((*service).handleCheckEndedBlobs, identity.RoleNode),

	wire.MethodReadCopy:        newMethod((*service).handleReadCopy, identity.RoleGateway),
	wire.MethodStoreCopy:       newMethod((*service).handleStoreCopy, identity.RoleGateway),
	wire.MethodReportCopy:      newMethod((*service).handleReportCopy, identity.RoleGateway),
	wire.MethodExchangeLeases:  newMethod((*service).handleExchangeLeases, identity.RoleGateway),
	wire.MethodConfirmRecords:  newMethod((*service).handleConfirmRecords, identity.RoleGateway),
	wire.MethodListRevocations: newMethod((*service).handleListRevocations, identity.RoleGateway),

	wire.MethodListDenials:  newMethod((*service).handleListDenials, identity.RoleAdmin),
	wire.MethodListHoldings: newMethod((*service).handleListHoldings, identity.RoleAdmin),

	wire.MethodImportPair:    newMethod((*service).handleImportPair, identity.RoleAdmin),
	wire.MethodImportRecords: newMethod((*service).handleImportRecords, identity.RoleAdmin),
}

func newMethod[Request any](handle func(*service, context.Context, *rpc.Call, *Request) error, roles ...identity.Role) method {
	return method{roles: roles, handle: func(s *service, ctx context.Context, call *rpc.Call) error {
		var request Request
		if err := codec.UnmarshalMessage(call.Header, &request); err != nil {
			return err
		}
		return handle(s, ctx, call, &request)
	}}
}

// Handle is the node's rpc.Handler.
func (n *Node) Handle(ctx context.Context, call *rpc.Call) error {
	// Committees are signed, so any peer may forward one, also to a node that is not ready.
	if call.Method == wire.MethodExchangeCommittee {
		return wire.ServeExchange(n.config.Agent, call, wire.CommitteeExchange{})
	}
	if call.Method == wire.MethodGetIncarnation && call.Peer == (identity.Peer{Role: identity.RoleNode, ID: string(n.config.ID)}) {
		return n.sendIncarnation(call)
	}
	selected, isKnown := methods[call.Method]
	if !isKnown {
		return fmt.Errorf("unknown method %d", call.Method)
	}
	if !slices.Contains(selected.roles, call.Peer.Role) {
		return fmt.Errorf("role %s may not call method %d", call.Peer.Role, call.Method)
	}
	current := n.service.Load()
	if current == nil {
		return wire.ErrNotReady
	}
	// Its records may be those of blobs that have been deleted since.
	if call.Method == wire.MethodRead && current.store.GetRecency() == store.Old {
		return errOldStore
	}
	return selected.handle(current, ctx, call)
}

func sendReply(call *rpc.Call, header any, payload ...[]byte) error {
	return call.Send(codec.Marshal(header), payload...)
}

// checkIndex returns an error unless value is in [0, count).
func checkIndex(name string, value, count int) error {
	if value < 0 || value >= count {
		return fmt.Errorf("%s is %d, expected a value in [0, %d)", name, value, count)
	}
	return nil
}
