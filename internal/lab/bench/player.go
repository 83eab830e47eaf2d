package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/scenario"
)

// player performs the events of one run.
type player struct {
	*bench
	recorder *measure.Recorder

	// mutex guards run's Events, Handovers and Repair, and faultCounts.
	mutex sync.Mutex
	run   *measure.Run
	// faultCounts has the number of active faults of each node, on any machine.
	faultCounts map[string]int
}

// startEvents begins all events. Faults that last to the end of the run return when ctx ends; whatever
// the run must wait for is in measurements.
func (p *player) startEvents(ctx context.Context, faults, measurements *errgroup.Group) {
	for index, event := range p.scenario.Events {
		switch event.Action {
		case scenario.Replace, scenario.Reshuffle:
			if p.isLeader() {
				measurements.Go(func() error { return p.playRotations(ctx, event) })
			}
		case scenario.LoseDisks:
			measurements.Go(func() error { return p.playDiskLoss(ctx, event) })
		case scenario.LoseNodes, scenario.LoseZone:
			measurements.Go(func() error { return p.playNodeLoss(ctx, event) })
		case scenario.Freeze:
			faults.Go(func() error { p.playFreeze(ctx, event); return nil })
		case scenario.RemoveCores:
			faults.Go(func() error { return p.playCoreRemoval(ctx, event) })
		case scenario.SlowGateway:
			faults.Go(func() error { return p.playSlowGateway(ctx, event) })
		default:
			// Selecting the nodes may poll the controller, so a machine with nothing to inject or record does not.
			if !p.isLeader() && len(p.testbed.GetNodes()) == 0 {
				continue
			}
			for round, interval := range p.listRounds(event) {
				faults.Go(func() error { return p.playFault(ctx, event, interval, uint64(index)<<32|uint64(round)) })
			}
		}
	}
}

// sleepUntil waits for a time of the run, and reports false if ctx ended first.
func (p *player) sleepUntil(ctx context.Context, at time.Duration) bool {
	if at == measure.Infinite {
		<-ctx.Done()
		return false
	}
	return wait.SleepUntil(ctx, p.recorder.StartTime.Add(at))
}

func (p *player) getElapsed() time.Duration { return time.Since(p.recorder.StartTime) }

func (p *player) recordEvent(format string, arguments ...any) {
	if !p.isLeader() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.run.Events = append(p.run.Events, measure.Event{At: p.getElapsed(), Description: fmt.Sprintf(format, arguments...)})
}

// pollStatus calls isDone with the cluster's status until it returns true, and reports false if the
// run and its settling time end first. An unreachable controller is retried.
func (p *player) pollStatus(ctx context.Context, isDone func(control.Status) bool) bool {
	ctx, cancel := context.WithDeadline(ctx, p.recorder.StartTime.Add(p.scenario.Duration+p.scenario.Settle))
	defer cancel()
	for {
		if status, err := p.testbed.Cluster.Admin.GetStatus(ctx); err == nil && isDone(status) {
			return true
		}
		if !wait.Sleep(ctx, p.getStatusPeriod()) {
			return false
		}
	}
}

// getStatusPeriod grows with the cluster, as the size of its status does.
func (b *bench) getStatusPeriod() time.Duration {
	return max(200*time.Millisecond, time.Duration(b.scenario.Cluster.Nodes)*time.Millisecond)
}

func sumStoredBytes(status control.Status) (totalBytes int64) {
	for _, node := range status.Nodes {
		totalBytes += node.StoredBytes
	}
	return totalBytes
}
