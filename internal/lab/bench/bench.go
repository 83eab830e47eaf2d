// Package bench performs a scenario: it starts a testbed, stores the corpus, and plays the control
// run and the test run. In a distributed lab every machine calls Run and plays its own part; the
// machines agree through the seed and the start time alone.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/lab/disk"
	"github.com/vanterra/gimbal/internal/lab/load"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/program"
	"github.com/vanterra/gimbal/internal/lab/report"
	"github.com/vanterra/gimbal/internal/lab/scenario"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/lab/workload"
)

const (
	readyTimeout        = 10 * time.Minute
	diskMeasurementTime = 5 * time.Second
	// runGap separates the runs of a distributed lab, and follows the last, so that every
	// machine's reads end while the others' processes are still there.
	runGap = 7 * time.Second
)

// Options are the settings of a benchmark that are not part of its scenario.
type Options struct {
	Seed uint64
	// Directory is the parent of the temporary directory that holds the cluster.
	Directory string
	// Executable is the gimbal binary; see testbed.Config.
	Executable string
	// Flags are appended to the command of each process, by role.
	Flags map[string][]string
	// HasEdge sends the requests of the runs through an edge: gimbal edge, or nginx with the configuration in NginxFile.
	HasEdge   bool
	NginxFile string
	// SkipControl omits the control run, and with it all ratios.
	SkipControl bool
	// OutputDirectory, if set, receives the logs, the final metrics and, with Profile, CPU profiles.
	OutputDirectory string
	Profile         bool

	Placement testbed.Placement
	// Template is the directory written by Prepare. A distributed lab needs it.
	Template string

	Logger *slog.Logger
}

// bench is the state of one benchmark on one machine.
type bench struct {
	Options
	scenario         *scenario.Scenario
	testbed          *testbed.Testbed
	result           *measure.Result
	runCount         int
	nginx            *program.Program
	scratchDirectory string
	// startTime is the start of the first run's warm-up in a distributed lab.
	startTime time.Time
	// certificate is set if the gateways serve TLS, and cores lists the cores that this process may use.
	certificate *certificate
	cores       []int

	// The remaining fields are set only on a machine that generates load.
	workload *workload.Workload
	share    workload.Share
	// client reaches the cluster as the scenario's users do.
	client   *load.Client
	uploaded []*workload.Blob
}

// Run performs a scenario. Unless the placement is distributed, call network.Isolate first.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (_ *measure.Result, err error) {
	if err := errors.Join(report.ValidateChecks(s), validateOptions(s, options)); err != nil {
		return nil, err
	}
	if options.OutputDirectory != "" {
		if err := os.MkdirAll(options.OutputDirectory, 0o750); err != nil {
			return nil, err
		}
	}
	hostIndex, hostCount := options.Placement.GetPosition()
	b := &bench{Options: options, scenario: s}
	b.result = &measure.Result{Scenario: s, Seed: options.Seed, HostIndexes: []int{hostIndex}, HostCount: hostCount}
	scratch, err := testbed.CreateScratch(options.Directory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, b.saveLogs(scratch.Path), scratch.Remove()) }()
	b.scratchDirectory = scratch.Path
	if s.Cluster.PageCacheShare > 0 {
		if b.result.Disk, err = disk.MeasureRates(scratch.Path, diskMeasurementTime); err != nil {
			return nil, err
		}
	}
	if b.testbed, err = b.startTestbed(ctx); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, b.testbed.Kill()) }()
	defer b.closeClient()
	b.result.ReadyTime = b.testbed.ReadyTime
	if s.Cluster.TLS {
		if b.certificate, err = createCertificate(scratch.Path); err != nil {
			return nil, err
		}
	}
	plans := b.listPlans()
	if b.share.Index, b.share.Count = options.Placement.GetGeneratorPosition(); b.share.Index >= 0 {
		b.workload = workload.New(s, options.Seed)
	}
	if err := b.storeCorpus(ctx); err != nil {
		return nil, err
	}
	if b.workload != nil {
		if err := b.calibrateBackground(ctx); err != nil {
			return nil, err
		}
		if err := b.buildSchedules(plans); err != nil {
			return nil, err
		}
	}
	if err := b.waitForFirstRun(ctx); err != nil {
		return nil, err
	}
	if err := b.performRuns(ctx, plans); err != nil {
		return nil, err
	}
	return b.result, nil
}

