package rpc

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/transport/bandwidth"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// Config configures an Endpoint.
type Config struct {
	Network    Network
	Logger     *slog.Logger          // nil discards the log
	Registerer prometheus.Registerer // nil registers no metrics
	// Now is the wall clock of the priorities. nil means time.Now.
	Now func() time.Time
	// ReadIdleTime is that of bandwidth.CoreMeter and bandwidth.UploadPacer. It must be safe for concurrent use.
	ReadIdleTime func() time.Duration
}

// Endpoint is the client and the server of one process. It is safe for concurrent use.
type Endpoint struct {
	network    Network
	logger     *slog.Logger
	now        func() time.Time
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	creationTime   time.Time // the origin of the send times in progress frames
	uplink         *bandwidth.Uplink
	downlink       *bandwidth.Downlink
	pacer          bandwidth.BackgroundPacer
	uploadPacer    bandwidth.UploadPacer
	queuedReadSize atomic.Int64 // of reply parts, on all connections
	routes         routeTable
	totalUsage     sharedUsage

	sentBytes, receivedBytes classCounters

	// mutex guards the fields below, which no call uses. It may be taken while a connection's or a route's is held.
	mutex       sync.Mutex
	isClosed    bool
	connections map[*connection]struct{}
	peers       map[identity.Peer]*peerState
}

type classCounters [bandwidth.ClassCount]prometheus.Counter

// NewEndpoint returns an Endpoint with no connections. The caller must Close it.
func NewEndpoint(config Config) *Endpoint {
	e := &Endpoint{
		network: config.Network, logger: config.Logger, now: config.Now, creationTime: time.Now(),
		uplink: bandwidth.NewUplink(), downlink: bandwidth.NewDownlink(),
		pacer:     bandwidth.BackgroundPacer{Meter: bandwidth.CoreMeter{ReadIdleTime: config.ReadIdleTime}},
		sentBytes: newClassCounters(config.Registerer, "sent"), receivedBytes: newClassCounters(config.Registerer,
			"received"),
		connections: map[*connection]struct{}{}, peers: map[identity.Peer]*peerState{},
	}
	e.downlink.GetUplinkRate = e.uplink.GetRate
	if e.now == nil {
		e.now = time.Now
	}
	e.uploadPacer.ReadIdleTime = config.ReadIdleTime
	if e.logger == nil {
		e.logger = slog.New(slog.DiscardHandler)
	}
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gimbal_rpc_uplink_bytes_per_second", Help: "Inferred rate of the uplink; 0 while it is not limited.",
	}, func() float64 { return float64(e.uplink.GetRate()) })
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gimbal_rpc_credit_bytes_per_second", Help: "Rate at which the classes below reads may arrive.",
	}, e.downlink.GetRate)
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gimbal_rpc_core_delay_seconds",
		Help: "Recent mean wait of a read's request for a core, weighted by the cores' utilization.",
	}, func() float64 { return e.pacer.Meter.GetDelay().Seconds() })
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gimbal_rpc_handover_limit_bytes_per_second",
		Help: "Rate that busy cores leave to incoming handover and repair; 0 while they set no limit.",
	}, e.pacer.GetLimit)
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gimbal_rpc_upload_limit_bytes_per_second",
		Help: "Rate that busy cores leave to outgoing uploads; 0 while they set no limit.",
	}, e.uploadPacer.GetLimit)
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.goroutines.Go(e.runTicker)
	return e
}

func newClassCounters(registerer prometheus.Registerer, direction string) (counters classCounters) {
	vector := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "gimbal_rpc_" + direction + "_bytes_total", Help: "Bytes of frames " + direction + ", by traffic class.",
	}, []string{"class"})
	for class := range bandwidth.ClassCount {
		counters[class] = vector.WithLabelValues(class.String())
	}
	return counters
}

// GetUplinkRate returns the BytesPerSecond of this endpoint's QueueReport.
func (e *Endpoint) GetUplinkRate() int { return e.uplink.GetRate() }

// SetPacing is bandwidth.Uplink.SetPacing.
func (e *Endpoint) SetPacing(isEnabled bool) { e.uplink.SetPacing(isEnabled) }

// ResetCreditRate is bandwidth.Downlink.ResetRate.
func (e *Endpoint) ResetCreditRate() { e.downlink.ResetRate() }

// SetHandoverFloor sets the share of each link direction that handover gets even when more urgent classes could use it.
// share is clamped to [0.02, 0.5]; the default is the minimum.
func (e *Endpoint) SetHandoverFloor(share float64) {
	e.uplink.SetHandoverFloor(share)
	e.downlink.SetHandoverFloor(share)
}

// GetBackgroundPacer returns the pacer of all work that yields cores to reads.
func (e *Endpoint) GetBackgroundPacer() *bandwidth.BackgroundPacer { return &e.pacer }

// GetUploadPacer returns the pacer of the requests of ClassWrite.
func (e *Endpoint) GetUploadPacer() *bandwidth.UploadPacer { return &e.uploadPacer }

// WaitForCores returns once the BackgroundPacer admits one optional call or batch of size bytes. The error is that of ctx.
func (e *Endpoint) WaitForCores(ctx context.Context, size int) error {
	for delay := e.pacer.GetOptionalAdmissionDelay(); delay > 0; delay = e.pacer.GetOptionalAdmissionDelay() {
		if !wait.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
	e.pacer.AddWork(size, 1)
	return ctx.Err()
}

// recordWrite returns the pacing delay to report with a write of size bytes. It is 0 for the classes that do not yield
// cores, which saves the measurement.
func (e *Endpoint) recordWrite(class Class, size int) time.Duration {
	if class < ClassRepair {
		return 0
	}
	e.pacer.Meter.AddBackgroundWrite(size)
	return e.pacer.Meter.GetPacingDelay()
}

// startGoroutine runs task as one that Close waits for. It returns false if the endpoint is closed.
func (e *Endpoint) startGoroutine(task func()) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isClosed {
		e.goroutines.Go(task)
	}
	return !e.isClosed
}

// Close closes the listeners and connections, fails the open calls with ErrClosed, and waits for
// the handlers to return. It is idempotent.
func (e *Endpoint) Close() {
	e.mutex.Lock()
	e.isClosed = true
	e.mutex.Unlock()
	e.cancel()
	for _, c := range e.listConnections() {
		c.mutex.Lock()
		c.closeLocked(ErrClosed)
		c.mutex.Unlock()
	}
	e.goroutines.Wait()
	e.uplink.Close()
	e.downlink.Close()
}

func (e *Endpoint) runTicker() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-e.ctx.Done():
			return
		case <-ticker.C:
			for _, c := range e.listConnections() {
				c.checkTimeouts()
			}
			e.routes.deleteUnusedRoutes()
			e.deleteUnusedPeers()
		}
	}
}

func (e *Endpoint) listConnections() []*connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.AppendSeq(make([]*connection, 0, len(e.connections)), maps.Keys(e.connections))
}

// addConnection returns false if the endpoint is closed.
func (e *Endpoint) addConnection(c *connection) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.connections[c] = struct{}{}
	return !e.isClosed
}

func (e *Endpoint) removeConnection(c *connection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.connections, c)
}
