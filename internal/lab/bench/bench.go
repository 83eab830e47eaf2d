// Package bench performs a scenario: it starts a testbed, stores the corpus, and plays the control
// run and the test run. In a distributed lab every machine calls Run and plays its own part; the
// machines agree through the seed and the start time alone.
package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/lab/load"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/program"
	"github.com/vanterra/gimbal/internal/lab/report"
	"github.com/vanterra/gimbal/internal/lab/scenario"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/lab/workload"
	"github.com/vanterra/gimbal/internal/wait"
)

const (
	readyTimeout = 10 * time.Minute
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
	// EdgeFile, if set, is the configuration of an nginx edge through which the runs send their requests.
	EdgeFile string
	// SkipControl omits the control run, and with it all ratios.
	SkipControl bool
	// OutputDirectory, if set, receives the logs, the final metrics and, with Profile, CPU profiles.
	OutputDirectory string
	Profile         bool

	Placement testbed.Placement
	// Template is the directory written by Prepare, and StartTime the start of the first run's
	// warm-up. A distributed lab needs both.
	Template  string
	StartTime time.Time

	Logger *slog.Logger
}

// bench is the state of one benchmark on one machine.
type bench struct {
	Options
	scenario *scenario.Scenario
	testbed  *testbed.Testbed
	result   *measure.Result
	runCount int
	edge     *program.Program

	// The remaining fields are set only on a machine that generates load.
	workload *workload.Workload
	share    workload.Share
	client   *load.Client
	uploaded []*workload.Blob
}

// Run performs a scenario. Unless the placement is distributed, call network.Isolate first.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (_ *measure.Result, err error) {
	if err := errors.Join(report.ValidateChecks(s), validateOptions(s, options)); err != nil {
		return nil, err
	}
	hostIndex, hostCount := options.Placement.GetPosition()
	b := &bench{Options: options, scenario: s}
	b.result = &measure.Result{Scenario: s, Seed: options.Seed, HostIndexes: []int{hostIndex}, HostCount: hostCount}
	scratch, err := testbed.CreateScratch(options.Directory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, b.saveLogs(scratch.Path), scratch.Remove()) }()
	if b.testbed, err = b.startTestbed(ctx, scratch.Path); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, b.testbed.Kill()) }()
	b.result.ReadyTime = b.testbed.ReadyTime
	urls := b.testbed.GetBlobURLs()
	if b.EdgeFile != "" {
		urls, err = b.startEdge(ctx, scratch.Path)
		if b.edge != nil {
			defer b.edge.Kill()
		}
		if err != nil {
			return nil, err
		}
	}
	if b.share.Index, b.share.Count = options.Placement.GetGeneratorPosition(); b.share.Index >= 0 {
		b.workload = workload.New(s, options.Seed)
		b.client = load.NewClient(urls, b.testbed.Cluster.Token, b.workload.Pool)
		defer b.client.Close()
		if err := b.storeCorpus(ctx); err != nil {
			return nil, err
		}
	}
	if err := b.performRuns(ctx); err != nil {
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
	if (options.EdgeFile != "") != (s.Cluster.EdgeCacheMB > 0) {
		return fmt.Errorf("cluster.edge_cache_mb is %g, expected above 0 with an edge and only with one", s.Cluster.EdgeCacheMB)
	}
	if !options.Placement.IsDistributed() {
		return nil
	}
	if options.Template == "" || !options.StartTime.After(time.Now()) || options.OutputDirectory == "" {
		return errors.New("a distributed lab needs a template directory, an output directory and a start time in the future")
	}
	if s.ReadBack || options.EdgeFile != "" {
		return errors.New("read_back and the edge need a lab on one machine")
	}
	for _, event := range s.Events {
		if event.Include == scenario.IncludeBusiest || event.Action == scenario.LoseDisks {
			return fmt.Errorf("the %s event depends on the counters of all links, so it needs a lab on one machine", event.Action)
		}
	}
	return nil
}

func (b *bench) storeCorpus(ctx context.Context) error {
	b.result.CorpusBytes = workload.SumSizes(b.workload.Stored)
	b.Logger.Info("storing the corpus with links uncapped", "blobs", len(b.workload.Stored), "mb", b.result.CorpusBytes/1e6)
	startTime := time.Now()
	if err := b.client.UploadAll(ctx, b.workload.Stored, b.share); err != nil {
		return err
	}
	b.result.LoadTime = time.Since(startTime)
	return nil
}

func (b *bench) performRuns(ctx context.Context) (err error) {
	s := b.scenario
	if b.Placement.IsDistributed() {
		if lateness := time.Since(b.StartTime); lateness > 0 {
			return fmt.Errorf("set-up ended %s after the start time; choose a later one", lateness.Round(time.Second))
		}
		b.Logger.Info("waiting for the start time", "remaining", time.Until(b.StartTime).Round(time.Second))
		wait.SleepUntil(ctx, b.StartTime)
	}
	if !b.SkipControl {
		if b.result.Control, err = b.performRun(ctx, runPlan{name: "control", retries: s.Retries, isLast: !s.HasTestRun()}); err != nil {
			return err
		}
	}
	if s.Retries.Compare && !b.SkipControl {
		once := s.Retries
		once.Layers, once.Attempts = 1, 1
		if b.result.WithoutRetries, err = b.performRun(ctx, runPlan{name: "without retries", retries: once, isTest: true}); err != nil {
			return err
		}
	}
	if s.HasTestRun() {
		if b.result.Test, err = b.performRun(ctx, runPlan{name: "test", retries: s.Retries, isTest: true, isLast: true}); err != nil {
			return err
		}
	}
	b.saveMetrics(ctx)
	if b.Placement.IsDistributed() {
		wait.SleepUntil(ctx, b.getNextRunTime().Add(s.Settle))
	} else if s.ReadBack {
		return b.readBack(ctx)
	}
	return context.Cause(ctx)
}

// getNextRunTime returns when the next run's warm-up begins in a distributed lab.
func (b *bench) getNextRunTime() time.Time {
	return b.StartTime.Add(time.Duration(b.runCount) * (b.scenario.Warmup + b.scenario.Duration + runGap))
}

// readBack counts the saved blobs that can no longer be read.
func (b *bench) readBack(ctx context.Context) error {
	b.Logger.Info("reading every saved blob with links uncapped")
	if err := b.testbed.Network.SetRate(0); err != nil {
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
