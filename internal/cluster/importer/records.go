package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// importIndexes compares the union of the indexes and archives in found with the cluster's, and fills m.indexOutcomes. It restores
// nothing unless every index opens, since any of them may have the only tombstone of a blob.
func (m *importer) importIndexes(ctx context.Context, found inputs) error {
	indexes := map[string]recordSource{}
	for _, path := range found.indexPaths {
		if index, err := store.OpenClosedIndex(m.FS, path, m.params); err != nil && m.RestoresRecords {
			return fmt.Errorf("open %s: %w; to restore without the deletions that it knows of, import only the segments of that store", path, err)
		} else if err != nil {
			m.reportResult(Result{Path: path, Outcome: Failed, Err: err})
		} else {
			defer index.Close()
			indexes[path] = index
		}
	}
	archivePaths, paths := m.listArchives(found.filePaths), found.indexPaths
	if len(paths) == 0 && len(archivePaths) > 0 {
		paths = []string{m.FS.PathDir(found.filePaths[0])}
	}
	for partition := range m.params.PartitionCount {
		sources := maps.Clone(indexes)
		for path, header := range m.readArchiveHeaders(archivePaths[partition]) {
			sources[path] = archiveSource{header}
		}
		if err := m.importPartition(ctx, partition, sources); err != nil {
			m.reportResult(Result{Path: strings.Join(paths, ", "), Outcome: Failed, Err: fmt.Errorf("partition %d: %w", partition, err)})
			break
		}
	}
	// The input need not have a pair of these blobs.
	if len(m.indexOutcomes) > 0 {
		m.reportResult(Result{Path: strings.Join(paths, ", "), Outcome: Restorable, Err: fmt.Errorf(
			"the cluster lacks references or deletions of %d blobs", len(m.indexOutcomes),
		)})
	}
	return nil
}

func (m *importer) importPartition(ctx context.Context, partition int, indexes map[string]recordSource) error {
	records, markerEra, err := m.listRecords(partition, indexes)
	if err != nil {
		return err
	}
	if m.cluster.committee.Load().MayHaveHadLoss() {
		for _, record := range records {
			m.indexedIDs[record.ID] = true
		}
	}
	request := wire.ImportRecordsRequest{Partition: partition, MarkerEra: markerEra}
	var newTombstones, newReferences []blob.Record
	unverifiedIDs := map[blob.ID]bool{}
	for request.Records = range slices.Chunk(records, wire.MaxPageRecords) {
		newRecords, err := m.selectNewRecords(ctx, request)
		if err != nil {
			return err
		}
		for _, record := range newRecords {
			switch {
			case m.cluster.committee.Load().VerifyRecord(record) != nil:
				unverifiedIDs[record.ID] = true
			case record.IsTombstone():
				newTombstones = append(newTombstones, record)
			default:
				newReferences = append(newReferences, record)
			}
		}
	}
	m.reportShortenedRecords(strings.Join(slices.Sorted(maps.Keys(indexes)), ", "))
	if m.RestoresRecords {
		for request.Records = range slices.Chunk(append(newTombstones, newReferences...), wire.MaxPageRecords) {
			if err := m.restoreRecords(ctx, request); err != nil {
				return err
			}
		}
	} else {
		m.setIndexOutcomes(newTombstones, newReferences, unverifiedIDs)
	}
	if len(unverifiedIDs) > 0 {
		m.reportResult(Result{Path: strings.Join(slices.Sorted(maps.Keys(indexes)), ", "), Outcome: Failed, Err: fmt.Errorf(
			"%d blobs of partition %d have a record that no writer key of this cluster has signed; enroll their gateway again",
			len(unverifiedIDs), partition,
		)})
	}
	return nil
}

// reportShortenedRecords reports the references that would end earlier than their owners were told before the loss. Only
// a gateway can sign the later expiry again. No call of an owner may be running.
func (m *importer) reportShortenedRecords(path string) {
	for _, record := range selectCurrentRecords(m.cluster.committee.Load().Losses, slices.Collect(maps.Keys(m.shortenedRecords))) {
		expiry := "never"
		if expiryTime := record.GetExpiryTime(); expiryTime != nil {
			expiry = expiryTime.Format(time.RFC3339)
		}
		m.unrestorableIDs[record.ID] = true
		m.reportResult(Result{Path: path, Outcome: Failed, Err: fmt.Errorf(
			"the reference %q of the owner %q to blob %s was written again with an earlier expiry than the input's (%s); "+
				"extend it with 'gimbal extend', upload it again if it has expired, or delete it",
			record.Reference.Name, record.Reference.Owner, record.ID, expiry,
		)})
	}
	clear(m.shortenedRecords)
}

