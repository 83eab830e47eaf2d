package reconcile

import "math"

// journal/handover.md has the measurements behind these values.
const (
	// One decision divides the limit by the pressure, within these factors.
	minRateFactor, maxRateFactor = 0.7, 1.3
	// A limit of over unusedLimitRatio times the actual rate is removed.
	unusedLimitRatio = 4
	// The lowest limit is floorShare of the link's rate, or else of the rate before the first cut.
	floorShare  = 0.1
	minCopyRate = 128 << 10 // bytes/s
	// Pressure that outlasts maxIneffectiveCuts decisions at the lowest limit has another cause. It is
	// tolerated up to toleranceMargin times, and forgotten by toleranceDecay per decision. Noisy pressure
	// defeats that, so those decisions need not be consecutive, and they also double the lowest limit.
	maxIneffectiveCuts = 15
	toleranceMargin    = 1.3
	toleranceDecay     = 0.995
	// Each decision without a cut undoes floorBoostDecay doublings.
	maxFloorBoost, floorBoostDecay = 10, 0.02
	// symbolCostFactor weighs a byte from symbols against a copied byte.
	symbolCostFactor = 3
)

// cpuGovernor makes copies and repairs yield the CPU to reads, since traffic classes order only links
// and disks. It limits the rate at which transfers start while the CPU pressure is above 1.
type cpuGovernor struct {
	// limit and floor are bytes per second. limit is 0 while the CPU is not the bottleneck.
	limit, floor float64
	// credit is the bytes that may start; a large transfer makes it negative.
	credit float64
	// startedSize and elapsedSeconds count from the last decision.
	startedSize    int
	elapsedSeconds float64
	// meanRate and meanPressure are moving averages over decisions.
	meanRate, meanPressure float64

	ineffectiveCutCount int
	tolerance           float64
	// floorBoost is how often the floor has been doubled.
	floorBoost float64
}

// startPeriod begins a period of transfers. linkRate is in bytes per second, or 0 if the link is not a
// bottleneck. Otherwise the node is busy, and the period starts at the lowest limit.
func (g *cpuGovernor) startPeriod(linkRate int) {
	*g = cpuGovernor{floor: max(floorShare*float64(linkRate), minCopyRate), tolerance: g.tolerance}
	if linkRate > 0 {
		g.limit, g.meanRate = g.floor, g.floor
	}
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

// addTime adds credit. What the previous call added and nobody used is lost.
func (g *cpuGovernor) addTime(seconds float64) {
	g.credit = min(g.credit, 0) + g.limit*seconds
	g.elapsedSeconds += seconds
}

// adjustLimit makes one decision, from the pressure since the last.
func (g *cpuGovernor) adjustLimit(pressure float64) {
	if g.elapsedSeconds == 0 {
		return // The governor has just restarted.
	}
	g.meanRate += (float64(g.startedSize)/g.elapsedSeconds - g.meanRate) / 4
	g.meanPressure += (pressure - g.meanPressure) / 2
	g.startedSize, g.elapsedSeconds = 0, 0
	g.tolerance = min(g.tolerance*toleranceDecay, g.meanPressure)
	factor := min(max(max(1, toleranceMargin*g.tolerance)/g.meanPressure, minRateFactor), maxRateFactor)
	if factor >= 1 {
		g.floorBoost = max(g.floorBoost-floorBoostDecay, 0)
		if g.limit *= factor; g.credit >= 0 && g.limit > unusedLimitRatio*g.meanRate {
			g.limit = 0
		}
		return
	}
	if g.limit == 0 {
		g.limit, g.floor = g.meanRate, max(g.floor, floorShare*g.meanRate)
	} else if g.credit >= 0 {
		g.limit = min(g.limit, g.meanRate)
	}
	floor := g.floor * math.Exp2(g.floorBoost)
	if g.limit = max(factor*g.limit, floor); g.limit > floor {
		return
	}
	if g.ineffectiveCutCount++; g.ineffectiveCutCount >= maxIneffectiveCuts {
		g.ineffectiveCutCount, g.tolerance = 0, g.meanPressure
		g.floorBoost = min(g.floorBoost+1, maxFloorBoost)
	}
}
