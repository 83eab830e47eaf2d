// Package download reads verified stripes from the nodes.
//
// A fetch is one event loop on its caller's goroutine (fetch.go). It chooses holders by their expected completion time
// (estimate.go, selection.go), sends one request per node (request.go), replaces requests that fall behind (hedge.go),
// and decodes each stripe from the first f+1 slivers (stripe.go).
//
// Beside that it establishes that the blob exists (status.go). If a stripe does not match the blob ID, it recovers the
// stripe from verified slivers and identifies the faulty nodes (refetch.go).
package download

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// ErrUnavailable means that the read could neither be served nor be refused with liveness.ErrNotFound.
var ErrUnavailable = errors.New("blob unavailable")

// Config holds the dependencies of a Downloader.
type Config struct {
	Client *wire.Client
	Agent  *membership.Agent
	Now    func() time.Time // the wall clock, for expiry; nil means time.Now
	// SelfID is this gateway's key in membership.RoutingState.FillAddresses.
	SelfID string
	// Seed breaks ties between nodes, and must differ between gateways.
	Seed       uint64
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Request names the stripes to fetch.
type Request struct {
	ID          blob.ID
	Audience    blob.Audience
	FirstStripe int
	// StripeCount is at most wire.MaxReadStripes. Stripes past the end of the blob are ignored.
	StripeCount int
	Class       rpc.Class
	// StartTime orders requests at the nodes, earliest first.
	StartTime time.Time
	// MayDefer lets a large fetch give way to other reads while the nodes have a backlog. It needs Deadline.
	MayDefer bool
	// Deadline, if set, is when the read is refused or, for a stream, reset. Hedges leave time before it.
	Deadline time.Time
	// Record, if set, is a record of the blob that an earlier call returned. It saves the nodes from sending one.
	Record *blob.Record
	// Deletions, if set, overrules the nodes that have not learned of them.
	Deletions *liveness.Deletions
	// DelayCause, unless nil, is where the fetch names the first event that cost it another round trip or a wait.
	DelayCause *string
}

// Sink receives the results of Fetch, on the goroutine that called it.
type Sink interface {
	// OnRecord is called once, before any stripe, with a record whose signature is valid. It returns how many of
	// the requested stripes are needed. Those beyond are delivered only if they have already been asked for.
	OnRecord(blob.Record) (neededCount int)
	// OnLookup is called at most once, before any record, when the fetch expects only votes on whether the blob exists.
	OnLookup()
	// OnDeferral is called at most once, after OnRecord, if the fetch gives way to other reads.
	OnDeferral()
	// OnStripe is called once per stripe, in any order, with verified content from bufferpool that the sink then owns.
	OnStripe(index int, data []byte, proof *blob.RangeProof)
}

// Downloader reads blobs. It is safe for concurrent use and has no goroutine outside its calls.
type Downloader struct {
	config  Config
	metrics *metrics
	budget  budget
	// reportLimiter limits the reports of late nodes.
	reportLimiter *rate.Limiter
	// routesMutex serializes the changes of routes.
	routesMutex sync.Mutex
	routes      atomic.Pointer[routes]

	stripeCounts         stripeCountMedian
	readSizes            sizeMedian
	responseTimes        responseMedian
	selectorCount        atomic.Uint64
	deferredCount        atomic.Int64 // of fetches
	copyMisses, copyRate decayingMean

	creationTime time.Time
	// arrivalNanoseconds is the time from creationTime to the last reply of any node.
	arrivalNanoseconds atomic.Int64
	stats              atomic.Pointer[clusterStats]

	// refetchSlots bounds the memory of concurrent refetches.
	refetchSlots chan struct{}
}

// New returns a Downloader.
func New(config Config) *Downloader {
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	d := &Downloader{
		config: config, metrics: newMetrics(config.Registerer), creationTime: time.Now(),
		refetchSlots: make(chan struct{}, maxRefetchCount), reportLimiter: rate.NewLimiter(0, reportBurstCount),
	}
	d.arrivalNanoseconds.Store(-1)
	d.stats.Store(&initialStats)
	d.routes.Store(new(routes))
	config.Agent.SetSlowNodeSource(d.getSlowNodes)
	return d
}

// Fetch passes the blob's record and the requested stripes to sink. It succeeds only after every stripe and the
// liveness check, so the caller must discard what it received if there is an error. For a valid request, the error
// wraps liveness.ErrNotFound or ErrUnavailable. With a StripeCount of 0 it transfers no slivers.
func (d *Downloader) Fetch(ctx context.Context, request Request, sink Sink) (liveness.Result, error) {
	if request.FirstStripe < 0 || request.StripeCount < 0 || request.StripeCount > wire.MaxReadStripes {
		return liveness.Result{}, fmt.Errorf("invalid range of %d stripes from stripe %d, expected at most %d stripes",
			request.StripeCount, request.FirstStripe, wire.MaxReadStripes)
	}
	if d.config.Agent.GetView() == nil {
		return liveness.Result{}, fmt.Errorf("%w: no committee has been received", ErrUnavailable)
	}
	f := newFetch(ctx, d, request, sink)
	defer f.close()
	if err := f.run(); err != nil {
		return liveness.Result{}, fmt.Errorf("read blob %s: %w", request.ID, err)
	}
	f.updateStats()
	result, _ := f.check.GetResult()
	return result, nil
}

// IsOutageConfirmed reports whether a controller has just confirmed that more than f shards of blob id are down.
func (d *Downloader) IsOutageConfirmed(id blob.ID) bool {
	current := d.config.Agent.GetCommittee()
	routingState, _ := d.config.Agent.GetConfirmedRoutingState(current.Epoch)
	downCount := 0
	for owner, owned := range wire.GetOwners(current, current.Params.GetPartition(id)) {
		if routingState.IsDown(owner) {
			downCount += owned.Count()
		}
	}
	return downCount >= current.Params.GetDecodeThreshold()
}

// HasLeaderContact reports whether a leader would confirm an outage, once it has noticed one.
func (d *Downloader) HasLeaderContact() bool {
	_, isConfirmed := d.config.Agent.GetConfirmedRoutingState(d.config.Agent.GetCommittee().Epoch)
	return isConfirmed
}
