package rpc

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vanterra/gimbal/internal/identity"
)

// Config configures an Endpoint.
type Config struct {
	Network    Network
	Logger     *slog.Logger          // nil discards the log
	Registerer prometheus.Registerer // nil registers no metrics
	// HasUnscheduledReads lets ClassRead and ClassStream write without waiting for the uplink. It is for a process whose
	// other reads bypass the scheduler, as a gateway's HTTP responses do (journal/launch.md).
	HasUnscheduledReads bool
}

// Endpoint is the client and the server of one process. It is safe for concurrent use.
type Endpoint struct {
	network    Network
	logger     *slog.Logger
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	uplink   uplink
	downlink downlink
	// firstScheduledLane is the most urgent lane that waits for the uplink.
	firstScheduledLane Class

	sentBytes, receivedBytes [classCount]prometheus.Counter

	// mutex guards the fields below. It may be taken while a connection's mutex is held.
	mutex       sync.Mutex
	isClosed    bool
	connections map[*connection]struct{}
	routes      map[routeKey]*route
	peerUsages  map[identity.Peer]usage
	totalUsage  usage
}

// NewEndpoint returns an Endpoint with no connections. The caller must Close it.
func NewEndpoint(config Config) *Endpoint {
	e := &Endpoint{
		network:       config.Network,
		logger:        config.Logger,
		sentBytes:     newClassCounters(config.Registerer, "gimbal_rpc_sent_bytes_total", "Bytes of frames sent, by traffic class."),
		receivedBytes: newClassCounters(config.Registerer, "gimbal_rpc_received_bytes_total", "Bytes of frames received, by traffic class."),
		connections:   map[*connection]struct{}{},
		routes:        map[routeKey]*route{},
		peerUsages:    map[identity.Peer]usage{},
	}
	if e.logger == nil {
		e.logger = slog.New(slog.DiscardHandler)
	}
	if config.HasUnscheduledReads {
		e.firstScheduledLane = ClassWrite
	}
	e.uplink.meter.rate, e.uplink.queue.floors = initialUplinkRate, defaultFloors
	e.uplink.timer = newStoppedTimer(e.uplink.wakeWaiter)
	e.downlink.controller = rateController{rate: initialDownlinkRate, growth: maxGrowth}
	e.downlink.epoch, e.downlink.queue.floors = time.Now(), defaultFloors
	e.downlink.timer = newStoppedTimer(e.downlink.wakeWaiters)
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gimbal_rpc_uplink_bytes_per_second", Help: "Inferred rate of the uplink; 0 while it is not a bottleneck.",
	}, func() float64 { return float64(e.uplink.reportedRate.Load()) })
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gimbal_rpc_credit_bytes_per_second", Help: "Rate at which the classes below reads may arrive.",
	}, e.downlink.getRate)
	e.ctx, e.cancel = context.WithCancel(context.Background())
	e.goroutines.Go(e.runTicker)
	return e
}

func newStoppedTimer(callback func()) *time.Timer {
	timer := time.AfterFunc(time.Hour, callback)
	timer.Stop()
	return timer
}

func newClassCounters(registerer prometheus.Registerer, name, help string) (counters [classCount]prometheus.Counter) {
	vector := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"class"})
	for class, className := range classNames {
		counters[class] = vector.WithLabelValues(className)
	}
	return counters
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
	e.uplink.timer.Stop()
	e.downlink.timer.Stop()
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
			e.deleteUnusedRoutes()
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
