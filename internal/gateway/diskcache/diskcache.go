// Package diskcache keeps verified stripes on a local disk, across restarts. It stores content only, and so never decides
// who may read a blob, or whether it exists.
//
// Each stripe is one file with its proof (file.go), and the file system is the only index (directory.go). A read verifies
// the file and has a timeout (read.go). Writes are queued and never synced (write.go), and they evict other files
// (evict.go). A purge removes blocked, deleted and expired content (purge.go, expiry.go), and a slower sweep whatever
// else may no longer be served (sweep.go).
//
// journal/design/disk-cache.md has the alternatives and the measurements.
package diskcache

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/internal/blob"
)

// closeTimeout is how long Close waits for the disk.
const closeTimeout = 2 * time.Second

// Config holds the dependencies and limits of a Cache.
type Config struct {
	Directory string
	// Capacity limits the files, and QueueCapacity the memory of those that wait to be written. Both are in bytes.
	Capacity, QueueCapacity int64
	// HasRevocation reports whether a reference of id has recently been deleted. It and IsBlocked must not block.
	IsBlocked, HasRevocation func(id blob.ID) bool
	// HasFeedGap reports whether HasRevocation may miss a deletion of id from firstEpoch on. It must not block.
	HasFeedGap func(id blob.ID, firstEpoch uint64) bool
	// GetEpoch returns the current epoch, or 0 while it is unknown.
	GetEpoch func() uint64
	// GetPublicExpiry asks the cluster until when id has a live public reference, in Unix milliseconds. The result is 0 if
	// it has none. An error means that it is undecided.
	GetPublicExpiry func(ctx context.Context, id blob.ID) (expiresAt int64, _ error)
	Logger          *slog.Logger          // may be nil
	Registerer      prometheus.Registerer // may be nil
}

// Stripe is verified content.
type Stripe struct {
	Index int
	Data  []byte
	Proof *blob.RangeProof
}

// Cache is safe for concurrent use. None of its methods waits for the disk without a timeout.
type Cache struct {
	config   Config
	metrics  *metrics
	errorLog rate.Sometimes
	key      *privateKey
	// hasPrivateFiles saves the second lookup of a miss until private content has been added.
	hasPrivateFiles atomic.Bool

	usage   usageState
	reads   readState
	queue   writeQueue
	evictor evictionState

	cancel    context.CancelFunc
	waitGroup sync.WaitGroup
}

// New returns a Cache without accessing the disk. The caller must call Start, and then Close.
func New(config Config) *Cache {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Cache{config: config, key: newPrivateKey(), errorLog: rate.Sometimes{Interval: time.Minute}}
	c.metrics = newMetrics(config.Registerer, c)
	c.usage.hasEstimate, c.usage.readSpace = make(chan struct{}), readSpace
	c.reads.slots = make(chan struct{}, maxConcurrentReadCount)
	c.queue.files, c.queue.names = map[fileName][]byte{}, make(chan queuedName, maxQueuedFileCount)
	c.evictor.ghosts = make([]atomic.Uint32, min(config.Capacity/blob.DefaultStripeSize+1, maxGhostCount))
	return c
}

// Start begins the writes, the purges and the sweeps.
func (c *Cache) Start() {
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel = cancel
	for range writerCount {
		c.waitGroup.Go(func() { c.writeQueuedFiles(ctx) })
	}
	c.waitGroup.Go(func() { c.maintainSize(ctx) })
	c.waitGroup.Go(func() { c.runSweeps(ctx) })
	c.waitGroup.Go(func() { c.runPurges(ctx) })
}

// Close waits up to closeTimeout for the queued writes.
func (c *Cache) Close() {
	c.cancel()
	done := make(chan struct{})
	go func() {
		c.waitGroup.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(closeTimeout):
	}
}

func (c *Cache) reportError(cause errorCause, err error) {
	c.metrics.errors.WithLabelValues(string(cause)).Inc()
	c.errorLog.Do(func() {
		c.config.Logger.Warn("an operation of the disk cache failed", "cause", cause, "error", err)
	})
}
