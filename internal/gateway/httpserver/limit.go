package httpserver

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vanterra/gimbal/internal/transport/tcp"
)

const (
	// One in refusalDivisor of the connections is reserved for telling newcomers to retry.
	refusalDivisor = 16
	// minEvictedIdleTime spares a client that is about to send a request.
	minEvictedIdleTime = time.Second
	// evictionInterval separates the scans of all connections.
	evictionInterval = 50 * time.Millisecond
)

// connectionSet bounds the open connections. A newcomer replaces an idle one, or else is refused.
type connectionSet struct {
	getMaxCount         func() int
	startTime           time.Time
	evictions, refusals prometheus.Counter
	// evictionTime is the earliest time of the next scan. Only the accepting goroutine uses it.
	evictionTime time.Duration

	mutex       sync.Mutex
	connections map[*Conn]struct{}
	isClosed    bool
}

func newConnectionSet(getMaxCount func() int, registerer prometheus.Registerer) *connectionSet {
	factory := promauto.With(registerer)
	outcomes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "gimbal_gateway_dropped_connections_total",
		Help: "Client connections that were evicted while idle, or refused for lack of a connection or a core.",
	}, []string{"outcome"})
	s := &connectionSet{
		getMaxCount: getMaxCount, startTime: time.Now(), connections: map[*Conn]struct{}{},
		evictions: outcomes.WithLabelValues("evicted"), refusals: outcomes.WithLabelValues("refused"),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "gimbal_gateway_connections", Help: "Open client connections."},
		func() float64 { return float64(s.getCount()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "gimbal_gateway_max_connections", Help: "Limit of client connections."},
		func() float64 { return float64(getMaxCount()) })
	return s
}

func (s *connectionSet) getTime() time.Duration { return time.Since(s.startTime) }

func (s *connectionSet) getCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

func (s *connectionSet) listConnections() []*Conn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(make([]*Conn, 0, len(s.connections)), maps.Keys(s.connections))
}

// addConnection closes socket and returns nil if there is no room even for a refusal.
func (s *connectionSet) addConnection(socket *tcp.Conn) *Conn {
	maxCount := s.getMaxCount()
	reservedCount := maxCount / refusalDivisor
	if now := s.getTime(); s.getCount() >= maxCount-reservedCount && now >= s.evictionTime {
		s.evictionTime = now + evictionInterval
		s.evictions.Add(float64(s.closeIdle(2*reservedCount+1, (*Conn).closeSocket)))
	}
	c := &Conn{Conn: socket, set: s}
	c.endRequest()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.isRefused = len(s.connections) >= maxCount-reservedCount; c.isRefused {
		s.refusals.Inc()
	}
	if len(s.connections) >= maxCount || s.isClosed {
		socket.Close()
		return nil
	}
	s.connections[c] = struct{}{}
	return c
}

func (s *connectionSet) removeConnection(c *Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
}

// closeIdle closes up to maxCount idle connections whose responses have been delivered: first those that never sent a
// request, and then the longest idle.
func (s *connectionSet) closeIdle(maxCount int, closeConn func(*Conn)) (closedCount int) {
	type candidate struct {
		conn           *Conn
		idleTime, rank int64
	}
	var candidates []candidate
	now := s.getTime()
	for _, c := range s.listConnections() {
		if idleTime := c.idleTime.Load(); idleTime >= 0 && time.Duration(idleTime) <= now-minEvictedIdleTime {
			rank := idleTime
			if !c.hasServed.Load() {
				rank -= int64(now)
			}
			candidates = append(candidates, candidate{c, idleTime, rank})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	for _, next := range candidates {
		c := next.conn
		if closedCount < maxCount && c.GetUnacknowledgedSize() == 0 && c.idleTime.CompareAndSwap(next.idleTime,
			stateEvicted) {
			closeConn(c)
			closedCount++
		}
	}
	return closedCount
}

// drainConnections closes the idle connections, and returns the number of the others.
func (s *connectionSet) drainConnections() int {
	s.closeIdle(math.MaxInt, func(c *Conn) { c.Close() })
	return s.getCount()
}

func (s *connectionSet) closeAll() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	for _, c := range s.listConnections() {
		c.closeSocket()
	}
}
