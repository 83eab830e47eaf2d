package bandwidth

import (
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// sharedCores models a source whose cores reads keep busy for readShare of the time, and that background work would fill
// at fullRate bytes/s. Its receiver, which has the pacer, serves no read. The wait for a core is that of a queue.
type sharedCores struct {
	pacer     BackgroundPacer
	source    CoreMeter
	readShare float64
	workRate  float64 // a moving average
	idleTime  time.Duration
}

const fullRate = 200e6

func newSharedCores(readShare float64) *sharedCores {
	c := &sharedCores{readShare: readShare, idleTime: time.Hour}
	c.source.ReadIdleTime = func() time.Duration { return c.idleTime }
	return c
}

func (c *sharedCores) getBusyShare() float64 {
	return min(c.readShare+c.workRate/fullRate, 1-minIdleShare)
}

// runFor offers calls of callSize bytes, or none if that is 0. It returns the admitted bytes/s and the peak busy share.
func (c *sharedCores) runFor(duration time.Duration, callSize int) (rate, peakBusyShare float64) {
	const step, averagingTime = time.Millisecond, 200 * time.Millisecond
	for range duration / step {
		time.Sleep(step)
		c.idleTime += time.Duration((1 - c.getBusyShare()) * float64(step))
		// A read takes twice the CPU time of a write, so the meter overrates the work twofold.
		for range int(c.readShare * fullRate / minQuantum / 2 * step.Seconds()) {
			c.source.AddSample(time.Duration(c.getBusyShare() / (1 - c.getBusyShare()) * float64(360*time.Microsecond)))
		}
		pacingDelay := c.source.GetPacingDelay()
		c.workRate *= 1 - step.Seconds()/averagingTime.Seconds()
		if c.pacer.GetAdmissionDelay() == 0 && callSize > 0 {
			c.pacer.AddWork(callSize, 0)
			for range 1 + callSize/minQuantum {
				c.source.AddBackgroundWrite(minQuantum)
				c.pacer.AddReport(pacingDelay)
			}
			c.workRate += float64(callSize) / averagingTime.Seconds()
			rate += float64(callSize) / duration.Seconds()
		}
		peakBusyShare = max(peakBusyShare, c.getBusyShare())
	}
	return rate, peakBusyShare
}

func (c *sharedCores) requireShareOfIdleCores(t *testing.T) {
	rate, _ := c.runFor(20*time.Second, 200_000)
	require.InDelta(t, 0.65, rate/fullRate/(1-c.readShare), 0.1, "readShare is %v", c.readShare)
}

// Bug 6181: a standby node did not know the core delay of its sources' reads, and stayed at its minimum rate.
func TestBackgroundWorkTakesMostOfTheIdleCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, readShare := range []float64{0.2, 0.5, 0.65, 0.75, 0.8} {
		synctest.Test(t, func(t *testing.T) {
			cores := newSharedCores(readShare)
			cores.runFor(10*time.Second, 0)
			_, peakBusyShare := cores.runFor(10*time.Second, 200_000)
			require.Less(t, peakBusyShare, 0.95, "the start must not saturate the cores")
			cores.requireShareOfIdleCores(t)
			cores.runFor(2*time.Minute, 200_000)
			cores.requireShareOfIdleCores(t) // The baseline does not follow the work.
		})
	}
}

func TestBackgroundWorkYieldsToABurstAndResumesUnderALastingLoad(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		cores := newSharedCores(0.4)
		cores.runFor(10*time.Second, 0)
		initialRate, _ := cores.runFor(20*time.Second, 200_000)
		cores.readShare = 0.8
		rate, _ := cores.runFor(time.Second, 200_000)
		require.Less(t, rate, initialRate/4)
		cores.runFor(30*time.Second, 200_000)
		rate, _ = cores.runFor(20*time.Second, 200_000)
		require.InDelta(t, 0.55, rate/fullRate/(1-cores.readShare), 0.2)
	})
}

