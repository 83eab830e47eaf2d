package gc

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
)

const setAsideErasureInterval = time.Minute

// RunSetAsideErasures tells the store which blobs with a pair in a segment in lost+found have ended, until ctx ends.
func (c *Collector) RunSetAsideErasures(ctx context.Context, confirmErasures ErasureConfirmer) {
	for wait.Sleep(ctx, setAsideErasureInterval) {
		digests, err := c.findEndedBlobs(ctx, c.Store.ListSetAsideBlobs(), confirmErasures)
		if c.Store.SetEndedBlobs(digests); err != nil {
			c.LogStoreFailure("cannot confirm the deletion of blobs in lost+found", "error", err)
		}
	}
}

// findEndedBlobs returns the digests of those of ids whose pairs deleteBatch would erase. It returns none if the cluster may have
// had a loss, after which the tombstone of one reference does not show that the blob has no other.
func (c *Collector) findEndedBlobs(ctx context.Context, ids []blob.ID, confirmErasures ErasureConfirmer) (map[blob.ID]store.Digest, error) {
	if len(ids) == 0 || c.Agent.GetCommittee().MayHaveHadLoss() {
		return nil, nil
	}
	retention, entriesByPartition := c.GetRetention(c.GetRoles()), map[int][]store.Entry{}
	for _, id := range ids {
		partition := c.Params.GetPartition(id)
		if !c.IsFresh(partition) || !c.Store.IsSynced(partition) {
			continue
		}
		entry, err := c.Store.GetEntry(id)
		if err != nil {
			return nil, err
		}
		if entry.Record != nil && !retention.IsRetained(entry.Record) && !c.IsCommitExpected(id) && len(c.Store.GetUndecidedRecords(id)) == 0 {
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
	if c.Agent.GetCommittee().MayHaveHadLoss() {
		return nil, nil
	}
	return digests, nil
}
