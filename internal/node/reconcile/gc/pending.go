package gc

import (
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// commitTimeout is how long a gateway normally needs from its last message of a write's first phase to the commit.
	commitTimeout = 10 * time.Second
	// pendingCommitTimeout is how long pairs are kept for a write that has only its commit left.
	pendingCommitTimeout = 3 * commitTimeout
)

// pendingWrites lists the writes that count on a blob's pairs and whose record has not arrived. Without it, the
// deletion of one reference would collect the content of another that is about to be committed. It is not durable,
// since no certificate depends on it: a commit is acknowledged only with the pair (invariant I2).
type pendingWrites struct {
	startTime time.Time
	onTimeout func(blob.ID)

	mutex  sync.Mutex
	writes map[blob.ID][]*pendingWrite
}

type pendingWrite struct {
	reference blob.Reference
	rank      blob.Rank
	markedAt  time.Time
	timer     *time.Timer
}

func newPendingWrites(now time.Time, onTimeout func(blob.ID)) *pendingWrites {
	return &pendingWrites{startTime: now, onTimeout: onTimeout, writes: map[blob.ID][]*pendingWrite{}}
}

func (p *pendingWrites) addWrite(id blob.ID, reference blob.Reference, rank blob.Rank, timeout time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	write := &pendingWrite{reference: reference, rank: rank, markedAt: time.Now()}
	write.timer = time.AfterFunc(timeout, func() {
		p.removeWrites(id, func(other *pendingWrite) bool { return other == write })
		p.onTimeout(id)
	})
	p.writes[id] = append(p.writes[id], write)
}

func (p *pendingWrites) removeWrites(id blob.ID, isRemoved func(*pendingWrite) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writes[id] = slices.DeleteFunc(p.writes[id], func(write *pendingWrite) bool {
		if !isRemoved(write) {
			return false
		}
		write.timer.Stop()
		return true
	})
	if len(p.writes[id]) == 0 {
		delete(p.writes, id)
	}
}

// resolveWrites ends the writes that record completes or supersedes.
func (p *pendingWrites) resolveWrites(record blob.Record) {
	p.removeWrites(record.ID, func(write *pendingWrite) bool {
		isRelated := record.Reference == write.reference || record.Reference == blob.AllReferences
		return isRelated && !record.IsReservation && record.GetRank() >= write.rank
	})
}

// hasWrite reports whether a write of blob id is pending and younger than maxAge.
func (p *pendingWrites) hasWrite(id blob.ID, maxAge time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(
		p.writes[id],
		func(write *pendingWrite) bool { return time.Since(write.markedAt) <= maxAge },
	)
}

func (p *pendingWrites) stopTimers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, writes := range p.writes {
		for _, write := range writes {
			write.timer.Stop()
		}
	}
}

// MarkUploadPending keeps the pairs of blob id until a record of reference with at least rank arrives, or
// the pending timeout has passed. The caller holds GetPartitionReadLock, and stores the pairs afterwards.
func (c *Collector) MarkUploadPending(id blob.ID, reference blob.Reference, rank blob.Rank) error {
	return c.markPending(id, reference, rank, c.pendingTimeout)
}

// MarkCommitPending is MarkUploadPending for a write that sends no content. Its rank is at least minRank.
func (c *Collector) MarkCommitPending(id blob.ID, reference blob.Reference, minRank blob.Rank) error {
	lock := c.GetPartitionReadLock(c.Params.GetPartition(id))
	lock.Lock()
	defer lock.Unlock()
	state, err := c.Store.GetReference(id, reference)
	if err != nil || len(state.Entry.Pairs) == 0 {
		return err
	}
	if state.Record != nil {
		minRank = max(minRank, state.Record.GetRank())
	}
	return c.markPending(id, reference, minRank, min(pendingCommitTimeout, c.pendingTimeout))
}

func (c *Collector) markPending(id blob.ID, reference blob.Reference, rank blob.Rank, timeout time.Duration) error {
	c.pending.addWrite(id, reference, rank, timeout)
	// The record may have come first. It is read after the write was added, so a concurrent merge is not missed.
	state, err := c.Store.GetReference(id, reference)
	if record := state.Record; record != nil && (record.GetRank() > rank || !record.IsExpired(c.Now())) {
		c.pending.resolveWrites(*record)
	}
	return err
}

// IsCommitExpected reports whether a write of blob id is pending, and recent enough to be committed at any moment.
func (c *Collector) IsCommitExpected(id blob.ID) bool { return c.pending.hasWrite(id, commitTimeout) }
