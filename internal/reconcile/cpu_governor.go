package reconcile

import (
	"context"
	"math"
	"time"

	"github.com/vanterra/gimbal/internal/wait"
)

// journal/handover.md has the measurements behind these values.
const (
	probeInterval     = 20 * time.Millisecond
	probesPerDecision = 10
	// targetLateness is the mean lateness of a timer above which copies slow down. On an idle machine
	// it is about 0.6 ms.
	targetLateness = 2 * time.Millisecond
	// maxLateness limits the weight of one pause of the process.
	maxLateness = 10 * time.Millisecond

	rateCutFactor    = 0.75
	rateGrowthFactor = 1.15
	minCopyRate      = 128 << 10 // bytes/s
	// maxRateCut is how far the limit may fall below the rate at the first cut.
	maxRateCut = 16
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
	nextStartAt  time.Time

	// meanRate is a moving average of the rate at which transfers start.
	meanRate    float64
	startedSize int
	decidedAt   time.Time
	latenessSum time.Duration
	probeCount  int

	futileCutCount int
	tolerance      time.Duration
}

// mayStart reports whether the limit admits another transfer.
func (g *cpuGovernor) mayStart(now time.Time) bool { return g.limit == 0 || !now.Before(g.nextStartAt) }

// chargeBytes records the start of a transfer.
func (g *cpuGovernor) chargeBytes(size int, now time.Time) {
	g.startedSize += size
	if g.limit == 0 {
		return
	}
	// Time since the previous probe is kept as credit, because only a probe retries a refused start.
	if earliest := now.Add(-probeInterval); g.nextStartAt.Before(earliest) {
		g.nextStartAt = earliest
	}
	g.nextStartAt = g.nextStartAt.Add(time.Duration(float64(size) / g.limit * float64(time.Second)))
}

// addProbe records how late one timer was.
func (g *cpuGovernor) addProbe(lateness time.Duration, now time.Time) {
	if g.decidedAt.IsZero() {
		g.decidedAt = now.Add(-probeInterval)
	}
	g.latenessSum += min(lateness, maxLateness)
	if g.probeCount++; g.probeCount < probesPerDecision {
		return
	}
	mean, rate := g.latenessSum/probesPerDecision, float64(g.startedSize)/now.Sub(g.decidedAt).Seconds()
	g.latenessSum, g.probeCount, g.startedSize, g.decidedAt = 0, 0, 0, now
	if g.meanRate == 0 {
		g.meanRate = rate
	}
	g.meanRate += (rate - g.meanRate) / 4
	g.tolerance = time.Duration(float64(g.tolerance) * toleranceDecay)
	if mean > targetLateness+g.tolerance {
		g.lowerLimit(mean)
		return
	}
	g.futileCutCount = 0
	if g.limit *= rateGrowthFactor; g.limit > maxRateCut*g.floor*2 {
		g.limit = 0
	}
}

func (g *cpuGovernor) lowerLimit(lateness time.Duration) {
	if g.limit == 0 {
		g.limit, g.floor = math.Inf(1), max(g.meanRate/maxRateCut, minCopyRate)
	}
	if g.limit = max(rateCutFactor*min(g.limit, g.meanRate), g.floor); g.limit > g.floor {
		return
	}
	if g.futileCutCount++; g.futileCutCount >= maxFutileCuts {
		g.futileCutCount, g.tolerance = 0, lateness
	}
}

// probeCPU measures the lateness of one timer, while there is something to copy.
func (r *Reconciler) probeCPU(ctx context.Context, _ *roles) time.Duration {
	r.mutex.Lock()
	governor, isIdle := &r.queue.governor, len(r.queue.pairs) == len(r.queue.waiting)
	if isIdle {
		governor.decidedAt, governor.latenessSum, governor.probeCount = time.Time{}, 0, 0
	}
	r.mutex.Unlock()
	if isIdle {
		return time.Hour
	}
	dueAt := time.Now().Add(probeInterval)
	wait.SleepUntil(ctx, dueAt)
	now := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	governor.addProbe(now.Sub(dueAt), now)
	if r.queue.isThrottled && governor.mayStart(now) {
		r.copySignal.notify()
	}
	return 0
}
