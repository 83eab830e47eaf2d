package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/committee"
)

const (
	countersKey = 'i'
	// counterStepInterval is the longest time for which a snapshot passes for current, if it lacks no acknowledged change.
	counterStepInterval = 5 * time.Second
	// maxCopyDelay is how long acknowledgements continue while the copy is being written.
	maxCopyDelay = time.Second
)

// Counter is a value of one of a store's progress counters.
type Counter = committee.StoreCounter

// Recency tells whether a store is the one that its node last ran with (invariant I9).
type Recency uint8

// A store that is not Current must not vote. It stays so, also across restarts, until FinishRecovery.
const (
	Current Recency = iota
	// Unused is a new store of a node that has no trace of an earlier one.
	Unused
	// Empty is a new or rebuilt index of a node that had another.
	Empty
	// Old is an earlier state of the node's store.
	Old
)

// counters is the value of countersKey and, without Recency, the content of the copy beside the identity.
type counters struct {
	// Local advances before a process's first acknowledgement, and after changes.
	Local Counter `cbor:"1,keyasint"`
	// Shared advances with it, but only from a value that the controllers have confirmed. So a machine
	// that was rolled back with its identity cannot count past their copy.
	Shared  Counter `cbor:"2,keyasint"`
	Recency Recency `cbor:"3,keyasint,omitempty"`
}

type counterState struct {
	// isFirstStepDue makes Sync fail until the counters have advanced and been copied.
	isFirstStepDue atomic.Bool
	// copyError is set while a step fails for lack of its copy, and copyStartedAt while the copy is being written.
	copyError     atomic.Pointer[error]
	copyStartedAt atomic.Pointer[time.Time]
	// semaphore serialises the steps and guards the fields up to mutex. It is held across disk writes.
	semaphore  chan struct{}
	isCopyDue  bool
	hasStepped bool // since Open
	// stepSequence is the index change that wrote the counters.
	stepSequence uint64

	mutex   sync.Mutex // guards the fields below
	current counters
	// reported is the latest value of Shared that the store and the copy hold durably.
	reported    Counter
	isConfirmed bool // the controllers hold current.Shared
}

// isStepRequired reports whether a step must precede the next acknowledgement. While the copy fails or hangs the
// counters stand still, so a snapshot of any age would pass for current.
func (c *counterState) isStepRequired() bool {
	startedAt := c.copyStartedAt.Load()
	return c.isFirstStepDue.Load() || c.copyError.Load() != nil || startedAt != nil && time.Since(*startedAt) > maxCopyDelay
}

// loadCounters compares the store's counters with their copies. A store that is behind one loses its
// synced markers and adopts the copy. isOld means that this is the case now, or was and has not ended.
func (s *Store) loadCounters() (isOld bool, err error) {
	stored := counters{Recency: Unused}
	value, err := readValue(s.index.db.DB, countersKey)
	switch {
	case err != nil:
		return false, err
	case value != nil:
		stored = counters{}
		if err := codec.Unmarshal(value, &stored); err != nil {
			return false, err
		}
	case s.hasSyncedPartition(): // written in format 1, without counters
		stored.Recency = Current
	}
	copied, err := s.readCounterCopy()
	if err != nil {
		return false, err
	}
	state := &s.counters
	state.isCopyDue = stored.Local != copied.Local || stored.Shared != copied.Shared
	if !copied.Shared.Covers(s.config.ControllerCounter) {
		copied.Shared, state.isCopyDue = s.config.ControllerCounter, true
	}
	if !stored.Local.Covers(copied.Local) || !stored.Shared.Covers(copied.Shared) {
		if copied.Recency = Old; stored.Recency == Unused || stored.Recency == Empty {
			copied.Recency = Empty
		}
		s.config.Logger.Warn("the store is empty or older than the one that this node last ran with; "+
			"it will not vote until it has synced every partition", "step", stored.Local.Number, "expected_step", copied.Local.Number)
		s.index.clearMarkers()
		stored = copied
	}
	state.current, state.reported, state.isConfirmed = stored, Counter{}, false
	state.stepSequence = s.index.putValue(countersKey, codec.Marshal(stored))
	state.isFirstStepDue.Store(stored.Recency == Current)
	return stored.Recency == Old, nil
}

func (s *Store) hasSyncedPartition() bool {
	for partition := range s.partitions {
		if s.index.isSynced(partition) {
			return true
		}
	}
	return false
}

// readCounterCopy returns zero counters if there is no copy.
func (s *Store) readCounterCopy() (copied counters, _ error) {
	if s.config.CounterFS == nil {
		return copied, nil
	}
	content, err := durable.ReadFile(s.config.CounterFS, s.config.CounterPath)
	if errors.Is(err, fs.ErrNotExist) {
		return copied, nil
	}
	if err == nil {
		err = codec.UnmarshalPadded(content, &copied)
	}
	if err != nil {
		return copied, fmt.Errorf("%w: cannot tell whether it is current without %s: %s",
			ErrIncompatible, s.config.CounterPath, err.Error())
	}
	return copied, nil
}

// GetRecency reports whether the store may vote, and if not, why.
func (s *Store) GetRecency() Recency {
	s.counters.mutex.Lock()
	defer s.counters.mutex.Unlock()
	return s.counters.current.Recency
}

func (s *Store) hasLostIndex() bool {
	recency := s.GetRecency()
	return recency == Empty || recency == Old
}

// FinishRecovery makes the store Current. The caller has synced every partition that the node owns.
// From then on, the store that this one replaced is old.
func (s *Store) FinishRecovery() error {
	s.counters.mutex.Lock()
	if s.counters.current.Recency != Current {
		s.counters.current.Recency = Current
		s.counters.isFirstStepDue.Store(true)
	}
	s.counters.mutex.Unlock()
	return s.Sync()
}

