package bandwidth

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// sharedCores models cores that reads keep busy for readShare of the time, and that background work would fill at
// fullRate bytes/s. The core delay is that of a queue, with the weight of CoreMeter.
type sharedCores struct {
	pacer     BackgroundPacer
	readShare float64
	workRate  float64 // a moving average
}

const fullRate = 200e6

func (c *sharedCores) getBusyShare() float64 {
	return min(c.readShare+c.workRate/fullRate, 1-minIdleShare)
}

// runFor offers calls of callSize bytes, or none if that is 0. It returns the admitted bytes/s and the peak busy share.
func (c *sharedCores) runFor(duration time.Duration, callSize int) (rate, peakBusyShare float64) {
	const step, averagingTime = time.Millisecond, 200 * time.Millisecond
	for range duration / step {
		time.Sleep(step)
		busyRatio := c.getBusyShare() / (1 - c.getBusyShare())
		c.pacer.Meter.AddSample(time.Microsecond)
		c.pacer.AddReport(time.Duration(busyRatio * busyRatio * float64(120*time.Microsecond)))
		c.workRate *= 1 - step.Seconds()/averagingTime.Seconds()
		if c.pacer.GetAdmissionDelay() == 0 && callSize > 0 {
			c.pacer.AddWork(callSize, 0)
			c.workRate += float64(callSize) / averagingTime.Seconds()
			rate += float64(callSize) / duration.Seconds()
		}
		peakBusyShare = max(peakBusyShare, c.getBusyShare())
	}
	return rate, peakBusyShare
}

func (c *sharedCores) requireShareOfIdleCores(t *testing.T) {
	rate, _ := c.runFor(20*time.Second, 200_000)
	require.InDelta(t, 0.55, rate/fullRate/(1-c.readShare), 0.2, "readShare is %v", c.readShare)
}

func TestBackgroundWorkTakesAboutHalfOfTheIdleCores(t *testing.T) {
	for _, readShare := range []float64{0.2, 0.5, 0.65, 0.8} {
		synctest.Test(t, func(t *testing.T) {
			cores := &sharedCores{readShare: readShare}
			cores.runFor(3*baselineTime, 0)
			_, peakBusyShare := cores.runFor(10*time.Second, 200_000)
			require.Less(t, peakBusyShare, 0.95, "the start must not saturate the cores")
			cores.requireShareOfIdleCores(t)
		})
	}
}

func TestBackgroundWorkYieldsToABurstAndResumesUnderALastingLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores := &sharedCores{readShare: 0.4}
		cores.runFor(3*baselineTime, 0)
		initialRate, _ := cores.runFor(20*time.Second, 200_000)
		cores.readShare = 0.8
		rate, _ := cores.runFor(time.Second, 200_000)
		require.Less(t, rate, initialRate/4)
		cores.runFor(30*time.Second, 200_000)
		cores.requireShareOfIdleCores(t)
	})
}

func TestBackgroundWorkKeepsItsMinimumRateUntilItIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores := &sharedCores{readShare: 1}
		rate, _ := cores.runFor(baselineTime, 20_000)
		require.InEpsilon(t, MinBackgroundRate, rate, 0.1)
		require.InDelta(t, MinBackgroundRate, cores.pacer.GetLimit(), 1)

		// Bug 5901: the minimum never rose.
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
		cores.runFor(5*floorDoublingTime, 200_000)
		rate, _ = cores.runFor(time.Minute, 200_000)
		require.InEpsilon(t, 4*maxFloorPerThread, rate, 0.1)

		// Bug 6181: the shares of the nodes without work were unused.
		for _, test := range []struct{ workerShare, expectedRatio float64 }{{0.5, 2}, {0, 4}, {0.1, 4}, {1, 1}} {
			cores.pacer.SetWorkerShare(test.workerShare)
			cores.runFor(floorDoublingTime, 200_000)
			rate, _ = cores.runFor(5*time.Second, 200_000)
			require.InEpsilon(t, test.expectedRatio*4*maxFloorPerThread, rate, 0.1, "%+v", test)
		}

		cores.pacer.SetHandoverFloor(OverdueFloor)
		rate, _ = cores.runFor(time.Second, 200_000)
		require.InEpsilon(t, fullRate, rate, 0.01)
		require.Zero(t, cores.pacer.GetAdmissionDelay())
	})
}

// Bug 5740: a node that had served no read took maxTargetDelay as its baseline.
func TestStandbyNodeYieldsTheBusyCoresOfItsSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pacer BackgroundPacer
		for range 3 * baselineTime / time.Second {
			time.Sleep(time.Second)
			pacer.MeasureBaseline()
		}
		for range 200 {
			time.Sleep(10 * time.Millisecond)
			pacer.AddReport(maxTargetDelay / 2)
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
			if pacer.AddReport(minTargetDelay / 4); pacer.GetAdmissionDelay() == 0 {
				pacer.AddWork(callSize, 0)
			}
		}
		pacer.AddWork(linkRate, 0)
		require.Greater(t, pacer.GetLimit(), 2*linkRate)
		for range 50 {
			pacer.AddReport(3 * minTargetDelay)
		}
		require.Positive(t, pacer.GetAdmissionDelay())
		require.Less(t, pacer.GetLimit(), linkRate/4)
	})
}
