package reconcile

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/wait"
)

// journal/handover.md has the measurements behind these values.
const (
	probeInterval     = 20 * time.Millisecond
	probesPerDecision = 10
	// targetLateness is the mean lateness of a timer above which transfers slow down. On an idle
	// machine it is about 0.5 ms.
	targetLateness = 1200 * time.Microsecond
	// maxLateness limits the weight of one pause of the process.
	maxLateness = 5 * time.Millisecond

	// One decision multiplies the limit by target / lateness, within these bounds.
	minRateFactor, maxRateFactor = 0.7, 1.4
	// A limit of over unusedLimitRatio times the actual rate is removed.
	unusedLimitRatio = 4
	// The limit stays above minCopyRate bytes/s, and above 1/maxRateCut of the rate before it applied.
	minCopyRate = 128 << 10
	maxRateCut  = 16
	// initialLinkShare of the link's rate is the first limit, because an epoch begins with other work.
	initialLinkShare = 0.1
	// Lateness that outlasts maxFutileCuts decisions at the lowest rate has another cause. It is
	// tolerated, and forgotten by toleranceDecay per decision.
	maxFutileCuts  = 25
	toleranceDecay = 0.995
	// symbolCostFactor weighs a byte from symbols against a copied byte.
	symbolCostFactor = 3
)

// cpuGovernor makes copies and repairs yield the CPU to reads. Priorities order only the links: a
// read still waits for a core, and then for the process's goroutines. A timer waits for the same, so
// the governor limits the rate at which transfers start while timers are late.
type cpuGovernor struct {
	// limit and floor are bytes per second. limit is 0 while the CPU is not the bottleneck.
	limit, floor float64
	// credit is the bytes that may start; a large transfer makes it negative.
	credit float64
	// meanRate and meanLateness are moving averages over decisions.
	meanRate     float64
	meanLateness time.Duration

	// These sums cover the probes since the last decision.
	startedSize, probeCount int
	latenessSum             time.Duration

	futileCutCount int
	tolerance      time.Duration
}

// restart begins a period of transfers. linkRate is in bytes per second, or 0 if it is unknown.
func (g *cpuGovernor) restart(linkRate int) {
	*g = cpuGovernor{floor: minCopyRate, tolerance: g.tolerance}
	if linkRate > 0 {
		g.limit = max(initialLinkShare*float64(linkRate), g.floor)
	}
	g.meanRate = g.limit
}

// mayStart reports whether the limit admits another transfer.
func (g *cpuGovernor) mayStart() bool { return g.limit == 0 || g.credit >= 0 }

// chargeBytes records the start of a transfer.
func (g *cpuGovernor) chargeBytes(size int) {
	g.startedSize += size
	if g.limit > 0 {
		g.credit -= float64(size)
	}
}

// addProbe records how late a timer of probeInterval was.
func (g *cpuGovernor) addProbe(lateness time.Duration) {
	g.credit = min(g.credit, 0) + g.limit*(probeInterval+lateness).Seconds()
	g.latenessSum += min(lateness, maxLateness)
	if g.probeCount++; g.probeCount < probesPerDecision {
		return
	}
	rate := float64(g.startedSize) / (probesPerDecision*probeInterval + g.latenessSum).Seconds()
	g.meanRate += (rate - g.meanRate) / 4
	g.meanLateness += (g.latenessSum/probesPerDecision - g.meanLateness) / 2
	g.latenessSum, g.probeCount, g.startedSize = 0, 0, 0
	g.tolerance = time.Duration(float64(g.tolerance) * toleranceDecay)
	g.adjustLimit(min(max(float64(targetLateness+g.tolerance)/float64(g.meanLateness+1), minRateFactor), maxRateFactor))
}

func (g *cpuGovernor) adjustLimit(factor float64) {
	if factor >= 1 {
		g.futileCutCount = 0
		if g.limit *= factor; g.credit >= 0 && g.limit > unusedLimitRatio*g.meanRate {
			g.limit = 0
		}
		return
	}
	if g.limit == 0 {
		g.limit, g.floor = g.meanRate, max(g.meanRate/maxRateCut, minCopyRate)
	} else if g.credit >= 0 {
		g.limit = min(g.limit, g.meanRate)
	}
	if g.limit = max(factor*g.limit, g.floor); g.limit > g.floor {
		return
	}
	if g.futileCutCount++; g.futileCutCount >= maxFutileCuts {
		g.futileCutCount, g.tolerance = 0, g.meanLateness
	}
}

// probeCPU measures the lateness of one timer, while there is something to copy.
func (r *Reconciler) probeCPU(ctx context.Context, _ *roles) time.Duration {
	r.mutex.Lock()
	isIdle := r.queue.isIdle()
	r.mutex.Unlock()
	if isIdle {
		return time.Hour
	}
	dueAt := time.Now().Add(probeInterval)
	wait.SleepUntil(ctx, dueAt)
	lateness := max(time.Since(dueAt), 0)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	wasBlocked := !r.queue.governor.mayStart()
	if r.queue.governor.addProbe(lateness); wasBlocked && r.queue.governor.mayStart() {
		r.copySignal.notify()
	}
	return 0
}
