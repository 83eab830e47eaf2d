package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/vanterra/gimbal/internal/lab/scenario"
)

// playCoreRemoval confines the local processes to the cores that event leaves, and then restores their affinities.
func (p *player) playCoreRemoval(ctx context.Context, event scenario.Event) (err error) {
	if !p.sleepUntil(ctx, event.At) {
		return nil
	}
	var remaining unix.CPUSet
	removedCount := min(int(math.Round(event.Share*float64(len(p.cores)))), len(p.cores)-1)
	for _, core := range p.cores[removedCount:] {
		remaining.Set(core)
	}
	p.recordEvent("remove %d of %d cores for %s", removedCount, len(p.cores), event.For)
	originals := map[int]*unix.CPUSet{}
	for _, process := range p.testbed.Processes {
		processID, original := process.GetInfo().PID, new(unix.CPUSet)
		if processID > 0 && unix.SchedGetaffinity(processID, original) == nil { // Otherwise the process has exited.
			originals[processID] = original
			err = errors.Join(err, setProcessAffinity(processID, &remaining))
		}
	}
	p.sleepUntil(ctx, event.At+event.For)
	for processID, original := range originals {
		err = errors.Join(err, setProcessAffinity(processID, original))
	}
	return err
}

// setProcessAffinity sets the affinity of every thread. It repeats until it finds no further thread, since a new thread
// inherits the affinity of its creator, which may still have been the old one.
func setProcessAffinity(processID int, cores *unix.CPUSet) error {
	updated := map[int]bool{}
	for previousCount := -1; previousCount < len(updated); {
		previousCount = len(updated)
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID)) // A process that has exited has no threads.
		for _, thread := range threads {
			threadID, err := strconv.Atoi(thread.Name())
			if err != nil || updated[threadID] {
				continue
			}
			updated[threadID] = true
			if err := unix.SchedSetaffinity(threadID, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the affinity of thread %d of process %d: %w", threadID, processID, err)
			}
		}
	}
	return nil
}