// Bug 6181: each high sample lowered the rate to the used one times the headroom, from where it rose slowly.
func TestShortBurstsDoNotHoldTheRateAtItsMinimum(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		cores, random, meanRate := newSharedCores(0.7), rand.New(rand.NewPCG(6181, 0)), 0.0
		for index := range 300 {
			cores.readShare = 0.5 + 0.45*random.Float64()
			if index < 50 {
				cores.runFor(utilizationInterval, 0)
			} else if rate, _ := cores.runFor(utilizationInterval, 200_000); index >= 100 {
				meanRate += rate / 200
			}
		}
		require.Greater(t, meanRate/fullRate/(1-0.725), 0.35)
	})
}

func TestBackgroundWorkKeepsItsMinimumAndRequiredRates(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	synctest.Test(t, func(t *testing.T) {
		cores := newSharedCores(1)
		cores.runFor(time.Second, 20_000)
		rate, _ := cores.runFor(maxYieldTime-time.Second, 20_000)
		require.InEpsilon(t, MinBackgroundRate, rate, 0.1)
		require.InDelta(t, MinBackgroundRate, cores.pacer.GetLimit(), 1)

		// Bug 5901: the minimum never rose.
		cores.runFor(6*floorDoublingTime, 200_000)
		rate, _ = cores.runFor(time.Minute, 200_000)
		require.InEpsilon(t, 4*baseRatePerThread, rate, 0.1)

		// Bug 6181: the shares of the nodes without work were unused.
		for _, test := range []struct{ workerShare, expectedRatio float64 }{{0.5, 2}, {0, 4}, {0.1, 4}, {1, 1}} {
			cores.pacer.SetWorkerShare(test.workerShare)
			cores.runFor(2*floorDoublingTime, 200_000)
			rate, _ = cores.runFor(5*time.Second, 200_000)
			require.InEpsilon(t, test.expectedRatio*4*baseRatePerThread, rate, 0.1, "%+v", test)
		}

		cores.pacer.SetRequiredRate(30e6)
		rate, _ = cores.runFor(time.Second, 200_000)
		require.InEpsilon(t, 30e6, rate, 0.02)

		cores.pacer.SetRequiredRate(math.Inf(1))
		rate, _ = cores.runFor(time.Second, 200_000)
		require.InEpsilon(t, fullRate, rate, 0.01)
		require.Zero(t, cores.pacer.GetAdmissionDelay())
	})
}

func TestOptionalWorkWaitsForPendingPairs(t *testing.T) {
	var pacer BackgroundPacer
	pacer.SetPendingPairs(true)
	require.Positive(t, pacer.GetOptionalAdmissionDelay())
	require.Zero(t, pacer.GetAdmissionDelay())
	pacer.SetPendingPairs(false)
	require.Zero(t, pacer.GetOptionalAdmissionDelay())
}

// Bug 5740: a node that had served no read took the highest target.
func TestStandbyNodeYieldsTheBusyCoresOfItsSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacer BackgroundPacer
		for range 30 {
			time.Sleep(time.Second)
			pacer.MeasureBaseline()
		}
		for range 200 {
			time.Sleep(10 * time.Millisecond)
			pacer.AddReport(5 * targetCoreDelay)
			if pacer.GetAdmissionDelay() == 0 {
				pacer.AddWork(200_000, 1)
			}
		}
		require.InDelta(t, MinBackgroundRate, pacer.GetLimit(), 1)
	})
}

// Bug 5740: a link-limited handover had a rate of maxUsageRatio times its usage, so it ignored that ratio of core delay.
func TestLinkLimitedWorkYieldsAtOnce(t *testing.T) {
	const linkRate, callSize = 5e6, 50_000
	synctest.Test(t, func(t *testing.T) {
		var pacer BackgroundPacer
		for range int(20 * linkRate / callSize) {
			time.Sleep(getTransferTime(callSize, linkRate))
			if pacer.AddReport(targetCoreDelay / 4); pacer.GetAdmissionDelay() == 0 {
				pacer.AddWork(callSize, 0)
			}
		}
		pacer.AddWork(linkRate, 0)
		require.Greater(t, pacer.GetLimit(), 2*linkRate)
		for range 50 {
			pacer.AddReport(3 * targetCoreDelay)
		}
		require.Positive(t, pacer.GetAdmissionDelay())
		require.Less(t, pacer.GetLimit(), linkRate/4)
	})
}