func (m *importer) setIndexOutcomes(tombstones, references []blob.Record, unverifiedIDs map[blob.ID]bool) {
	for _, record := range tombstones {
		if !unverifiedIDs[record.ID] {
			m.indexOutcomes[record.ID] = Deleted
		}
	}
	for _, record := range references {
		if record.IsLive(m.Now()) {
			m.indexOutcomes[record.ID] = Restorable
		}
	}
}

// selectCurrentRecords returns the sorted records that no other of records replaces, without reservations. Like an index, it
// orders two records by the losses between them before their ranks.
func selectCurrentRecords(losses blob.Losses, records []blob.Record) []blob.Record {
	replacesRecord := func(record, other blob.Record) bool {
		return losses.Invalidates(&record, &other) || record.Includes(other) && !losses.Invalidates(&other, &record)
	}
	highest := map[blob.Position]blob.Record{}
	for _, record := range records {
		if known, isKnown := highest[record.GetPosition()]; !record.IsReservation && (!isKnown || replacesRecord(record, known)) {
			highest[record.GetPosition()] = record
		}
	}
	records = records[:0]
	for _, position := range slices.SortedFunc(maps.Keys(highest), blob.ComparePositions) {
		deletion, isDeleted := highest[blob.Position{ID: position.ID, Key: blob.AllReferences.GetKey()}]
		if record := highest[position]; !isDeleted || record == deletion || !replacesRecord(deletion, record) {
			records = append(records, record)
		}
	}
	return records
}

// selectNewRecords returns those of records that are new to a quorum, which overlaps that of every later deletion.
func (m *importer) selectNewRecords(ctx context.Context, request wire.ImportRecordsRequest) ([]blob.Record, error) {
	// Most records of an old disk are known, and one owner suffices to show that.
	current := m.cluster.committee.Load()
	if isNew, err := m.callOwner(ctx, current, current.GetSlot(request.Partition, 0).Owner, request); err == nil {
		request.Records = selectRecords(request.Records, isNew)
	}
	if len(request.Records) == 0 {
		return nil, nil
	}
	isNew, _, err := m.callOwners(ctx, request, m.params.GetQuorum())
	return selectRecords(request.Records, isNew), err
}

func selectRecords(records []blob.Record, isSelected []bool) (selected []blob.Record) {
	for index := range isSelected {
		if isSelected[index] {
			selected = append(selected, records[index])
		}
	}
	return selected
}

// callOwners sends request to every owner of its partition until minShardCount shards answer in one epoch. It returns which
// records were new to all that answered, and whether any was new to one.
func (m *importer) callOwners(ctx context.Context, request wire.ImportRecordsRequest, minShardCount int) (isNew []bool, hasNew bool, _ error) {
	err := m.cluster.retryOperation(ctx, func(current *committee.Committee) error {
		var (
			calls    sync.WaitGroup
			mutex    sync.Mutex
			answered committee.ShardSet
			cause    error
		)
		isNew, hasNew = slices.Repeat([]bool{true}, len(request.Records)), false
		for owner, shards := range wire.GetOwners(current, request.Partition) {
			calls.Go(func() {
				isNewToOwner, err := m.callOwner(ctx, current, owner, request)
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil {
					cause = err
					return
				}
				answered, hasNew = answered.Union(shards), hasNew || slices.Contains(isNewToOwner, true)
				for index := range isNew {
					isNew[index] = isNew[index] && isNewToOwner[index]
				}
			})
		}
		if calls.Wait(); answered.Count() < minShardCount {
			return errors.Join(fmt.Errorf("%d shards answered, expected at least %d", answered.Count(), minShardCount), cause)
		}
		return nil
	})
	return isNew, hasNew, err
}

func (m *importer) callOwner(
	ctx context.Context, current *committee.Committee, owner committee.NodeID, request wire.ImportRecordsRequest,
) (isNew []bool, _ error) {
	var reply wire.ImportRecordsReply
	call := rpc.Request{Method: wire.MethodImportRecords, Header: codec.Marshal(request)}
	if err := m.cluster.callNode(ctx, current, owner, call, 0, &reply); err != nil {
		return nil, err
	}
	if reply.Epoch != current.Epoch || len(reply.IsNew) != len(request.Records) {
		return nil, fmt.Errorf("node %s answered %d records in epoch %d, expected %d in epoch %d",
			owner, len(reply.IsNew), reply.Epoch, len(request.Records), current.Epoch)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, index := range reply.ShortenedIndexes {
		if index >= 0 && index < len(request.Records) {
			m.shortenedRecords[request.Records[index]] = true
		}
	}
	return reply.IsNew, nil
}
