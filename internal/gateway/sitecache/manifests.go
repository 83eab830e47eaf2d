// Package sitecache keeps the parsed manifests that the reads of a site share.
package sitecache

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/site"
)

const (
	// Manifests of up to smallManifestSize bytes load within smallLoadBudget bytes, so they never wait for a large one.
	smallManifestSize = 1 << 20
	smallLoadBudget   = 16 << 20
	// manifestOverhead is the memory of an entry without its files.
	manifestOverhead = 1 << 10
)

// errLoadNotStarted makes another waiting caller, whose deadline may be later, start the load.
var errLoadNotStarted = errors.New("the load of the manifest has not started")

// Manifests is an LRU cache of parsed manifests and of parse errors. An entry grants no access. It is safe for concurrent use.
type Manifests struct {
	capacity               int64
	smallLoads, largeLoads *semaphore.Weighted
	// ctx ends at Close, under mutex.
	ctx     context.Context
	cancel  context.CancelFunc
	loaders sync.WaitGroup

	mutex     sync.Mutex
	entries   map[blob.ID]*manifestEntry
	recency   list.List // of the loaded entries, the most recent first
	usedBytes int64
}

type manifestEntry struct {
	id blob.ID
	// done is closed at the end of the load. element is nil unless that has set manifest or err.
	done     chan struct{}
	element  *list.Element
	manifest *site.Manifest
	err      error
	cost     int64
}

// ReadContent returns the bytes of a manifest. It may outlast the call of GetManifest that has started it.
type ReadContent func(ctx context.Context) ([]byte, error)

// NewManifests returns a cache of capacity bytes. It always keeps the latest manifest, even a larger one. The caller must call Close.
func NewManifests(capacity int64) *Manifests {
	ctx, cancel := context.WithCancel(context.Background())
	return &Manifests{
		capacity: capacity, entries: map[blob.ID]*manifestEntry{}, ctx: ctx, cancel: cancel,
		smallLoads: semaphore.NewWeighted(smallLoadBudget), largeLoads: semaphore.NewWeighted(site.MaxManifestSize),
	}
}

// Close cancels the running loads, and waits for them.
func (c *Manifests) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.loaders.Wait()
}

// HasEntry reports whether the manifest id is cached or loading.
func (c *Manifests) HasEntry(id blob.ID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[id] != nil
}

// GetManifest returns the manifest id, which has size bytes, or admission.ErrOverloaded at deadline. A load that has started
// continues for the caller's retry. One of the concurrent callers that miss the manifest supplies readContent, and if that
// fails for a cause that may be the caller's own, the next one does.
func (c *Manifests) GetManifest(ctx context.Context, id blob.ID, size int64, deadline time.Time, readContent ReadContent) (*site.Manifest, error) {
	if err := site.CheckManifestSize(size); err != nil {
		return nil, err
	}
	entry, isLoaded, isNew := c.findEntry(id)
	if isLoaded {
		return entry.manifest, entry.err
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for ; !isLoaded; entry, isLoaded, isNew = c.findEntry(id) {
		if isNew && !c.startLoad(ctx, entry, size, readContent) {
			c.finishLoad(entry, nil, errLoadNotStarted)
			return nil, admission.ErrOverloaded
		}
		select {
		case <-ctx.Done():
			return nil, admission.ErrOverloaded
		case <-entry.done:
			if isNew || entry.element != nil || isClusterError(entry.err) { // It may have been evicted since.
				return entry.manifest, entry.err
			}
		}
	}
	return entry.manifest, entry.err
}

// isClusterError reports whether another caller's load would probably end with err too, after the same wait.
func isClusterError(err error) bool {
	return errors.Is(err, fetch.ErrTimeout) || errors.Is(err, admission.ErrOverloaded) || errors.Is(err, download.ErrUnavailable)
}

// findEntry adds a missing entry, for which the caller must call finishLoad.
func (c *Manifests) findEntry(id blob.ID) (entry *manifestEntry, isLoaded, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry = c.entries[id]; entry == nil {
		c.entries[id] = &manifestEntry{id: id, done: make(chan struct{})}
		return c.entries[id], false, true
	}
	if entry.element != nil {
		c.recency.MoveToFront(entry.element)
	}
	return entry, entry.element != nil, false
}

// startLoad waits until ctx ends for size bytes of a load budget, so that no load is queued without a caller.
func (c *Manifests) startLoad(ctx context.Context, entry *manifestEntry, size int64, readContent ReadContent) (isStarted bool) {
	loads := c.largeLoads
	if size <= smallManifestSize {
		loads = c.smallLoads
	}
	if !loads.TryAcquire(size) && loads.Acquire(ctx, size) != nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		loads.Release(size)
		return false
	}
	c.loaders.Go(func() {
		defer loads.Release(size)
		var manifest *site.Manifest
		content, err := readContent(c.ctx)
		if err == nil {
			manifest, err = site.ParseManifest(content)
		}
		c.finishLoad(entry, manifest, err)
	})
	return true
}

func (c *Manifests) finishLoad(entry *manifestEntry, manifest *site.Manifest, err error) {
	defer close(entry.done)
	if entry.manifest, entry.err, entry.cost = manifest, err, manifestOverhead; err == nil {
		entry.cost += manifest.EstimateMemory()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil && !errors.Is(err, site.ErrInvalidManifest) {
		delete(c.entries, entry.id)
		return
	}
	entry.element, c.usedBytes = c.recency.PushFront(entry), c.usedBytes+entry.cost
	for c.usedBytes > c.capacity && c.recency.Len() > 1 {
		evicted := c.recency.Remove(c.recency.Back()).(*manifestEntry)
		c.usedBytes -= evicted.cost
		delete(c.entries, evicted.id)
	}
}
