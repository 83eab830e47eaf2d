// Package gateway serves the HTTP API: reads of verified bytes, writes, certificates and health.
package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/download"
	"github.com/vanterra/gimbal/internal/upload"
)

// Defaults and limits of Config.
const (
	DefaultMaxBlobSize = 4 << 30
	DefaultMemoryBytes = 512 << 20
	MinMemoryBytes     = 64 << 20
)

const (
	headerTimeout = 10 * time.Second
	// idleTimeout exceeds the edge's keep-alive timeout, so that the edge closes a connection first.
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 32 << 10
	// clientTimeout is how long a client may take to send any part of a body or to accept one stripe.
	clientTimeout = time.Minute
)

// Downloader is the read path, implemented by *download.Downloader.
type Downloader interface {
	Fetch(ctx context.Context, request download.Request, sink download.Sink) error
	Stat(ctx context.Context, id blob.ID) (blob.Record, error)
	GetQueueDelay() time.Duration
}

// Uploader is the write path, implemented by *upload.Uploader.
type Uploader interface {
	Put(ctx context.Context, request upload.PutRequest) (*committee.Certificate, error)
	Extend(ctx context.Context, id blob.ID, ttl time.Duration) (*committee.Certificate, error)
	Certify(ctx context.Context, id blob.ID) (*committee.Certificate, error)
	Delete(ctx context.Context, id blob.ID) (*committee.Certificate, error)
}

// Config holds the dependencies and limits of a Gateway.
type Config struct {
	Downloader Downloader
	Uploader   Uploader
	// GetCommittee returns the current committee, or nil until there is one.
	GetCommittee func() *committee.Committee
	Authorizer   Authorizer
	Blocklist    Blocklist   // may be nil
	Fill         *FillConfig // may be nil; unused without a cache
	// MaxBlobSize is the largest accepted upload in bytes, at most blob.MaxSize. 0 means DefaultMaxBlobSize.
	MaxBlobSize int64
	// CacheBytes is the capacity of the cache. 0 disables it.
	CacheBytes int64
	// MemoryBytes limits the content that reads hold outside the cache. It is raised to
	// MinMemoryBytes, and 0 means DefaultMemoryBytes.
	MemoryBytes int64
	Now         func() time.Time // the wall clock, for expiry; nil means time.Now
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Gateway is the http.Handler of the public API.
type Gateway struct {
	config     Config
	metrics    *metrics
	mux        *http.ServeMux
	fetcher    *fetcher
	isDraining atomic.Bool
	refusalLog rate.Sometimes
}

// New returns a Gateway, which the caller must close.
func New(config Config) *Gateway {
	config.MaxBlobSize = min(cmp.Or(config.MaxBlobSize, DefaultMaxBlobSize), blob.MaxSize)
	config.MemoryBytes = max(cmp.Or(config.MemoryBytes, DefaultMemoryBytes), MinMemoryBytes)
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	g := &Gateway{config: config, metrics: newMetrics(config.Registerer), refusalLog: rate.Sometimes{Interval: time.Second}}
	g.fetcher = newFetcher(config, g.metrics)
	registerFetcherGauges(config.Registerer, g.fetcher)
	g.mux = g.newMux()
	return g
}

// NewServer returns a server with the timeouts that suit a Gateway. It has no deadline for a whole
// request or response: the Gateway times out on lack of progress, so large transfers survive.
func NewServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		// A stream's write deadline only queues a reset, which a blocked connection never sends.
		HTTP2: &http.HTTP2Config{WriteByteTimeout: clientTimeout},
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
	}
}

// ServeHTTP implements http.Handler.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) { g.mux.ServeHTTP(w, r) }

// Drain makes /readyz fail, so that a load balancer moves away. Requests are still served.
func (g *Gateway) Drain() { g.isDraining.Store(true) }

// Close fails the reads in progress and waits for their fetches.
func (g *Gateway) Close() { g.fetcher.close() }
