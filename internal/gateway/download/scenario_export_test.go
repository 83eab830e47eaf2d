package download

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// NewScenarioModel returns a model with the default coding parameters and no blob.
func NewScenarioModel(t *testing.T, nodeCount, linkMbit int) SmallModel {
	*modelLinkMbit = linkMbit
	m := newEmptyModel(t, blob.GetDefaultParams(), nodeCount)
	return SmallModel{Committee: m.Committee, Downloaders: m.downloaders, model: m}
}

// StoreBlob keeps only the primary slivers of a blob of size bytes.
func (m SmallModel) StoreBlob(size int) blob.ID {
	stored := m.model.storeBlob(size)
	for group, pairs := range stored.groups {
		for index, pair := range pairs {
			pairs[index] = slices.Clone(pair[:stored.metadata.GetLayout().GetGroupPrimarySize(group)])
		}
	}
	return stored.record.ID
}

// SetLinkShare sets the uplink of a node to share of its rate. With 0, the node stops.
func (m SmallModel) SetLinkShare(nodeIndex int, share float64) {
	if node := committeetest.GetNodeID(nodeIndex); share > 0 {
		m.model.setLinkShare(node, share)
	} else {
		m.model.endpoints[nodeIndex].Close()
	}
}

// ReplaceNodes gives the slots of the first count nodes to new ones, which never finish their handover.
func (m SmallModel) ReplaceNodes(count int) {
	model, routingState := m.model, &membership.RoutingState{Version: 1, IncompleteSlots: map[int]committee.ShardSet{}}
	next := model.AdvanceEpoch(func(draft *committee.Draft) {
		for index := range count {
			source, owner := committeetest.GetNodeID(index), committeetest.NewMember(committeetest.GetNodeID(len(model.endpoints)+index))
			draft.Members = append(draft.Members, owner)
			for partition, slots := range draft.Slots {
				for shard, slot := range slots {
					if slot.Owner == source {
						slots[shard] = committee.Slot{Owner: owner.ID, Voter: source, Sources: []committee.NodeID{source}}
						routingState.IncompleteSlots[partition] = routingState.IncompleteSlots[partition].With(shard)
					}
				}
			}
			startEndpoint(model.t, model.network, identity.Peer{Role: identity.RoleNode, ID: string(owner.ID)}, model.handleCallWithoutPairs)
		}
	})
	routingState.Epoch = next.Epoch
	for _, mock := range model.blobs {
		mock.mutex.Lock()
		mock.committee = next
		mock.mutex.Unlock()
	}
	for _, downloader := range m.Downloaders {
		reply := membership.HeartbeatReply{Documents: membership.Documents{Committee: next.Bytes()}, RoutingState: routingState}
		require.NoError(model.t, downloader.config.Agent.ApplyReply(reply))
	}
}

func (m *model) handleCallWithoutPairs(ctx context.Context, call *rpc.Call) error {
	var request wire.ReadRequest
	if err := codec.Unmarshal(call.Header, &request); err != nil {
		return err
	}
	stored := m.blobs[request.ID].blob
	return (&mockNode{blob: stored, behavior: behavior{committee: m.Committee, record: &stored.record}}).handleCall(ctx, call)
}

// CountSliverBytes returns and resets the bytes that the nodes have sent.
func (m SmallModel) CountSliverBytes() int {
	_, sliverBytes := m.model.countTraffic()
	return sliverBytes
}
