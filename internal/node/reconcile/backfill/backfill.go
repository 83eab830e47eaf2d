// Package backfill finds the pairs that a node lacks and obtains them: as a stream from a source, or else by repair.
//
// The scan queues the pairs of a slot in ID order, and a stream appends them to one file in that order. So the index
// is read and written sequentially at both ends, and a slot that has moved once is sequential on the disk too.
package backfill

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/gc"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/bandwidth"
)

const (
	tickInterval = 100 * time.Millisecond
	// progressReportInterval separates the reports of completed slots while other copies remain.
	progressReportInterval = time.Second
)

var errUploading = errors.New("a gateway is still uploading the blob")

// Config holds the dependencies of a Backfiller.
type Config struct {
	*assignment.Node
	Collector *gc.Collector
	Repairer  *repair.Repairer
	Pacer     *bandwidth.BackgroundPacer
	// IsUploading reports whether a gateway is still sending a pair of the blob to this node.
	IsUploading func(blob.ID) bool
	// SlowSourceTimeout is the time from the start of an epoch in which a slow source must deliver, or be bypassed by
	// repair. 0 means until the committee's deadline, and no time for the pairs with symbols behind a slow link.
	SlowSourceTimeout time.Duration
}

// Backfiller runs the scans, streams and repairs of all slots.
type Backfiller struct {
	Config
	scanSignal, dispatchSignal chan struct{}
	workers                    sync.WaitGroup
	progressReports            *rate.Limiter

	// mutex guards the fields below. It is never held during I/O, and is acquired after a partition's lock.
	mutex      sync.Mutex
	queue      *pairQueue
	tickedAt   time.Time
	hints      []hint
	partitions []partitionState
	// repairEpoch is the latest epoch in which a repair was queued.
	repairEpoch uint64
	// pacedRoles, unless nil, is the roles from which Pacer has its worker share.
	pacedRoles *assignment.Roles
	// requiredRateAt is when updateRequiredRate last examined the pairs.
	requiredRateAt time.Time
	// forecastAt is when findLateSources last examined the sources.
	forecastAt time.Time
	// pendingSince is the time since which pairs have been pending without a pause, or zero.
	pendingSince time.Time
	// isScanWaiting means that a scan waits for room in the queue.
	isScanWaiting bool
	// extraSources is the nodes that have asked to release pairs of a slot which this node lacks.
	extraSources map[assignment.Slot]committee.NodeID
}

// New returns a Backfiller that does nothing until Run.
func New(config Config) *Backfiller {
	queue := newPairQueue()
	queue.awaitsSlowLinks = config.SlowSourceTimeout > 0
	return &Backfiller{
		Config: config, scanSignal: make(chan struct{}, 1), dispatchSignal: make(chan struct{}, 1),
		progressReports: rate.NewLimiter(rate.Every(progressReportInterval), 1), queue: queue,
		partitions:   make([]partitionState, config.Params.PartitionCount),
		extraSources: map[assignment.Slot]committee.NodeID{},
	}
}

// Run obtains missing pairs until ctx ends.
func (b *Backfiller) Run(ctx context.Context) {
	b.workers.Go(func() { b.RunLoop(ctx, b.scanSignal, b.scanPartitions) })
	b.RunLoop(ctx, b.dispatchSignal, b.dispatchWork)
	b.workers.Wait()
	for _, pair := range b.queue.pairs {
		if pair.repair != nil {
			b.Repairer.AbortPair(pair.repair)
		}
	}
}

// AddSource notes that node holds pairs of slot, although the committee may not list it.
func (b *Backfiller) AddSource(slot assignment.Slot, node committee.NodeID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.extraSources[slot] = node
}

// GetPendingDuration returns for how long pending pairs have delayed the node's optional work, or 0 if none are pending.
func (b *Backfiller) GetPendingDuration() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pendingSince.IsZero() {
		return 0
	}
	return time.Since(b.pendingSince)
}

// getSources returns the other nodes that may hold the slot's pairs. The caller holds b.mutex.
func (b *Backfiller) getSources(current *assignment.Roles, slot assignment.Slot) []committee.NodeID {
	sources := current.GetHolders(slot)
	if extra, hasExtra := b.extraSources[slot]; hasExtra && !slices.Contains(sources, extra) {
		sources = append(sources, extra)
	}
	return slices.DeleteFunc(sources, func(node committee.NodeID) bool { return node == b.Self })
}

// wakeLoops is called when the queue has changed. The caller holds b.mutex.
func (b *Backfiller) wakeLoops() {
	wait.SendSignal(b.dispatchSignal)
	b.resumeScans()
}

func (b *Backfiller) resumeScans() {
	if b.isScanWaiting {
		wait.SendSignal(b.scanSignal)
	}
}

