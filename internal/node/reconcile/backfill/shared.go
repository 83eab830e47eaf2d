package backfill

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
	"github.com/vanterra/gimbal/internal/wire"
)

// minSharedRate, in bytes of content per second, bounds the delay that a slow or lying decoder can cause.
const minSharedRate = 64 << 10

// canShareDecode returns repair.Pair.IsShared. A pair waits for other decoders only while their groups arrive. One that
// may be lost needs the evidence of its own attempts. The caller holds Backfiller.mutex.
func (p *missingPair) canShareDecode() bool {
	isOverdue := !p.firstYieldAt.IsZero() && (time.Since(wait.GetLaterTime(p.firstYieldAt, p.lastSharedAt)) >= repair.ClaimTimeout ||
		time.Since(p.firstYieldAt) >= repair.ClaimTimeout+time.Duration(p.layout.Size/minSharedRate)*time.Second)
	return p.layout.IsLean && !p.wasLost && !p.isAwaited() && !isOverdue
}

// findRepairableRecord returns the record of blob id if this node owns shard, and would rebuild its pair. Otherwise it returns nil.
func (b *Backfiller) findRepairableRecord(id blob.ID, shard int) *blob.Record {
	current, slot := b.GetRoles(), assignment.Slot{Partition: b.Params.GetPartition(id), Shard: shard}
	if !current.Partitions[slot.Partition].Owned.Has(shard) {
		return nil
	}
	record, err := b.findNeededRecord(&missingPair{id: id, slot: slot})
	if err != nil || !b.Store.GetUsage().Writable || b.IsUploading(id) {
		return nil
	}
	routingState := current.View.RoutingState
	isHealthy := func(node committee.NodeID) bool {
		return !routingState.IsDown(node) && !routingState.IsQuarantined(node)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	sources := b.getSources(current, slot)
	if pair := b.queue.pairs[pairKey{id, shard}]; pair != nil {
		sources = pair.sources
	}
	if slices.ContainsFunc(sources, isHealthy) {
		return nil
	}
	return record
}

// ServeClaim answers wire.MethodClaimRepair.
func (b *Backfiller) ServeClaim(sender committee.NodeID, request *wire.ClaimRequest) wire.ClaimState {
	if request.Action == wire.ClaimRelease {
		if b.Repairer.ReleaseClaim(sender, request.PairClaim) {
			b.retryPair(request.ID, request.Shard)
		}
		return wire.ClaimUnneeded
	}
	record := b.findRepairableRecord(request.ID, request.Shard)
	switch {
	case record == nil:
		return wire.ClaimUnneeded
	case request.Action == wire.ClaimQuery:
		return wire.ClaimNeeded
	}
	return b.Repairer.AcquireClaim(sender, request.PairClaim, record)
}

// StoreRebuiltGroup answers wire.MethodStoreRebuilt.
func (b *Backfiller) StoreRebuiltGroup(sender committee.NodeID, request *wire.RebuiltRequest, payload []byte) error {
	isStored, err := b.Repairer.WriteClaimedGroup(sender, request, payload)
	if isStored {
		b.checkRepairedBlob(request.ID)
		b.finishAttempts(b.takeQueuedRepair(request.ID, request.Shard))
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if pair := b.queue.pairs[pairKey{request.ID, request.Shard}]; pair != nil && err == nil {
		pair.lastSharedAt = time.Now()
	}
	return err
}

// takeQueuedRepair removes and returns a pair that waits for the start of a repair or for a retry, or else returns nil.
// The pacer could otherwise keep a stored pair counted as missing for minutes.
func (b *Backfiller) takeQueuedRepair(id blob.ID, shard int) []*missingPair {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	q, pair := b.queue, b.queue.pairs[pairKey{id, shard}]
	if index := slices.Index(q.repairs, queuedGroup{pair: pair}); index >= 0 {
		q.repairs = slices.Delete(q.repairs, index, index+1)
	} else if index := slices.Index(q.waiting, pair); index >= 0 {
		q.waiting = slices.Delete(q.waiting, index, index+1)
	} else {
		return nil
	}
	return []*missingPair{pair}
}

// checkRepairedBlob is checkStoredEntry for the blob's current entry.
func (b *Backfiller) checkRepairedBlob(id blob.ID) {
	if entry, err := b.Store.GetEntry(id); err == nil {
		b.checkStoredEntry(b.Collector.GetRetention(b.GetRoles()), entry)
	} else {
		b.Collector.CheckBlob(id)
	}
}

// retryPair ends the retry delay of a pair, if it has one.
func (b *Backfiller) retryPair(id blob.ID, shard int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if pair := b.queue.pairs[pairKey{id, shard}]; pair != nil {
		pair.retryAt = time.Now()
		wait.SendSignal(b.dispatchSignal)
	}
}
