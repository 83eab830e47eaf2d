package density

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/disk"
)

const (
	votingMetric   = "gimbal_reconcile_voting_slots"
	releasedMetric = `gimbal_reconcile_deleted_pairs_total{reason="released"}`
	copiedMetric   = "gimbal_reconcile_restored_bytes_total"

	diskMeasurementTime = 2 * time.Second
)

// measureReplacement hands all slots of one node to the standby node. After the first time, the source is the
// previous receiver.
func (r *run) measureReplacement(ctx context.Context) error {
	source, receiver := r.nodes[0], r.nodes[r.NodeCount]
	r.nodes[0], r.nodes[r.NodeCount], r.replacedCount = receiver, source, r.replacedCount+1
	var observers, profiles sync.WaitGroup
	defer observers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer profiles.Wait()
	// MeasureRates refuses a directory in memory.
	if rates, err := disk.MeasureRates(source.GetInfo().DataDirectory, diskMeasurementTime); err == nil {
		r.printResult("disk_read_gb_per_second", rates.SequentialRead/1e9)
		if err := r.evictSegments(ctx, &observers, source); err != nil {
			return err
		}
	}
	if rates, err := disk.MeasureRates(receiver.GetInfo().DataDirectory, diskMeasurementTime); err == nil {
		r.printResult("disk_write_gb_per_second", rates.SequentialWrite/1e9)
	}
	var isCopied atomic.Bool
	if r.ReplacementReadRate > 0 {
		r.printResult("replace_control_p99_ms", r.measureControl(ctx, r.ReplacementReadRate))
		observers.Go(func() {
			r.printResult("replace_read_p99_ms", r.measureReads(ctx, r.ReplacementReadRate, isCopied.Load))
		})
	}
	if r.ProfileDirectory != "" {
		r.startProfiles(ctx, &profiles, source)
		r.startProfiles(ctx, &profiles, receiver)
	}
	return r.replaceNode(ctx, source, receiver, &isCopied)
}

// evictSegments removes the segments of node from the page cache. With reads, it repeats that until ctx ends.
func (r *run) evictSegments(ctx context.Context, observers *sync.WaitGroup, node *cluster.Process) error {
	directory, random := filepath.Join(node.GetInfo().DataDirectory, "store", "segments"), rand.New(rand.NewPCG(0, 0))
	if _, err := disk.TrimCache(directory, 0, random); err != nil || r.ReplacementReadRate == 0 {
		return err
	}
	observers.Go(func() {
		if err := disk.LimitCache(ctx, directory, 0, random); err != nil {
			r.Logger.Warn("cannot limit the page cache", "error", err)
		}
	})
	return nil
}

func (r *run) startProfiles(ctx context.Context, profiles *sync.WaitGroup, node *cluster.Process) {
	profiles.Go(func() { r.saveProfile(ctx, node, fmt.Sprintf("profile?seconds=%.0f", 4*r.Window.Seconds()), "cpu") })
	profiles.Go(func() {
		wait.Sleep(ctx, r.Window)
		r.saveProfile(ctx, node, "heap", "heap")
	})
}

// replaceNode sets isCopied once the receiver has every pair, and returns once the source has released them.
func (r *run) replaceNode(ctx context.Context, source, receiver *cluster.Process, isCopied *atomic.Bool) error {
	slotCount, releasedCount := readMetric(ctx, votingMetric, source), readMetric(ctx, releasedMetric, source)
	before, copiedBytes := readUsage(source, receiver), readMetric(ctx, copiedMetric, receiver)
	sourceSeconds, startTime := readUsage(source).cpuSeconds, time.Now()
	result, err := r.cluster.Admin.ApplyChange(ctx, control.Change{
		IsForced: true, // Both nodes may be on one disk, whose free space each reports as its own.
		Drain:    []committee.NodeID{committee.NodeID(source.Peer.ID)},
		Activate: []committee.NodeID{committee.NodeID(receiver.Peer.ID)},
	})
	if err != nil {
		return err
	}
	err = waitUntil(ctx, func() bool { return readMetric(ctx, votingMetric, receiver) > 0 })
	r.printResult("replace_first_accepted_seconds", time.Since(startTime).Seconds())
	err = errors.Join(err, waitUntil(ctx, func() bool { return readMetric(ctx, votingMetric, receiver) == slotCount }))
	r.printResult("replace_accepted_seconds", time.Since(startTime).Seconds())
	isFinished := func(status control.Status) bool { return status.IsRotationFinished(result.Epoch) }
	err = errors.Join(err, r.waitForStatus(ctx, isFinished))
	isCopied.Store(true)
	seconds, cpuSeconds := time.Since(startTime).Seconds(), readUsage(source, receiver).cpuSeconds-before.cpuSeconds
	sourceSeconds = readUsage(source).cpuSeconds - sourceSeconds
	copiedBytes = readMetric(ctx, copiedMetric, receiver) - copiedBytes
	r.printResult("replace_complete_seconds", seconds)
	r.printResult("replace_gb", copiedBytes/1e9)
	r.printResult("replace_gb_per_second", copiedBytes/1e9/seconds)
	r.printResult("replace_cpu_seconds_per_gb", cpuSeconds/(copiedBytes/1e9))
	r.printResult("replace_source_cpu_seconds_per_gb", sourceSeconds/(copiedBytes/1e9))

	err = errors.Join(err, r.waitForStatus(ctx, func(status control.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(node control.NodeStatus) bool { return node.HeldSlotCount > 0 })
	}))
	after, pairCount := readUsage(source, receiver), readMetric(ctx, releasedMetric, source)-releasedCount
	r.printResult("replace_released_seconds", time.Since(startTime).Seconds())
	r.printResult("replace_pairs", pairCount)
	r.printResult("replace_cpu_us_per_pair", 1e6*cpuSeconds/pairCount)
	r.printResult("replace_and_release_cpu_us_per_pair", 1e6*(after.cpuSeconds-before.cpuSeconds)/pairCount)
	r.printResult("replace_written_per_copied_byte", (after.writtenBytes-before.writtenBytes)/copiedBytes)
	r.printResult("replace_source_peak_mib", readUsage(source).peakMiB)
	r.printResult("replace_receiver_peak_mib", readUsage(receiver).peakMiB)
	return err
}
