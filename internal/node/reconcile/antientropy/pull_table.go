package antientropy

import (
	"context"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

const (
	// pullLease is how long a pull that waits for its peer keeps other polls from pulling the same records.
	pullLease = 500 * time.Millisecond
	// Few pulls of adjacent partitions run at a time, because an index that is written in order needs no compaction.
	maxPullCount = 4
	// A pull takes one in pullShareDivisor of the partitions that its poll still needs, so small ones share requests.
	pullShareDivisor = 8
	// A pull's waits add up, each to at least minRequestCharge, and each new record deducts recordCredit. So a peer
	// cannot keep the lease with replies that add little or nothing.
	minRequestCharge = pullLease / 32
	recordCredit     = time.Millisecond
)

// pullTable lets one peer at a time supply a partition's records, so that each record arrives and is verified once.
type pullTable struct {
	mutex   sync.Mutex
	pulls   map[*pull]bool
	changed chan struct{} // closed and replaced when a pull ends
}

// pull is the transfer of the records of some partitions from one peer.
type pull struct {
	partitions committee.PartitionSet

	// pullTable.mutex guards the fields below.
	requestedAt time.Time     // the start of the call in progress, or zero
	usedLease   time.Duration // the earlier waits less the credit for new records, from 0 to pullLease
}

func (p *pull) hasLease() bool {
	if p.requestedAt.IsZero() {
		return p.usedLease < pullLease
	}
	return p.usedLease+time.Since(p.requestedAt) < pullLease
}

func newPullTable() *pullTable {
	return &pullTable{pulls: map[*pull]bool{}, changed: make(chan struct{})}
}

// countLeasedPulls requires t.mutex.
func (t *pullTable) countLeasedPulls() (count int, partitions committee.PartitionSet) {
	for other := range t.pulls {
		if other.hasLease() {
			count, partitions = count+1, partitions.Union(other.partitions)
		}
	}
	return count, partitions
}

// getBusyPartitions returns the partitions of the pulls that have their lease, and a signal for the end of the next.
func (t *pullTable) getBusyPartitions() (changed <-chan struct{}, partitions committee.PartitionSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, partitions = t.countLeasedPulls()
	return t.changed, partitions
}

// startPull returns a pull for a share of those of partitions that are not busy, or nil if none may start.
func (t *pullTable) startPull(partitions committee.PartitionSet) *pull {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	count, busy := t.countLeasedPulls()
	free := partitions.Subtract(busy)
	if count >= maxPullCount || free.IsEmpty() {
		return nil
	}
	started, share := &pull{}, max(free.Count()/pullShareDivisor, 1)
	for partition := range free.All() {
		if started.partitions = started.partitions.With(partition); started.partitions.Count() == share {
			break
		}
	}
	t.pulls[started] = true
	return started
}

func (t *pullTable) setWaiting(p *pull, isWaiting bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isWaiting {
		p.requestedAt = time.Now()
		return
	}
	p.usedLease = min(p.usedLease+max(time.Since(p.requestedAt), minRequestCharge), pullLease)
	p.requestedAt = time.Time{}
}

// creditRecords renews the lease of p, which has added recordCount records to the index.
func (t *pullTable) creditRecords(p *pull, recordCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p.usedLease = max(p.usedLease-time.Duration(max(recordCount, 0))*recordCredit, 0)
}

func (t *pullTable) finishPull(p *pull) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.pulls, p)
	close(t.changed)
	t.changed = make(chan struct{})
}

// waitForPulls waits until a pull has ended or may have lost its lease, and reports whether ctx is still active.
func waitForPulls(ctx context.Context, changed <-chan struct{}) bool {
	select {
	case <-changed:
	case <-time.After(pullLease / 4):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
