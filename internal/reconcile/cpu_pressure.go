package reconcile

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/vanterra/gimbal/internal/wait"
)

// A pressure of 1 is a target. journal/handover.md has the measurements behind them.
const (
	// targetRunQueueWait is the mean time that a thread waits for a core that other processes use.
	targetRunQueueWait = 250 * time.Microsecond
	// targetBusyShare is the use of the cores below which such waits come from bursts of other work, which
	// slower copies would not shorten.
	targetBusyShare = 0.55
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

// CoreTotals counts the seconds of the cores that a process may use.
type CoreTotals struct{ BusySeconds, IdleSeconds float64 }

// ReadCoreTotals returns the totals of this process's cores, or zero if the kernel does not report them.
func ReadCoreTotals() (totals CoreTotals) {
	files, _ := procfs.NewDefaultFS()
	process, _ := files.Self()
	status, _ := process.NewStatus()
	statistics, _ := files.Stat()
	for _, index := range status.CpusAllowedList {
		core := statistics.CPU[int64(index)]
		totals.BusySeconds += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
		totals.IdleSeconds += core.Idle + core.Iowait
	}
	return totals
}

// pressureMeter holds the totals of the previous decision.
type pressureMeter struct {
	runQueue RunQueueTotals
	cores    CoreTotals
	// isCurrent means that runQueue is from the start of the current decision's probes.
	isCurrent bool
}

// measurePressure takes the totals after one decision's probes, and the sum of their lateness. It calls
// readCores, which is slow, only if threads have waited too long.
func (m *pressureMeter) measurePressure(runQueue RunQueueTotals, readCores func() CoreTotals, latenessSum time.Duration) float64 {
	waitPressure := float64(runQueue.getMeanWait(m.runQueue)) / float64(targetRunQueueWait)
	m.runQueue = runQueue
	if waitPressure > 1 {
		cores := readCores()
		busy, idle := cores.BusySeconds-m.cores.BusySeconds, cores.IdleSeconds-m.cores.IdleSeconds
		if m.cores = cores; busy > 0 && idle > 0 {
			waitPressure = min(waitPressure, busy/(busy+idle)/targetBusyShare)
		}
	}
	return max(waitPressure, float64(latenessSum)/float64(probesPerDecision*targetLateness))
}

// governCPU drives the governor for as long as there is something to copy.
func (r *Reconciler) governCPU(ctx context.Context, _ *roles) time.Duration {
	r.mutex.Lock()
	isIdle := r.queue.isIdle()
	r.mutex.Unlock()
	if isIdle {
		r.metrics.copyLimit.Set(0)
		r.pressure.isCurrent = false
		return time.Hour
	}
	if !r.pressure.isCurrent {
		r.pressure.runQueue, r.pressure.isCurrent = r.config.ReadRunQueueTotals(), true
	}
	governor := &r.queue.governor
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
	pressure := r.pressure.measurePressure(r.config.ReadRunQueueTotals(), r.config.ReadCoreTotals, latenessSum)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	governor.adjustLimit(pressure)
	r.metrics.copyLimit.Set(governor.limit)
	return 0
}
