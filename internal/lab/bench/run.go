package bench

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/lab/load"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/monitor"
	"github.com/vanterra/gimbal/internal/lab/scenario"
	"github.com/vanterra/gimbal/internal/lab/workload"
	"github.com/vanterra/gimbal/internal/wait"
)

const idleTimeout = 20 * time.Second

// runPlan distinguishes the runs of a benchmark.
type runPlan struct {
	name    string
	retries scenario.Retries
	// isTest adds the crowd and the events. The last run is the one that is profiled.
	isTest, isLast bool
}

func (b *bench) performRun(ctx context.Context, plan runPlan) (*measure.Run, error) {
	s := b.scenario
	var requests []workload.Request
	if b.workload != nil {
		var err error
		if requests, err = b.workload.BuildSchedule(plan.isTest, b.share); err != nil {
			return nil, err
		}
	}
	warmupTime, err := b.prepareLinks(ctx)
	if err != nil {
		return nil, err
	}
	b.Logger.Info("starting a run", "name", plan.name, "requests", len(requests))
	recorder := measure.NewRecorder(warmupTime.Add(s.Warmup), s.Duration)
	run := &measure.Run{FailureCauses: map[string]int64{}}

	// Faults last until the measurements are complete, and are then undone.
	faults, ctx := errgroup.WithContext(ctx)
	faultContext, endFaults := context.WithCancel(ctx)
	defer endFaults()
	var measurements errgroup.Group
	events := &player{bench: b, recorder: recorder, run: run, faultCounts: map[string]int{}}
	if plan.isTest {
		events.startEvents(faultContext, faults, &measurements)
	}
	measurements.Go(func() (err error) {
		observer := monitor.Monitor{Network: b.testbed.Network, Targets: b.testbed.ListTargets(), Recorder: recorder, Duration: s.Duration}
		if b.edge != nil {
			observer.Targets = append(observer.Targets, b.edge.ListTargets("edge")...)
		}
		run.Usage, err = observer.Run(ctx)
		return err
	})
	if b.Profile && plan.isLast {
		measurements.Go(func() error { return b.saveProfiles(ctx, recorder.StartTime) })
	}
	if b.runCount == 1 && b.isLeader() {
		measurements.Go(func() error { return b.recordStoredBytes(ctx, recorder.StartTime) })
	}
	if b.workload != nil {
		generator := load.Generator{
			Client: b.client, Retries: plan.retries, Recorder: recorder, Logger: b.Logger,
			StripeSize: int64(b.testbed.Cluster.Spec.Params.StripeSize),
		}
		generator.Run(ctx, requests)
		run.FailureCauses, b.uploaded = generator.FailureCauses, append(b.uploaded, generator.Uploaded...)
	}
	measurementErr := measurements.Wait()
	endFaults()
	if err := faults.Wait(); err != nil {
		return nil, err
	}
	run.Seconds = recorder.Finish()
	return run, measurementErr
}

// prepareLinks caps the links and returns the time at which the warm-up begins.
func (b *bench) prepareLinks(ctx context.Context) (time.Time, error) {
	warmupTime := b.getNextRunTime()
	b.runCount++
	if b.Placement.IsDistributed() {
		return warmupTime, b.testbed.Network.SetRate(b.scenario.Cluster.LinkMbit)
	}
	if err := monitor.WaitUntilIdle(ctx, b.testbed.Network, idleTimeout); err != nil {
		return time.Time{}, err
	}
	err := b.testbed.Network.SetRate(b.scenario.Cluster.LinkMbit)
	return time.Now(), err
}

// isLeader reports whether this machine starts rotations and records what concerns the whole cluster.
func (b *bench) isLeader() bool { return b.result.HostIndexes[0] == 0 }

// recordStoredBytes waits for the end of the first warm-up, by which the nodes have reported the corpus.
func (b *bench) recordStoredBytes(ctx context.Context, at time.Time) error {
	wait.SleepUntil(ctx, at)
	status, err := b.testbed.Cluster.Admin.GetStatus(ctx)
	if err == nil {
		b.result.StoredBytes = sumStoredBytes(status)
	}
	return err
}
