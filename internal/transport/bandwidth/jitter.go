package bandwidth

import (
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
)

// journal/design/write-credit.md has the measurements behind these values.
const (
	// The jitter is jitterFactor times the mean unexplained delay above negligibleJitter, and at most maxJitter.
	jitterFactor     = 8
	negligibleJitter = 100 * time.Microsecond
	maxJitter        = 10 * time.Millisecond
	jitterWeight     = 1.0 / 64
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
	// meanDelay is the unexplained delay above floorDelay, over all writes. So a rare pause adds little.
	meanDelay, floorDelay time.Duration
	// arrivalTime and size are those of the previous write.
	arrivalTime time.Duration
	size        int
}

// getJitter returns the time that counts as a part of every round trip.
func (m *jitterMeter) getJitter() time.Duration {
	return min(jitterFactor*max(m.meanDelay-negligibleJitter, 0), maxJitter)
}

// removeJitter takes a write of size bytes and the rate of credits, and returns the part of delay that may be a queue.
func (m *jitterMeter) removeJitter(arrivalTime, delay time.Duration, size int, bytesPerSecond float64) time.Duration {
	gap, smallerSize := max(arrivalTime-m.arrivalTime, 0), min(size, m.size)
	wasIdle := gap > delay+getTransferTime(m.size, bytesPerSecond)
	m.arrivalTime, m.size, m.floorDelay = arrivalTime, size, min(max(delay, 0), m.floorDelay+gap/floorRiseDivisor)
	var unexplainedDelay time.Duration
	if wasIdle || smallerSize >= minBurstWriteSize && gap < getTransferTime(smallerSize, burstRateFactor*bytesPerSecond) {
		unexplainedDelay = max(delay-m.floorDelay, 0) // A slow sender can overstate its own delay.
	}
	m.meanDelay = ewma.UpdateMean(m.meanDelay, min(unexplainedDelay, 2*maxJitter), jitterWeight)
	return delay - unexplainedDelay - 2*m.getJitter()
}
