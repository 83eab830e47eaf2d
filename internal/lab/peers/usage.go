package peers

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/lab/monitor"
)

const diskSamplePeriod = 200 * time.Millisecond

// usage is what the servers spent on an action, and on the writes that continued after it.
type usage struct {
	elapsed    time.Duration
	cpuSeconds float64
	// fsyncCount is NaN if the kernel cannot count them.
	fsyncCount float64
	// peakBytes is the most that the system's files have grown.
	peakBytes int64
}

func (t *transfer) measureUsage(ctx context.Context, action func() error) (used usage, err error) {
	if err := monitor.WaitUntilIdle(ctx, t.endpoint.network, idleTimeout); err != nil {
		return used, err
	}
	targets, initialBytes := t.system.listTargets(), measureDiskBytes(t.systemDirectory)
	var fsyncs *monitor.FsyncCounter
	if !t.transferWork.isRead() {
		if fsyncs, err = monitor.StartFsyncCounter(targets); err != nil {
			t.Logger.Warn("fsyncs are not counted", "error", err)
		} else {
			defer fsyncs.Close()
		}
	}
	var sampler sync.WaitGroup
	var peakBytes int64
	sampleContext, stopSampling := context.WithCancel(ctx)
	defer stopSampling()
	// Only parts are stored temporarily, and listing the files of many small blobs would slow their upload.
	if t.transferWork.name == uploadMultipart {
		sampler.Go(func() {
			for wait.Sleep(sampleContext, diskSamplePeriod) {
				peakBytes = max(peakBytes, measureDiskBytes(t.systemDirectory))
			}
		})
	}
	initialCPUSeconds, startTime := monitor.ReadCPUSeconds(targets), time.Now()
	err = action()
	used.elapsed = time.Since(startTime)
	err = errors.Join(err, monitor.WaitUntilIdle(ctx, t.endpoint.network, idleTimeout))
	used.cpuSeconds, used.fsyncCount = monitor.ReadCPUSeconds(targets)-initialCPUSeconds, math.NaN()
	if fsyncs != nil {
		count, readErr := fsyncs.ReadCount()
		used.fsyncCount, err = float64(count), errors.Join(err, readErr)
	}
	stopSampling()
	sampler.Wait()
	used.peakBytes = max(peakBytes, measureDiskBytes(t.systemDirectory)) - initialBytes
	return used, err
}

// measureDiskBytes returns the allocated bytes of the files below directory, without those that vanish meanwhile.
func measureDiskBytes(directory string) (totalBytes int64) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		var status syscall.Stat_t
		if syscall.Lstat(path, &status) == nil {
			totalBytes += status.Blocks * 512
		}
		return nil
	})
	return totalBytes
}
