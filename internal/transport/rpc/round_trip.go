package rpc

import "time"

// The kernel's round-trip time ends at a TCP proxy, so the receiver of an upload also measures it with pings. A busy peer or a
// queue delays those too. So one answer in about the kernel's time ends the measurement, and the kernel's value applies.

const (
	// minProxyDelay is the excess over the kernel's round-trip time that indicates a proxy. The credit window covers less.
	minProxyDelay = 4 * time.Millisecond
	// minPingCount is how many answers must have that excess.
	minPingCount = 3
	// The interval between two pings doubles up to maxPingInterval.
	minPingInterval, maxPingInterval = time.Millisecond, 10 * time.Second
)

// roundTripMeter finds the smallest round-trip time of one connection's pings.
type roundTripMeter struct {
	pingTime     time.Time
	pingInterval time.Duration
	isAwaited    bool
	isDirect     bool
	answerCount  int
	minRoundTrip time.Duration
}

// measureProxiedRoundTrip sends a ping if one is due, and returns bandwidth.Progress.ProxiedRoundTrip. The ping precedes the
// credit, so that the first answer waits behind no data.
func (c *connection) measureProxiedRoundTrip() time.Duration {
	m := c.roundTripMeter
	if m == nil || m.isDirect {
		return 0
	}
	if !m.isAwaited && time.Since(m.pingTime) >= m.pingInterval {
		m.isAwaited, m.pingTime, m.pingInterval = true, time.Now(), min(max(2*m.pingInterval, minPingInterval), maxPingInterval)
		c.mutex.Lock()
		c.sendControl(frame{kind: framePing})
		c.mutex.Unlock()
	}
	if m.answerCount < minPingCount {
		return 0
	}
	return m.minRoundTrip
}

// addAnswer takes a keepalive that was just read from conn. A peer sends no other keepalive within a tick of its last write.
func (m *roundTripMeter) addAnswer(conn Conn) {
	if !m.isAwaited {
		return
	}
	roundTrip := time.Since(m.pingTime) - conn.GetReadDelay()
	if roundTrip < 0 { // It arrived before the ping, while this process was paused.
		return
	}
	if m.answerCount == 0 || roundTrip < m.minRoundTrip {
		m.minRoundTrip = roundTrip
	}
	m.isAwaited, m.isDirect = false, roundTrip < conn.GetRoundTrip()+minProxyDelay
	m.answerCount++
}
