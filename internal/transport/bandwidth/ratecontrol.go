package bandwidth

import (
	"time"
)

const (
	// targetDelay is the standing queue above which the rate falls.
	targetDelay         = time.Millisecond
	initialDownlinkRate = 2e6 // bytes/s
	maxDownlinkRate     = 25e9
	// A decision covers at least controlInterval and minDelaySamples.
	controlInterval    = 10 * time.Millisecond
	minDelaySamples    = 3
	minGrowth          = 0.005
	growthAcceleration = 1.06
	backoffFactor      = 0.93
	// minUtilization keeps the rate from growing past what has been tested.
	minUtilization = 0.85
	maxPause       = 50 * time.Millisecond
	maxGrowth      = 0.25
	// A delay that outlasts maxRecentCuts cuts, down to jitterRate, has another cause, such as
	// path jitter, and is tolerated. Each interval without a cut multiplies their count by cutDecay.
	maxRecentCuts  = 4
	jitterRate     = 8 * minLinkRate
	cutDecay       = 0.9
	jitterLifetime = 10 * time.Second
	// maxClockDrift is how fast two machines' monotonic clocks may diverge.
	maxClockDrift = 200e-6
)

// delayBaseline turns one connection's timestamps into queueing delays. The clocks' offset and the
// propagation delay cancel out against the smallest difference seen.
type delayBaseline struct {
	minDifference time.Duration
	updatedAt     time.Duration
	isSet         bool
}

// getQueueDelay takes the times of one frame, each on its own machine's clock.
func (b *delayBaseline) getQueueDelay(sentAt, receivedAt time.Duration) time.Duration {
	difference := receivedAt - sentAt
	b.minDifference += time.Duration(float64(receivedAt-b.updatedAt) * maxClockDrift)
	if !b.isSet || difference < b.minDifference {
		b.minDifference = difference
	}
	b.updatedAt, b.isSet = receivedAt, true
	return difference - b.minDifference
}

// rateController finds the highest rate that builds no queue in front of the receiver. It reacts to
// the smallest delay of an interval, over all senders: only a standing, shared queue raises that.
type rateController struct {
	rate   float64
	growth float64 // the next relative increase; it accelerates while no queue appears

	// uplinkRate is the highest rate of the uplink since followUplink last saw it fall, or 0 if it is not limited.
	uplinkRate float64

	recentCuts      float64
	jitterTolerance time.Duration

	startedAt    time.Duration
	receivedSize int
	sampleCount  int
	minDelay     time.Duration
	wasLimiting  bool // a grant had to wait for the rate
}

func newRateController() rateController {
	return rateController{rate: initialDownlinkRate, growth: maxGrowth}
}

// followUplink restarts the search from uplinkRate when that has halved, or is no longer 0. A link that slows down usually
// does so in both directions, and bursts of credit at many times its rate yield too few samples for addSample to find the
// queue. A faster downlink regains a factor of 10 in about 100 ms. See journal/design/uploads-beside-reads.md.
func (r *rateController) followUplink(uplinkRate float64) {
	hasFallen := uplinkRate > 0 && (r.uplinkRate == 0 || uplinkRate < r.uplinkRate/2)
	if hasFallen && r.rate > uplinkRate {
		r.rate, r.growth = uplinkRate, maxGrowth
	}
	if hasFallen || uplinkRate == 0 || uplinkRate > r.uplinkRate {
		r.uplinkRate = uplinkRate
	}
}

// addSample returns how long grants must pause for the queue to drain; usually 0.
func (r *rateController) addSample(now, delay time.Duration, size int) (pause time.Duration) {
	if now < r.startedAt {
		return 0
	}
	if r.sampleCount == 0 {
		r.startedAt, r.receivedSize, r.minDelay = now, -size, delay
	}
	r.minDelay = min(r.minDelay, delay)
	r.sampleCount++
	r.receivedSize += size
	elapsed := now - r.startedAt
	if elapsed < controlInterval || r.sampleCount < minDelaySamples {
		return 0
	}
	// One write takes time to cross a slow link even without a queue.
	writeTime := getTransferTime(getQuantum(r.rate, 0, minQuantum), r.rate)
	r.jitterTolerance -= time.Duration(float64(r.jitterTolerance) * min(elapsed.Seconds()/jitterLifetime.Seconds(), 1))
	arrivalRate := float64(r.receivedSize) / elapsed.Seconds()
	if threshold := targetDelay + writeTime + r.jitterTolerance; r.minDelay > threshold {
		r.lowerRate(arrivalRate, threshold)
		pause = min(max(delay, r.minDelay), maxPause)
	} else {
		// Near the minimum the rate grows so slowly that even rare cuts would keep it there.
		if r.rate >= jitterRate/2 {
			r.recentCuts *= cutDecay
		}
		if r.wasLimiting && arrivalRate > minUtilization*r.rate {
			r.rate = min(r.rate*(1+r.growth), maxDownlinkRate)
			r.growth = min(r.growth*growthAcceleration, maxGrowth)
		}
	}
	// Samples that are already in the queue say nothing about the new rate.
	r.startedAt, r.sampleCount, r.wasLimiting = now+2*pause, 0, false
	return pause
}

func (r *rateController) lowerRate(arrivalRate float64, threshold time.Duration) {
	if r.recentCuts++; r.recentCuts > maxRecentCuts && r.rate < jitterRate {
		r.jitterTolerance, r.recentCuts = 2*min(r.minDelay, time.Second), 0
		return
	}
	// A short queue can also be a busy CPU, so it cuts the rate by half at most.
	maxCut := 2.0
	if r.minDelay > 4*threshold {
		maxCut = 8
	}
	// While a queue stands, the arrival rate is the link's rate.
	r.rate, r.growth = max(backoffFactor*min(r.rate, arrivalRate), r.rate/maxCut, minLinkRate), minGrowth
}

func getTransferTime(size int, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(size) / bytesPerSecond * float64(time.Second))
}
