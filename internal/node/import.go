package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// handleImportPair stores a pair only under a record that the index already has, so it revives no blob.
func (s *service) handleImportPair(_ context.Context, call *rpc.Call, request *wire.ImportPairRequest) error {
	partition := s.params.GetPartition(request.ID)
	if err := checkIndex("shard", request.Shard, s.params.ShardCount); err != nil {
		return err
	}
	if current := s.reconciler.GetRoles(); !current.Partitions[partition].Owned.Has(request.Shard) {
		return fmt.Errorf("shard %d of partition %d has another owner in epoch %d", request.Shard, partition, current.GetEpoch())
	}
	// The authority is read first, so that it covers the entry.
	authorityError := s.checkFreshAuthority(partition)
	entry, err := s.store.GetEntry(request.ID)
	var reply wire.ImportPairReply
	switch {
	case err != nil:
	case !s.reconciler.Collector.GetRetention(s.reconciler.GetRoles()).IsRetained(entry.Record):
		if err = authorityError; err == nil {
			reply, err = s.classifyAbsentBlob(entry)
		}
	case len(call.Payload) == 0:
		reply.State, err = s.verifyHeldPair(entry, request.Shard)
	default:
		reply.State, err = s.writeImportedGroup(call, request, entry.Record)
	}
	if err != nil {
		return err
	}
	reply.Stamp = s.getStamp()
	return sendReply(call, reply)
}

func (s *service) checkFreshAuthority(partition int) error {
	if _, isAuthoritative := s.reconciler.HasFullAuthority(partition); !isAuthoritative || !s.reconciler.IsFresh(partition) {
		return fmt.Errorf("the index of partition %d has not synced recently", partition)
	}
	return nil
}

// classifyAbsentBlob answers for a blob without a live record.
func (s *service) classifyAbsentBlob(entry store.Entry) (wire.ImportPairReply, error) {
	if len(s.store.GetUndecidedRecords(entry.ID)) > 0 {
		return wire.ImportPairReply{}, fmt.Errorf("blob %s has an undecided record of a retired writer key", entry.ID)
	}
	isDeleted, mayLackReferences, err := s.reconciler.Collector.ClassifyDeletion(s.config.Agent.GetCommittee(), entry)
	reply := wire.ImportPairReply{State: wire.PairUnknown, MayLackReferences: mayLackReferences}
	if isDeleted {
		reply.State = wire.PairDeleted
	}
	return reply, err
}

// verifyHeldPair reads the pair from the device, since the operator may delete the other copy.
func (s *service) verifyHeldPair(entry store.Entry, shard int) (wire.PairState, error) {
	reader, err := s.store.OpenPair(entry, shard)
	if err == nil {
		err = reader.VerifyGroups(0, reader.GetLayout().GetGroupCount())
		reader.Close()
	}
	if isMissing(err) {
		return wire.PairNeeded, nil
	} else if err != nil {
		return 0, err
	}
	return wire.PairHeld, s.store.SyncForAcknowledgement()
}

func (s *service) writeImportedGroup(call *rpc.Call, request *wire.ImportPairRequest, record *blob.Record) (wire.PairState, error) {
	key, shards, pairGroup := uploadKey{call.Peer.String(), request.UploadID}, committee.NewShardSet(request.Shard), call.Payload
	if request.Group == 0 {
		metadataSize := min(blob.Layout{Params: s.params, Size: record.Size}.GetMetadataSize(), len(call.Payload))
		metadata, err := repair.ParseMetadata(record, slices.Clone(call.Payload[:metadataSize]))
		if errors.Is(err, assignment.ErrInvalidData) {
			return wire.PairInvalid, nil
		} else if err != nil {
			return 0, err
		}
		metadata = metadata.WithLean(request.IsLean)
		writer, err := s.store.CreatePair(metadata, request.Shard, record.Generation)
		if err != nil {
			return 0, err
		}
		writer.LimitUpdateTime(record.ExpiresAt)
		opened := &upload{metadata: metadata, shards: shards, writers: []*store.PairWriter{writer}, isImport: true}
		if err := s.uploads.addUpload(key, opened); err != nil {
			opened.abort()
			return 0, err
		}
		pairGroup = call.Payload[metadataSize:]
	}
	open, err := s.uploads.getUpload(key, call)
	if err != nil {
		return 0, err
	}
	isComplete, err := s.writeGroup(open, &wire.StoreRequest{Shards: shards, Group: request.Group}, pairGroup)
	if err == nil && !isComplete {
		return wire.PairNeeded, nil
	}
	if s.uploads.removeUpload(key); errors.Is(err, blob.ErrMismatch) {
		return wire.PairInvalid, nil
	} else if err != nil {
		return 0, err
	}
	return wire.PairHeld, s.store.SyncForAcknowledgement()
}

