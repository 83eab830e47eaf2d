package node

import (
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// commitLocks holds the granted wire.CommitLock values, each for at most wire.CommitLockTimeout. A reservation's vote
// waits for the locks that preceded it, so it returns every record that they let the node acknowledge.
type commitLocks struct {
	mutex sync.Mutex
	locks map[blob.ID][]*commitLock
	// finishedIDs has the locks that were committed or given up within wire.CommitLockTimeout. A request for one of them
	// can arrive later, and nothing would release it.
	finishedIDs map[uint64]bool
}

type commitLock struct {
	wire.CommitLock
	reference    blob.Reference
	precondition *blob.Record // may be nil
	// epoch is that in which the lock was granted, or 0 before that.
	epoch    uint64
	released chan struct{}
}

// addLock makes later reservations wait. The caller then grants or releases the lock. It returns nil for a finished lock.
func (c *commitLocks) addLock(request *wire.LookupRequest) *commitLock {
	lock := &commitLock{CommitLock: *request.Lock, reference: request.Reference, precondition: request.Precondition, released: make(chan struct{})}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.finishedIDs[lock.ID] {
		return nil
	}
	if c.locks == nil {
		c.locks = map[blob.ID][]*commitLock{}
	}
	id := request.ID
	c.locks[id] = append(c.locks[id], lock)
	time.AfterFunc(wire.CommitLockTimeout, func() { c.releaseLocks(id, func(other *commitLock) bool { return other == lock }) })
	return lock
}

func (c *commitLocks) grantLock(lock *commitLock, epoch uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lock.epoch = epoch
}

// releaseLocks calls matches under the mutex.
func (c *commitLocks) releaseLocks(id blob.ID, matches func(*commitLock) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	remaining := slices.DeleteFunc(c.locks[id], func(lock *commitLock) bool {
		isReleased := matches(lock)
		if isReleased {
			close(lock.released)
		}
		return isReleased
	})
	if len(remaining) == 0 {
		delete(c.locks, id)
	} else {
		c.locks[id] = remaining
	}
}

// markFinished makes addLock ignore lockID. It precedes the release of that lock.
func (c *commitLocks) markFinished(lockID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.finishedIDs == nil {
		c.finishedIDs = map[uint64]bool{}
	}
	c.finishedIDs[lockID] = true
	time.AfterFunc(wire.CommitLockTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.finishedIDs, lockID)
	})
}

// consumeLock releases the lock of request, whose record must be visible, and reports whether it was granted for it.
func (c *commitLocks) consumeLock(request *wire.CommitRequest) (isGranted bool) {
	if request.LockID == 0 {
		return false
	}
	c.markFinished(request.LockID)
	c.releaseLocks(request.Record.ID, func(lock *commitLock) bool {
		isGranted = isGranted || lock.CommitLock == wire.CommitLock{ID: request.LockID, Rank: request.Record.GetRank()} &&
			lock.reference == request.Record.Reference && lock.epoch != 0 && lock.epoch == request.Epoch
		return lock.ID == request.LockID
	})
	return isGranted
}

func (c *commitLocks) isGranted(id blob.ID, lockID uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.locks[id], func(lock *commitLock) bool { return lock.ID == lockID && lock.epoch != 0 })
}

func (c *commitLocks) listLocks(id blob.ID) []*commitLock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.locks[id])
}

// waitForLocks waits for the current locks on blob id whose commits higher, a record or reservation, would supersede.
func (c *commitLocks) waitForLocks(id blob.ID, higher blob.Record) {
	for _, lock := range c.listLocks(id) {
		if higher.GetBound(id, lock.reference) > lock.Rank {
			<-lock.released
		}
	}
}

// waitBeforeSync is waitForLocks for the records of an index sync. A reservation among them refuses no locked commit.
// It examines no further record after wire.CommitLockTimeout.
func (c *commitLocks) waitBeforeSync(records []blob.Record) {
	deadline := time.Now().Add(wire.CommitLockTimeout)
	for _, record := range records {
		if !record.IsReservation && time.Now().Before(deadline) {
			c.waitForLocks(record.ID, record)
		}
	}
}

// acquireCommitLock grants the lock of request if this node is authoritative, and knows of no higher rank and no end
// of the precondition.
func (s *service) acquireCommitLock(request *wire.LookupRequest, vote *wire.Vote) error {
	// The bound is read after the lock is added, and a reservation waits after it is merged, so one of them sees the other.
	lock := s.commitLocks.addLock(request)
	if lock == nil {
		vote.HasPreconditionEnded = request.Precondition != nil // No intent is stored.
		return nil
	}
	epoch, isAuthoritative := s.reconciler.HasFullAuthority(s.params.GetPartition(request.ID))
	state, err := s.store.GetReference(request.ID, request.Reference)
	if err == nil {
		vote.HasPreconditionEnded, err = s.hasPreconditionEnded(request.Precondition, request.Reference)
	}
	if err == nil && request.Precondition != nil && !vote.HasPreconditionEnded {
		if request.Intent != nil {
			err = s.storeIntent(request)
		} else {
			err = s.recordDoubt(request.ID, &inDoubtCommit{commitLock: lock, minExpiresAt: request.MinExpiresAt})
		}
		if err == nil { // The node may have answered "absent" since the first check.
			vote.HasPreconditionEnded, err = s.hasPreconditionEnded(request.Precondition, request.Reference)
		}
	}
	if err == nil && isAuthoritative && !vote.HasPreconditionEnded && lock.Rank >= s.config.Agent.GetCommittee().Era.GetBase() &&
		(state.Bound == nil || state.Bound.GetBound(request.ID, request.Reference) <= lock.Rank) {
		s.commitLocks.grantLock(lock, epoch)
	} else {
		s.commitLocks.releaseLocks(request.ID, func(other *commitLock) bool { return other == lock })
	}
	return err
}
