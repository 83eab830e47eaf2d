// Package gc deletes the pairs that no reference keeps and no write counts on, and the records that are obsolete.
package gc

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
)

const (
	// checkDelay separates a change of a blob from its examination, so that one wake-up serves many.
	checkDelay = time.Second
	// retryDelay follows a deletion that failed or had to wait.
	retryDelay = 2 * time.Second
	// maxSleepTime bounds the effect of a step of the wall clock.
	maxSleepTime = 10 * time.Second
	// fullScanInterval bounds the effect of a change that the schedule has missed.
	fullScanInterval = 6 * time.Hour
	fullScanPageSize = 1024
	// Every node collects the same blobs at the start of the same epoch. So after each workQuantum, the collector
	// pauses for pauseFactor times as long, which limits it to a twentieth of a core, and to less of a busy one.
	workQuantum = time.Millisecond
	pauseFactor = 19
	maxPause    = time.Second
	// Due ranges are read together if about batchEntryCount entries lie between the first and the last.
	batchEntryCount = 32
)

// Collector examines an entry when it has changed or one of its records expires, and never because an epoch begins.
type Collector struct {
	*assignment.Node
	pendingTimeout time.Duration
	pending        *pendingWrites
	createdAt      time.Time
	wakeSignal     chan struct{}
	scannedEntries prometheus.Counter
	// resumedAt is the end of Run's last pause.
	resumedAt time.Time
	// maxExpiryTime is the highest Retention.getExpiryTime since DetectClockReversal last returned true.
	maxExpiryTime atomic.Int64

	dropSignal, erasureSignal chan struct{}

	mutex     sync.Mutex
	schedules []partitionSchedule
}

// New returns a Collector that keeps a pair without a record for pendingTimeout. It deletes nothing until Run.
func New(node *assignment.Node, pendingTimeout time.Duration) *Collector {
	c := &Collector{
		Node: node, pendingTimeout: pendingTimeout, createdAt: time.Now(), wakeSignal: make(chan struct{}, 1),
		dropSignal:     make(chan struct{}, 1),
		erasureSignal:  make(chan struct{}, 1),
		schedules:      make([]partitionSchedule, node.Params.PartitionCount),
		scannedEntries: node.Metrics.ScannedEntries.WithLabelValues("collection"),
	}
	c.pending = newPendingWrites(node.Now(), c.CheckBlob)
	for partition := range c.schedules {
		c.schedules[partition] = partitionSchedule{ranges: map[idRange]dueTimes{}, earliest: neverDue}
	}
	return c
}

// Run collects until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	defer c.pending.stopTimers()
	c.RunLoop(ctx, c.wakeSignal, c.collectDueRanges)
}

// CheckBlob schedules the deletion of the blob's pairs, if they are unneeded.
func (c *Collector) CheckBlob(id blob.ID) { c.scheduleBlob(id, c.getDueTimesAfter(checkDelay)) }

// AddRecords takes note of records that the index has just received.
func (c *Collector) AddRecords(retention Retention, records []blob.Record) {
	for index := range records {
		record := &records[index]
		due := dueTimes{getNextExpiry(record, math.MinInt64), blob.NoExpiry}
		if record.IsTombstone() || retention.IsRetained(record) {
			c.pending.resolveWrites(*record)
		}
		if !retention.IsRetained(record) {
			due.timeout = c.getDueTimesAfter(checkDelay).timeout
		}
		c.scheduleBlob(record.ID, due)
	}
}

func (c *Collector) getDueTimesAfter(delay time.Duration) dueTimes {
	return dueTimes{blob.NoExpiry, (time.Since(c.createdAt) + delay).Milliseconds()}
}

func (c *Collector) getCurrentTimes(retention Retention) dueTimes {
	return dueTimes{retention.getExpiryTime(), c.getDueTimesAfter(0).timeout}
}

