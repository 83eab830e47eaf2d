package peers

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/lab/bench"
	"github.com/vanterra/gimbal/internal/lab/load"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/monitor"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/program"
	"github.com/vanterra/gimbal/internal/lab/scenario"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/lab/workload"
)

// The kinds of work that are compared.
const (
	Steady      = "steady"       // cold latency on capped links
	SlowRebuild = "slow-rebuild" // the same, with one link ten times slower and one node rebuilding
	ColdCPU     = "cold-cpu"     // CPU per byte in a closed loop, uncapped
	CachedCPU   = "cached-cpu"   // the same, from memory
	SmallCPU    = "small-cpu"    // CPU per read in a closed loop, for small blobs on a wide cluster
	SmallLight  = "small-cpu-30" // the same in an open loop, at 30% of the system's own closed-loop rate
)

const (
	slowNodeIndex, wipedNodeIndex = 4, 8
	lightLoad                     = 0.3
	closedLoopConcurrency         = 256
	idleTimeout                   = time.Minute
)

// requiredPrograms lists what each system needs on PATH.
var requiredPrograms = map[string]string{
	"minio": "minio", "seaweedfs": "weed", replicatedSeaweedFS: "weed", "nginx": "nginx",
}

// Options select what to compare.
type Options struct {
	// Scenario gives the cluster, the corpus and the open-loop load.
	Scenario *scenario.Scenario
	// SmallScenario replaces Scenario for SmallCPU and SmallLight.
	SmallScenario *scenario.Scenario
	// Interfaces select the rows of the transfer work, and Scale multiplies its bytes.
	Interfaces []string
	Scale      float64
	// CongestionControl of TCP is the host's default if it is empty.
	CongestionControl string
	Systems, Work     []string
	Seed              uint64
	// Directory and Executable are as in bench.Options.
	Directory, Executable string
	Logger                *slog.Logger
}

// trial is one start of one system.
type trial struct {
	Options
	name     string
	work     []string
	system   system
	endpoint endpoint
	// systemDirectory has all files of the system. Its parent is temporary too.
	systemDirectory string
	workload        *workload.Workload
	client          *load.Client
	// peakRate is the reads per second of the latest closed loop.
	peakRate float64
}

