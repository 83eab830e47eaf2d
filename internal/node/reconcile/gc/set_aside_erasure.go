package gc

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	setAsideErasureInterval = time.Minute
	// maxRequestedBlobCount bounds the blobs about which the owners are asked per setAsideErasureInterval.
	maxRequestedBlobCount = 4 * wire.MaxPageRecords
)

// EndedBlobRequester returns those of at most wire.MaxPageRecords ids of partition that FindEndedBlobs returns on a quorum of
// its owners.
type EndedBlobRequester func(ctx context.Context, partition int, ids []blob.ID) []blob.ID

// RunSetAsideErasures tells the store which blobs with a pair in a segment in lost+found have ended, until ctx ends.
func (c *Collector) RunSetAsideErasures(ctx context.Context, confirmErasures ErasureConfirmer, requestEndedBlobs EndedBlobRequester) {
	var cursor blob.ID
	for wait.Sleep(ctx, setAsideErasureInterval) {
		ids := c.Store.ListSetAsideBlobs()
		digests, err := c.FindEndedBlobs(ctx, ids, confirmErasures)
		if err != nil {
			c.LogStoreFailure("cannot confirm the deletion of blobs in lost+found", "error", err)
		} else {
			cursor = c.addRemotelyEndedBlobs(ctx, digests, ids, cursor, requestEndedBlobs)
		}
		c.Store.SetEndedBlobs(digests)
	}
}

// addRemotelyEndedBlobs asks the owners about those of the sorted ids in whose partition the node has no role. It adds the ended
// ones to digests, with the digest of an entry without records. It begins at cursor, and returns the cursor of the next call.
func (c *Collector) addRemotelyEndedBlobs(
	ctx context.Context, digests map[blob.ID]store.Digest, ids []blob.ID, cursor blob.ID, requestEndedBlobs EndedBlobRequester,
) blob.ID {
	start, _ := slices.BinarySearchFunc(ids, cursor, blob.CompareIDs)
	current, startTime, requestedCount := c.GetRoles(), time.Now(), 0
	for ids = ids[start:]; len(ids) > 0; {
		if requestedCount >= maxRequestedBlobCount || time.Since(startTime) >= setAsideErasureInterval {
			return ids[0]
		}
		partition, pageSize := c.Params.GetPartition(ids[0]), 1
		for pageSize < min(len(ids), wire.MaxPageRecords) && c.Params.GetPartition(ids[pageSize]) == partition {
			pageSize++
		}
		if current.Partitions[partition].GetDesired().IsEmpty() {
			for _, id := range requestEndedBlobs(ctx, partition, ids[:pageSize]) {
				digests[id] = store.Entry{}.GetDigest()
			}
			requestedCount += pageSize
		}
		ids = ids[pageSize:]
	}
	return blob.ID{}
}

// FindEndedBlobs returns the digests of those of ids whose pairs deleteBatch would erase, and an import would call deleted.
func (c *Collector) FindEndedBlobs(ctx context.Context, ids []blob.ID, confirmErasures ErasureConfirmer) (map[blob.ID]store.Digest, error) {
	current, retention, entriesByPartition := c.Agent.GetCommittee(), c.GetRetention(c.GetRoles()), map[int][]store.Entry{}
	for _, id := range ids {
		partition := c.Params.GetPartition(id)
		if !c.IsFresh(partition) || !c.Store.IsSynced(partition) {
			continue
		}
		entry, err := c.Store.GetEntry(id)
		if err != nil {
			return nil, err
		}
		if retention.IsRetained(entry.Record) || c.IsCommitExpected(id) || len(c.Store.GetUndecidedRecords(id)) > 0 {
			continue
		}
		isDeleted, mayLackReferences, err := c.ClassifyDeletion(current, entry)
		if err != nil {
			return nil, err
		}
		if isDeleted && !mayLackReferences {
			entriesByPartition[partition] = append(entriesByPartition[partition], entry)
		}
	}
	digests := map[blob.ID]store.Digest{}
	for _, partition := range slices.Sorted(maps.Keys(entriesByPartition)) {
		confirmed, err := confirmErasures(ctx, partition, entriesByPartition[partition])
		if err != nil {
			return nil, err
		}
		maps.Copy(digests, confirmed)
	}
	if c.Agent.GetCommittee().GetIntactEpoch() != current.GetIntactEpoch() {
		clear(digests)
	}
	return digests, nil
}

// ClassifyDeletion describes entry, which no record retains. Neither the lack of a record nor a reservation shows a deletion. A
// tombstone ends only its own reference, and after a loss the index may lack the others. Only a later deletion of all references
// covers those.
func (c *Collector) ClassifyDeletion(current *committee.Committee, entry store.Entry) (isDeleted, mayLackReferences bool, err error) {
	mayLackReferences = current.MayHaveHadLoss()
	_, err = c.Store.ScanBlobRecords(entry, nil, func(record blob.Record) bool {
		if !record.IsReservation {
			coversLostReferences := record.Reference == blob.AllReferences && record.Purpose == blob.PurposeNone && !current.MayHaveLost(&record)
			isDeleted, mayLackReferences = true, mayLackReferences && !coversLostReferences
		}
		return true
	})
	return isDeleted, mayLackReferences, err
}