// GetSharedCounter returns the value for the controllers to keep.
func (s *Store) GetSharedCounter() Counter {
	s.counters.mutex.Lock()
	defer s.counters.mutex.Unlock()
	return s.counters.reported
}

// CompareControllerCounter takes the controllers' copy from a heartbeat's reply. If the store is behind
// it, the store fails with ErrReopen, and must be opened with that value as Config.ControllerCounter.
func (s *Store) CompareControllerCounter(copied Counter) {
	s.counters.mutex.Lock()
	defer s.counters.mutex.Unlock()
	shared := s.counters.current.Shared
	if !shared.Covers(copied) {
		s.fail(fmt.Errorf("%w: its counter is %v, but the controllers have seen %v", ErrReopen, shared, copied))
	}
	s.counters.isConfirmed = s.counters.isConfirmed || shared == copied
}

// syncWithCounters syncs the index. Every acknowledgement waits for it, so none precedes the first step. Unless
// sequence is 0, it also waits for a step that follows the index change with that number.
func (s *Store) syncWithCounters(sequence uint64) error {
	if err := s.getFailure(); err != nil {
		return err
	}
	if err := s.syncDirectories(); err != nil {
		return err
	}
	if sequence > 0 || s.counters.isStepRequired() {
		if err := s.advanceCounters(sequence); err != nil {
			return err
		}
	}
	return s.index.syncChanges()
}

func (s *Store) stepCounters(context.Context) error { return s.advanceCounters(math.MaxUint64) }

// stepBeforeClose makes every snapshot old that misses a change of this run.
func (s *Store) stepBeforeClose() {
	if s.getFailure() == nil {
		_ = s.advanceCounters(math.MaxUint64) // the store closes on a failing disk too
	}
}

// advanceCounters takes the step that isStepRequired asks for, or one that follows the index changes up to sequence.
func (s *Store) advanceCounters(sequence uint64) error {
	state := &s.counters
	state.semaphore <- struct{}{}
	defer func() { <-state.semaphore }()
	// A step whose copy is due does not cover later changes: a snapshot without them may already have its value.
	if state.isCopyDue {
		if err := s.runCounterStep(sequence); err != nil {
			return err
		}
	}
	return s.runCounterStep(sequence)
}

// runCounterStep completes a failed step or takes a new one, unless sequence is covered. It writes the store and then
// the copy, and only then offers the value to the controllers. The caller holds the semaphore.
func (s *Store) runCounterStep(sequence uint64) error {
	state := &s.counters
	state.mutex.Lock()
	isFirst := state.isFirstStepDue.Load()
	isCovered := sequence == 0 || sequence <= state.stepSequence && !state.isCopyDue
	if isCovered && !state.isStepRequired() {
		state.mutex.Unlock()
		return nil
	}
	hasChanged := s.index.getSequence() > state.stepSequence
	// A first step that failed is completed, not repeated.
	if state.current.Recency == Current && (isFirst && !state.hasStepped || hasChanged && !state.isCopyDue) {
		state.current.Local = getNextCounter(state.current.Local)
		if state.isConfirmed {
			state.current.Shared, state.isConfirmed = getNextCounter(state.current.Shared), false
		}
		state.stepSequence = s.index.putValue(countersKey, codec.Marshal(state.current))
		state.isCopyDue, state.hasStepped = true, true
	}
	next := state.current
	state.mutex.Unlock()
	if state.isCopyDue {
		if err := s.index.syncChanges(); err != nil {
			return err
		}
		if err := s.writeCounterCopy(next); err != nil {
			if next.Recency == Current {
				state.copyError.Store(&err)
			}
			return err
		}
		state.copyError.Store(nil)
		state.isCopyDue = false
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.reported = next.Shared
	if isFirst {
		state.isFirstStepDue.Store(false)
	}
	return nil
}

func (s *Store) writeCounterCopy(next counters) error {
	if s.config.CounterFS == nil {
		return nil
	}
	next.Recency = Current
	s.counters.copyStartedAt.Store(new(time.Now()))
	defer s.counters.copyStartedAt.Store(nil)
	content := encodeFixedSizeCounters(next)
	err := s.retryWithReserve(func() error {
		err := durable.WriteFile(s.config.CounterFS, s.config.CounterPath, content)
		if !durable.IsOutOfSpace(err) {
			return err
		}
		// Deletions must be acknowledged on a full disk.
		if overwriteErr := durable.OverwriteFile(s.config.CounterFS, s.config.CounterPath, content); overwriteErr != nil {
			return errors.Join(err, overwriteErr)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("%w: write %s: %w", ErrFull, s.config.CounterPath, err)
	}
	return nil
}

// encodeFixedSizeCounters returns the CBOR of value without Recency. Unlike codec.Marshal, it uses 8 bytes for every integer.
func encodeFixedSizeCounters(value counters) []byte {
	const mapHeader, arrayHeader, uint64Header = 0xa2, 0x82, 0x1b // The map and the arrays have length 2.
	content := []byte{mapHeader}
	for index, counter := range []Counter{value.Local, value.Shared} {
		content = append(content, byte(index+1), arrayHeader)
		content = binary.BigEndian.AppendUint64(append(content, uint64Header), counter.Number)
		content = binary.BigEndian.AppendUint64(append(content, uint64Header), counter.Tag)
	}
	return content
}

func getNextCounter(previous Counter) Counter {
	return Counter{Number: previous.Number + 1, Tag: rand.Uint64()}
}