// startAttempts queues pairs, which are tracked. The caller holds b.mutex.
func (b *Backfiller) startAttempts(current *assignment.Roles, pairs []*missingPair, isUrgent bool) {
	for _, slotPairs := range splitBySlot(pairs) {
		b.queue.pushPairs(slotPairs, b.getSources(current, slotPairs[0].slot), isUrgent)
	}
}

// dispatchWork starts the streams and repairs that the queue has room for.
func (b *Backfiller) dispatchWork(ctx context.Context, current *assignment.Roles) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if now.Sub(b.tickedAt) >= tickInterval {
		// A longer gap means that this process was idle or paused, and says nothing of its sources.
		b.queue.measureRates(min(now.Sub(b.tickedAt), 2*tickInterval))
		b.tickedAt = now
		b.findLateSources(current)
		b.startAttempts(current, b.queue.takeDuePairs(now, current.GetEpoch()), false)
		b.queue.bypassStalledSources(&current.View.RoutingState, now)
		b.queue.probeStalledSources(current.View, now)
		b.queue.cancelSlowCalls(now)
	}
	if len(b.queue.repairs) > 0 {
		b.queue.risk.setView(current.View, current.GetAge())
	}
	b.updateWorkerShare(current)
	b.updateRequiredRate(current, now)
	admissionDelay := b.startRepairBatches(ctx, current.GetEpoch())
	for _, from := range b.queue.sources {
		for _, started := range b.queue.takeStreams(from) {
			b.workers.Go(func() { b.runStream(ctx, from, started) })
			b.resumeScans()
		}
	}
	hasPendingPairs := b.queue.hasPendingPairs()
	if b.Pacer.SetPendingPairs(hasPendingPairs); !hasPendingPairs {
		b.pendingSince = time.Time{}
	} else if b.pendingSince.IsZero() {
		b.pendingSince = now
	}
	if len(b.queue.pairs) == 0 {
		b.queue.usualRate, b.queue.hasLeanSources = 0, false
		return time.Hour
	}
	return min(b.tickedAt.Add(tickInterval).Sub(now), cmp.Or(admissionDelay, tickInterval))
}

// updateWorkerShare raises the pacer's minimum rate only while pairs are missing, since all nodes may have its other
// work. The caller holds b.mutex.
func (b *Backfiller) updateWorkerShare(current *assignment.Roles) {
	if len(b.queue.pairs) == 0 {
		b.pacedRoles = nil
		b.Pacer.SetWorkerShare(1)
	} else if b.pacedRoles != current {
		b.pacedRoles = current
		b.Pacer.SetWorkerShare(current.GetReceiverShare())
	}
}

// startRepairBatches starts the repairs that b.Pacer admits, one that renews claims, and those of blobs at risk, which
// never yield cores. It returns the pacer's delay. The caller holds b.mutex.
func (b *Backfiller) startRepairBatches(ctx context.Context, epoch uint64) time.Duration {
	// After an eviction, the first batches of all new owners would otherwise start together.
	if len(b.queue.repairs) > 0 && b.repairEpoch != epoch {
		b.repairEpoch = epoch
		b.Pacer.AddWork(rand.IntN(maxRepairBatchSize), 0)
		// With an outdated credit rate, the f + 1 replies of a decode would arrive at once, ahead of this node's reads.
		if b.Agent.GetStorageLayout().IsLean() {
			b.Client.Endpoint.ResetCreditRate()
		}
	}
	for {
		admissionDelay := b.Pacer.GetAdmissionDelay()
		var batch []queuedGroup
		switch {
		case admissionDelay == 0:
			batch = b.queue.takeRepairBatch()
			if len(batch) > 0 {
				b.Pacer.AddWork(sumGroupSizes(batch), b.getRepairCallCount(batch))
			}
		case b.queue.isRepairDue(time.Now()):
			batch = b.queue.takeRepairBatch()
		default:
			batch = b.queue.takeUrgentBatch()
		}
		if batch == nil {
			return admissionDelay
		}
		b.workers.Go(func() { b.runRepair(ctx, batch, admissionDelay == 0) })
	}
}

// checkSlot returns an error if no pair of slot should be transferred now.
func (b *Backfiller) checkSlot(slot assignment.Slot) error {
	if !b.GetRoles().Partitions[slot.Partition].GetDesired().Has(slot.Shard) {
		b.ForgetSlot(slot)
		return errUnneeded
	}
	if !b.Store.GetUsage().Writable {
		return store.ErrFull
	}
	return nil
}

// getPairError returns slotError, the result of checkSlot, unless the store is full and no longer needs pair.
func (b *Backfiller) getPairError(pair *missingPair, slotError error) error {
	if errors.Is(slotError, store.ErrFull) {
		if _, err := b.findNeededRecord(pair); errors.Is(err, errUnneeded) {
			return err
		}
	}
	return slotError
}