func (s *service) handleImportRecords(_ context.Context, call *rpc.Call, request *wire.ImportRecordsRequest) error {
	if err := errors.Join(
		checkIndex("partition", request.Partition, s.params.PartitionCount),
		checkIndex("record count", len(request.Records), wire.MaxPageRecords+1),
	); err != nil {
		return err
	}
	reply := wire.ImportRecordsReply{Stamp: s.getStamp(), IsNew: make([]bool, len(request.Records))}
	if err := s.checkFreshAuthority(request.Partition); err != nil {
		return err
	}
	var newRecords []blob.Record
	for index, record := range request.Records {
		if current := s.config.Agent.GetCommittee(); current.IsOld(&record) && request.MarkerEra < current.Era.GetFloorEra() {
			continue // The floor has passed the input since the importer got its committee.
		}
		var err error
		if reply.IsNew[index], err = s.isImportableRecord(record); err != nil {
			return err
		} else if reply.IsNew[index] {
			newRecords = append(newRecords, record)
		} else if isShortened, err := s.isShortenedRecord(record); err != nil {
			return err
		} else if isShortened {
			reply.ShortenedIndexes = append(reply.ShortenedIndexes, index)
		}
	}
	if request.IsMerged {
		if err := s.mergeImportedRecords(request, newRecords); err != nil {
			return err
		}
	}
	return sendReply(call, reply)
}

// isImportableRecord reports whether record is new, and older than nothing that it would override. Generations begin
// again in a cluster that has lost its indexes, but epochs continue above the lost ones.
func (s *service) isImportableRecord(record blob.Record) (bool, error) {
	if current := s.reconciler.GetRoles(); s.reconciler.Collector.GetRetention(current).IsObsolete(&record) || s.reconciler.Collector.IsDropped(current, &record) {
		return false, nil
	}
	if isNew, err := s.store.IsNewRecord(record); !isNew {
		return false, err
	}
	overridden, err := s.store.ListReplacedRecords(record)
	if err == nil && record.Reference.IsLegacy() && slices.ContainsFunc(overridden, blob.Record.IsTombstone) {
		overridden, err = s.listUnnamedTombstones(record.ID)
	}
	deletion, deletionError := s.store.GetReference(record.ID, blob.AllReferences)
	if deletion.Record != nil {
		overridden = append(overridden, *deletion.Record)
	}
	isLater := func(other blob.Record) bool { return !other.IsReservation && other.Epoch > record.Epoch }
	return !slices.ContainsFunc(overridden, isLater), errors.Join(err, deletionError)
}

// isShortenedRecord reports whether record is live, and a write that may not have seen it has set an earlier expiry.
// The committee names only the latest loss, and another may lie between the two.
func (s *service) isShortenedRecord(record blob.Record) (bool, error) {
	if !s.config.Agent.GetCommittee().MayHaveLost(&record) || !record.IsLive(s.config.Now()) || record.Purpose != blob.PurposeNone {
		return false, nil
	}
	stored, err := s.store.GetRecord(record.GetPosition())
	return stored != nil && !stored.IsTombstone() && stored.Epoch > record.Epoch && stored.ExpiresAt < record.ExpiresAt, err
}

// listUnnamedTombstones returns the tombstones of the references without a name. A deletion of the legacy reference, whose
// records have no epoch, writes the caller's too.
func (s *service) listUnnamedTombstones(id blob.ID) (tombstones []blob.Record, _ error) {
	entry, err := s.store.GetEntry(id)
	if err == nil {
		_, err = s.store.ScanBlobRecords(entry, nil, func(record blob.Record) bool {
			if record.IsTombstone() && record.Reference.Name == "" {
				tombstones = append(tombstones, record)
			}
			return true
		})
	}
	return tombstones, err
}

func (s *service) mergeImportedRecords(request *wire.ImportRecordsRequest, newRecords []blob.Record) error {
	s.commitLocks.waitBeforeSync(newRecords)
	lock := s.reconciler.GetPartitionReadLock(request.Partition)
	lock.Lock()
	err := s.reconciler.Syncer.MergeTrustedRecords(request.Partition, newRecords)
	// The lack of a pair is no evidence against the certificate of such a record, also if a peer has sent it first.
	for index := 0; index < len(request.Records) && err == nil; index++ {
		if !request.Records[index].IsTombstone() {
			err = s.reconciler.Syncer.ForgetMissedWrite(request.Records[index].ID)
		}
	}
	if lock.Unlock(); err != nil {
		return err
	}
	return s.store.SyncForAcknowledgement()
}
