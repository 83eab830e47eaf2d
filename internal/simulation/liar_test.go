package simulation

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/vanterra/gimbal/internal/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// The ways in which a node lies. They can be combined.
const (
	lieWrongBytes    uint32 = 1 << iota // flips a bit in slivers, symbols, proofs and metadata
	lieAbsent                           // claims a synced, fresh and empty index
	lieFalseAcks                        // acknowledges pairs and records without storing them
	lieFalseConfirm                     // tells sources to release everything
	lieForgedRecord                     // changes the size and generation of records
	lieGarbledHeader                    // changes a byte of every second reply header
	lieSilence                          // never answers half of the requests
	lieToController                     // reports that its handover is complete, and accuses another node
	lieCombinationCount
)

// chargeContinuousFaults counts the node's current shards as failed if it lies or its clock is
// wrong, and returns its lies. If that would exceed f shards, both faults end instead.
func (n *nodeHost) chargeContinuousFaults(p *process) (lies uint32) {
	lies = n.lies.Load()
	if lies == 0 && (n.clock.offset.Load() == 0 || n.world.isExpiryUnused) {
		return 0
	}
	if !n.world.chargeNode(n.id, p.agent.GetView()) {
		n.world.logf("%s becomes honest to stay within f shards", n.id)
		n.lies.Store(0)
		n.clock.offset.Store(0)
		return 0
	}
	return lies
}

func (n *nodeHost) serveLies(ctx context.Context, p *process, lies uint32, call *rpc.Call, handle rpc.Handler) error {
	if lies&lieSilence != 0 && rand.IntN(2) == 0 {
		<-ctx.Done()
		return ctx.Err()
	}
	if view := p.agent.GetView(); view != nil {
		if reply, payload := n.inventReply(view.Committee, lies, call); reply != nil {
			return call.Send(codec.Marshal(reply), payload)
		}
	}
	isFirstPart := true
	call.RewritePart = func(header, payload []byte) ([]byte, []byte) {
		if lies&lieWrongBytes != 0 && len(payload) > 0 {
			payload[rand.IntN(len(payload))] ^= 1
		}
		if lies&lieForgedRecord != 0 && isFirstPart {
			header = forgeRecords(call.Method, header)
		}
		if lies&lieGarbledHeader != 0 && len(header) > 0 && rand.IntN(2) == 0 {
			header[rand.IntN(len(header))] ^= 1 << rand.IntN(8)
		}
		isFirstPart = false
		return header, payload
	}
	return handle(ctx, call)
}

// inventReply returns a reply that the node gives without consulting its store, or nil.
func (n *nodeHost) inventReply(c *committee.Committee, lies uint32, call *rpc.Call) (reply any, payload []byte) {
	stamp, allShards := wire.Stamp{Epoch: c.Epoch}, committee.NewFullSet(c.Params.ShardCount)
	isLie := func(lie uint32, method uint8) bool { return lies&lie != 0 && call.Method == method }
	switch {
	case isLie(lieAbsent, wire.MethodLookup):
		return wire.Vote{Stamp: stamp, IsFresh: true, Authoritative: allShards}, nil
	case isLie(lieAbsent, wire.MethodRead):
		return wire.ReadStatus{Stamp: stamp, IsFresh: true, Missing: slices.Collect(allShards.All())}, nil
	case isLie(lieAbsent, wire.MethodGetDigests):
		request, _ := decodeIf[wire.PartitionsRequest](true, call.Header)
		return wire.DigestsReply{Stamp: stamp, Synced: request.Partitions, Accepted: request.Partitions}, make([]byte, 16*request.Partitions.Count())
	case isLie(lieAbsent, wire.MethodGetPair):
		return wire.PairReply{Stamp: stamp, IsMissing: true}, nil
	case isLie(lieAbsent, wire.MethodGetGroups):
		return wire.GroupsReply{Stamp: stamp, Missing: 1<<wire.MaxGroupItems - 1}, nil
	case isLie(lieFalseAcks, wire.MethodStore):
		return wire.StoreReply{Stamp: stamp, IsComplete: true}, nil
	case isLie(lieFalseAcks, wire.MethodCommit):
		request, _ := decodeIf[wire.CommitRequest](true, call.Header)
		owned := c.GetOwnedShards(n.id, c.Params.GetPartition(request.Record.ID))
		ack := committee.SignAcknowledgement(committeetest.GetSigningKey(n.id), request.Record, request.Epoch, owned)
		return wire.CommitReply{Stamp: wire.Stamp{Epoch: request.Epoch}, Acknowledgement: &ack}, nil
	case isLie(lieFalseConfirm, wire.MethodGetProgress):
		settled := map[int]committee.ShardSet{}
		for partition := range c.Params.PartitionCount {
			settled[partition] = allShards
		}
		return wire.ProgressReply{Stamp: stamp, Settled: settled}, nil
	case isLie(lieFalseConfirm, wire.MethodConfirm):
		request, _ := decodeIf[wire.ConfirmRequest](true, call.Header)
		return wire.ConfirmReply{Stamp: stamp, IsReleasable: slices.Repeat([]bool{true}, len(request.Items))}, nil
	}
	return nil, nil
}

func (n *nodeHost) falsifyHeartbeat(p *process, heartbeat *membership.Heartbeat) {
	if heartbeat.Report != nil && n.chargeContinuousFaults(p)&lieToController != 0 {
		heartbeat.Report = &membership.NodeReport{
			Epoch: heartbeat.Report.Epoch, SyncedPartitions: committee.NewFullSet(n.world.params.PartitionCount), Writable: true,
		}
		heartbeat.Accusations = []membership.Accusation{{Node: "A", Reason: "false accusation"}}
	}
}

func forgeRecords(method uint8, header []byte) []byte {
	if status, isRead := decodeIf[wire.ReadStatus](method == wire.MethodRead, header); isRead && status.Record != nil {
		status.Record.Size /= 2
		return codec.Marshal(status)
	}
	if vote, isVote := decodeIf[wire.Vote](method == wire.MethodLookup, header); isVote && vote.Record != nil {
		vote.Record.Generation++
		return codec.Marshal(vote)
	}
	if page, isPage := decodeIf[wire.RecordPage](method == wire.MethodListRecords, header); isPage {
		for i := range page.Records {
			page.Records[i].Generation++
		}
		return codec.Marshal(page)
	}
	return header
}
