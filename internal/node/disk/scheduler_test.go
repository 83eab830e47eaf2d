package disk

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
)

// device serves one request at a time, in latency plus the time of its bytes.
type device struct {
	Scheduler
	latency        time.Duration
	bytesPerSecond int
	semaphore      chan struct{}
	backgroundTime atomic.Int64
}

func (d *device) serveRequest(size int) time.Duration {
	d.semaphore <- struct{}{}
	defer func() { <-d.semaphore }()
	duration := d.latency + time.Duration(size)*time.Second/time.Duration(d.bytesPerSecond)
	time.Sleep(duration)
	return duration
}

// runWithBackgroundLoad calls test while 16 goroutines issue background requests.
func runWithBackgroundLoad(t *testing.T, latency time.Duration, test func(*testing.T, *device)) {
	synctest.Test(t, func(t *testing.T) {
		d := &device{latency: latency, bytesPerSecond: 2 << 30, semaphore: make(chan struct{}, 1)}
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		for range 16 {
			workers.Go(func() {
				for ctx.Err() == nil {
					size := d.GetRequestSize()
					_ = d.RunBackground(ctx, Normal, size, func() error {
						d.backgroundTime.Add(int64(d.serveRequest(size)))
						return nil
					})
				}
			})
		}
		test(t, d)
		cancel()
		workers.Wait()
		require.Zero(t, d.runningCount)
		require.Zero(t, d.runningBytes)
		require.Empty(t, d.waiters)
	})
}

// readSequentially returns the time of count client reads, each right after the previous one.
func (d *device) readSequentially(count int) time.Duration {
	startTime := time.Now()
	for range count {
		_ = d.RunForeground(func() error { d.serveRequest(16 << 10); return nil })
	}
	return time.Since(startTime)
}

func (d *device) measureBackgroundShare(action func()) float64 {
	d.backgroundTime.Store(0)
	startTime := time.Now()
	action()
	return float64(d.backgroundTime.Load()) / float64(time.Since(startTime))
}

func TestBackgroundFillsAFastDiskAndDelaysAReadByOneShortRequest(t *testing.T) {
	runWithBackgroundLoad(t, 100*time.Microsecond, func(t *testing.T, d *device) {
		require.Greater(t, d.measureBackgroundShare(func() { time.Sleep(time.Second) }), 0.99)
		require.Equal(t, MaxRequestSize, d.GetRequestSize())
		require.Greater(t, d.measureBackgroundShare(func() {
			for index := range 200 {
				// The first reads meet the requests that were sized for an idle disk.
				if duration := d.readSequentially(1); index >= 20 {
					require.Less(t, duration, 2*sharedQuantum)
				}
				time.Sleep(5 * time.Millisecond)
			}
		}), 0.4)
		sharedSize := d.GetRequestSize()
		d.SetUrgency(1)
		require.Greater(t, d.measureBackgroundShare(func() { d.readSequentially(100) }), 0.8)
		require.Greater(t, d.GetRequestSize(), sharedSize)
	})
}

func TestBackgroundYieldsASlowDiskButIsNotStarved(t *testing.T) {
	const latency = 50 * time.Millisecond
	runWithBackgroundLoad(t, latency, func(t *testing.T, d *device) {
		time.Sleep(10 * time.Second)
		require.Less(t, d.readSequentially(1), 3*latency, "the first read")
		require.Less(t, d.readSequentially(6), 9*latency)
		// Each background request spends half of its quarter in the device's queue.
		require.Greater(t, d.measureBackgroundShare(func() { d.readSequentially(300) }), 0.125)
	})
}

// runBesideReads issues background requests from 16 goroutines, and a client read of 64 KiB each millisecond for
// readCount of them. It returns the number of reads that took longer than maxLatency, and the background's bytes.
func runBesideReads(
	t *testing.T, scheduler *Scheduler, readCount int, maxLatency time.Duration, transfer func(size int),
) (lateCount, backgroundBytes int64) {
	var lateReads, transferredBytes atomic.Int64
	var workers sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	for index := range readCount {
		workers.Go(func() {
			startTime := time.Now()
			_ = scheduler.RunForeground(func() error { transfer(64 << 10); return nil })
			if time.Since(startTime) > maxLatency {
				lateReads.Add(1)
			}
		})
		if time.Sleep(time.Millisecond); index >= 16 {
			continue
		}
		workers.Go(func() {
			for ctx.Err() == nil {
				size := scheduler.GetRequestSize()
				if scheduler.RunBackground(ctx, Normal, size, func() error { transfer(size); return nil }) == nil {
					transferredBytes.Add(int64(size))
				}
			}
		})
	}
	cancel()
	workers.Wait()
	return lateReads.Load(), transferredBytes.Load()
}

