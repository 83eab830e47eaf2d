// Package download reads verified stripes from the nodes.
//
// A fetch is one event loop on its caller's goroutine (fetch.go). It chooses holders by their expected completion time
// (estimate.go, selection.go), sends one request per node (request.go), replaces requests that fall behind (hedge.go),
// and decodes each stripe from the first f+1 slivers (stripe.go).
//
// Beside that it establishes that the blob exists (existence.go). If a stripe does not match the blob ID, it recovers the
// stripe from verified slivers and identifies the faulty nodes (audit.go).
package download

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

var (
	// ErrNotFound means that a quorum of authoritative shards of one epoch called the blob absent, deleted or expired.
	ErrNotFound = errors.New("blob not found")
	// ErrUnavailable means that the read could neither be served nor be refused with ErrNotFound.
	ErrUnavailable = errors.New("blob unavailable")
)

// Config holds the dependencies of a Downloader.
type Config struct {
	Client     *wire.Client
	Agent      *membership.Agent
	Now        func() time.Time // the wall clock, for expiry; nil means time.Now
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Request names the stripes to fetch.
type Request struct {
	ID          blob.ID
	FirstStripe int
	// StripeCount is at most wire.MaxReadStripes. Stripes past the end of the blob are ignored.
	StripeCount int
	Class       rpc.Class
	// StartTime orders requests at the nodes, earliest first.
	StartTime time.Time
	// IsOverloaded means that the gateway is refusing reads. A backlog is then no burst, so the fetch is not
	// deferred, and it uses few messages.
	IsOverloaded bool
	// Record, if set, is a record of the blob that an earlier call returned. It saves the nodes from sending one.
	Record *blob.Record
}

// Sink receives the results of Fetch, on the goroutine that called it.
type Sink interface {
	// OnRecord is called once, before any stripe, with a record whose signature is valid.
	OnRecord(blob.Record)
	// OnStripe is called once per stripe, in any order, with verified content from bufferpool that the sink then owns.
	OnStripe(index int, data []byte, proof *blob.RangeProof)
}

// Downloader reads blobs. It is safe for concurrent use and has no goroutine outside its calls.
type Downloader struct {
	config  Config
	metrics *metrics
	routes  atomic.Pointer[routes]
	nodes   nodeTable
	budget  budget

	stripeCounts stripeCountMedian

	creationTime time.Time
	// These times count from creationTime: the last reply of any node, and the next search for a node to probe.
	arrivalNanoseconds, nextScanNanoseconds atomic.Int64
	conditions                              atomic.Pointer[conditions]
	// isDeferralSuspended lasts from the timeout of a deferral until the nodes' queues are short again.
	isDeferralSuspended atomic.Bool

	// auditSlots bounds the memory of concurrent audits.
	auditSlots chan struct{}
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
		auditSlots: make(chan struct{}, maxAuditCount),
	}
	d.arrivalNanoseconds.Store(-1)
	d.conditions.Store(&initialConditions)
	config.Agent.SetSlowNodeSource(d.getSlowNodes)
	return d
}

// Fetch passes the blob's record and the requested stripes to sink. It returns nil only after every stripe and the
// deletion check, so the caller must discard what it received if there is an error. For a valid request, the error
// wraps ErrNotFound or ErrUnavailable.
func (d *Downloader) Fetch(ctx context.Context, request Request, sink Sink) error {
	_, err := d.runFetch(ctx, request, sink)
	return err
}

// Stat returns the highest record of a live blob that it sees, under the rules of Fetch, and transfers no slivers.
func (d *Downloader) Stat(ctx context.Context, id blob.ID) (blob.Record, error) {
	return d.runFetch(ctx, Request{ID: id, Class: rpc.ClassControl}, discardSink{})
}

func (d *Downloader) runFetch(ctx context.Context, request Request, sink Sink) (blob.Record, error) {
	if request.FirstStripe < 0 || request.StripeCount < 0 || request.StripeCount > wire.MaxReadStripes {
		return blob.Record{}, fmt.Errorf("invalid range of %d stripes from stripe %d, expected at most %d stripes",
			request.StripeCount, request.FirstStripe, wire.MaxReadStripes)
	}
	if d.config.Agent.GetView() == nil {
		return blob.Record{}, fmt.Errorf("%w: no committee has been received", ErrUnavailable)
	}
	f := newFetch(ctx, d, request, sink)
	defer f.close()
	if err := f.run(); err != nil {
		return blob.Record{}, fmt.Errorf("read blob %s: %w", request.ID, err)
	}
	f.sendProbe()
	return *f.existence.record, nil
}

type discardSink struct{}

func (discardSink) OnRecord(blob.Record)                   {}
func (discardSink) OnStripe(int, []byte, *blob.RangeProof) {}