func (c *Collector) scheduleBlob(id blob.ID, due dueTimes) {
	if due == neverDue {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	schedule := &c.schedules[c.Params.GetPartition(id)]
	if due.timeout < schedule.earliest.timeout {
		wait.SendSignal(c.wakeSignal)
	}
	schedule.addRange(getRange(id), due)
}

// collectDueRanges examines the due ranges and one page of a full scan, and returns the delay until more is due.
func (c *Collector) collectDueRanges(ctx context.Context, current *assignment.Roles) time.Duration {
	c.resumedAt = time.Now()
	now, isScanning := c.getCurrentTimes(c.GetRetention(current)), false
	timeoutCheckTime := time.Now()
	for partition := range c.schedules {
		c.collectPartition(ctx, partition, now, func() {
			// A mass expiry takes up to maxTotalPause, and a deletion must not wait for it.
			if time.Since(timeoutCheckTime) >= checkDelay {
				c.collectTimedOutRanges(ctx)
				timeoutCheckTime = time.Now()
			}
		})
		if c.advanceFloor(current, partition); !isScanning && !time.Now().Before(c.schedules[partition].scanAt) {
			isScanning = c.scanPage(ctx, partition)
		}
	}
	if c.pauseAfterQuantum(ctx); isScanning {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	earliest := neverDue
	for partition := range c.schedules {
		earliest = earliest.getEarliest(c.schedules[partition].earliest)
		if dueTime := c.schedules[partition].drop.dueTime; !dueTime.IsZero() {
			earliest = earliest.getEarliest(c.getDueTimesAfter(time.Until(dueTime)))
		}
	}
	delay := min(earliest.timeout-c.getDueTimesAfter(0).timeout, maxSleepTime.Milliseconds())
	if earliest.expiry <= current.View.Committee.StartTime.UnixMilli() {
		delay = min(delay, earliest.expiry-c.Now().UnixMilli())
	}
	return time.Duration(max(delay, 0))*time.Millisecond + checkDelay/4
}

// collectTimedOutRanges examines the ranges whose timeout is due, and none for its expiry.
func (c *Collector) collectTimedOutRanges(ctx context.Context) {
	now := dueTimes{math.MinInt64, c.getDueTimesAfter(0).timeout}
	for partition := range c.schedules {
		c.collectPartition(ctx, partition, now, func() {})
	}
}

// collectPartition examines the ranges of partition that are due at now, and calls afterBatch after each batch.
func (c *Collector) collectPartition(ctx context.Context, partition int, now dueTimes, afterBatch func()) {
	c.collectConfirmedBlobs(partition)
	c.mutex.Lock()
	dueRanges := c.schedules[partition].listDueRanges(now)
	c.mutex.Unlock()
	for len(dueRanges) > 0 && ctx.Err() == nil {
		batchSize := c.getBatchSize(partition, dueRanges)
		c.collectRanges(ctx, partition, dueRanges[:batchSize], now)
		dueRanges = dueRanges[batchSize:]
		c.collectConfirmedBlobs(partition)
		afterBatch()
	}
}

func (c *Collector) pauseAfterQuantum(ctx context.Context) {
	if workTime := time.Since(c.resumedAt); workTime >= workQuantum {
		wait.Sleep(ctx, min(pauseFactor*workTime, maxPause))
		c.resumedAt = time.Now()
	}
}

// getBatchSize returns how many of the sorted ranges of partition one scan should read. It is at least 1.
func (c *Collector) getBatchSize(partition int, ranges []idRange) int {
	width := batchEntryCount << rangeBits / (c.Params.PartitionCount * max(c.Store.GetRecordCount(partition), 1))
	size, _ := slices.BinarySearch(ranges, ranges[0]+idRange(max(width, 1)))
	return min(size, batchEntryCount)
}

// collectRanges examines the entries of the sorted ranges.
func (c *Collector) collectRanges(ctx context.Context, partition int, ranges []idRange, now dueTimes) {
	var hasExpired [batchEntryCount]bool
	c.mutex.Lock()
	for index, ids := range ranges {
		hasExpired[index] = c.schedules[partition].takeRange(ids, now)
	}
	c.mutex.Unlock()
	first, _ := ranges[0].getBounds()
	_, last := ranges[len(ranges)-1].getBounds()
	var candidates []blob.ID
	if err := c.Store.ScanEntryRange(partition, first, last, func(entry store.Entry) bool {
		index, isDue := slices.BinarySearch(ranges, getRange(entry.ID))
		if isDue && c.examineEntry(ctx, entry, hasExpired[index]) {
			candidates = append(candidates, entry.ID)
		}
		return ctx.Err() == nil
	}); err != nil {
		c.LogStoreFailure("index scan failed", "partition", partition, "error", err)
		for _, ids := range ranges {
			first, _ := ids.getBounds()
			c.scheduleBlob(first, c.getDueTimesAfter(retryDelay))
		}
	}
	c.collectBlobs(ctx, partition, candidates)
}

// scanPage continues the full scan of partition, and reports whether the next page is due.
func (c *Collector) scanPage(ctx context.Context, partition int) (hasMore bool) {
	schedule, count := &c.schedules[partition], 0
	var candidates []blob.ID
	err := c.Store.ScanEntriesAfter(partition, schedule.cursor, func(entry store.Entry) bool {
		if c.examineEntry(ctx, entry, true) {
			candidates = append(candidates, entry.ID)
		}
		schedule.cursor, count = new(entry.ID), count+1
		return count < fullScanPageSize && ctx.Err() == nil
	})
	c.collectBlobs(ctx, partition, candidates)
	if err != nil {
		c.LogStoreFailure("index scan failed", "partition", partition, "error", err)
		schedule.scanAt = time.Now().Add(retryDelay)
	} else if count < fullScanPageSize {
		schedule.scanAt, schedule.cursor = time.Now().Add(assignment.DrawDelay(fullScanInterval)), nil
	}
	return err == nil && count == fullScanPageSize
}

// examineEntry schedules the next examination of a blob, and reports whether its pairs or its last record may be
// unneeded. It reads the blob's other records, and deletes the obsolete ones, only if withOthers is set.
func (c *Collector) examineEntry(ctx context.Context, entry store.Entry, withOthers bool) (isCandidate bool) {
	defer c.pauseAfterQuantum(ctx)
	c.scannedEntries.Inc()
	retention := c.GetRetention(c.GetRoles())
	due := dueTimes{getNextExpiry(entry.Record, retention.getExpiryTime()), blob.NoExpiry}
	if withOthers && entry.GetRecordCount() > 1 {
		expiry, err := c.dropObsoleteRecords(ctx, retention, entry)
		if due.expiry = min(due.expiry, expiry); err != nil {
			// The next epoch tries again.
			due.expiry = min(due.expiry, retention.getExpiryTime()+1)
		}
	}
	c.scheduleBlob(entry.ID, due)
	return !retention.IsRetained(entry.Record) && len(c.Store.IncludeUnreadablePairs(entry).Pairs) > 0 ||
		c.isDeletable(retention, entry.Record)
}

// dropObsoleteRecords deletes the obsolete records of a blob that has several, but not the one that keeps its pairs.
// It returns the next expiry among the others.
func (c *Collector) dropObsoleteRecords(
	ctx context.Context,
	retention Retention,
	entry store.Entry,
) (expiry int64, err error) {
	expiry = blob.NoExpiry
	_, scanError := c.Store.ScanBlobRecords(entry, nil, func(record blob.Record) bool {
		if record != *entry.Record && c.isDeletable(retention, &record) {
			err = c.deleteRecord(retention, record)
		}
		expiry = min(expiry, getNextExpiry(&record, retention.getExpiryTime()))
		c.pauseAfterQuantum(ctx)
		return err == nil
	})
	return expiry, errors.Join(err, scanError)
}
