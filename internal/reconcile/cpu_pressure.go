package reconcile

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/vanterra/gimbal/internal/wait"
)

// A pressure of 1 is either target. journal/handover.md has the measurements behind them.
const (
	// targetRunQueueWait is the mean time that a thread waits for a core that other processes use.
	targetRunQueueWait = 250 * time.Microsecond
	// targetLateness is the mean lateness of a timer, which also waits for this process's goroutines.
	// It is about 0.5 ms on an idle machine, because the runtime rounds its sleeps to milliseconds.
	targetLateness = 2 * time.Millisecond
	// maxLateness limits the weight of one pause of the process.
	maxLateness = 5 * time.Millisecond

	probeInterval     = 20 * time.Millisecond
	probesPerDecision = 10
)

// RunQueueTotals counts how long and how often a process's threads have waited for a core.
type RunQueueTotals struct {
	WaitTime  time.Duration
	WaitCount int64
}

// ReadRunQueueTotals returns the totals of this process, or zero if the kernel does not report them.
func ReadRunQueueTotals() (totals RunQueueTotals) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		statistics, _ := thread.Schedstat()
		totals.WaitTime += time.Duration(statistics.WaitingNanoseconds)
		totals.WaitCount += int64(statistics.RunTimeslices)
	}
	return totals
}

// getMeanWait returns the mean wait for a core since before.
func (t RunQueueTotals) getMeanWait(before RunQueueTotals) time.Duration {
	return (t.WaitTime - before.WaitTime) / time.Duration(max(t.WaitCount-before.WaitCount, 1))
}

// getPressure takes the totals around one decision's probes, and the sum of their lateness.
func getPressure(before, after RunQueueTotals, latenessSum time.Duration) float64 {
	return max(float64(after.getMeanWait(before))/float64(targetRunQueueWait), float64(latenessSum)/float64(probesPerDecision*targetLateness))
}

// governCPU drives the governor for as long as there is something to copy.
func (r *Reconciler) governCPU(ctx context.Context, _ *roles) time.Duration {
	r.mutex.Lock()
	isIdle := r.queue.isIdle()
	r.mutex.Unlock()
	if isIdle {
		r.metrics.copyLimit.Set(0)
		return time.Hour
	}
	governor, before := &r.queue.governor, r.config.ReadRunQueueTotals()
	var latenessSum time.Duration
	for range probesPerDecision {
		startedAt := time.Now()
		if !wait.Sleep(ctx, probeInterval) {
			return 0
		}
		elapsed := time.Since(startedAt)
		latenessSum += min(max(elapsed-probeInterval, 0), maxLateness)
		r.mutex.Lock()
		wasBlocked := !governor.mayStart()
		if governor.addTime(elapsed.Seconds()); wasBlocked && governor.mayStart() {
			r.copySignal.notify()
		}
		r.mutex.Unlock()
	}
	pressure := getPressure(before, r.config.ReadRunQueueTotals(), latenessSum)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	governor.adjustLimit(pressure)
	r.metrics.copyLimit.Set(governor.limit)
	return 0
}
