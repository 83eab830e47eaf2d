// Package gateway serves the HTTP API, in a gateway or an edge: reads of verified bytes, writes, certificates and health.
package gateway

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/diskcache"
	"github.com/vanterra/gimbal/internal/gateway/edge"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/revocation"
	"github.com/vanterra/gimbal/internal/gateway/sitecache"
	"github.com/vanterra/gimbal/internal/gateway/verifier"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/site"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// Defaults and limits of Config.
const (
	DefaultMaxBlobSize = 4 << 30
	DefaultMemoryBytes = 512 << 20
	MinMemoryBytes     = 64 << 20
)

// clientTimeout is how long a client may take to send any part of a body, or may fall behind minClientRate.
const clientTimeout = time.Minute

// Config holds the dependencies and limits of a Gateway.
type Config struct {
	// ID is the name of the process, from which clients compute the owners of blobs.
	ID string
	// A gateway has a Downloader and an Uploader. An edge has an Upstream instead, which also sets Blocklist,
	// CheckReadiness and the clocks.
	Downloader fetch.Downloader
	Uploader   Uploader
	Upstream   *edge.Upstream
	// Agent holds the documents that a gateway passes on to edges, and WriterKey signs their tickets. Only HandleEdgeCall needs them.
	Agent     *membership.Agent
	WriterKey ed25519.PrivateKey
	// Revocations, unless nil, serves other gateways and the edges.
	Revocations *revocation.Collector
	// GetCommittee returns the current committee, or nil until there is one.
	GetCommittee func() *committee.Committee
	// CheckReadiness, unless nil, returns a further reason to fail /readyz.
	CheckReadiness func() error
	// ReachesShards, unless nil, reports whether f + 1 shards answer this gateway. Otherwise edges avoid it.
	ReachesShards func() bool
	Authorizer    Authorizer
	Issuers       verifier.Issuers  // may be nil
	Blocklist     Blocklist         // may be nil
	Copies        fetch.Source      // of whole copies; may be nil
	Fill          *fetch.PeerConfig // may be nil; there are no fills without a cache
	// ListServiceTokens and ListReferences serve the service token of S3. They may be nil if there is none.
	ListServiceTokens func() map[blob.Hash]membership.Token
	ListReferences    ReferenceLister
	// ListReferencesWithoutQuorum accompanies ListReferences, and needs only f + 1 shards.
	ListReferencesWithoutQuorum ReferenceLister
	// ListBlobReferences serves the tokens that may delete all references. It may be nil if there is none.
	ListBlobReferences BlobReferenceLister
	// SiteDomain, unless empty, gives each site a host name.
	SiteDomain site.Domain
	// MaxBlobSize is the largest accepted upload in bytes, at most blob.MaxSize. 0 means DefaultMaxBlobSize.
	MaxBlobSize int64
	// CacheBytes is the capacity of the cache. 0 disables it.
	CacheBytes int64
	// DiskCacheBytes is the capacity of the cache in DiskCacheDirectory. 0 disables it.
	DiskCacheBytes     int64
	DiskCacheDirectory string
	// MemoryBytes limits the content that reads hold outside the cache. It is raised to
	// MinMemoryBytes, and 0 means DefaultMemoryBytes.
	MemoryBytes int64
	Now         func() time.Time     // the wall clock, for expiry; nil means time.Now
	GetCoreTime func() time.Duration // as for admission.New
	// GetEarliestTime is a lower bound of the time, where Now is an upper bound. nil means Now.
	GetEarliestTime func() time.Time
	// GetTimeBounds is wire.ExpiryClock.GetTimeBounds, for signed tokens and edges. nil means GetEarliestTime and Now.
	GetTimeBounds func() (earliest, latest time.Time)
	// TrustedProxies may name the client in X-Forwarded-For, and the request in X-Request-Id.
	TrustedProxies []netip.Prefix
	Logger         *slog.Logger
	AccessLogger   *slog.Logger // may be nil
	Registerer     prometheus.Registerer
}

// Gateway is the http.Handler of the public API.
type Gateway struct {
	config     Config
	metrics    *metrics
	mux        *http.ServeMux
	verifier   *verifier.Verifier
	origin     fetch.Origin
	fetcher    *fetch.Fetcher
	disk       *diskcache.Cache // may be nil
	isDraining atomic.Bool
	refusalLog rate.Sometimes
	// uploadIDs maps the uploadIDHeader of each upload in progress to its request.
	uploadIDs sync.Map
	forwarded forwardedRequests
	// isListing admits one page of references at a time, since each holds a partition's index in memory.
	isListing atomic.Bool

	siteHostMux *http.ServeMux
	manifests   *sitecache.Manifests
}

