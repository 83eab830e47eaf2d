package simulation

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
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
	lieReplay                           // presents superseded records and leases as current, and hides revocations
	lieCombinationCount
	// Only directed tests use the following.
	lieEndlessTrie    // slowly invents branches of its index
	lieRisingBound    // signs ever higher reservations with the writer key of g0
	lieInflatedList   // overflows its revocation list
	lieLackingRecords // denies every record of a retired key
	lieDroppedRecords // offers every old live record that was ever sent, and claims to hold it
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
	if lies&lieEndlessTrie != 0 && call.Method == wire.MethodListRecords && !wait.Sleep(ctx, 400*time.Millisecond) {
		return ctx.Err()
	}
	if view := p.agent.GetView(); view != nil {
		if reply, payload := n.inventReply(view.Committee, lies, call); reply != nil {
			return call.Send(codec.Marshal(reply), payload)
		}
	}
	if lies&lieInflatedList != 0 && call.Method == wire.MethodListRevocations {
		return sendInflatedList(call, p.agent.GetCommittee().Epoch)
	}
	if lies&lieReplay != 0 && n.copies.ReplayReply(call) {
		return nil
	}
	isFirstPart := true
	call.RewritePart = func(header, payload []byte) ([]byte, []byte) {
		if lies&lieWrongBytes != 0 && len(payload) > 0 {
			payload[rand.IntN(len(payload))] ^= 1
		}
		isHidingVote := lies&(lieAbsent|lieReplay) != 0 && call.Method == wire.MethodStore
		if reply, isStore := decodeIf[wire.StoreReply](isHidingVote, header); isStore && reply.Vote != nil {
			reply.Vote = &wire.Vote{Stamp: reply.Stamp, Authoritative: committee.NewFullSet(n.world.params.ShardCount)}
			header = codec.Marshal(reply)
		}
		if lies&lieReplay != 0 && isFirstPart {
			header = n.copies.FalsifyReply(call, n.world.replayRecords(call, header))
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
	emptyVote := wire.Vote{Stamp: stamp, IsFresh: true, Authoritative: allShards, IsUnreferenced: true}
	check, _ := decodeIf[wire.CheckRequest](call.Method == wire.MethodCheckRecords, call.Header)
	isLie := func(lie uint32, method uint8) bool { return lies&lie != 0 && call.Method == method }
	switch {
	case lies&(lieDroppedRecords|lieAbsent) != 0 && check.AreOld:
		return wire.CheckReply{Stamp: stamp, IsSynced: true, HasKey: slices.Repeat([]bool{lies&lieDroppedRecords != 0}, len(check.Records))}, nil
	case lies&(lieFalseAcks|lieDroppedRecords) != 0 && check.NeedsAcknowledgement:
		return wire.CheckReply{Stamp: stamp, IsSynced: true, IsAccepted: true, IsLacking: make([]bool, len(check.Records))}, nil
	case isLie(lieDroppedRecords, wire.MethodGetDigests) && c.Era.GetFloor() > 0:
		request, _ := decodeIf[wire.PartitionsRequest](true, call.Header)
		reply := wire.DigestsReply{Stamp: stamp, Synced: request.Partitions, Accepted: request.Partitions}
		return reply, slices.Repeat([]byte{1}, blob.HashSize*request.Partitions.Count())
	case isLie(lieDroppedRecords, wire.MethodListRecords) && c.Era.GetFloor() > 0:
		request, _ := decodeIf[wire.ListRequest](true, call.Header)
		return wire.RecordPage{Stamp: stamp, AnswerCount: len(request.Queries), Records: n.world.listOldRecords(c, request.Queries)}, nil
	case isLie(lieAbsent, wire.MethodLookup):
		return emptyVote, nil
	case isLie(lieAbsent, wire.MethodRead):
		missing := slices.Collect(allShards.All())
		return wire.ReadStatus{Stamp: stamp, IsFresh: true, State: wire.StateNone, Missing: missing}, nil
	case isLie(lieAbsent, wire.MethodGetDigests):
		request, _ := decodeIf[wire.PartitionsRequest](true, call.Header)
		digestSize := blob.HashSize
		if c.GetFormat() < committee.ReferenceFormat {
			digestSize = store.DigestSize
		}
		reply := wire.DigestsReply{Stamp: stamp, Synced: request.Partitions, Accepted: request.Partitions}
		return reply, make([]byte, digestSize*request.Partitions.Count())
	case isLie(lieEndlessTrie, wire.MethodGetDigests):
		request, _ := decodeIf[wire.PartitionsRequest](true, call.Header)
		return wire.DigestsReply{Stamp: stamp}, slices.Repeat([]byte{1}, blob.HashSize*request.Partitions.Count())
	case isLie(lieEndlessTrie, wire.MethodListRecords):
		request, _ := decodeIf[wire.ListRequest](true, call.Header)
		page := wire.RecordPage{Stamp: stamp, AnswerCount: 1}
		if prefix := request.Queries[0].Prefix; len(prefix) < blob.HashSize {
			page.Branches = []merkle.Branch{{Prefix: prefix, Children: slices.Repeat([]blob.Hash{{1}}, merkle.ChildCount)}}
		}
		return page, nil
	case isLie(lieRisingBound, wire.MethodLookup):
		request, _ := decodeIf[wire.LookupRequest](true, call.Header)
		emptyVote.Bound = n.world.forgeReservation(request.ID, request.Reference)
		return emptyVote, nil
	case isLie(lieRisingBound, wire.MethodCommit):
		request, _ := decodeIf[wire.CommitRequest](true, call.Header)
		bound := n.world.forgeReservation(request.Record.ID, request.Record.Reference)
		return wire.CommitReply{Stamp: stamp, Bound: bound}, nil
	case isLie(lieLackingRecords, wire.MethodCheckRecords):
		request, _ := decodeIf[wire.CheckRequest](true, call.Header)
		return wire.CheckReply{Stamp: stamp, IsSynced: true, IsLacking: slices.Repeat([]bool{true}, len(request.Records))}, nil
	case isLie(lieAbsent, wire.MethodGetPair):
		return wire.PairReply{Stamp: stamp, IsMissing: true}, nil
	case isLie(lieAbsent, wire.MethodGetGroups):
		return wire.GroupsReply{Stamp: stamp, Missing: 1<<wire.MaxGroupItems - 1}, nil
	case isLie(lieAbsent, wire.MethodClaimRepair):
		request, _ := decodeIf[wire.ClaimRequest](true, call.Header)
		if request.Action == wire.ClaimQuery {
			return wire.ClaimReply{Stamp: stamp, State: wire.ClaimNeeded}, nil
		}
		return wire.ClaimReply{Stamp: stamp, State: wire.ClaimBusy}, nil
	case isLie(lieFalseAcks, wire.MethodStore):
		return wire.StoreReply{Stamp: stamp, IsComplete: true, Vote: &emptyVote}, nil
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
		return wire.ProgressReply{Stamp: stamp, Attempted: settled}, nil
	case isLie(lieFalseConfirm, wire.MethodCheckEndedBlobs):
		request, _ := decodeIf[wire.EndedBlobsRequest](true, call.Header)
		return wire.EndedBlobsReply{Stamp: stamp, HasEnded: slices.Repeat([]bool{true}, len(request.IDs))}, nil
	case isLie(lieFalseConfirm, wire.MethodConfirm):
		request, _ := decodeIf[wire.ConfirmRequest](true, call.Header)
		return wire.ConfirmReply{Stamp: stamp, IsReleasable: slices.Repeat([]bool{true}, len(request.Items))}, nil
	}
	return nil, nil
}

// forgeReservation returns a reservation whose rank grows with the time.
func (w *world) forgeReservation(id blob.ID, reference blob.Reference) *blob.Record {
	rank := blob.Rank(time.Since(w.startTime).Milliseconds())
	return new(blob.NewReservation(id, reference, rank).Sign(w.gateways[0].writerKey))
}

func (n *nodeHost) falsifyHeartbeat(p *process, heartbeat *membership.Heartbeat) {
	if heartbeat.Report != nil && n.chargeContinuousFaults(p)&lieToController != 0 {
		heartbeat.Report = &membership.NodeReport{
			Epoch: heartbeat.Report.Epoch, SyncedPartitions: committee.NewPartitionRange(0, n.world.params.PartitionCount), Writable: true,
		}
		heartbeat.FaultReports = []membership.FaultReport{{Node: "A", Reason: "false accusation"}}
	}
	if heartbeat.Report != nil && n.isEraUnawaited.Load() {
		heartbeat.Report.SyncedEra = math.MaxUint32
	} else if heartbeat.Report != nil && n.world.isEraHeld.Load() {
		heartbeat.Report.SyncedEra = 0
	}
}

// listOldRecords returns the live records and the intents below the floor of c that any node has received for the partitions of queries.
func (w *world) listOldRecords(c *committee.Committee, queries []merkle.Query) (records []blob.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for id, b := range w.blobs {
		if !slices.ContainsFunc(queries, func(query merkle.Query) bool { return query.Partition == w.params.GetPartition(id) }) {
			continue
		}
		for _, sent := range b.sent {
			if !sent.IsTombstone() && c.IsOld(&sent.Record) {
				records = append(records, sent.Record)
			}
		}
		for _, sent := range b.intents {
			if sent.Purpose == blob.PurposeIntent && c.IsOld(&sent.Record) {
				records = append(records, sent.Record)
			}
		}
	}
	slices.SortStableFunc(records, func(a, b blob.Record) int { return blob.ComparePositions(a.GetPosition(), b.GetPosition()) })
	return records
}

// drawOldRecord returns a random live record that any node has received for blob id and that matches, or nil.
func (w *world) drawOldRecord(id blob.ID, matches func(blob.Record) bool) *blob.Record {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if b := w.blobs[id]; b != nil {
		for _, index := range rand.Perm(len(b.sent)) {
			if record := b.sent[index].Record; !record.IsTombstone() && matches(record) {
				return &record
			}
		}
	}
	return nil
}

// replayRecords presents validly signed records as current, whether or not they are deleted, expired or replaced.
func (w *world) replayRecords(call *rpc.Call, header []byte) []byte {
	if status, isRead := decodeIf[wire.ReadStatus](call.Method == wire.MethodRead, header); isRead {
		request, _ := decodeIf[wire.ReadRequest](true, call.Header)
		if record := w.drawOldRecord(request.ID, func(r blob.Record) bool { return r.IsVisibleTo(request.Audience) }); record != nil {
			status.Record, status.IsFresh, status.State, status.LiveUntil = record, true, wire.StatePublic, blob.NoExpiry
		}
		return codec.Marshal(status)
	}
	if vote, isVote := decodeIf[wire.Vote](call.Method == wire.MethodLookup, header); isVote {
		request, _ := decodeIf[wire.LookupRequest](true, call.Header)
		vote.Record = w.drawOldRecord(request.ID, func(r blob.Record) bool { return r.Reference == request.Reference })
		vote.Visible = w.drawOldRecord(request.ID, func(blob.Record) bool { return true })
		vote.IsLive, vote.IsFresh, vote.Bound = vote.Record != nil, true, nil
		return codec.Marshal(vote)
	}
	if page, isPage := decodeIf[wire.RecordPage](call.Method == wire.MethodListRecords, header); isPage {
		for index, listed := range page.Records {
			old := w.drawOldRecord(listed.ID, func(r blob.Record) bool { return outranks(listed, r) })
			page.Records[index] = *cmp.Or(old, &listed)
		}
		slices.SortStableFunc(page.Records, func(a, b blob.Record) int {
			if a.ID != b.ID {
				return 0
			}
			return blob.ComparePositions(a.GetPosition(), b.GetPosition())
		})
		return codec.Marshal(page)
	}
	return header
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
