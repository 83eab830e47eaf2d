// Package monitor samples links and processes while a run is in progress.
package monitor

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/network"
)

// Target is a process to observe.
type Target struct {
	ID, Role string
	// GetProcessID may change when the process is restarted.
	GetProcessID func() int
	// Host is nil for a process in the router's namespace. MetricsURL may be empty.
	Host       *network.Host
	MetricsURL string
}

// Monitor records one run.
type Monitor struct {
	Network  *network.Network
	Targets  []Target
	Recorder *measure.Recorder
	Duration time.Duration
	// HasDisk turns on the counter measure.DeviceReadBytes.
	HasDisk bool
}

// Run samples at every second of the run, and returns the usage by role at its end.
func (m *Monitor) Run(ctx context.Context) (map[string]measure.Usage, error) {
	var scrapers sync.WaitGroup
	defer scrapers.Wait()
	m.startScrapers(ctx, &scrapers)
	samplers := []*processSampler{{target: Target{Role: measure.LabRole, GetProcessID: os.Getpid}}}
	for _, target := range m.Targets {
		samplers = append(samplers, &processSampler{target: target})
	}
	var previous network.Traffic
	var hostCounters map[measure.Counter]float64
	for elapsed := time.Duration(0); elapsed <= m.Duration; elapsed += time.Second {
		if !wait.SleepUntil(ctx, m.Recorder.StartTime.Add(elapsed)) {
			return nil, context.Cause(ctx)
		}
		traffic, err := m.Network.ReadTraffic()
		if err != nil {
			return nil, err
		}
		total := network.SumTraffic(traffic)
		m.Recorder.Record(m.Recorder.StartTime.Add(elapsed-time.Second), func(interval *measure.Interval) {
			interval.Counters[measure.UplinkBytes] += float64(total.UplinkBytes - previous.UplinkBytes)
			interval.Counters[measure.DownlinkBytes] += float64(total.DownlinkBytes - previous.DownlinkBytes)
		})
		previous = total
		cpuSeconds, deviceReadBytes := map[string]float64{}, 0.0
		for _, sampler := range samplers {
			before := sampler.cpuSeconds
			sampler.takeSample(elapsed == 0)
			cpuSeconds[sampler.target.Role] += sampler.cpuSeconds - before
			if m.HasDisk && sampler.target.Role == "node" {
				deviceReadBytes += sampler.takeDeviceReadBytes()
			}
		}
		previousHostCounters := hostCounters
		hostCounters = readHostCounters()
		m.Recorder.Record(m.Recorder.StartTime.Add(elapsed-time.Second), func(interval *measure.Interval) {
			for counter, seconds := range hostCounters {
				interval.Counters[counter] += seconds - previousHostCounters[counter]
			}
			interval.Counters[measure.DeviceReadBytes] += deviceReadBytes
			for role, seconds := range cpuSeconds {
				interval.Counters[measure.GetCPUCounter(role)] += seconds
				if role != measure.LabRole {
					interval.Counters[measure.ServerCPUSeconds] += seconds
				}
			}
		})
	}
	// On a saturated machine the last sample is late, and would add the CPU time of after the run.
	onTimeShare := float64(m.Duration) / float64(time.Since(m.Recorder.StartTime))
	usage := map[string]measure.Usage{}
	for _, sampler := range samplers {
		usage[sampler.target.Role] = usage[sampler.target.Role].Add(measure.Usage{
			ProcessCount: 1, CPUSeconds: onTimeShare * sampler.cpuSeconds, PeakBytes: sampler.peakBytes, TotalPeakBytes: sampler.peakBytes,
		})
	}
	return usage, nil
}

// processSampler accumulates the CPU time and peak memory of a target across restarts.
type processSampler struct {
	target          Target
	last            procfs.ProcStat
	cpuSeconds      float64
	peakBytes       int64
	deviceReadBytes float64
}

// takeDeviceReadBytes returns the bytes that the process has read from block devices since the previous call.
func (s *processSampler) takeDeviceReadBytes() float64 {
	process, err := procfs.NewProc(s.target.GetProcessID())
	if err != nil {
		return 0
	}
	counters, err := process.IO()
	if err != nil {
		return 0
	}
	previousBytes := s.deviceReadBytes
	s.deviceReadBytes = float64(counters.ReadBytes)
	return max(s.deviceReadBytes-previousBytes, 0)
}

func (s *processSampler) takeSample(isFirst bool) {
	process, err := procfs.NewProc(s.target.GetProcessID())
	if err != nil {
		return // The scenario killed it.
	}
	stat, err := process.Stat()
	if err != nil {
		return
	}
	switch {
	case stat.PID == s.last.PID:
		s.cpuSeconds += stat.CPUTime() - s.last.CPUTime()
	case !isFirst:
		s.cpuSeconds += stat.CPUTime()
	}
	s.last, s.peakBytes = stat, max(s.peakBytes, int64(stat.ResidentMemory()))
}

// WaitUntilIdle returns once the links carry next to nothing, or after timeout, so that the
// backlog of one phase does not fall into the next.
func WaitUntilIdle(ctx context.Context, links *network.Network, timeout time.Duration) error {
	const period, idleBytesPerLink = 300 * time.Millisecond, 10_000
	previousBytes := int64(-1 << 62)
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		traffic, err := links.ReadTraffic()
		if err != nil {
			return err
		}
		totalBytes := network.SumTraffic(traffic).UplinkBytes
		if totalBytes-previousBytes <= idleBytesPerLink*int64(len(traffic)) || !wait.Sleep(ctx, period) {
			break
		}
		previousBytes = totalBytes
	}
	return context.Cause(ctx)
}

// ReadCPUSeconds returns the CPU time of the targets since they started.
func ReadCPUSeconds(targets []Target) (seconds float64) {
	for _, target := range targets {
		sampler := processSampler{target: target}
		sampler.takeSample(false)
		seconds += sampler.cpuSeconds
	}
	return seconds
}
