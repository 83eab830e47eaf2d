package refsync_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

var errTimeout = errors.New("timeout")

// step is an action that waits for the scheduler.
type step struct {
	// name orders the steps of concurrent goroutines.
	name    string
	apply   func()
	outcome chan error
	// isStalled makes the scheduler pass over the step most of the time.
	isStalled bool
}

// scheduler runs one step at a time, so that a seed determines the interleaving.
type scheduler struct {
	mutex sync.Mutex
	// isImmediate applies each step at once.
	isImmediate bool
	waiting     []*step
}

// runStep returns nil after apply has run. After an error, it may have run, or may run at any later time.
func (s *scheduler) runStep(ctx context.Context, name string, apply func()) error {
	s.mutex.Lock()
	if s.isImmediate || ctx.Err() != nil {
		defer s.mutex.Unlock()
		if ctx.Err() == nil {
			apply()
		}
		return ctx.Err()
	}
	pending := &step{name, apply, make(chan error, 1), false}
	s.waiting = append(s.waiting, pending)
	s.mutex.Unlock()
	select {
	case err := <-pending.outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// record is the state of a reference. A write that starts a generation needs a reservation above the current one.
type record struct {
	isLive, isPublic bool
	generation       int
}

// simulatedCluster follows the reservation protocol of docs/http-api.md, with each request as one step.
type simulatedCluster struct {
	*scheduler
	records map[catalog.Reference]*record
	// floors has the generation of the last "delete --all" of each blob, which erases the blob's records.
	floors          map[blob.ID]int
	lastReservation int
	refusalCount    int
}

func (c *simulatedCluster) getRecord(reference catalog.Reference) record {
	if found := c.records[reference]; found != nil {
		return *found
	}
	return record{generation: c.floors[reference.BlobID]}
}

func (c *simulatedCluster) isReadable(id blob.ID) bool {
	for reference, state := range c.records {
		if reference.BlobID == id && state.isLive {
			return true
		}
	}
	return false
}

func (c *simulatedCluster) deleteAll(id blob.ID) {
	c.lastReservation++
	c.floors[id] = c.lastReservation
	for reference := range c.records {
		if reference.BlobID == id {
			delete(c.records, reference)
		}
	}
}

// writeReference repeats a request with each reservation that it gets. needsBlob is set unless the request has the content.
func (c *simulatedCluster) writeReference(
	ctx context.Context, reference catalog.Reference, next record, needsBlob bool, checkReservation func(context.Context) error,
) error {
	for reservation := 0; ; {
		var isMissing bool
		var offer int
		sent := reservation
		if err := c.runStep(ctx, fmt.Sprintf("write %s live=%v reservation=%d", reference.Name, next.isLive, sent), func() {
			switch current := c.getRecord(reference); {
			case needsBlob && !c.isReadable(reference.BlobID):
				isMissing = true
			case next.isLive && current.isLive:
			case sent > current.generation || next.isLive && current.generation == 0:
				c.records[reference] = &record{isLive: next.isLive, isPublic: next.isPublic, generation: sent}
			default:
				c.lastReservation++
				offer = c.lastReservation
			}
		}); err != nil {
			return err
		} else if isMissing {
			return refsync.ErrBlobDeleted
		} else if reservation = offer; offer == 0 {
			return nil
		}
		if checkReservation != nil {
			if err := c.runStep(ctx, "check "+reference.Name, func() {}); err != nil {
				return err
			} else if err := checkReservation(ctx); err != nil {
				c.refusalCount++
				return err
			}
		}
	}
}

func (c *simulatedCluster) AddReference(
	ctx context.Context, reference catalog.Reference, visibility client.Visibility, condition *refsync.Condition,
) error {
	var checkReservation func(context.Context) error
	if condition != nil {
		checkReservation = condition.CheckReservation
	}
	return c.writeReference(ctx, reference, record{isLive: true, isPublic: visibility == client.Public}, true, checkReservation)
}

func (c *simulatedCluster) DeleteReference(ctx context.Context, reference catalog.Reference) error {
	return c.writeReference(ctx, reference, record{}, false, nil)
}

func (c *simulatedCluster) IsReferenceLive(ctx context.Context, reference catalog.Reference) (bool, error) {
	var isLive bool
	if err := c.runStep(ctx, "read "+reference.Name, func() { isLive = c.getRecord(reference).isLive }); err != nil {
		return false, err
	}
	return isLive, nil
}

func (c *simulatedCluster) HasTombstone(ctx context.Context, reference catalog.Reference) (bool, error) {
	var isEnded bool
	if err := c.runStep(ctx, "read "+reference.Name, func() { isEnded = c.records[reference] != nil && !c.records[reference].isLive }); err != nil {
		return false, err
	}
	return isEnded, nil
}

// listLiveNames returns the sorted names of the live references with the given visibility.
func (c *simulatedCluster) listLiveNames(isPublic bool) (names []string) {
	for reference, state := range c.records {
		if state.isLive && state.isPublic == isPublic {
			names = append(names, reference.Name)
		}
	}
	slices.Sort(names)
	return names
}
