package rpc

import (
	"slices"
	"time"
)

const (
	initialUplinkRate = 4e6 // bytes/s
	minLinkRate       = 32e3
	// rateInterval is the time that one rate sample covers. It spans several bursts of a token bucket.
	rateInterval = 20 * time.Millisecond
	// saturationMemory is how long a link counts as the bottleneck after it last had a backlog.
	saturationMemory = 10 * time.Second
	// minStuckTime is how long a connection's backlog may stay unchanged before it is ignored.
	minStuckTime = 30 * time.Millisecond
)

// socketBacklog is the meter's state for one connection.
type socketBacklog struct {
	conn       Conn
	size       int // at the last measurement, plus later writes
	progressAt time.Time
	isTracked  bool
	// isStuck means that the bytes wait for something other than the link, such as address resolution.
	isStuck bool
}

// rateSample accumulates transmitted bytes and the time that they took.
type rateSample struct {
	size     int
	duration time.Duration
}

// addSample returns the rate, and resets the sample, once it covers rateInterval.
func (s *rateSample) addSample(size int, duration time.Duration) (bytesPerSecond float64, isComplete bool) {
	s.size, s.duration = s.size+size, s.duration+duration
	if s.duration < rateInterval {
		return 0, false
	}
	bytesPerSecond, *s = float64(s.size)/s.duration.Seconds(), rateSample{}
	return bytesPerSecond, true
}

// backlogMeter measures the bytes that are queued between the process and the link, and infers the
// link's rate from how fast they drain.
type backlogMeter struct {
	sockets     []*socketBacklog
	size        int // an upper bound between measurements
	rate        float64
	measuredAt  time.Time
	writtenSize int  // since the last measurement
	wasBusy     bool // the last measurement found a backlog
	saturatedAt time.Time

	busySample    rateSample // the time with a backlog: measures the rate
	overallSample rateSample // all the time: a lower bound
}

func (m *backlogMeter) isSaturated(now time.Time) bool {
	return now.Sub(m.saturatedAt) < saturationMemory
}

func (m *backlogMeter) getDrainTime(size int) time.Duration {
	return getTransferTime(size, m.rate)
}

func (m *backlogMeter) addWrite(socket *socketBacklog, size int, now time.Time) {
	socket.size += size
	if !socket.isStuck {
		m.size += size
		m.writtenSize += size
	}
	if !socket.isTracked {
		socket.isTracked, socket.progressAt = true, now
		m.sockets = append(m.sockets, socket)
	}
}

// measureBacklog updates size and rate.
func (m *backlogMeter) measureBacklog(now time.Time) {
	stuckTime := max(minStuckTime, 4*m.getDrainTime(m.size))
	drainedSize := 0
	m.size = 0
	m.sockets = slices.DeleteFunc(m.sockets, func(socket *socketBacklog) bool {
		// More than the recorded size means that a write is in progress, and addWrite will follow.
		size := min(socket.conn.GetBacklog(), socket.size)
		if size < socket.size {
			drainedSize += socket.size - size
			socket.progressAt, socket.isStuck = now, false
		} else if !socket.isStuck && now.Sub(socket.progressAt) > stuckTime {
			socket.isStuck, m.wasBusy, m.busySample = true, false, rateSample{}
		}
		if !socket.isStuck {
			m.size += size
		}
		socket.size, socket.isTracked = size, size > 0
		return size == 0
	})

	elapsed := now.Sub(m.measuredAt)
	if rate, isComplete := m.overallSample.addSample(drainedSize, min(elapsed, time.Second)); isComplete && rate > 1.25*m.rate {
		m.rate = rate
	}
	if m.wasBusy {
		m.addBusyTime(now, drainedSize)
	}
	m.measuredAt, m.wasBusy, m.writtenSize = now, m.size > 0, 0
}

func (m *backlogMeter) addBusyTime(now time.Time, drainedSize int) {
	elapsed := now.Sub(m.measuredAt)
	if m.size <= m.writtenSize {
		// The link may have been idle for part of the time, so the sample must not lower the estimate.
		elapsed = min(elapsed, m.getDrainTime(drainedSize))
	} else if elapsed >= minTimerDelay {
		m.saturatedAt = now
	}
	rate, isComplete := m.busySample.addSample(drainedSize, elapsed)
	switch {
	case !isComplete || rate == 0:
	case rate < m.rate/2:
		m.rate = max(rate*1.5, minLinkRate)
	default:
		m.rate = max(m.rate+(rate-m.rate)/4, minLinkRate)
	}
}
