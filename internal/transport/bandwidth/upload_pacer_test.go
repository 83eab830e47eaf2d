package bandwidth

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// uploadCores models cores that reads and paced uploads share. Rates are in multiples of the pacer's minimum.
type uploadCores struct {
	pacer     UploadPacer
	readShare float64
	// idleTime goes below its final value while the work exceeds the cores.
	idleTime, reportedIdleTime time.Duration
	updateTime                 time.Time
}

// uploadCoreRate is the rate of uploads that fills the cores.
const uploadCoreRate = 100

func getMinUploadRate() float64 { return minUploadRatePerThread * float64(runtime.GOMAXPROCS(0)) }

func markReads(pacer *UploadPacer, count int) {
	for range count {
		pacer.MarkRead()
	}
}

func newUploadCores() *uploadCores {
	c := &uploadCores{idleTime: time.Hour, updateTime: time.Now()}
	c.pacer.ReadIdleTime = func() time.Duration {
		c.reportedIdleTime = max(c.reportedIdleTime, c.idleTime)
		c.idleTime = c.reportedIdleTime
		return c.reportedIdleTime
	}
	return c
}

// runFor uploads as fast as the pacer and the cores allow, beside reads that take readShare, and returns the rate.
func (c *uploadCores) runFor(duration time.Duration, readShare float64) (rate float64) {
	const writeTime = time.Millisecond
	size, writeCount := int(uploadCoreRate*getMinUploadRate()*writeTime.Seconds())-CallCost, 0
	c.readShare = readShare
	for startTime := time.Now(); time.Since(startTime) < duration; writeCount++ {
		if readShare > 0 {
			markReads(&c.pacer, 100)
		}
		c.addElapsedTime()
		c.pacer.WaitForWrite(context.Background(), size)
		time.Sleep(writeTime)
		c.idleTime -= writeTime
	}
	return uploadCoreRate * float64(writeCount) * float64(writeTime) / float64(duration)
}

func (c *uploadCores) addElapsedTime() {
	c.idleTime += time.Duration((1 - c.readShare) * float64(time.Since(c.updateTime)))
	c.updateTime = time.Now()
}

func TestUploadsWithoutReadsAreNotPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores := newUploadCores()
		require.EqualValues(t, uploadCoreRate, cores.runFor(time.Second, 0))
		cores.runFor(time.Second, 0.9)
		cores.runFor(2*readMemoryTime, 0)
		require.EqualValues(t, uploadCoreRate, cores.runFor(time.Second, 0))
	})
}

func TestUploadsBesideReadsLeaveTheIdleShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores := newUploadCores()
		for _, readShare := range []float64{0.1, 0.5, 0.3} {
			cores.runFor(time.Second, readShare)
			availableRate, rate := uploadCoreRate*(1-readShare-uploadIdleShare), cores.runFor(3*time.Second, readShare)
			require.Less(t, rate, 1.05*availableRate)
			require.Greater(t, rate, 0.85*availableRate) // The rate oscillates if uploads take most of the cores.
		}
	})
}

func TestUploadsYieldToABurstOfReadsAndAreNotStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores := newUploadCores()
		cores.runFor(500*time.Millisecond, 0.5)
		cores.runFor(500*time.Millisecond, 1)
		require.InDelta(t, 2, cores.runFor(time.Second, 1), 1)
		cores.runFor(8*time.Second, 1)
		require.InEpsilon(t, maxUploadFloorFactor, cores.runFor(time.Second, 1), 0.05)
	})
}

func TestUploadPacerAdmitsWritesInOrderWithinTheMaximumWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := &UploadPacer{ReadIdleTime: func() time.Duration { return time.Hour }}
		for range 10 {
			markReads(pacer, 100)
			pacer.WaitForWrite(t.Context(), 0)
			time.Sleep(uploadControlInterval)
		}
		startTime := time.Now()
		pacer.WaitForWrite(t.Context(), uploadBurstSize/2)
		pacer.WaitForWrite(t.Context(), uploadBurstSize/2)
		require.False(t, pacer.HasDelayedSince(startTime))
		var writers sync.WaitGroup
		admitted := make(chan int, 100)
		for index := range cap(admitted) {
			writers.Go(func() {
				pacer.WaitForWrite(t.Context(), int(getMinUploadRate()/10))
				admitted <- index
			})
			synctest.Wait()
		}
		for expected := range 4 {
			require.Equal(t, expected, <-admitted)
		}
		require.Positive(t, pacer.GetLimit())
		writers.Wait()
		require.True(t, pacer.HasDelayedSince(startTime))
		require.False(t, pacer.HasDelayedSince(time.Now()))
		require.InDelta(t, maxUploadWaitTime, time.Since(startTime), float64(uploadControlInterval))
	})
}

func TestFewReadsDoNotSlowUploadsOnCoresThatAnotherProgramFills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := &UploadPacer{ReadIdleTime: func() time.Duration { return time.Hour }}
		markReads(pacer, 10_000) // Reads from long before the upload do not count.
		time.Sleep(time.Minute)
		startTime := time.Now()
		for index := range 5000 {
			if index%200 == 0 {
				markReads(pacer, 22)
			}
			pacer.WaitForWrite(t.Context(), int(uploadCoreRate*getMinUploadRate()/1000))
			time.Sleep(time.Millisecond)
		}
		require.Less(t, time.Since(startTime), 5500*time.Millisecond)
	})
}
