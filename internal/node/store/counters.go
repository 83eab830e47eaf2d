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

// counterSet advances the counters of a store, and keeps their copies.
type counterSet struct {
	config    *Config
	records   *RecordIndex
	directory *storeDirectory

	// isFirstStepDue makes Sync fail until the counters have advanced and been copied.
	isFirstStepDue atomic.Bool
	// copyError is set while a step fails for lack of its copy, and copyStartedAt while the copy is being written.
	copyError     atomic.Pointer[error]
	copyStartedAt atomic.Pointer[time.Time]
	// semaphore serialises the steps and guards the fields up to mutex. It is held across disk writes.
	semaphore  chan struct{}
	isCopyDue  bool
	hasStepped bool // since Open
	// isCopyLinked means that the latest write of the copy has succeeded, so its size and directory entry are durable.
	isCopyLinked bool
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
func (c *counterSet) isStepRequired() bool {
	startedAt := c.copyStartedAt.Load()
	return c.isFirstStepDue.Load() || c.copyError.Load() != nil || startedAt != nil && time.Since(*startedAt) > maxCopyDelay
}

// loadCounters compares the store's counters with their copies. A store that is behind one loses its
// synced markers and adopts the copy. isOld means that this is the case now, or was and has not ended.
func (c *counterSet) loadCounters() (isOld bool, err error) {
	stored := counters{Recency: Unused}
	value, err := readValue(c.records.index.db.DB, countersKey)
	switch {
	case err != nil:
		return false, err
	case value != nil:
		stored = counters{}
		if err := codec.Unmarshal(value, &stored); err != nil {
			return false, err
		}
	case c.records.hasSyncedPartition(): // written in format 1, without counters
		stored.Recency = Current
	}
	copied, err := c.readCounterCopy()
	if err != nil {
		return false, err
	}
	c.isCopyDue = stored.Local != copied.Local || stored.Shared != copied.Shared
	if !copied.Shared.Covers(c.config.ControllerCounter) {
		copied.Shared, c.isCopyDue = c.config.ControllerCounter, true
	}
	if !stored.Local.Covers(copied.Local) || !stored.Shared.Covers(copied.Shared) {
		if copied.Recency = Old; stored.Recency == Unused || stored.Recency == Empty {
			copied.Recency = Empty
		}
		c.config.Logger.Warn("the store is empty or older than the one that this node last ran with; "+
			"it will not vote until it has synced every partition", "step", stored.Local.Number, "expected_step", copied.Local.Number)
		c.records.index.clearMarkers()
		stored = copied
	}
	c.current, c.reported, c.isConfirmed = stored, Counter{}, false
	c.stepSequence = c.records.index.putValue(countersKey, codec.Marshal(stored))
	c.isFirstStepDue.Store(stored.Recency == Current)
	return stored.Recency == Old, nil
}

// readCounterCopy returns zero counters if there is no copy.
func (c *counterSet) readCounterCopy() (copied counters, _ error) {
	if c.config.CounterFS == nil {
		return copied, nil
	}
	content, err := durable.ReadFile(c.config.CounterFS, c.config.CounterPath)
	if errors.Is(err, fs.ErrNotExist) {
		return copied, nil
	}
	if err == nil {
		err = codec.UnmarshalPadded(content, &copied)
	}
	if err != nil {
		return copied, fmt.Errorf("%w: cannot tell whether it is current without %s: %s",
			ErrIncompatible, c.config.CounterPath, err.Error())
	}
	return copied, nil
}

// GetRecency reports whether the store may vote, and if not, why.
func (c *counterSet) GetRecency() Recency {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current.Recency
}

func (c *counterSet) hasLostIndex() bool {
	recency := c.GetRecency()
	return recency == Empty || recency == Old
}

// FinishRecovery makes the store Current. The caller has synced every partition that the node owns.
// From then on, the store that this one replaced is old.
func (c *counterSet) FinishRecovery() error {
	c.mutex.Lock()
	if c.current.Recency != Current {
		c.current.Recency = Current
		c.isFirstStepDue.Store(true)
	}
	c.mutex.Unlock()
	return c.syncWithCounters(0)
}

// GetSharedCounter returns the value for the controllers to keep.
func (c *counterSet) GetSharedCounter() Counter {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reported
}

// CompareControllerCounter takes the controllers' copy from a heartbeat's reply. If the store is behind
// it, the store fails with ErrReopen, and must be opened with that value as Config.ControllerCounter.
func (c *counterSet) CompareControllerCounter(copied Counter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shared := c.current.Shared
	if !shared.Covers(copied) {
		c.records.fail(fmt.Errorf("%w: its counter is %v, but the controllers have seen %v", ErrReopen, shared, copied))
	}
	c.isConfirmed = c.isConfirmed || shared == copied
}

// syncWithCounters syncs the index. Every acknowledgement waits for it, so none precedes the first step. Unless
// sequence is 0, it also waits for a step that follows the index change with that number.
func (c *counterSet) syncWithCounters(sequence uint64) error {
	if err := c.records.getFailure(); err != nil {
		return err
	}
	if err := c.directory.syncDirectories(); err != nil {
		return err
	}
	if sequence > 0 || c.isStepRequired() {
		if err := c.advanceCounters(sequence); err != nil {
			return err
		}
	}
	return c.records.index.syncChanges()
}

func (c *counterSet) stepCounters(context.Context) error { return c.advanceCounters(math.MaxUint64) }

// stepBeforeClose makes every snapshot old that misses a change of this run.
func (c *counterSet) stepBeforeClose() {
	if c.records.getFailure() == nil {
		_ = c.advanceCounters(math.MaxUint64) // the store closes on a failing disk too
	}
}

// advanceCounters takes the step that isStepRequired asks for, or one that follows the index changes up to sequence.
func (c *counterSet) advanceCounters(sequence uint64) error {
	c.semaphore <- struct{}{}
	defer func() { <-c.semaphore }()
	if sequence > c.stepSequence {
		gatherWriters()
	}
	// A step whose copy is due does not cover later changes: a snapshot without them may already have its value.
	if c.isCopyDue {
		if err := c.runCounterStep(sequence); err != nil {
			return err
		}
	}
	return c.runCounterStep(sequence)
}

// runCounterStep completes a failed step or takes a new one, unless sequence is covered. It writes the store and then
// the copy, and only then offers the value to the controllers. The caller holds the semaphore.
func (c *counterSet) runCounterStep(sequence uint64) error {
	c.mutex.Lock()
	isFirst := c.isFirstStepDue.Load()
	isCovered := sequence == 0 || sequence <= c.stepSequence && !c.isCopyDue
	if isCovered && !c.isStepRequired() {
		c.mutex.Unlock()
		return nil
	}
	hasChanged := c.records.index.getSequence() > c.stepSequence
	// A first step that failed is completed, not repeated.
	if c.current.Recency == Current && (isFirst && !c.hasStepped || hasChanged && !c.isCopyDue) {
		c.current.Local = getNextCounter(c.current.Local)
		if c.isConfirmed {
			c.current.Shared, c.isConfirmed = getNextCounter(c.current.Shared), false
		}
		c.stepSequence = c.records.index.putValue(countersKey, codec.Marshal(c.current))
		c.isCopyDue, c.hasStepped = true, true
	}
	next := c.current
	c.mutex.Unlock()
	if c.isCopyDue {
		if err := c.records.index.syncChanges(); err != nil {
			return err
		}
		if err := c.writeCounterCopy(next); err != nil {
			if next.Recency == Current {
				c.copyError.Store(&err)
			}
			return err
		}
		c.copyError.Store(nil)
		c.isCopyDue = false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reported = next.Shared
	if isFirst {
		c.isFirstStepDue.Store(false)
	}
	return nil
}

func (c *counterSet) writeCounterCopy(next counters) error {
	if c.config.CounterFS == nil {
		return nil
	}
	next.Recency = Current
	c.copyStartedAt.Store(new(time.Now()))
	defer c.copyStartedAt.Store(nil)
	content := encodeFixedSizeCounters(next)
	if c.isCopyLinked && durable.OverwriteSector(c.config.CounterFS, c.config.CounterPath, content) == nil {
		return nil
	}
	err := c.directory.retryWithReserve(func() error {
		err := durable.WriteFile(c.config.CounterFS, c.config.CounterPath, content)
		if !durable.IsOutOfSpace(err) {
			return err
		}
		// Deletions must be acknowledged on a full disk.
		if overwriteErr := durable.OverwriteFile(c.config.CounterFS, c.config.CounterPath, content); overwriteErr != nil {
			return errors.Join(err, overwriteErr)
		}
		return nil
	})
	if c.isCopyLinked = err == nil; err != nil {
		return fmt.Errorf("%w: write %s: %w", ErrFull, c.config.CounterPath, err)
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