// New returns a Gateway, which the caller must close.
func New(config Config) *Gateway {
	config.MaxBlobSize = min(cmp.Or(config.MaxBlobSize, DefaultMaxBlobSize), blob.MaxSize)
	config.MemoryBytes = max(cmp.Or(config.MemoryBytes, DefaultMemoryBytes), MinMemoryBytes)
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.GetEarliestTime == nil {
		config.GetEarliestTime = config.Now
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	origin := fetch.NewNodeOrigin(config.Downloader)
	if u := config.Upstream; u != nil {
		origin, config.Blocklist, config.CheckReadiness, config.Now, config.GetEarliestTime = u, u, u.CheckReadiness, u.GetTime, u.GetEarliestTime
		config.GetTimeBounds = u.GetTimeBounds
	} else if config.GetTimeBounds == nil {
		config.GetTimeBounds = func() (earliest, latest time.Time) { return config.GetEarliestTime(), config.Now() }
	}
	g := &Gateway{config: config, origin: origin, metrics: newMetrics(config.Registerer), refusalLog: rate.Sometimes{Interval: time.Second}}
	g.forwarded.sessions, g.verifier = map[sessionKey]*forwardSession{}, verifier.New(config.Issuers)
	var sources []fetch.Source
	if config.Copies != nil {
		sources = append(sources, config.Copies)
	}
	if config.Fill != nil && config.CacheBytes > 0 {
		peers := fetch.NewPeers(*config.Fill, config.Now)
		sources = slices.Concat([]fetch.Source{fetch.FastPeers{Peers: peers}}, sources, []fetch.Source{peers})
	}
	g.disk = g.newDiskCache()
	fetchConfig := fetch.Config{
		Origin: origin, Sources: sources, Disk: g.disk, CacheBytes: config.CacheBytes, MemoryBytes: config.MemoryBytes,
		Now: config.Now, GetCoreTime: config.GetCoreTime, Registerer: config.Registerer,
	}
	if config.Fill != nil {
		fetchConfig.IsUplinkLimited = config.Fill.IsUplinkLimited
	}
	if config.Upstream != nil {
		fetchConfig.CheckLease = func(record *blob.Record, epoch uint64) (time.Time, bool) {
			return config.Upstream.CheckLease(record.ID, epoch)
		}
	} else if config.Revocations != nil {
		fetchConfig.CheckLease, fetchConfig.ObtainLeaseEpoch = config.Revocations.CheckCachedLease, config.Revocations.ObtainLeaseEpoch
	}
	g.fetcher = fetch.New(fetchConfig)
	if g.disk != nil {
		g.disk.Start()
	}
	g.manifests = sitecache.NewManifests(config.MemoryBytes / manifestMemoryDivisor)
	g.mux, g.siteHostMux = g.newMux(g.getRoutes()), g.newSiteHostMux()
	g.mux.HandleFunc("/", g.refuseUnknownRoute)
	return g
}

// RefuseRequest answers any request with 503, as overloaded.
func (g *Gateway) RefuseRequest(w http.ResponseWriter, r *http.Request) {
	g.serveOperation(w, r, operation{"other", func(*responseWriter, *http.Request) error { return errOverloaded }})
}

// HandleFill is the rpc.Handler that serves other gateways, and an admin's wire.MethodListSiteBlobs.
func (g *Gateway) HandleFill(ctx context.Context, call *rpc.Call) error {
	if call.Method == wire.MethodFindUpload {
		return g.serveFindUpload(call)
	}
	if call.Method == wire.MethodListRevocations {
		return g.serveRevocations(call)
	}
	c := g.config.GetCommittee()
	if c == nil {
		return errNoCommittee
	}
	if call.Method == wire.MethodListSiteBlobs {
		return g.serveSiteBlobs(ctx, call, c.Params)
	}
	return g.fetcher.ServeFill(ctx, call, c.Params)
}

func (g *Gateway) serveRevocations(call *rpc.Call) error {
	if c := g.config.GetCommittee(); g.config.Revocations == nil || c == nil || c.GetFormat() < committee.ReferenceFormat {
		return errors.New("the gateway has no revocations")
	}
	return g.config.Revocations.ServeTables(call)
}

// Drain makes /readyz fail, so that a load balancer moves away. Requests are still served.
func (g *Gateway) Drain() { g.isDraining.Store(true) }

// Close fails the reads in progress and waits for their fetches.
func (g *Gateway) Close() {
	g.manifests.Close()
	if g.disk != nil {
		g.disk.Close()
	}
	g.fetcher.Close()
}
