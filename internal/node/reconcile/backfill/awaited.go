package backfill

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// awaitTimeout is how long a commit keeps a pair awaited. A gateway that still needs the pair repeats the commit earlier.
const awaitTimeout = 10 * time.Second

func (p *missingPair) isAwaited() bool {
	return p.awaitSequence > 0 && time.Since(p.lastCommitAt) < awaitTimeout
}

// PrioritizePairs repairs shards of blob id, for which a commit waits, before the backlog and after the pairs of earlier
// commits. While such a repair is queued or running, it returns a counter that rises as any repair receives data, and otherwise 0.
func (b *Backfiller) PrioritizePairs(id blob.ID, shards committee.ShardSet) (progress uint64) {
	isUnknown := false
	b.mutex.Lock()
	for shard := range shards.All() {
		pair := b.queue.pairs[pairKey{id, shard}]
		if pair == nil {
			isUnknown = isUnknown || !b.partitions[b.Params.GetPartition(id)].unqueued[id].missing.Has(shard)
			continue
		}
		if !pair.isAwaited() {
			b.queue.awaitSequence++
			pair.awaitSequence = b.queue.awaitSequence
		}
		if pair.lastCommitAt = time.Now(); pair.openGroupCount > 0 && pair.state < stateLost {
			progress = 1 + b.Repairer.GetAcceptedBytes()
		}
	}
	b.mutex.Unlock()
	if isUnknown {
		b.CheckBlob(id) // A scan may be waiting for room in the queue.
	}
	return progress
}
