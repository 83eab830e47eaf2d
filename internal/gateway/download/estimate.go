package download

import (
	"math"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

const (
	// A node's rate is averaged over its last rateWindowBytes. Older samples also fade with time, so one probe can
	// correct the estimate of a node that has been idle.
	rateWindowBytes = 96 << 10
	rateHalfLife    = time.Second
	// minSampleBytes keeps the fixed cost of a tiny sliver from looking like a slow link.
	minSampleBytes = 2 << 10
	// maxSampleTime limits how long one pause counts against a node.
	maxSampleTime = time.Second

	// stallPenalty is added to the estimate of a node that failed or fell silent, until it answers again.
	stallPenalty = 200 * time.Millisecond
	// missPenalty is added to the estimate of a node that lacks every pair that it is asked for.
	missPenalty      = 50 * time.Millisecond
	missWeight       = 0.25
	missTimeConstant = 1440 * time.Millisecond
)

// node is what this gateway has observed of one node.
type node struct {
	mutex         sync.Mutex
	quarantineEnd time.Time
	suspicionEnd  time.Time // zero once a transfer has completed

	// Requested and not yet received. A node serves streams only after other reads.
	readBytes, streamBytes int
	transferCount          int
	// busyTime is when the last sliver arrived, or the node got a transfer while it had none.
	busyTime    time.Time
	arrivalTime time.Time       // of the last part of any reply
	report      rpc.QueueReport // in that part
	isStalled   bool

	latency                    time.Duration // a slowly rising minimum of the time to the first part of a reply
	responseTime               time.Duration // the moving average of that time
	sampleBytes, sampleSeconds float64       // decaying sums over the periods with a transfer outstanding
	sampleTime                 time.Time
	probeTime                  time.Time
	// copyRate is the nanoseconds per byte of its last whole copy.
	copyRate ewma.DecayingValue

	// misses tracks the share of requested pairs that were missing, by holderRole.
	misses [roleCount]ewma.DecayingValue
}

// estimate predicts when a node would finish a new request, in seconds from now.
type estimate struct {
	delay          float64 // until its first byte
	secondsPerByte float64
	missPenalties  [roleCount]float64
	// linkRate is what the node reports, and queueSeconds the time that it needs for its queue. Both are 0 unless its
	// uplink is the bottleneck.
	linkRate, queueSeconds float64
	latency, responseTime  time.Duration
	isStalled              bool
	isUntested             bool // it is a suspect that has not been probed
}

// getEstimate uses the typical rate for a node without samples.
func (n *node) getEstimate(now time.Time, class rpc.Class, typical *clusterStats) estimate {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.computeEstimate(now, class, typical, n.getSecondsPerByte(typical.secondsPerByte))
}

// computeEstimate requires the mutex.
func (n *node) computeEstimate(now time.Time, class rpc.Class, typical *clusterStats, secondsPerByte float64) estimate {
	result := estimate{secondsPerByte: secondsPerByte, latency: n.latency, responseTime: n.responseTime}
	queuedBytes := n.readBytes
	if class == rpc.ClassStream {
		queuedBytes += n.streamBytes
	}
	if n.report.BytesPerSecond > 0 {
		// Other gateways' bytes drain at the link rate.
		result.linkRate = float64(n.report.BytesPerSecond)
		result.delay = max(0, float64(n.report.QueuedBytes)/result.linkRate-now.Sub(n.arrivalTime).Seconds())
		result.queueSeconds = result.delay + float64(queuedBytes)/result.linkRate
		// A shaper passes a short reply as one burst, so samples overstate the rate of a long one. A report below the
		// typical one may predate the node's recovery, which only samples can show.
		result.secondsPerByte = max(result.secondsPerByte, 1/max(result.linkRate, typical.linkRate))
	}
	result.delay += n.latency.Seconds() + float64(queuedBytes)*result.secondsPerByte
	if n.transferCount > 0 {
		// The longer the next sliver is overdue, the longer it is likely to take.
		result.delay += max(0, (now.Sub(n.busyTime)-n.latency).Seconds()-overdueBytes*result.secondsPerByte)
	}
	result.delay, result.isStalled = result.delay+n.getPenalty(now, typical), n.isStalled
	result.isUntested = n.hasUntestedSuspicion(now)
	for role := range n.misses {
		result.missPenalties[role] = n.misses[role].GetValue(now, missTimeConstant) * missPenalty.Seconds()
	}
	return result
}

// getPenalty returns the seconds that a stall, a suspicion and a quarantine add to an estimate. It requires the mutex.
func (n *node) getPenalty(now time.Time, typical *clusterStats) (seconds float64) {
	if n.isStalled {
		seconds += stallPenalty.Seconds()
	}
	if now.Before(n.suspicionEnd) {
		seconds += typical.hedgeDelay.Seconds()
	}
	if now.Before(n.quarantineEnd) {
		seconds += quarantinePenalty
	}
	return seconds
}

// getSecondsPerByte requires the mutex.
func (n *node) getSecondsPerByte(defaultValue float64) float64 {
	if n.sampleBytes == 0 { // Any time is that of cancelled requests.
		return defaultValue + n.sampleSeconds/overdueBytes
	}
	return n.sampleSeconds / n.sampleBytes
}

// overdueBytes is about one sliver: silence for longer than its transfer time is a sign of trouble.
const overdueBytes = 12 << 10

func (n *node) getArrivalTime() time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.arrivalTime
}

// markStalled records that a request failed, or that the node sent nothing for too long.
func (n *node) markStalled() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isStalled = true
}

func (n *node) countPair(now time.Time, role holderRole, isMissing bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	sample := 0.0
	if isMissing {
		sample = 1
	}
	n.misses[role].AddSample(now, missTimeConstant, sample, missWeight)
}

// addSample records that byteCount bytes took from busyTime until now. The caller holds the mutex.
func (n *node) addSample(now time.Time, byteCount int) {
	halfLifeCount := now.Sub(n.sampleTime).Seconds() / rateHalfLife.Seconds()
	weight := math.Exp2(-float64(byteCount)/rateWindowBytes*math.Log2E - halfLifeCount)
	if byteCount == 0 {
		weight = 1
	}
	n.sampleBytes = n.sampleBytes*weight + float64(byteCount)
	n.sampleSeconds = n.sampleSeconds*weight + min(max(now.Sub(n.busyTime), 0), maxSampleTime).Seconds()
	n.sampleTime, n.busyTime = now, now
}