func TestBackgroundSeldomExhaustsTheRateLimitOfADisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The reads take half of the bytes that the disk allows in each period.
		const period, periodBytes, readCount = 100 * time.Millisecond, 200 * 64 << 10, 10_000
		var mutex sync.Mutex
		startTime, usedBytes := time.Now(), 0
		lateCount, backgroundBytes := runBesideReads(t, new(Scheduler), readCount, period/4, func(size int) {
			mutex.Lock()
			usedBytes = max(usedBytes, int(time.Since(startTime)/period)*periodBytes) + size
			allowedAt := startTime.Add(time.Duration(usedBytes/periodBytes) * period)
			mutex.Unlock()
			time.Sleep(max(time.Until(allowedAt), 0) + 500*time.Microsecond)
		})
		require.Less(t, lateCount, int64(readCount/20))
		require.Greater(t, backgroundBytes, int64(readCount*64<<10/2), "half of what the reads leave")
	})
}

func TestUrgentBackgroundOverlapsRequestsOnADiskThatServesThemTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, requestRate = 1000, 500 << 20
		var scheduler Scheduler
		scheduler.SetUrgency(1)
		_, backgroundBytes := runBesideReads(t, &scheduler, readCount, 0, func(size int) {
			time.Sleep(time.Duration(size) * time.Second / requestRate)
		})
		require.Greater(t, backgroundBytes, int64(3*requestRate))
	})
}

// Short requests raise the concurrency again after each long one, so that no long one ends alone.
func TestRequestSizeFallsOnASlowDiskBesideShortRequests(t *testing.T) {
	for _, channelCount := range []int{1, 2, maxConcurrency} {
		synctest.Test(t, func(t *testing.T) {
			d := &device{latency: 100 * time.Microsecond, bytesPerSecond: 20 << 20, semaphore: make(chan struct{}, channelCount)}
			d.sizeShift = 4 // MaxRequestSize, as after the burst of a rate limit
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			var workers sync.WaitGroup
			for index := range 16 {
				workers.Go(func() {
					for ctx.Err() == nil {
						size := 4 << 10
						if index == 0 {
							size = d.GetRequestSize()
						}
						_ = d.RunBackground(ctx, Normal, size, func() error { d.serveRequest(size); return nil })
					}
				})
			}
			time.Sleep(5 * time.Second)
			size := d.GetRequestSize()
			workers.Wait()
			require.Equal(t, minRequestSize, size, "with %d channels", channelCount)
		})
	}
}

func TestBackgroundResumesSoonAfterTheDiskHasHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var scheduler Scheduler
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Second)
		defer cancel()
		go func() {
			for wait.Sleep(ctx, time.Millisecond) {
				_ = scheduler.RunForeground(func() error { time.Sleep(time.Millisecond); return nil })
			}
		}()
		require.NoError(t, scheduler.RunBackground(ctx, Normal, 1<<16, func() error { time.Sleep(time.Minute); return nil }))
		recoveryTime := time.Now()
		require.NoError(t, scheduler.RunBackground(ctx, Normal, 1<<16, func() error { return nil }))
		require.Less(t, time.Since(recoveryTime), 10*time.Second)
	})
}

func TestSurplusIdleTimeIsCreditedUpToALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = maxIdleCredit / 10
		d := &device{latency: latency, bytesPerSecond: 2 << 30, semaphore: make(chan struct{}, 1)}
		runRequests := func(count int) {
			for range count {
				require.NoError(t, d.RunBackground(t.Context(), Normal, 0, func() error {
					d.backgroundTime.Add(int64(d.serveRequest(0)))
					return nil
				}))
			}
		}
		d.readSequentially(1)
		time.Sleep(activityWindow / 2)
		require.InDelta(t, 1, d.measureBackgroundShare(func() { runRequests(10) }), 0.01)
		require.InDelta(t, 0.5, d.measureBackgroundShare(func() { runRequests(100) }), 0.01)
	})
}

func TestRepairGoesBeforeOtherBackgroundRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var scheduler Scheduler
		finished := make(chan int, 8)
		cancelled, cancel := context.WithCancel(t.Context())
		for index, priority := range []Priority{Normal, Normal, Normal, Urgent, Urgent} {
			ctx := t.Context()
			if index == 1 {
				ctx = cancelled
			}
			go scheduler.RunBackground(ctx, priority, 0, func() error { //nolint:errcheck // the order shows the result
				time.Sleep(time.Second)
				finished <- index
				return nil
			})
			synctest.Wait()
		}
		cancel()
		for _, expected := range []int{0, 3, 4, 2} {
			require.Equal(t, expected, <-finished)
		}
	})
}