func validateOptions(s *scenario.Scenario, options Options) error {
	if options.SkipControl && !s.HasTestRun() {
		return fmt.Errorf("scenario %s has only a control run, which cannot be skipped", s.Name)
	}
	if options.Profile && options.OutputDirectory == "" {
		return errors.New("profiles need an output directory")
	}
	if options.HasEdge != (s.Cluster.EdgeCacheMB > 0) {
		return fmt.Errorf("cluster.edge_cache_mb is %g, expected above 0 with an edge and only with one", s.Cluster.EdgeCacheMB)
	}
	if !options.Placement.IsDistributed() {
		return nil
	}
	if options.Template == "" || options.OutputDirectory == "" {
		return errors.New("a distributed lab needs a template directory and an output directory")
	}
	for setting, isSet := range map[string]bool{
		"the edge": options.HasEdge, "read_back": s.ReadBack, "background.addresses": s.Background.Addresses > 0,
		"cluster.gateway_link_mbit": s.Cluster.GatewayLinkMbit > 0, "cluster.tls": s.Cluster.TLS,
		"cluster.page_cache_share": s.Cluster.PageCacheShare > 0, "aging": s.Aging.Rotations > 0,
		"background.core_load": s.Background.CoreLoad > 0,
		"cluster.round_trips":  s.Cluster.RoundTrips != scenario.RoundTrips{},
		"the loss of nodes":    s.HasAction(scenario.LoseNodes) || s.HasAction(scenario.LoseZone),
	} {
		if isSet {
			return fmt.Errorf("%s needs a lab on one machine", setting)
		}
	}
	for _, event := range s.Events {
		if event.Include == scenario.IncludeBusiest || event.Action == scenario.LoseDisks {
			return fmt.Errorf("the %s event depends on the counters of all links, so it needs a lab on one machine", event.Action)
		}
	}
	return nil
}

// listPlans returns the runs in order. With caches, a control run without them comes first.
func (b *bench) listPlans() (plans []*runPlan) {
	s := b.scenario
	isAged := s.Aging.Rotations > 0
	if !b.SkipControl {
		if s.Cluster.CacheMB > 0 && s.HasTestRun() && !isAged {
			plans = append(plans, &runPlan{
				name: "without caches", result: &b.result.WithoutCaches, retries: s.Retries, isUncached: true,
			})
		}
		plans = append(plans, &runPlan{name: "control", result: &b.result.Control, retries: s.Retries, isTest: isAged})
		if s.Retries.Compare {
			once := s.Retries
			once.Layers, once.Attempts = 1, 1
			plans = append(plans, &runPlan{
				name: "without retries", result: &b.result.WithoutRetries, retries: once, isTest: true,
			})
		}
	}
	if s.HasTestRun() {
		plans = append(plans, &runPlan{name: "test", result: &b.result.Test, retries: s.Retries, isTest: true, isAged: isAged})
	}
	plans[len(plans)-1].isLast = true
	return plans
}

// buildSchedules precedes all runs, since a large schedule takes longer than the gap between two.
func (b *bench) buildSchedules(plans []*runPlan) (err error) {
	if cluster := b.scenario.Cluster; b.certificate != nil {
		b.workload.HandshakeCapacity = float64(min(cluster.Gateways*cluster.GatewayCores, len(b.cores))) *
			b.certificate.signaturesPerSecond
	}
	b.workload.Capacity = cmp.Or(b.result.Disk.RandomRead, b.workload.Capacity)
	for _, plan := range plans {
		if plan.isAged {
			b.workload.ResetCache()
		}
		if plan.requests, err = b.workload.BuildSchedule(plan.isTest, b.share); err != nil {
			return err
		}
		// Both control runs then call the same reads cold.
		if plan.isUncached {
			b.workload.ResetCache()
		}
	}
	return nil
}

func (b *bench) performRuns(ctx context.Context, plans []*runPlan) (err error) {
	s := b.scenario
	for index, plan := range plans {
		if plan.isAged {
			if err := b.ageCorpus(ctx); err != nil {
				return err
			}
		}
		if index == 0 || plans[index-1].isUncached || plan.isAged {
			if err := b.prepareEndpoints(ctx, plan.isUncached); err != nil {
				return err
			}
		}
		if plan.isTest && s.Crowd.Prewarm {
			if err := b.prewarmCrowd(ctx); err != nil {
				return err
			}
		}
		if *plan.result, err = b.performRun(ctx, plan); err != nil {
			return err
		}
	}
	b.saveMetrics(ctx, "metrics")
	b.saveHeapProfiles(ctx)
	if b.Placement.IsDistributed() {
		wait.SleepUntil(ctx, b.getNextRunTime().Add(s.Settle))
	} else if s.ReadBack {
		return b.readBack(ctx)
	}
	return context.Cause(ctx)
}

// getNextRunTime returns when the next run's warm-up begins in a distributed lab.
func (b *bench) getNextRunTime() time.Time {
	return b.startTime.Add(time.Duration(b.runCount) * (b.scenario.Warmup + b.scenario.Duration + runGap))
}

// readBack counts the saved blobs that can no longer be read.
func (b *bench) readBack(ctx context.Context) error {
	b.Logger.Info("reading every saved blob with links uncapped")
	if err := b.testbed.SetRates(0, 0); err != nil {
		return err
	}
	saved := slices.Concat(b.workload.Stored, b.uploaded)
	failures := b.client.ReadAll(ctx, saved)
	if len(failures) > 0 {
		b.Logger.Error("saved blobs are unreadable", "count", len(failures), "first", failures[0])
	}
	b.result.ReadBackCount, b.result.LostCount = len(saved), len(failures)
	return context.Cause(ctx)
}
