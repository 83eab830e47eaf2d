package sitecache

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
)

const (
	// generationSize limits the cache to twice as many results, in about 30 MiB.
	generationSize = 1 << 15
	maxCheckCount  = 1024
)

// ReferenceKey names the reference of Owner by which the site SiteID holds the blob BlobID.
type ReferenceKey struct {
	BlobID, SiteID blob.ID
	Owner          string
}

// ReferenceCheck returns the expiry of a live reference and when the check began, or else liveness.ErrNotFound or another error.
type ReferenceCheck func(context.Context) (expiresAt int64, checkTime time.Time, err error)

// References caches the checks that have found a reference live, and no other outcome. It is safe for concurrent use.
type References struct {
	isValid func(*cache.Result) bool
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mutex sync.Mutex
	// previous is discarded when current is full.
	current, previous map[ReferenceKey]*cache.Result
	running           map[ReferenceKey]*runningCheck
}

type runningCheck struct {
	done   chan struct{}
	result *cache.Result
	err    error
}

// NewReferences returns a cache whose results last while isValid holds. The caller must close it.
func NewReferences(isValid func(*cache.Result) bool) *References {
	c := &References{isValid: isValid, current: map[ReferenceKey]*cache.Result{}, running: map[ReferenceKey]*runningCheck{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// Close ends the running checks.
func (c *References) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.workers.Wait()
}

// CheckReference returns a valid result for key, which the caller must not modify, or fetch.ErrTimeout at deadline.
// check may outlast the call, so that a retry finds its result.
func (c *References) CheckReference(ctx context.Context, key ReferenceKey, deadline time.Time, check ReferenceCheck) (*cache.Result, error) {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		result, running, isJoined := c.findResult(key, check)
		if result != nil {
			return result, nil
		} else if running == nil {
			return nil, admission.ErrOverloaded
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(time.Until(deadline)):
			return nil, fetch.ErrTimeout
		case <-running.done:
		}
		// A check that began before the call may have missed a write, or used a token that has expired.
		if !isJoined || !isFirstAttempt || running.err == nil && c.isValid(running.result) {
			return running.result, running.err
		}
	}
}

// findResult returns a valid result, which it renews in the background if it is old, or else the running check, if there is room for one.
func (c *References) findResult(key ReferenceKey, check ReferenceCheck) (result *cache.Result, running *runningCheck, isJoined bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if result = c.current[key]; result == nil {
		result = c.previous[key]
	}
	if result != nil && !c.isValid(result) {
		result = nil
	} else if result != nil && wait.GetAge(result.CheckTime) < fetch.RevalidationAge {
		return result, nil, false
	}
	running, isJoined = c.running[key]
	if !isJoined && len(c.running) < maxCheckCount && c.ctx.Err() == nil {
		started := &runningCheck{done: make(chan struct{})}
		c.running[key], running = started, started
		c.workers.Go(func() { c.runCheck(key, check, started) })
	}
	return result, running, isJoined
}

func (c *References) runCheck(key ReferenceKey, check ReferenceCheck, running *runningCheck) {
	defer close(running.done)
	ctx, cancel := context.WithTimeout(c.ctx, fetch.FirstByteTimeout)
	defer cancel()
	result := &cache.Result{Result: liveness.Result{Record: blob.Record{ID: key.BlobID}}}
	result.ExpiresAt, result.CheckTime, running.err = check(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch delete(c.running, key); {
	case running.err == nil:
		if len(c.current) >= generationSize {
			c.current, c.previous = map[ReferenceKey]*cache.Result{}, c.current
		}
		c.current[key], running.result = result, result
	case errors.Is(running.err, liveness.ErrNotFound):
		delete(c.current, key)
		delete(c.previous, key)
	}
}
