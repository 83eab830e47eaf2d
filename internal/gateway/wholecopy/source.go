// Package wholecopy reads a small blob with one request, from the node that keeps a whole copy of it.
//
// A copy supplies only bytes, which are verified against the blob ID, and a lease (package lease). The gateway needs the
// revocations while it reads copies (package revocation), sends the copies of its uploads (offer.go), and grants
// the leases that the nodes request (renewal.go).
package wholecopy

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/gateway/revocation"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// DefaultSampleInterval is the longest time for which reads of copies may replace every fetch of slivers. Those
// measure the alternative and the other nodes. A gateway with fewer reads than that uses no copy, and polls nothing.
const DefaultSampleInterval = 250 * time.Millisecond

// maxCheckAge keeps a new result from needing revalidation at once.
const maxCheckAge = fetch.RevalidationAge - time.Second

var (
	// errDeclined means that the holder sent no copy, or knows what is wrong with it.
	errDeclined = errors.New("the node sent no copy")
	// errOutdated means that the holder needs a new lease, and errDamaged a new copy.
	errOutdated = errors.New("the lease is invalid or outdated")
	errDamaged  = errors.New("the copy does not match the blob ID")
)

// Config holds the dependencies of a Source.
type Config struct {
	Client      *wire.Client
	Agent       *membership.Agent
	Downloader  *download.Downloader
	Revocations *revocation.Collector
	// SelfID is this gateway's key in membership.RoutingState.FillAddresses.
	SelfID string
	Now    func() time.Time // the wall clock, for expiry
	// SampleInterval is normally DefaultSampleInterval.
	SampleInterval time.Duration
	Registerer     prometheus.Registerer
}

// Source is the fetch.Source of whole copies. Its caller must call Run.
type Source struct {
	config       Config
	creationTime time.Time
	// sampleTime is when SelectAttempt last left a read to the slivers as a sample, as the time since creationTime.
	sampleTime atomic.Int64

	offers        chan offer
	offerMemory   *semaphore.Weighted
	grants        *semaphore.Weighted
	reportLimiter *rate.Limiter
	hits, misses  prometheus.Counter
	offeredBytes  prometheus.Counter
}

// New returns a Source that offers no attempt until Run.
func New(config Config) *Source {
	factory := promauto.With(config.Registerer)
	reads := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "gimbal_copy_reads_total", Help: "Requests for whole copies, by whether they served the read.",
	}, []string{"outcome"})
	return &Source{
		config: config, creationTime: time.Now(),
		offers: make(chan offer, maxOfferCount), offerMemory: semaphore.NewWeighted(maxOfferBytes),
		grants: semaphore.NewWeighted(maxGrantCount), reportLimiter: rate.NewLimiter(reportRate, reportRate),
		hits: reads.WithLabelValues("hit"), misses: reads.WithLabelValues("miss"),
		offeredBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "gimbal_copy_sent_bytes_total", Help: "Bytes of whole copies sent to nodes.",
		}),
	}
}

// Run sends copies and leases until ctx ends.
func (s *Source) Run(ctx context.Context) {
	var waitGroup sync.WaitGroup
	waitGroup.Go(func() { s.runOffers(ctx) })
	s.runRenewals(ctx)
	waitGroup.Wait()
}

// getKey returns nil unless copies may be used.
func (s *Source) getKey() (*lease.Key, *committee.Committee) {
	current := s.config.Agent.GetCommittee()
	if current.GetFormat() < committee.ReferenceFormat {
		return nil, current
	}
	return (*lease.Key)(s.config.Agent.GetLeaseKey()), current
}

// SelectAttempt implements fetch.Source.
func (s *Source) SelectAttempt(request fetch.Request, nodeTime time.Duration) fetch.Attempt {
	key, current := s.getKey()
	maxSize := wire.GetMaxCopySize(request.Params)
	if key == nil || request.Record != nil && request.Record.Size > maxSize ||
		int64(request.FirstStripe)*int64(request.Params.StripeSize) >= maxSize {
		return nil
	}
	// A range that skips the start is usually one of a large blob, for which the attempt would add a round trip.
	if request.Record == nil && request.FirstStripe > 0 {
		return nil
	}
	holder, isFaster := s.config.Downloader.SelectCopyHolder(request.Request, nodeTime)
	if !isFaster {
		return nil
	}
	elapsed, sampleTime := time.Since(s.creationTime), s.sampleTime.Load()
	if min(elapsed-time.Duration(sampleTime), time.Since(request.NodeFetchTime)) >= s.config.SampleInterval &&
		s.sampleTime.CompareAndSwap(sampleTime, int64(elapsed)) {
		return fetch.NoAttempt
	}
	s.config.Revocations.MarkNeeded()
	// After a revocation in this epoch, only a lease from a later one can be valid.
	checkTime, mayBeValid := s.config.Revocations.CheckLease(request.Params, request.ID, current.Epoch)
	if !mayBeValid || wait.GetAge(checkTime) > maxCheckAge || !checkTime.After(request.ChangeTime) {
		return nil
	}
	return &attempt{source: s, holder: holder, key: key}
}

