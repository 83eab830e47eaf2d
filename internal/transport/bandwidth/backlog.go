package bandwidth

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

const (
	initialUplinkRate = 4e6 // bytes/s
	minLinkRate       = 32e3
	// rateInterval is the time that one rate sample covers. It spans several bursts of a token bucket.
	rateInterval = 20 * time.Millisecond
	// limitWindow is how long a link counts as limited after it last had a standing backlog.
	limitWindow = 10 * time.Second
	// minStuckTime is how long a connection's backlog may stay unchanged before it is ignored.
	minStuckTime = 30 * time.Millisecond
)

// socketBacklog is the meter's state for one connection.
type socketBacklog struct {
	socket     Socket
	lane       Class
	size       int // at the last measurement, plus later writes
	progressAt time.Time
	writeTime  time.Time // of the end of the last write
	isTracked  bool
	// isStuck means that the bytes wait for something other than the link, such as address resolution.
	isStuck bool
	// isIndivisible is that of the last write's Grant.
	isIndivisible bool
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
	size        int             // an upper bound between measurements
	laneSizes   [ClassCount]int // the parts of size
	rate        float64
	measuredAt  time.Time
	writtenSize int  // since the last measurement
	wasBusy     bool // the last measurement found a backlog
	// isInstant means that unlimitedQuantum bytes have left within minTimerDelay, and no backlog was found since.
	isInstant bool
	limitedAt time.Time

	// isCalibrated means that firstSample, which has only the time with a standing backlog, has replaced the initial rate.
	isCalibrated  bool
	firstSample   rateSample
	busySample    rateSample // the time with a backlog: measures the rate
	overallSample rateSample // all the time: a lower bound
}

// isLimited is the one definition of a limited link. Peers learn it from the reported rate.
func (m *backlogMeter) isLimited(now time.Time) bool {
	return now.Sub(m.limitedAt) < limitWindow
}

// getReportedRate uses an incomplete first sample too. Peers would answer too low a rate with too little traffic to correct it.
func (m *backlogMeter) getReportedRate() float64 {
	if m.firstSample.duration == 0 {
		return m.rate
	}
	return max(m.rate, float64(m.firstSample.size)/m.firstSample.duration.Seconds())
}

func (m *backlogMeter) getDrainTime(size int) time.Duration {
	return getTransferTime(size, m.rate)
}

func (m *backlogMeter) addWrite(backlog *socketBacklog, size int, now time.Time) {
	backlog.size, backlog.writeTime = backlog.size+size, now
	if !backlog.isStuck {
		m.size += size
		m.laneSizes[backlog.lane] += size
		m.writtenSize += size
	}
	if !backlog.isTracked {
		backlog.isTracked, backlog.progressAt = true, now
		m.sockets = append(m.sockets, backlog)
	}
}

// measureBacklog updates size and rate.
func (m *backlogMeter) measureBacklog(now time.Time) {
	stuckTime := max(minStuckTime, 4*m.getDrainTime(m.size))
	drainedSize := 0
	m.size, m.laneSizes = 0, [ClassCount]int{}
	m.sockets = slices.DeleteFunc(m.sockets, func(backlog *socketBacklog) bool {
		// More than the recorded size means that a write is in progress, and addWrite will follow.
		size := min(backlog.socket.GetBacklog(), backlog.size)
		if size < backlog.size {
			drainedSize += backlog.size - size
			backlog.progressAt, backlog.isStuck = now, false
		} else if !backlog.isStuck && now.Sub(backlog.progressAt) > stuckTime {
			backlog.isStuck, m.wasBusy, m.busySample = true, false, rateSample{}
		}
		if !backlog.isStuck {
			m.size += size
			m.laneSizes[backlog.lane] += size
		}
		backlog.size, backlog.isTracked = size, size > 0
		return size == 0
	})

	elapsed := now.Sub(m.measuredAt)
	rate, isComplete := m.overallSample.addSample(drainedSize, min(elapsed, time.Second))
	if isComplete && rate > 1.25*m.rate {
		m.rate = rate
	}
	if m.wasBusy {
		m.addBusyTime(now, drainedSize)
	}
	m.isInstant = m.size == 0 && (m.isInstant || drainedSize >= unlimitedQuantum && elapsed < minTimerDelay)
	m.measuredAt, m.wasBusy, m.writtenSize = now, m.size > 0, 0
}

func (m *backlogMeter) addBusyTime(now time.Time, drainedSize int) {
	elapsed := now.Sub(m.measuredAt)
	if m.size <= m.writtenSize {
		// The link may have been idle for part of the time, so the sample must not lower the estimate.
		elapsed = min(elapsed, m.getDrainTime(drainedSize))
	} else if elapsed >= minTimerDelay {
		if m.limitedAt = now; !m.isCalibrated {
			if rate, _ := m.firstSample.addSample(drainedSize, elapsed); rate > 0 {
				m.rate, m.isCalibrated, m.busySample = max(rate, minLinkRate), true, rateSample{}
				return
			}
		}
	}
	rate, isComplete := m.busySample.addSample(drainedSize, elapsed)
	switch {
	case !isComplete || rate == 0:
	case rate < m.rate/2:
		m.rate = max(rate*1.5, minLinkRate)
	default:
		m.rate = max(ewma.UpdateMean(m.rate, rate, 1.0/4), minLinkRate)
	}
}
