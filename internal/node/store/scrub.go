package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
)

const (
	scrubStartDelay = 20 * time.Second // after Run starts
	scrubPause      = 5 * time.Minute  // between passes
	// A pass reads at minScrubRate bytes/s, or faster if it would exceed maxScrubDuration. That leaves a day of
	// the week for a store that grows or shrinks during the pass.
	minScrubRate     = 2 << 20
	maxScrubDuration = 6 * 24 * time.Hour
	scrubBatchBytes  = 1 << 20
	// minScrubCost is the least that a group counts against the rate, which limits seeks and CPU.
	minScrubCost = 16 << 10

	scrubProgressKey  = 'p'
	scrubSaveInterval = time.Minute
)

// scrubProgress is the value of scrubProgressKey. The order of the partitions never changes, also across restarts, so
// the time between two verifications of a pair is that of one pass.
type scrubProgress struct {
	// Partitions is a queue. The first is being verified, and a new one is appended.
	Partitions []int `cbor:"1,keyasint"`
	// Segment and Offset are the cursor: the location of the next pair of the first partition.
	Segment uint64 `cbor:"2,keyasint"`
	Offset  int64  `cbor:"3,keyasint"`
}

// scrubber verifies the pairs of a store in the background.
type scrubber struct {
	store    *Store
	progress scrubProgress
	savedAt  time.Time
	// rate is in bytes per second. It never falls, since that would delay the pairs that remain after a release.
	rate         float64
	pendingDelay time.Duration
}

// getScrubRate returns the bytes per second at which a pass takes at most maxScrubDuration.
func getScrubRate(usage Usage) float64 {
	return float64(usage.LiveBytes+usage.PairCount*minScrubCost) / maxScrubDuration.Seconds()
}

// scrubPairs verifies every pair once, in the order of the disk within each partition. It drops those that are damaged.
func (c *scrubber) scrubPairs(ctx context.Context) (lastError error) {
	progress := &c.progress
	if progress.Partitions == nil {
		lastError = c.loadScrubProgress()
	}
	c.enqueueNewPartitions()
	c.savedAt = time.Now()
	stepCount := len(progress.Partitions)
	if progress.Segment > 0 {
		stepCount++ // for the pairs before the cursor
	}
	for ; stepCount > 0 && len(progress.Partitions) > 0; stepCount-- {
		partition := progress.Partitions[0]
		if lastError = cmp.Or(c.scrubPartition(ctx, partition), lastError); ctx.Err() != nil {
			return ctx.Err()
		}
		c.enqueueNewPartitions()
		if *progress = (scrubProgress{Partitions: progress.Partitions[1:]}); !c.store.GetStoredShards(partition).IsEmpty() {
			progress.Partitions = append(progress.Partitions, partition)
		}
	}
	return lastError
}

// loadScrubProgress ignores an invalid value, since the scrub can start anywhere.
func (c *scrubber) loadScrubProgress() error {
	value, err := readValue(c.store.index.db.DB, scrubProgressKey)
	var saved scrubProgress
	isInvalid := func(partition int) bool { return partition < 0 || partition >= len(c.store.partitions) }
	if codec.Unmarshal(value, &saved) == nil && !slices.ContainsFunc(saved.Partitions, isInvalid) {
		c.progress = saved
	}
	return err
}

func (c *scrubber) enqueueNewPartitions() {
	for partition := range c.store.partitions {
		if queue := &c.progress.Partitions; !slices.Contains(*queue, partition) && !c.store.GetStoredShards(partition).IsEmpty() {
			*queue = append(*queue, partition)
		}
	}
}

// scrubPartition verifies the pairs of partition from the cursor on, and advances the cursor.
func (c *scrubber) scrubPartition(ctx context.Context, partition int) error {
	pairs, lastError := c.store.listPairs(partition, committee.NewFullSet(c.store.config.Params.ShardCount))
	cursor := location{c.progress.Segment, c.progress.Offset}
	pairs = slices.DeleteFunc(pairs, func(pair identifiedPair) bool { return compareLocations(pair.location, cursor) < 0 })
	for groups := range c.store.batchGroups(pairs, scrubBatchBytes) {
		startTime := time.Now()
		c.progress.Segment, c.progress.Offset = groups[0].location.segment, groups[0].location.offset
		if startTime.Sub(c.savedAt) >= scrubSaveInterval && c.store.hasIndexSpace() {
			c.store.index.putValue(scrubProgressKey, codec.Marshal(c.progress))
			c.savedAt = startTime
		}
		content, err := c.store.readStoredGroups(ctx, disk.Normal, groups, make([]bool, len(groups)))
		lastError = cmp.Or(err, lastError)
		size := 0
		for _, block := range content.GetBlocks() {
			size += len(block)
		}
		c.store.metrics.scrubbedBytes.Add(float64(size))
		cost := max(size, len(groups)*minScrubCost)
		content.Release()
		// Sleeping once per second of budget keeps an idle process from waking up often.
		c.pendingDelay += max(0, time.Duration(float64(cost)/c.rate*float64(time.Second))-time.Since(startTime))
		if c.pendingDelay >= time.Second {
			wait.Sleep(ctx, c.pendingDelay)
			c.pendingDelay, c.rate = 0, max(c.rate, getScrubRate(c.store.GetUsage()))
		}
		if ctx.Err() != nil {
			break
		}
	}
	return lastError
}
