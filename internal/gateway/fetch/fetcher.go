// Package fetch supplies the verified content of a response.
//
// A Reader takes each stripe from memory, the disk, a running fetch or a new one (reader.go, disk.go, table.go),
// and requests further ones at the pace of its client (stream.go). A fetch waits for admission and then asks the Origin,
// or a Source that is hedged against it (fetch.go, source.go). Other gateways are such a source (peer*.go, delegation.go). A gateway is
// in turn the Origin of the edges (edge_server.go).
package fetch

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/admission"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/diskcache"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
)

const (
	// FirstByteTimeout is a read's deadline, counted from its arrival. The rest of the
	// promised second is for a busy gateway to accept the connection and send the refusal.
	FirstByteTimeout = 800 * time.Millisecond
	// StreamTimeout replaces FirstByteTimeout after the status line.
	StreamTimeout = 10 * time.Second
	// minFetchTime is the part of a read's deadline that admission leaves to its fetch.
	minFetchTime = 280 * time.Millisecond
	// maxStreamWait is the longest that a stream waits for the window of streams.
	maxStreamWait = time.Second
	// MaxResultAge is how long a liveness result stays valid. With the nodes' freshness window of 30 s, a deleted blob is
	// served for less than 60 s.
	MaxResultAge = 25 * time.Second
	// RevalidationAge is when a hit renews its result in the background, so that hot reads never wait for that.
	RevalidationAge = 15 * time.Second
	// MaxRevalidationDelay bounds what each gateway adds to RevalidationAge, by a hash of the blob ID. The results of a
	// launch are equally old on all gateways, whose checks would otherwise reach the nodes together.
	MaxRevalidationDelay = 5 * time.Second
	// LingerDuration is how long the fetches of a read that gave up are kept for a retry to join. Clients wait up
	// to 8 s between two attempts.
	LingerDuration = 10 * time.Second

	// MaxBufferedSize is the largest response that is complete and verified before its status line.
	MaxBufferedSize = 10 << 20
	// MaxFetchSize is the most content in one fetch.
	MaxFetchSize = 4 << 20

	// changeBucketCount keeps the share of blobs that look changed below 1% at 25 writes/s.
	changeBucketCount = 1 << 16
)

// ErrTimeout means that a read was admitted and then made no progress until its deadline.
var ErrTimeout = errors.New("the read made no progress until its deadline")

// Config holds the dependencies and limits of a Fetcher.
type Config struct {
	Origin Origin
	// Sources are tried in order, before the Origin.
	Sources []Source
	// IsUplinkLimited is that of PeerConfig.
	IsUplinkLimited func() bool
	// CheckLease, unless nil, is revocation.Feed.CheckLease. It keeps the results with a lease valid.
	CheckLease func(record *blob.Record, epoch uint64) (checkTime time.Time, isValid bool)
	// ObtainLeaseEpoch, unless nil, is revocation.Collector.ObtainLeaseEpoch. It supplies such leases in a gateway.
	ObtainLeaseEpoch func(context.Context, cache.Result) uint64
	// CacheBytes is the capacity of the cache, and MemoryBytes limits the content that reads hold outside it.
	CacheBytes, MemoryBytes int64
	Now                     func() time.Time     // the wall clock, for expiry
	GetCoreTime             func() time.Duration // as for admission.New
	Registerer              prometheus.Registerer
	// Disk, unless nil, extends the cache.
	Disk *diskcache.Cache
}

// Fetcher holds what the reads of one gateway share. It is safe for concurrent use.
type Fetcher struct {
	config  Config
	metrics *metrics
	cache   *cache.Cache
	limiter *admission.Limiter
	shards  [tableShardCount]tableShard

	creationTime     time.Time
	revalidationSeed maphash.Seed
	// changeTimes has, by a hash of the blob ID, 1 + the time from creationTime to the last call of Invalidate, or 0.
	changeTimes [changeBucketCount]atomic.Int64
	// pinnedBytes is the size of the stripes whose writes may block.
	pinnedBytes    atomic.Int64
	requestBacklog requestBacklog
	deletions      liveness.Deletions
	delegations    delegationTable
	fetchCount     atomic.Uint64
	// nodeTime is the mean duration of recent fetches from the nodes, and usualNodeTime its value without a backlog.
	nodeTime, usualNodeTime ewma.AtomicDuration
	// nodeFetchTime is Request.NodeFetchTime, as the time since creationTime.
	nodeFetchTime atomic.Int64

	ctx       context.Context
	cancel    context.CancelFunc
	waitGroup sync.WaitGroup
}