// Compare measures every selected system on the selected work that applies to it. Call
// network.IsolateWithMounts first.
func Compare(ctx context.Context, options Options) (*Comparison, error) {
	if nodeCount := options.Scenario.Cluster.Nodes; nodeCount <= wipedNodeIndex {
		return nil, fmt.Errorf("cluster.nodes is %d, expected more than %d", nodeCount, wipedNodeIndex)
	}
	congestionControl, err := network.SelectCongestionControl(options.CongestionControl)
	if err != nil {
		return nil, err
	}
	if slices.Contains(options.Work, SmallLight) {
		options.Work = append(slices.Clone(options.Work), SmallCPU)
	}
	storageWork, cachedWork, smallWork := []string{ColdCPU, Steady, SlowRebuild}, []string{CachedCPU},
		[]string{SmallCPU, SmallLight}
	trials := []trial{
		{name: "gimbal", work: storageWork}, {name: "gimbal", work: cachedWork},
		{name: "minio", work: storageWork}, {name: "seaweedfs", work: storageWork}, {name: "nginx", work: cachedWork},
		{name: replicatedSeaweedFS, work: []string{ColdCPU, Steady}},
		{name: "gimbal", work: smallWork}, {name: replicatedSeaweedFS, work: smallWork},
	}
	comparison := &Comparison{
		Seed: options.Seed, CongestionControl: congestionControl, Deviations: options.Scenario.Deviations,
	}
	trials = selectTrials(trials, options)
	if err := checkPrograms(trials, listTransfers(options)); err != nil {
		return nil, err
	}
	for _, t := range trials {
		t.workload = workload.New(t.Scenario, t.Seed)
		err := t.runWithSystem(ctx, func() error {
			rows, err := t.measureReads(ctx)
			comparison.Rows = append(comparison.Rows, rows...)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", t.name, err)
		}
	}
	if comparison.Transfers, err = measureTransfers(ctx, options); err != nil {
		return nil, err
	}
	comparison.evaluateTargets()
	return comparison, nil
}

// selectTrials returns the trials of the selected systems, with only the selected work.
func selectTrials(trials []trial, options Options) (selected []trial) {
	for _, t := range trials {
		if t.Options = options; t.work[0] == SmallCPU {
			t.Scenario = options.SmallScenario
		}
		t.work = slices.DeleteFunc(slices.Clone(t.work), func(work string) bool { return !slices.Contains(options.Work, work) })
		if len(t.work) > 0 && slices.Contains(options.Systems, t.name) {
			selected = append(selected, t)
		}
	}
	return selected
}

// checkPrograms fails before the first trial if a later one would lack a program.
func checkPrograms(trials []trial, transfers []*transfer) error {
	for _, t := range transfers {
		if err := t.checkClientPrograms(); err != nil {
			return fmt.Errorf("%s through %s: %w", t.transferWork.name, t.interfaceName, err)
		}
		trials = append(slices.Clip(trials), t.trial)
	}
	for _, t := range trials {
		if required := requiredPrograms[t.name]; required != "" {
			if _, err := exec.LookPath(required); err != nil {
				return fmt.Errorf("%s is not installed: %w", t.name, err)
			}
		}
	}
	return nil
}

func (t *trial) newSystem(directory string) system {
	config := bench.GetTestbedConfig(t.Scenario, directory, testbed.Placement{})
	config.Network.HostCount = t.Scenario.Cluster.Nodes
	shared := servers{runner: program.Runner{Directory: directory}, config: config.Network}
	switch t.name {
	case "minio":
		return &minio{servers: shared}
	case "seaweedfs":
		return &seaweedFS{servers: shared}
	case replicatedSeaweedFS:
		return &seaweedFS{servers: shared, isReplicated: true}
	case "nginx":
		return &nginx{shared}
	}
	config.Executable, config.Logger = t.Executable, t.Logger
	if t.work[0] == CachedCPU {
		config.CacheBytes = new(2 * workload.SumSizes(t.workload.Stored))
	}
	return &gimbal{config: config}
}

// runWithSystem calls action while the system runs in a new directory.
func (t *trial) runWithSystem(ctx context.Context, action func() error) (err error) {
	scratch, err := testbed.CreateScratch(t.Directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scratch.Remove()) }()
	t.systemDirectory = filepath.Join(scratch.Path, t.name)
	if err := os.Mkdir(t.systemDirectory, 0o700); err != nil {
		return err
	}
	t.Logger.Info("starting a system", "system", t.name, "work", t.work)
	t.system = t.newSystem(t.systemDirectory)
	defer t.system.close()
	if t.endpoint, err = t.system.start(ctx); err != nil {
		return err
	}
	return action()
}

