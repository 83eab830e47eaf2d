package lease

import (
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
	// epochs has, by blob key, the latest revocation from changes.minEpoch on, and changes each change of epochs.
	epochs  map[uint64]uint64
	changes List
	// polls has the latest pages that together cover at least f+1 shards of pollEpoch, newest first. Over several epochs,
	// one lying node could supply all of them.
	polls     []poll
	pollEpoch uint64
	// checkTime is when the last of those was requested, and minEpoch the first epoch that they all cover. Both are from
	// another Table instead if its checkTime is later.
	checkTime time.Time
	minEpoch  uint64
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
	if isAdded = t.mergeRevocations(c, page.Revocations); isAdded {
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
	if isAdded = t.mergeRevocations(c, page.Revocations); isAdded {
		t.advanceCheckTime(checkTime, page.MinEpoch)
	}
	return isAdded
}

// GetPage returns the changes from cursor on, which is 0 or from an earlier page, and the time of which they are complete.
func (t *Table) GetPage(cursor uint64) (page Page, checkTime time.Time) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	page = t.changes.GetPage(cursor)
	page.MinEpoch = max(page.MinEpoch, t.minEpoch)
	return page, t.checkTime
}

func (t *Table) mergeRevocations(current *committee.Committee, revocations []Revocation) (isMerged bool) {
	if slices.ContainsFunc(revocations, func(r Revocation) bool { return r.Epoch > current.Epoch }) {
		return false
	}
	previousMinEpoch := t.changes.minEpoch
	t.changes.dropRevocations(max(GetWindowStart(current), current.GetIntactEpoch()))
	for _, revocation := range revocations {
		if t.epochs == nil {
			t.epochs = map[uint64]uint64{}
		}
		if epoch, isListed := t.epochs[revocation.BlobKey]; revocation.Epoch >= t.changes.minEpoch && (!isListed || revocation.Epoch > epoch) {
			t.epochs[revocation.BlobKey] = revocation.Epoch
			t.changes.addRevocation(revocation)
		}
	}
	if t.changes.minEpoch > previousMinEpoch {
		maps.DeleteFunc(t.epochs, func(_, epoch uint64) bool { return epoch < t.changes.minEpoch })
	}
	return true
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
	return len(t.changes.entries)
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
	return t.checkTime, !t.checkTime.IsZero() && !isRevoked && epoch >= max(t.minEpoch, t.changes.minEpoch)
}