// New returns a Fetcher, which the caller must close.
func New(config Config) *Fetcher {
	s := &Fetcher{config: config, limiter: admission.New(config.MemoryBytes, config.GetCoreTime), creationTime: time.Now()}
	s.revalidationSeed = maphash.MakeSeed()
	s.cache = cache.New(config.CacheBytes, &s.limiter.Memory.UsedBytes)
	if config.Disk != nil { // Otherwise the stripes of disk hits would evict the results that those hits need.
		s.cache.SeparateResults(max(config.CacheBytes/resultCacheDivisor, minResultCacheSize))
	}
	s.metrics = newMetrics(config.Registerer, s)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.nodeTime.Store(int64(minSilenceTimeout))
	s.usualNodeTime.Store(int64(minSilenceTimeout))
	for index := range s.shards {
		s.shards[index].fetches = map[blob.ID][]*fetch{}
	}
	return s
}

// Close fails the reads in progress and waits for their fetches.
func (s *Fetcher) Close() {
	for index := range s.shards {
		s.shards[index].mutex.Lock() // createFetch checks s.ctx and adds to s.waitGroup under this mutex.
		s.cancel()
		s.shards[index].mutex.Unlock()
	}
	s.waitGroup.Wait()
}

// Invalidate makes later reads of id ignore every liveness result from before now. A gateway calls it after each of
// its own writes.
func (s *Fetcher) Invalidate(id blob.ID) {
	s.getChangeTime(id).Store(1 + int64(time.Since(s.creationTime)))
}

// AddTombstone makes later checks ignore the records that a certified tombstone replaces, which some nodes may still
// call live. It must precede Invalidate, so that every valid result comes from such a check.
func (s *Fetcher) AddTombstone(tombstone blob.Record) { s.deletions.AddTombstone(tombstone) }

func (s *Fetcher) getChangeTime(id blob.ID) *atomic.Int64 {
	return &s.changeTimes[binary.BigEndian.Uint32(id[8:])%changeBucketCount]
}

// hasChangedSince reports whether Invalidate may have been called for id at or after checkTime.
func (s *Fetcher) hasChangedSince(id blob.ID, checkTime time.Time) bool {
	changeTime := s.getChangeTime(id).Load()
	return changeTime != 0 && changeTime > int64(checkTime.Sub(s.creationTime))
}

// getAge returns the time since the check of result, or since the revocations last confirmed its lease.
func (s *Fetcher) getAge(result *cache.Result) time.Duration {
	age := wait.GetAge(result.CheckTime)
	if age >= RevalidationAge && result.LeaseEpoch != 0 && s.config.CheckLease != nil {
		if checkTime, isValid := s.config.CheckLease(&result.Record, result.LeaseEpoch); isValid {
			return min(age, wait.GetAge(checkTime))
		}
	}
	return age
}

// needsRevalidation reports whether a hit must renew result, for which getAge has returned age.
func (s *Fetcher) needsRevalidation(result *cache.Result, age time.Duration) bool {
	delay := age - RevalidationAge
	return delay >= 0 && uint64(delay) >= maphash.Comparable(s.revalidationSeed, result.Record.ID)%uint64(MaxRevalidationDelay)
}

// isValid reports whether a read may use result, which it did not obtain itself.
func (s *Fetcher) isValid(result *cache.Result) bool { return s.isValidAtAge(result, s.getAge(result)) }

func (s *Fetcher) isValidAtAge(result *cache.Result, age time.Duration) bool {
	return age < MaxResultAge && !result.IsExpired(s.config.Now()) &&
		!s.hasChangedSince(result.Record.ID, result.CheckTime)
}

func (s *Fetcher) isMemoryLow() bool { return !s.limiter.Memory.HasRoom(admission.UseOptional, 0) }
