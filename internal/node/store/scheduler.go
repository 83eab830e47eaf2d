package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const indexCompactionRetryDelay = time.Second

// compactionScheduler lets Pebble run one compaction at a time. Pebble's own scheduler wakes up ten
// times a second while idle, and repeats a failed compaction without delay.
type compactionScheduler struct {
	db        pebble.DBForCompaction
	closing   <-chan struct{}
	isRunning atomic.Bool
	isPaused  atomic.Bool
	hasFailed atomic.Bool
	mutex     sync.Mutex // guards db, which is nil once Pebble closes
}

// newCompactionScheduler allows no compaction before setPaused(false). A pebble.Open that fails
// does not wait for its compactions, which would then use its closed caches and panic.
func newCompactionScheduler(closing <-chan struct{}) *compactionScheduler {
	s := &compactionScheduler{closing: closing}
	s.isPaused.Store(true)
	return s
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	return !s.isPaused.Load() && s.isRunning.CompareAndSwap(false, true), s
}

// Done is called after each compaction, without Pebble's mutex.
func (s *compactionScheduler) Done() {
	if s.hasFailed.Swap(false) {
		select {
		case <-time.After(indexCompactionRetryDelay):
		case <-s.closing:
			return
		}
	}
	s.startCompactions()
}

// setPaused stops or resumes the start of compactions.
func (s *compactionScheduler) setPaused(isPaused bool) {
	if s.isPaused.Store(isPaused); !isPaused && s.isRunning.CompareAndSwap(false, true) {
		s.startCompactions()
	}
}

// startCompactions starts the waiting compaction, or else allows the next. None may be running.
func (s *compactionScheduler) startCompactions() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// After a refusal, Pebble does not call TrySchedule again until Schedule has been called.
	for s.isRunning.Store(false); s.db != nil && !s.isPaused.Load(); s.isRunning.Store(false) {
		isWaiting, _ := s.db.GetWaitingCompaction()
		if !isWaiting || !s.isRunning.CompareAndSwap(false, true) || s.db.Schedule(s) {
			return
		}
	}
}

func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.db = db
}

func (s *compactionScheduler) Unregister() { s.Register(0, nil) }

func (*compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