// prepareAttempt returns an error if pair should not be transferred now. It renews the pair's record, unless nothing
// has happened to the pair since the scan.
func (b *Backfiller) prepareAttempt(pair *missingPair) error {
	b.mutex.Lock()
	isRecordCurrent, wasRefused := pair.isRecordCurrent && !pair.needsRecheck, b.queue.refusedPairs[pair]
	pair.needsRecheck = false // The entry is read after this.
	b.mutex.Unlock()
	if pair.epoch = b.GetRoles().GetEpoch(); !isRecordCurrent {
		record, err := b.findNeededRecord(pair)
		if err != nil {
			return err
		}
		pair.record = record
	}
	if b.IsUploading(pair.id) {
		return errUploading
	}
	// The first attempt is always made. If it fails, whole copies yield their space; see GetSpareBytes.
	if wasRefused {
		if !b.Store.GetUsage().HasRoomForPair(pair.layout) {
			return store.ErrFull
		}
		// LacksSpace would otherwise count the part that this attempt writes twice.
		b.mutex.Lock()
		delete(b.queue.refusedPairs, pair)
		b.mutex.Unlock()
	}
	return nil
}

// findNeededRecord returns the record that requires pair, or errUnneeded.
func (b *Backfiller) findNeededRecord(pair *missingPair) (*blob.Record, error) {
	entry, err := b.Store.GetEntry(pair.id)
	if err == nil &&
		(entry.GetShards().Has(pair.slot.Shard) || !b.Collector.GetRetention(b.GetRoles()).IsRetained(entry.Record)) {
		err = errUnneeded
	}
	return entry.Record, err
}

// checkStoredEntry takes the entry of a blob that has just received a pair. It has the pair collected if the blob was
// deleted or expired during the transfer, and ends store.Entry.IsUnacknowledged if the blob lacks no pair any more.
func (b *Backfiller) checkStoredEntry(policy gc.Retention, entry store.Entry) {
	if !policy.IsRetained(entry.Record) {
		b.Collector.CheckBlob(entry.ID)
	} else if entry.IsUnacknowledged {
		desired := b.GetRoles().Partitions[b.Params.GetPartition(entry.ID)].GetDesired()
		if current, err := b.Store.GetEntry(entry.ID); err == nil && desired.Subtract(current.GetShards()).IsEmpty() {
			_ = b.Store.ClearUnacknowledged(entry.ID) // A failed store reports itself.
		}
	}
}

// finishAttempts forgets each of pairs, which are of one slot, or schedules its next attempt if its err is a failure.
func (b *Backfiller) finishAttempts(pairs []*missingPair) {
	if len(pairs) == 0 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	slot, now := pairs[0].slot, time.Now()
	for _, pair := range pairs {
		if pair.err != nil && !errors.Is(pair.err, errUnneeded) {
			b.Logger.Debug("cannot obtain a pair", "blob", pair.id, "shard", slot.Shard, "error", pair.err)
		}
		wasLost := pair.state == stateLost
		isLost := errors.Is(pair.err, repair.ErrLost) && !pair.isUncertified
		if isForgotten := b.queue.finishAttempt(pair, now); isForgotten && isLost {
			b.countUntrackedLoss(slot)
		} else if isForgotten {
			b.partitions[slot.Partition].forgottenCount++
			b.invalidateScan(slot.Partition, maxRetryDelay)
		} else if pair.state == stateLost && !wasLost {
			b.Logger.Error(
				"a blob cannot be rebuilt; upload it again or delete it",
				"blob",
				pair.id,
				"shard",
				slot.Shard,
			)
		}
	}
	b.wakeLoops()
	// A report that the limiter refuses travels with a later one, or with the next heartbeat.
	counts := b.queue.slots[slot].byState
	if counts[stateUntried]+counts[stateFailed] == 0 && (b.queue.isIdle() || b.progressReports.Allow()) {
		b.Agent.ReportNow()
	}
}

// IsAbandoned reports whether the shards without a pair in entry treat its blob as absent, whatever its records say. That
// holds only in the epoch in which the blob was found to be lost, because a later upload's certificate names that
// epoch's owners.
func (b *Backfiller) IsAbandoned(entry store.Entry) bool {
	if !entry.IsUnacknowledged {
		return false
	}
	current := b.GetRoles()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for shard := range current.Partitions[b.Params.GetPartition(entry.ID)].Owned.All() {
		pair := b.queue.pairs[pairKey{entry.ID, shard}]
		if pair != nil && pair.state == stateAbandoned && pair.failedEpoch == current.GetEpoch() {
			return true
		}
	}
	return false
}

// ListAbandonedBlobs returns the blobs for which IsAbandoned may be true, with repetitions.
func (b *Backfiller) ListAbandonedBlobs() (ids []blob.ID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, pair := range b.queue.pairs {
		if pair.state == stateAbandoned {
			ids = append(ids, pair.id)
		}
	}
	return ids
}
