// Package edge is an edge's link to the gateways. In an edge, its Upstream replaces the downloader and the uploader of
// package gateway.
//
// It keeps the set of gateways and their health (gateways.go, directory.go), and the committee, the policy and the time
// that they report (sync.go). It copies their revocations (revocations.go), routes and hedges reads (read.go), and forwards
// writes (forward.go).
package edge

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/revocation"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

var (
	errRevoked       = errors.New("the edge's certificate is revoked")
	errNoGateways    = errors.New("the edge has not received the address of any gateway")
	errOutdatedLease = errors.New("no gateway has recently confirmed the blocklist")
)

// Controller is an edge's connection to the leading controller. *control.Client implements it.
type Controller interface {
	ExchangeEdgeReport(ctx context.Context, report membership.EdgeReport) (membership.EdgeDirectory, error)
}

// Config holds the dependencies of an Upstream.
type Config struct {
	Endpoint *rpc.Endpoint
	// Agent receives the documents that the gateways pass on. It sends no heartbeats.
	Agent      *membership.Agent
	Controller Controller
	// DirectoryPath in FS keeps the gateways' addresses for a start without a controller.
	FS            vfs.FS
	DirectoryPath string
	Logger        *slog.Logger          // may be nil
	Registerer    prometheus.Registerer // may be nil
}

// Upstream is safe for concurrent use.
type Upstream struct {
	config      Config
	metrics     *metrics
	selector    route.Selector
	revocations *revocation.Feed

	// gatewaysMutex serializes the changes of gateways.
	gatewaysMutex sync.Mutex
	gateways      atomic.Pointer[gatewaySet]
	// status is the latest of a gateway that is not impaired, if there was one.
	status    atomic.Pointer[wire.GatewayStatus]
	lease     atomic.Pointer[policyLease]
	isRevoked atomic.Bool
	// outageTimes has, by partition, when a gateway last reported a confirmed outage.
	outageTimes [blob.MaxPartitionCount]atomic.Pointer[time.Time]
	// deletions maps the ID of each recently deleted blob to its *deletion.
	deletions sync.Map
	// transfer is the sync that is receiving a large policy or committee, or nil.
	transfer atomic.Pointer[call]
	// directoryWriter keeps a hung disk from stopping pollDirectory.
	directoryWriter durable.BackgroundWriter
	// uploadWindow counts the bytes of forwarded bodies beyond one chunk per request.
	uploadWindow *semaphore.Weighted
}

// New returns an Upstream whose caller must call Run.
func New(config Config) *Upstream {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	u := &Upstream{config: config, revocations: revocation.NewFeed(), uploadWindow: semaphore.NewWeighted(sharedUploadWindowSize)}
	u.gateways.Store(&gatewaySet{})
	u.status.Store(&wire.GatewayStatus{})
	u.metrics = newMetrics(config.Registerer, u)
	u.revocations.RegisterMetrics(config.Registerer, config.Agent.GetCommittee)
	u.loadDirectory()
	return u
}

// WaitForFirstSync returns once the edge is ready, firstSyncTimeout has passed, or ctx has ended.
func (u *Upstream) WaitForFirstSync(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstSyncTimeout)
	defer cancel()
	for u.CheckReadiness() != nil && ctx.Err() == nil {
		wait.Sleep(ctx, syncRetryDelay)
	}
}

// Run keeps the gateways and the documents current until ctx ends.
func (u *Upstream) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { u.pollDirectory(ctx) })
	group.Go(func() { u.probeGateways(ctx) })
	group.Go(func() { u.pollRevocations(ctx) })
	for range syncPollerCount {
		group.Go(func() { u.pollDocuments(ctx) })
	}
	group.Wait()
}

// CheckReadiness returns the reason why a load balancer should avoid the edge, or nil.
func (u *Upstream) CheckReadiness() error {
	switch {
	case u.isRevoked.Load():
		return errRevoked
	case len(u.gateways.Load().members) == 0:
		return errNoGateways
	case !u.config.Agent.HasPolicy():
		return errOutdatedLease
	}
	return nil
}

// GetName implements fetch.Origin.
func (*Upstream) GetName() string { return "gateway" }

// GetQueueDelay implements fetch.Origin.
func (u *Upstream) GetQueueDelay() time.Duration { return u.status.Load().QueueDelay }

// IsLinkLimited implements fetch.Origin.
func (u *Upstream) IsLinkLimited() bool { return u.status.Load().IsLinkLimited }

// HasLeaderContact implements fetch.Origin.
func (u *Upstream) HasLeaderContact() bool { return u.status.Load().HasLeaderContact }

// GetSilence implements fetch.Origin. Only a process that serves fills uses it.
func (*Upstream) GetSilence() time.Duration { return 0 }

// IsOutageConfirmed implements fetch.Origin.
func (u *Upstream) IsOutageConfirmed(id blob.ID) bool {
	reportTime := u.outageTimes[u.config.Agent.GetCommittee().Params.GetPartition(id)].Load()
	return reportTime != nil && time.Since(*reportTime) < membership.PollDuration
}
