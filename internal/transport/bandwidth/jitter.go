package bandwidth

import "time"

// journal/design/write-credit.md has the measurements behind these values.
const (
	// maxJitter bounds the queue that uploads can build on a path with jitter.
	maxJitter = 20 * time.Millisecond
	// A standing queue delivers at about the rate of credits, so arrivals at burstRateFactor times that rate have not left one.
	burstRateFactor = 4
	// minBurstWriteSize excludes writes whose time on the link is below the error of a timestamp.
	minBurstWriteSize = 2 * MaxUnscheduledSize
	// floorRiseDivisor lets the lowest recent delay rise by a tenth of the elapsed time.
	floorRiseDivisor = 10
)

// jitterMeter finds delays that the downlink's queue cannot explain: that of a write which had the link to itself, and
// that of writes which arrive faster than the link could carry them, as after a pause of a virtual machine.
type jitterMeter struct {
	// peak is the highest such delay above floorDelay. It decays with the time constant jitterLifetime.
	peak       time.Duration
	floorDelay time.Duration
	// arrivalTime and size are those of the previous write.
	arrivalTime time.Duration
	size        int
}

// removeJitter takes a write of size bytes and the rate of credits, and returns the part of delay that may be a queue.
func (m *jitterMeter) removeJitter(arrivalTime, delay time.Duration, size int, bytesPerSecond float64) time.Duration {
	gap := max(arrivalTime-m.arrivalTime, 0)
	m.peak -= time.Duration(float64(m.peak) * min(gap.Seconds()/jitterLifetime.Seconds(), 1))
	m.floorDelay = min(delay, m.floorDelay+gap/floorRiseDivisor)
	wasIdle := gap > delay+getTransferTime(m.size, bytesPerSecond)
	smallerSize := min(size, m.size)
	if wasIdle || smallerSize >= minBurstWriteSize && gap < getTransferTime(smallerSize, burstRateFactor*bytesPerSecond) {
		m.peak = max(m.peak, min(delay-m.floorDelay, maxJitter))
		delay = m.floorDelay
	}
	m.arrivalTime, m.size = arrivalTime, size
	return delay - m.peak
}
