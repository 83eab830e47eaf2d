package admission

import (
	"net/netip"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

const (
	// A stream's fetch yields at the nodes for as long as its client's earlier ones take at yieldBytesPerSecond, and at
	// most for maxYieldTime. So a client with little in flight overtakes the backlog of one with much.
	yieldBytesPerSecond = 1 << 20
	maxYieldTime        = 4 * time.Second
	// throttledYieldTime puts a dominant client's excess behind every stream, however long it has waited.
	throttledYieldTime = time.Hour

	// Streams are overloaded if one stripe for each of their fetches takes over maxRoundTime, at the rate of the last
	// streamRateHorizon. Up to minOverloadCount fetches are the read-ahead of a few streams, which can shrink instead.
	maxRoundTime      = 1500 * time.Millisecond
	streamRateHorizon = time.Second
	minOverloadCount  = 2 * minStreamFetchCount
	// A fetch must also have succeeded after over minBacklogTime. Those that are stuck on a fault never do.
	minBacklogTime = 500 * time.Millisecond
)

// streamLoad measures the stream tickets that are waiting or admitted.
type streamLoad struct {
	clients        map[netip.Addr]streamShare
	ticketCount    int
	deliveredBytes ewma.DecayingValue
	// backlogTime is when a fetch last succeeded after over minBacklogTime.
	backlogTime time.Time
}

// streamShare sums the stream tickets of one client.
type streamShare struct {
	ticketCount int
	byteCount   int64
}

func (s *streamLoad) addTicket(t *Ticket, now time.Time) {
	share := s.clients[t.Client]
	t.enqueueTime, t.enqueuedCost = now, t.Cost
	t.yieldTime = min(time.Duration(share.byteCount)*(time.Second/yieldBytesPerSecond), maxYieldTime)
	s.clients[t.Client] = streamShare{share.ticketCount + 1, share.byteCount + t.Cost}
	s.ticketCount++
}

func (s *streamLoad) removeTicket(t *Ticket) {
	if share := s.clients[t.Client]; share.ticketCount > 1 {
		s.clients[t.Client] = streamShare{share.ticketCount - 1, share.byteCount - t.enqueuedCost}
	} else {
		delete(s.clients, t.Client)
	}
	s.ticketCount--
}

func (s *streamLoad) countDelivery(t *Ticket, now time.Time) {
	if s.deliveredBytes.AddTerm(now, streamRateHorizon, float64(t.Cost)); now.Sub(t.enqueueTime) > minBacklogTime {
		s.backlogTime = now
	}
}

// HasStreamRoom reports whether client may start another stream, whose smallest fetch has stripeSize bytes. Each other
// client counts with no more fetches than client would have, so the heaviest is refused first.
func (l *Limiter) HasStreamRoom(client netip.Addr, stripeSize int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s, now := &l.streamLoad, time.Now()
	count := min(s.ticketCount, len(s.clients)*(s.clients[client].ticketCount+1))
	bytesPerSecond := s.deliveredBytes.GetValue(now, streamRateHorizon) / streamRateHorizon.Seconds()
	return count <= minOverloadCount || now.Sub(s.backlogTime) > maxRoundTime ||
		float64(count*stripeSize) <= bytesPerSecond*maxRoundTime.Seconds()
}