// attempt is one read of a copy.
type attempt struct {
	source *Source
	holder download.CopyHolder
	key    *lease.Key
}

// GetName implements fetch.Attempt.
func (*attempt) GetName() string { return "copy" }

// AllowInline lets the read that creates the fetch run it.
func (*attempt) AllowInline() {}

// Fetch implements fetch.Attempt.
func (a *attempt) Fetch(ctx context.Context, request fetch.Request, sink download.Sink) (result cache.Result, err error) {
	s := a.source
	timeout := max(request.SilenceTimeout, min(a.holder.GetTimeout(), time.Until(request.Deadline)/2))
	if request.Class == rpc.ClassStream { // Its SilenceTimeout allows for a fill's wait for the nodes.
		timeout = min(timeout, a.holder.GetTimeout())
	}
	parts, err := s.config.Downloader.ReadCopy(ctx, a.holder, request.Request, timeout)
	if err == nil {
		result, err = a.acceptParts(request, parts, sink)
	}
	for _, part := range parts {
		part.Release()
	}
	if s.config.Downloader.CountCopyResult(err == nil); err == nil {
		s.hits.Inc()
		return result, nil
	}
	if s.misses.Inc(); errors.Is(err, errOutdated) || errors.Is(err, errDamaged) {
		s.reportCopy(a.holder.GetMember(), wire.ReportCopyRequest{ID: request.ID, IsContentDamaged: errors.Is(err, errDamaged)})
	}
	return result, err
}

// acceptParts passes a reply on to sink. It clears the parts whose memory it gives away.
func (a *attempt) acceptParts(request fetch.Request, parts []rpc.Part, sink download.Sink) (cache.Result, error) {
	var status wire.ReadStatus
	if len(parts) < 2 || codec.Unmarshal(parts[0].Header, &status) != nil {
		return cache.Result{}, errDeclined
	}
	prefix, err := wire.ParseCopyPrefix(parts[0].Payload)
	if err != nil {
		return cache.Result{}, errOutdated
	}
	result, err := a.checkLease(request, prefix.Lease, status)
	if err != nil {
		return result, err
	}
	layout := blob.Layout{Params: request.Params, Size: result.Record.Size}
	stripeCount := layout.ClampStripeCount(request.FirstStripe, request.StripeCount)
	verifier, err := blob.VerifyProof(request.ID, layout, request.FirstStripe, stripeCount, prefix.Proof)
	if err != nil || len(parts) != 1+stripeCount {
		return result, fmt.Errorf("%w: %d parts for %d stripes: %w", errDeclined, len(parts), stripeCount, err)
	}
	sink.OnRecord(result.Record)
	for offset := range stripeCount {
		part, index := &parts[1+offset], request.FirstStripe+offset
		// Copies have no checksum and are not synced, so an honest node can send wrong bytes too.
		if err := verifier.Verify(index, part.Payload); err != nil {
			return result, fmt.Errorf("%w: %w", errDamaged, err)
		}
		sink.OnStripe(index, part.TakePayload(), verifier.GetProof())
	}
	return result, nil
}

// checkLease returns the permission that a sealed lease gives. The holder's status can only deny it.
func (a *attempt) checkLease(request fetch.Request, sealed []byte, status wire.ReadStatus) (cache.Result, error) {
	opened, err := a.key.Open(sealed)
	record := opened.Record
	if err != nil || record.ID != request.ID || !status.MatchesLease(opened, request.Audience.Owner) {
		return cache.Result{}, errOutdated
	}
	if !request.Audience.CanRead(&record) || record.IsExpired(a.source.config.Now()) {
		return cache.Result{}, errDeclined
	}
	// The cached result outlives the key. With a future epoch it would also outlive every revocation.
	currentEpoch := a.source.config.Agent.GetCommittee().Epoch
	epoch := min(opened.Epoch, currentEpoch)
	checkTime, isValid := a.source.config.Revocations.CheckLease(request.Params, record.ID, epoch)
	if !isValid {
		if epoch == currentEpoch {
			return cache.Result{}, errDeclined // Only a lease from a later epoch can be valid.
		}
		return cache.Result{}, errOutdated
	}
	result := liveness.Result{Record: record, ExpiresAt: record.ExpiresAt, IsPrivate: record.IsPrivate()}
	return cache.Result{Result: result, CheckTime: checkTime, LeaseEpoch: epoch}, nil
}
