package lease

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

// Table is a gateway's union of the lists of one partition. It is safe for concurrent use.
type Table struct {
	mutex sync.RWMutex
	// epochs has, by blob key, the latest revocation from droppedEpoch on.
	epochs       map[uint64]uint64
	droppedEpoch uint64
	// polls has the latest pages that together cover at least f+1 shards, newest first.
	polls []poll
	// checkTime is when the last of those was requested, and minEpoch the first epoch that they all cover.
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
	if slices.ContainsFunc(page.Revocations, func(r Revocation) bool { return r.Epoch > c.Epoch }) {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.dropRevocations(getWindowStart(c.Epoch))
	for _, revocation := range page.Revocations {
		if t.epochs == nil {
			t.epochs = map[uint64]uint64{}
		}
		if revocation.Epoch >= t.droppedEpoch {
			t.epochs[revocation.BlobKey] = max(t.epochs[revocation.BlobKey], revocation.Epoch)
		}
	}
	for len(t.epochs) > MaxRevocationCount {
		t.dropRevocations(t.droppedEpoch + 1)
	}
	t.polls = append(t.polls, poll{shards, sendTime, page.MinEpoch})
	slices.SortStableFunc(t.polls, func(a, b poll) int { return b.sendTime.Compare(a.sendTime) })
	t.selectPolls(c.Params.GetDecodeThreshold())
	return true
}

func (t *Table) dropRevocations(firstKeptEpoch uint64) {
	if firstKeptEpoch > t.droppedEpoch {
		t.droppedEpoch = firstKeptEpoch
		maps.DeleteFunc(t.epochs, func(_, epoch uint64) bool { return epoch < firstKeptEpoch })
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
		t.checkTime, t.minEpoch = t.polls[len(t.polls)-1].sendTime, minEpoch
	}
}

// GetCheckTime returns the time since which f+1 shards have been polled, or the zero time.
func (t *Table) GetCheckTime() time.Time {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.checkTime
}

// GetPolledShards returns the shards that count toward GetCheckTime and were polled after start.
func (t *Table) GetPolledShards(start time.Time) (shards committee.ShardSet) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, p := range t.polls {
		if p.sendTime.After(start) {
			shards = shards.Union(p.shards)
		}
	}
	return shards
}

// CheckLease reports whether l was valid at the returned time, as far as fresh shards knew.
func (t *Table) CheckLease(l Lease) (checkTime time.Time, isValid bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	revokedEpoch, isListed := t.epochs[getBlobKey(l.Record.ID)]
	isRevoked := isListed && revokedEpoch >= l.Epoch
	return t.checkTime, !t.checkTime.IsZero() && !isRevoked && l.Epoch >= max(t.minEpoch, t.droppedEpoch)
}
