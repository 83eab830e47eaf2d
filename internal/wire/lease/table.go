package lease

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// Table is the union of the lists of one partition, in a gateway or an edge. It is safe for concurrent use.
type Table struct {
	mutex sync.RWMutex
	// epochs has, by blob key, the latest revocation from droppedEpoch on.
	epochs       map[uint64]uint64
	droppedEpoch uint64
	// changes has each change of epochs from droppedEpoch on, in order. changeCount includes the dropped ones.
	changes     []change
	changeCount uint64
	// polls has the latest pages that together cover at least f+1 shards of pollEpoch, newest first. Over several epochs,
	// one lying node could supply all of them.
	polls     []poll
	pollEpoch uint64
	// checkTime is when the last of those was requested, and minEpoch the first epoch that they all cover. Both are from
	// another Table instead if its checkTime is later.
	checkTime time.Time
	minEpoch  uint64
}

type change struct {
	index      uint64
	revocation Revocation
}

type poll struct {
	shards   committee.ShardSet
	sendTime time.Time
	minEpoch uint64
}

// AddPage merges a page that a fresh owner of shards sent for a request of sendTime. The table must have all earlier
// pages of that list. It refuses a page with a revocation from after the epoch of c, which could never be dropped.
func (t *Table) AddPage(c *committee.Committee, shards committee.ShardSet, sendTime time.Time, page Page) (isAdded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isAdded = t.mergeRevocations(c.Epoch, page.Revocations); isAdded {
		if c.Epoch != t.pollEpoch {
			t.polls, t.pollEpoch = nil, c.Epoch
		}
		t.polls = append(t.polls, poll{shards, sendTime, page.MinEpoch})
		slices.SortStableFunc(t.polls, func(a, b poll) int { return b.sendTime.Compare(a.sendTime) })
		t.selectPolls(c.Params.GetDecodeThreshold())
	}
	return isAdded
}

// AddCopiedPage is AddPage for a page of another Table, whose check time was checkTime or later.
func (t *Table) AddCopiedPage(c *committee.Committee, checkTime time.Time, page Page) (isAdded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isAdded = t.mergeRevocations(c.Epoch, page.Revocations); isAdded {
		t.advanceCheckTime(checkTime, page.MinEpoch)
	}
	return isAdded
}

// GetPage returns the changes from cursor on, which is 0 or from an earlier page, and the time of which they are complete.
func (t *Table) GetPage(cursor uint64) (page Page, checkTime time.Time) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	start, _ := slices.BinarySearchFunc(t.changes, cursor, func(c change, index uint64) int { return cmp.Compare(c.index, index) })
	page = Page{Cursor: t.changeCount, MinEpoch: max(t.minEpoch, t.droppedEpoch)}
	for _, c := range t.changes[start:] {
		page.Revocations = append(page.Revocations, c.revocation)
	}
	return page, t.checkTime
}

func (t *Table) mergeRevocations(currentEpoch uint64, revocations []Revocation) (isMerged bool) {
	if slices.ContainsFunc(revocations, func(r Revocation) bool { return r.Epoch > currentEpoch }) {
		return false
	}
	t.dropRevocations(getWindowStart(currentEpoch))
	for _, revocation := range revocations {
		if t.epochs == nil {
			t.epochs = map[uint64]uint64{}
		}
		if epoch, isListed := t.epochs[revocation.BlobKey]; revocation.Epoch >= t.droppedEpoch && (!isListed || revocation.Epoch > epoch) {
			t.epochs[revocation.BlobKey] = revocation.Epoch
			t.changes, t.changeCount = append(t.changes, change{t.changeCount, revocation}), t.changeCount+1
		}
	}
	for len(t.changes) > MaxRevocationCount {
		t.dropRevocations(t.droppedEpoch + 1)
	}
	return true
}

func (t *Table) dropRevocations(firstKeptEpoch uint64) {
	if firstKeptEpoch > t.droppedEpoch {
		t.droppedEpoch = firstKeptEpoch
		maps.DeleteFunc(t.epochs, func(_, epoch uint64) bool { return epoch < firstKeptEpoch })
		t.changes = slices.DeleteFunc(t.changes, func(c change) bool { return c.revocation.Epoch < firstKeptEpoch })
	}
}

func (t *Table) advanceCheckTime(checkTime time.Time, minEpoch uint64) {
	if !checkTime.Before(t.checkTime) {
		t.checkTime, t.minEpoch = checkTime, minEpoch
	}
}

// selectPolls keeps the newest polls that cover shardCount shards, and publishes them if there are enough.
func (t *Table) selectPolls(shardCount int) {
	var covered committee.ShardSet
	var minEpoch uint64
	t.polls = slices.DeleteFunc(t.polls, func(p poll) bool {
		if covered.Count() >= shardCount || p.shards.Subtract(covered).IsEmpty() {
			return true
		}
		covered, minEpoch = covered.Union(p.shards), max(minEpoch, p.minEpoch)
		return false
	})
	if covered.Count() >= shardCount {
		t.advanceCheckTime(t.polls[len(t.polls)-1].sendTime, minEpoch)
	}
}

// GetCheckTime returns the time since which f+1 shards have been polled, or the zero time.
func (t *Table) GetCheckTime() time.Time {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.checkTime
}

// GetRevocationCount returns the number of entries that count toward MaxRevocationCount.
func (t *Table) GetRevocationCount() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.changes)
}

// GetPolledShards returns the shards that count toward GetCheckTime in epoch and were polled after start.
func (t *Table) GetPolledShards(epoch uint64, start time.Time) (shards committee.ShardSet) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, p := range t.polls {
		if epoch == t.pollEpoch && p.sendTime.After(start) {
			shards = shards.Union(p.shards)
		}
	}
	return shards
}

// HasRevocation reports whether the table names id, or a blob with the same key.
func (t *Table) HasRevocation(id blob.ID) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	_, isListed := t.epochs[getBlobKey(id)]
	return isListed
}

// CheckLease reports whether a lease on id from epoch was valid at the returned time, as far as fresh shards knew.
func (t *Table) CheckLease(id blob.ID, epoch uint64) (checkTime time.Time, isValid bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	revokedEpoch, isListed := t.epochs[getBlobKey(id)]
	isRevoked := isListed && revokedEpoch >= epoch
	return t.checkTime, !t.checkTime.IsZero() && !isRevoked && epoch >= max(t.minEpoch, t.droppedEpoch)
}
