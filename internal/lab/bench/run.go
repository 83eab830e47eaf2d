package bench

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/lab/disk"
	"github.com/vanterra/gimbal/internal/lab/load"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/monitor"
	"github.com/vanterra/gimbal/internal/lab/scenario"
	"github.com/vanterra/gimbal/internal/lab/workload"
)

const idleTimeout = 20 * time.Second

// runPlan distinguishes the runs of a benchmark.
type runPlan struct {
	name     string
	result   **measure.Run
	requests []workload.Request
	retries  scenario.Retries
	// isTest adds the crowd and the events. The last run is the one that is profiled.
	isTest, isLast, isUncached bool
	// isAged makes the rotations of scenario.Aging precede the run.
	isAged bool
}

func (b *bench) performRun(ctx context.Context, plan *runPlan) (*measure.Run, error) {
	s := b.scenario
	warmupTime, err := b.prepareLinks(ctx)
	if err != nil {
		return nil, err
	}
	b.Logger.Info("starting a run", "name", plan.name, "requests", len(plan.requests))
	recorder := measure.NewRecorder(warmupTime.Add(s.Warmup), s.Duration)
	run := &measure.Run{FailureCauses: map[string]int64{}}

	// Faults last until the measurements are complete, and are then undone.
	faults, ctx := errgroup.WithContext(ctx)
	faultContext, endFaults := context.WithCancel(ctx)
	defer endFaults()
	var measurements errgroup.Group
	events := &player{bench: b, recorder: recorder, run: run, faultCounts: map[string]int{}}
	if gateway, isLocal := b.findImpairedGateway(); isLocal && s.Cluster.GatewayThrottle > 0 {
		faults.Go(func() error {
			return pausePeriodically(faultContext, gateway, throttlePeriod, s.Cluster.GatewayThrottle)
		})
	}
	if share := s.Cluster.PageCacheShare; share > 0 {
		directory := filepath.Dir(cluster.GetProcessDirectory(b.testbed.Cluster.Directory,
			b.testbed.GetNodes()[0].Peer))
		faults.Go(func() error {
			return disk.LimitCache(faultContext, directory, share, rand.New(rand.NewPCG(b.Seed, 0)))
		})
	}
	var countersBefore monitor.Snapshot
	measurements.Go(func() (err error) {
		countersBefore, err = monitor.TakeSnapshot(ctx, b.testbed.Network, b.testbed.ListTargets())
		return err
	})
	if plan.isTest {
		events.startEvents(faultContext, faults, &measurements)
	}
	measurements.Go(func() (err error) {
		observer := monitor.Monitor{
			Network: b.testbed.Network, Targets: b.testbed.ListTargets(), Recorder: recorder, Duration: s.Duration,
			HasDisk: s.Cluster.PageCacheShare > 0,
		}
		if b.nginx != nil {
			observer.Targets = append(observer.Targets, b.nginx.ListTargets("edge")...)
		}
		run.Usage, err = observer.Run(ctx)
		return err
	})
	if b.Profile && plan.isLast {
		measurements.Go(func() error { return b.saveProfiles(ctx, recorder.StartTime) })
	}
	if b.workload != nil {
		generator := load.Generator{
			Client: b.client, Retries: plan.retries, Recorder: recorder, Logger: b.Logger,
			StripeSize: int64(b.testbed.Cluster.Spec.Params.StripeSize), ListLiveReads: b.workload.ListLiveReads,
		}
		if concurrency := s.Background.Concurrency; concurrency > 0 && len(plan.requests) > 0 {
			loopContext, cancel := context.WithDeadline(ctx, recorder.StartTime.Add(s.Duration))
			defer cancel()
			generator.RunClosedLoop(loopContext, plan.requests, concurrency)
		} else {
			if b.Placement.IsDistributed() {
				// A host that lags must not reach the next run, or the next cluster at these addresses. Its reads fail instead.
				generator.Deadline = recorder.GetEndTime().Add(runGap)
			}
			generator.Run(ctx, plan.requests)
		}
		run.Breakdown = generator.Breakdown
		run.FailureCauses, b.uploaded = generator.FailureCauses, append(b.uploaded, generator.Uploaded...)
	}
	measurementErr := measurements.Wait()
	if measurementErr == nil && len(s.Events) > 0 && plan.isLast {
		var countersAfter monitor.Snapshot
		countersAfter, measurementErr = monitor.TakeSnapshot(ctx, b.testbed.Network, b.testbed.ListTargets())
		run.Transfers = countersAfter.GetTransfersSince(countersBefore)
	}
	endFaults()
	if err := faults.Wait(); err != nil {
		return nil, err
	}
	run.Seconds = recorder.Finish()
	if b.Placement.IsDistributed() {
		run.HostTotals = map[int]*measure.Interval{b.result.HostIndexes[0]: run.Sum(func(int) bool { return true })}
	}
	return run, measurementErr
}

// prepareLinks caps the links and returns the time at which the warm-up begins.
func (b *bench) prepareLinks(ctx context.Context) (time.Time, error) {
	warmupTime := b.getNextRunTime()
	b.runCount++
	links := b.scenario.Cluster
	if b.Placement.IsDistributed() {
		return warmupTime, b.testbed.SetRates(links.LinkMbit, links.GatewayLinkMbit)
	}
	if err := monitor.WaitUntilIdle(ctx, b.testbed.Network, idleTimeout); err != nil {
		return time.Time{}, err
	}
	err := b.testbed.SetRates(links.LinkMbit, links.GatewayLinkMbit)
	return time.Now(), err
}

// isLeader reports whether this machine starts rotations and records what concerns the whole cluster.
func (b *bench) isLeader() bool { return b.result.HostIndexes[0] == 0 }
