package antientropy

import (
	"context"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// recordCheck counts, for records signed by a retired writer key, the shards that hold and lack each.
//
// Whoever stole the key can still sign, so the signature proves nothing about the time. A record that was
// certified before the retirement is on f + 1 honest shards, so 2f + 1 can never lack it. A forged one starts
// on lying shards only, so 2f + 1 lack it unless more than f lie or are silent.
type recordCheck struct {
	params           blob.Params
	holding, lacking []committee.ShardSet
	// answered is the shards whose accepted owner or voter has replied or is declared lost, and those without a voter.
	answered committee.ShardSet
	// lost is those of answered that are declared lost, or have an index without the synced marker.
	lost committee.ShardSet
	// replaced is each CheckReply.Replaced that is not empty, unverified.
	replaced [][]blob.Record
	// replacingShards has, for each key of replaced, the shards whose synced index has sent a record of it.
	replacingShards map[blob.RecordKey]committee.ShardSet
}

// addReply counts the reply of peer, which is from the epoch of the check.
func (c *recordCheck) addReply(peer *roundPeer, reply wire.CheckReply) {
	authoritative := peer.voted
	if reply.IsAccepted {
		authoritative = authoritative.Union(peer.owned)
	}
	if c.answered = c.answered.Union(authoritative); len(reply.Replaced) > 0 {
		c.replaced = append(c.replaced, reply.Replaced)
	}
	if !reply.IsSynced {
		c.lost = c.lost.Union(authoritative)
	} else {
		for _, record := range reply.Replaced {
			c.replacingShards[record.GetKey()] = c.replacingShards[record.GetKey()].Union(authoritative)
		}
	}
	for index, isLacking := range reply.IsLacking {
		if !isLacking {
			c.holding[index] = c.holding[index].Union(peer.owned).Union(peer.voted)
		} else if reply.IsSynced {
			lacking := authoritative
			if limit, isLimited := reply.LackingShards[index]; isLimited {
				lacking = lacking.Intersect(limit)
			}
			c.lacking[index] = c.lacking[index].Union(lacking)
		}
	}
}

func (c *recordCheck) isRefuted(index int) bool {
	return c.lacking[index].Count() >= c.params.GetQuorum()
}

// isAccepted reports whether a record that is not refuted must be merged. Its holders may be all that a loss has left. If
// it is forged, more than f shards have lied or lost data.
func (c *recordCheck) isAccepted(index int) bool {
	return c.holding[index].Union(c.lost).Count() >= c.params.GetDecodeThreshold()
}

// isDecided reports whether each record is refuted, or held by an honest shard.
func (c *recordCheck) isDecided() bool {
	for index, holding := range c.holding {
		if holding.Count() < c.params.GetDecodeThreshold() && !c.isRefuted(index) {
			return false
		}
	}
	return true
}

// DropRefutedRecords returns a peer's records of partition without the new ones that a retired writer key
// signed and that are refuted or undecided. It stores the latter. It calls other nodes, so the caller must hold no lock.
func (s *Syncer) DropRefutedRecords(
	ctx context.Context,
	partition int,
	records []blob.Record,
) ([]blob.Record, error) {
	c := s.GetRoles().View.Committee
	if c.GetFormat() < committee.ReferenceFormat {
		return records, nil
	}
	if len(s.Store.ListUndecidedRecords()) > 0 {
		records = slices.DeleteFunc(slices.Clone(records), s.Store.IsUndecided) // runRechecks decides those.
	}
	return s.dropRefutedRecords(ctx, c, partition, records, s.Store.IsNewRecord)
}

// dropRefutedRecords checks only the records that isChecked selects, or all if it is nil.
func (s *Syncer) dropRefutedRecords(
	ctx context.Context, c *committee.Committee, partition int, records []blob.Record,
	isChecked func(blob.Record) (bool, error),
) ([]blob.Record, error) {
	var checked []blob.Record
	for _, record := range records {
		if !c.IsWriterKeyRetired(record.WriterKey) || s.Params.GetPartition(record.ID) != partition {
			continue
		}
		if isChecked == nil {
			checked = append(checked, record)
		} else if isSelected, err := isChecked(record); err != nil {
			return nil, err
		} else if isSelected {
			checked = append(checked, record)
		}
	}
	if len(checked) == 0 {
		return records, nil
	}
	isRefuted, isUndecided := map[blob.Record]bool{}, map[blob.Record]bool{}
	for page := range slices.Chunk(checked, wire.MaxPageRecords) {
		check, err := s.runRecordCheck(ctx, c, wire.CheckRequest{Partition: partition, Records: page})
		if err != nil {
			return nil, err
		}
		// A round needs 2f + 1 answers too, and loses nothing by waiting for them.
		if !check.isDecided() && check.answered.Count() < s.Params.GetQuorum() {
			return nil, fmt.Errorf("%d shards of partition %d answered for a record of a retired writer key, expected %d",
				check.answered.Count(), partition, s.Params.GetQuorum())
		}
		var undecided []store.UndecidedRecord
		for index, record := range page { // Every honest shard has an old record that is certified, so none stays undecided.
			if check.isRefuted(index) || (wire.IsRankForged(c, record) || c.IsOld(&record)) && !check.isAccepted(index) {
				isRefuted[record] = true
				s.refutationLog.Do(func() {
					s.Logger.Warn("ignoring an uncertified record of a retired writer key",
						"blob", record.ID, "writer_key", fmt.Sprintf("%08x", record.WriterKey))
				})
			} else if !check.isAccepted(index) {
				isUndecided[record] = true
				undecided = append(undecided, store.UndecidedRecord{Record: record, Lacking: check.lacking[index]})
			}
		}
		if err := s.storeUndecidedRecords(c, undecided); err != nil {
			return nil, err
		}
	}
	s.Store.RemoveUndecidedRecords(func(record blob.Record) bool { return isRefuted[record] })
	return slices.DeleteFunc(slices.Clone(records), func(record blob.Record) bool { return isRefuted[record] || isUndecided[record] }), nil
}

// runRecordCheck asks the owners and voters in c until every record is decided, or each has answered or timed out.
func (s *Syncer) runRecordCheck(
	ctx context.Context,
	c *committee.Committee,
	request wire.CheckRequest,
) (*recordCheck, error) {
	check := &recordCheck{
		params: s.Params, replacingShards: map[blob.RecordKey]committee.ShardSet{},
		holding: make([]committee.ShardSet, len(request.Records)), lacking: make([]committee.ShardSet, len(request.Records)),
	}
	holders := newRoundPeers(c, request.Partition, s.Self)
	check.answered, check.lost = holders.declaredLost.Union(holders.withoutVoter), holders.declaredLost
	askHolders(ctx, s, holders, func(ctx context.Context, node committee.NodeID) (wire.CheckReply, bool) {
		reply, err := s.requestRecordCheck(ctx, c, node, request)
		return reply, err == nil && reply.Epoch == c.Epoch && len(reply.IsLacking) == len(request.Records) && reply.HasReplaced == request.WithReplaced
	}, func(peer *roundPeer, reply wire.CheckReply) bool {
		check.addReply(peer, reply)
		return check.isDecided()
	})
	if !check.isDecided() && s.GetRoles().GetEpoch() != c.Epoch {
		return nil, assignment.ErrEpochChanged
	}
	return check, ctx.Err()
}

func (s *Syncer) requestRecordCheck(
	ctx context.Context, c *committee.Committee, node committee.NodeID, request wire.CheckRequest,
) (wire.CheckReply, error) {
	if node == s.Self {
		return s.CheckRecords(request)
	}
	member, _ := c.GetMember(node)
	reply, _, err := wire.Call[wire.CheckReply](ctx, s.Client, member, wire.Request{
		Method: wire.MethodCheckRecords, Class: rpc.ClassRepair, Header: request,
	})
	return reply, err
}

// CheckRecords answers request from the index as it is after the fence of the reply's epoch.
func (s *Syncer) CheckRecords(request wire.CheckRequest) (reply wire.CheckReply, err error) {
	// The lock keeps the index from being dropped between the marker and the records.
	lock := s.GetPartitionReadLock(request.Partition)
	lock.Lock()
	defer lock.Unlock()
	view := s.Agent.GetView()
	reply.Epoch, reply.IsAccepted = view.Committee.Epoch, view.AcceptedPartitions.Has(request.Partition)
	reply.IsSynced, reply.IsLacking = s.Store.IsSynced(request.Partition), make([]bool, len(request.Records))
	if reply.LackingShards = map[int]committee.ShardSet{}; request.AreOld {
		err = s.describeOldRecords(request, &reply)
		return reply, err
	}
	for index, record := range request.Records {
		if s.Params.GetPartition(record.ID) != request.Partition {
			return reply, fmt.Errorf("record %s is not in partition %d", record.ID, request.Partition)
		}
		for _, undecided := range s.Store.GetUndecidedRecords(record.ID) {
			if undecided.Record.Includes(record) {
				if limit, isLimited := reply.LackingShards[index]; isLimited {
					undecided.Lacking = undecided.Lacking.Intersect(limit)
				}
				reply.LackingShards[index] = undecided.Lacking
			}
		}
		if reply.IsLacking[index], err = s.Store.IsNewRecord(record); err != nil {
			return reply, err
		}
		if request.IsRefuted && !reply.IsLacking[index] {
			s.scheduleReplacement(record)
		}
		if request.WithReplaced && reply.IsLacking[index] {
			replaced, err := s.Store.ListReplacedRecords(record)
			if err != nil {
				return reply, err
			}
			isDropped := func(record blob.Record) bool { return s.Collector.IsDropped(s.GetRoles(), &record) }
			reply.Replaced = append(reply.Replaced, slices.DeleteFunc(replaced, isDropped)...)
		}
	}
	if reply.HasReplaced = request.WithReplaced; request.NeedsAcknowledgement {
		err = s.acknowledgeRecords(request, &reply)
	}
	return reply, err
}
