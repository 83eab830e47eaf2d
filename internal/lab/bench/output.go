package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/lab/monitor"
)

const pageTimeout = 5 * time.Second

// maxSampledPerRole limits the processes whose profiles and metrics are saved.
const maxSampledPerRole = 8

func (b *bench) writeOutput(subdirectory, name string, content []byte) error {
	directory := filepath.Join(b.OutputDirectory, subdirectory)
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, name), content, 0o600)
}

// savePages saves a page of the first processes of each role. A process may be dead, so a failure
// is only logged.
func (b *bench) savePages(ctx context.Context, timeout time.Duration, path, subdirectory, extension string) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var downloads sync.WaitGroup
	counts := map[string]int{}
	savePage := func(target monitor.Target) {
		page, err := target.FetchPage(ctx, path)
		if err == nil {
			err = b.writeOutput(subdirectory, target.ID+extension, page)
		}
		if err != nil {
			b.Logger.Warn("a page was not saved", "error", err)
		}
	}
	for _, target := range b.testbed.ListTargets() {
		if counts[target.Role]++; counts[target.Role] <= maxSampledPerRole {
			downloads.Go(func() { savePage(target) })
		}
	}
	downloads.Wait()
}

func (b *bench) saveMetrics(ctx context.Context, subdirectory string) {
	if b.OutputDirectory != "" {
		b.savePages(ctx, pageTimeout, "/metrics", subdirectory, ".txt")
	}
}

func (b *bench) saveHeapProfiles(ctx context.Context) {
	if b.Profile {
		b.savePages(ctx, pageTimeout, "/debug/pprof/heap", "profiles", ".heap.pprof")
	}
}

// saveProfiles takes CPU profiles, of the lab too, over the first 30 s of a run.
func (b *bench) saveProfiles(ctx context.Context, startTime time.Time) error {
	file, err := os.Create(filepath.Join(b.OutputDirectory, "lab.cpu.pprof"))
	if err != nil {
		return err
	}
	defer file.Close()
	wait.SleepUntil(ctx, startTime)
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	duration := min(b.scenario.Duration, 30*time.Second)
	path := fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", duration.Seconds())
	b.savePages(ctx, duration+2*pageTimeout, path, "profiles", ".cpu.pprof")
	return nil
}

// saveLogs copies the processes' logs into one file, with each log under a line that names its process.
func (b *bench) saveLogs(scratchDirectory string) error {
	if b.OutputDirectory == "" {
		return nil
	}
	paths, err := filepath.Glob(filepath.Join(scratchDirectory, clusterDirectoryName, "*", "*", "log"))
	var combined []byte
	for _, path := range paths {
		content, readErr := os.ReadFile(path)
		combined = fmt.Appendf(combined, "== %s\n%s", filepath.Base(filepath.Dir(path)), content)
		err = errors.Join(err, readErr)
	}
	return errors.Join(err, b.writeOutput("", "processes.log", combined))
}