func (t *trial) measureReads(ctx context.Context) (rows []Row, err error) {
	t.client = load.NewClient(load.Config{
		URLs: []string{t.endpoint.url}, Token: t.endpoint.token, Pool: t.workload.Pool,
	})
	defer t.client.Close()
	if err := t.storeCorpus(ctx); err != nil {
		return nil, err
	}
	for _, work := range t.work {
		t.Logger.Info("measuring", "system", t.name, "work", work)
		row, err := t.measureWork(ctx, work)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", work, err)
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// storeCorpus ends by reading every blob, which also fills a cache.
func (t *trial) storeCorpus(ctx context.Context) error {
	if err := t.client.UploadAll(ctx, t.workload.Stored, workload.Share{Count: 1}); err != nil {
		return err
	}
	if storage, ok := t.system.(storageSystem); ok {
		if err := storage.finishCorpus(ctx); err != nil {
			return err
		}
	}
	if failures := t.client.ReadAll(ctx, t.workload.Stored); len(failures) > 0 {
		return fmt.Errorf("%d stored blobs are unreadable; the first: %w", len(failures), failures[0])
	}
	return nil
}

func (t *trial) measureWork(ctx context.Context, work string) (Row, error) {
	if err := monitor.WaitUntilIdle(ctx, t.endpoint.network, idleTimeout); err != nil {
		return Row{}, err
	}
	switch work {
	case ColdCPU, CachedCPU, SmallCPU:
		run, err := t.performRun(ctx, t.Scenario.Duration/3, t.playClosedLoop)
		row := newRow(t.name, work, run)
		t.peakRate = float64(row.ReadsPerSecond)
		return row, err
	case SmallLight:
		return t.measureLightLoad(ctx)
	}
	hosts, mbit := t.endpoint.network.Hosts, t.Scenario.Cluster.LinkMbit
	for _, host := range hosts[t.endpoint.entryCount:] {
		if err := host.SetRate(mbit); err != nil {
			return Row{}, err
		}
	}
	storage := t.system.(storageSystem)
	if work == SlowRebuild {
		if err := errors.Join(hosts[slowNodeIndex].SetRate(mbit/10), storage.startRebuild(ctx, wipedNodeIndex)); err != nil {
			return Row{}, err
		}
	}
	requests, err := t.workload.BuildSchedule(false, workload.Share{Count: 1})
	if err != nil {
		return Row{}, err
	}
	var isRebuilding bool
	run, err := t.performRun(ctx, t.Scenario.Duration, func(ctx context.Context, generator *load.Generator, endTime time.Time) {
		var group sync.WaitGroup
		group.Go(func() { generator.Run(ctx, requests) })
		isRebuilding = work == SlowRebuild && wait.SleepUntil(ctx, endTime) && storage.isRebuilding(ctx, wipedNodeIndex)
		group.Wait()
	})
	row := newRow(t.name, work, run)
	row.IsRebuildingAtEnd = isRebuilding
	return row, err
}

func (t *trial) measureLightLoad(ctx context.Context) (Row, error) {
	light := *t.Scenario
	light.Duration, light.Background.RequestsPerSecond = max(light.Duration/3, time.Second),
		max(lightLoad*t.peakRate, 1)
	requests, err := workload.New(&light, t.Seed).BuildSchedule(false, workload.Share{Count: 1})
	if err != nil {
		return Row{}, err
	}
	run, err := t.performRun(ctx, light.Duration, func(ctx context.Context, generator *load.Generator, _ time.Time) {
		generator.Run(ctx, requests)
	})
	return newRow(t.name, SmallLight, run), err
}

// playClosedLoop reads the corpus in a cycle, so that no system gains from concurrent reads of one blob.
func (t *trial) playClosedLoop(ctx context.Context, generator *load.Generator, endTime time.Time) {
	var requests []workload.Request
	for _, item := range t.workload.Stored {
		requests = append(requests, workload.Request{Blob: item, Length: item.Size})
	}
	ctx, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	generator.RunClosedLoop(ctx, requests, min(closedLoopConcurrency, len(requests)/4+1))
}

func (t *trial) performRun(ctx context.Context, duration time.Duration, play func(context.Context, *load.Generator, time.Time)) (*measure.Run, error) {
	duration = max(duration.Round(time.Second), time.Second)
	observer := monitor.Monitor{Network: t.endpoint.network, Targets: t.system.listTargets(), Duration: duration}
	observer.Recorder = measure.NewRecorder(time.Now().Add(t.Scenario.Warmup), duration)
	run := new(measure.Run)
	var group errgroup.Group
	group.Go(func() (err error) {
		run.Usage, err = observer.Run(ctx)
		return err
	})
	generator := &load.Generator{Client: t.client, Retries: t.Scenario.Retries, Recorder: observer.Recorder, StripeSize: 1, Logger: t.Logger}
	play(ctx, generator, observer.Recorder.StartTime.Add(duration))
	err := group.Wait()
	run.Seconds, run.FailureCauses = observer.Recorder.Finish(), generator.FailureCauses
	return run, err
}
