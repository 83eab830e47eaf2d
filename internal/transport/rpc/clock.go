package rpc

import "time"

// In the classes without credits, a priority from minTimePriority on is a Unix time in nanoseconds on the caller's clock. A keepalive
// before such a call states that clock, so that the receiver knows the call's age whatever the offset between the two.

// maxClockOffset is the most by which a caller's clock moves a priority. Within it, the network's delay does not either, so
// all receivers serve the reads of synchronized callers in one order.
const maxClockOffset = 50 * time.Millisecond

// minTimePriority is on 1 January 1970. A lower priority is a constant rank.
const minTimePriority = int64(time.Hour)

func hasTimePriority(class Class, priority int64) bool {
	return !class.UsesCredits() && priority >= minTimePriority
}

// encodeClock returns the milliseconds of unixNano modulo 2^32.
func encodeClock(unixNano int64) uint32 { return uint32(unixNano / int64(time.Millisecond)) }

// queueClock precedes a call with a time priority. The caller holds the mutex, and starts the writer.
func (c *clientConnection) queueClock() {
	clock := encodeClock(c.endpoint.now().UnixNano())
	// The limit applies while the peer reads nothing.
	if c.conn != nil && clock != c.sentClock && len(c.control) < maxControlSize/2 {
		c.control, c.sentClock = (&frame{kind: frameKeepalive, callID: clock}).appendTo(c.control), clock
	}
}

// translatePriority returns priority on the clock that reads now, given the caller's clock at about that time.
func translatePriority(priority int64, callerClock uint32, now time.Time) int64 {
	age := time.Duration(int32(callerClock-encodeClock(priority))) * time.Millisecond
	localPriority := now.Add(-age).UnixNano()
	return min(max(priority, localPriority-int64(maxClockOffset)), localPriority+int64(maxClockOffset))
}
