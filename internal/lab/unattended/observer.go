package unattended

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
)

const (
	samplePeriod = 200 * time.Millisecond
	// maxIdleIntervalCount is how long the run waits for a scheduled rotation.
	maxIdleIntervalCount = 10

	loggedDiskUsage = 0.9

	// The limits of a run. A rotation is large if it moves largeShare of the slots.
	maxDiskUsage  = 0.95
	largeShare    = 0.05
	minLargeShare = 0.75
	// TargetCopyRatio is the target for Result.GetCopyRatio. Missing it does not fail the run.
	TargetCopyRatio = 1.2
)

// Result holds the measurements of a run.
type Result struct {
	RotationCount int `json:"rotation_count"`
	// LargeCount counts the rotations that moved 5% of the slots or more. UnexplainedCount counts the others for
	// which the status gave no reason.
	LargeCount       int `json:"large_count"`
	UnexplainedCount int `json:"unexplained_count"`
	// OtherEpochCount counts evictions, reversals and the filling of vacancies.
	OtherEpochCount int           `json:"other_epoch_count"`
	MaxMovedShare   float64       `json:"max_moved_share"`
	Reads           RequestCounts `json:"reads"`
	Uploads         RequestCounts `json:"uploads"`
	// MeanDiskUsage covers the nodes that own slots, in the samples without a running handover.
	MeanDiskUsage float64        `json:"mean_disk_usage"`
	MaxDiskUsage  float64        `json:"max_disk_usage"`
	CopiedBytes   int64          `json:"copied_bytes"`
	MovedBytes    int64          `json:"moved_bytes"`
	FaultCounts   map[string]int `json:"fault_counts"`
	// Deletions and Trends are those of a soak.
	Deletions RequestCounts `json:"deletions,omitzero"`
	Trends    []Trend       `json:"trends,omitempty"`
}

// GetCopyRatio divides the bytes that nodes copied or rebuilt by those whose slots changed owner.
func (r *Result) GetCopyRatio() float64 {
	return float64(r.CopiedBytes) / float64(max(r.MovedBytes, 1))
}

func (r *Result) checkLimits() (err error) {
	check := func(isMet bool, format string, arguments ...any) {
		if !isMet {
			err = errors.Join(err, fmt.Errorf(format, arguments...))
		}
	}
	check(r.Reads.Failed+r.Uploads.Failed == 0, "%d reads and %d uploads failed", r.Reads.Failed, r.Uploads.Failed)
	check(r.MaxDiskUsage <= maxDiskUsage, "a disk was %.1f%% full, limit is %.0f%%", 100*r.MaxDiskUsage, 100*maxDiskUsage)
	check(float64(r.LargeCount) >= minLargeShare*float64(r.RotationCount),
		"%d of %d rotations were large, expected %.0f%%", r.LargeCount, r.RotationCount, 100*minLargeShare)
	check(r.UnexplainedCount == 0, "the status did not explain %d small rotations", r.UnexplainedCount)
	check(r.Deletions.Failed == 0, "%d deletions failed", r.Deletions.Failed)
	return errors.Join(err, checkTrends(r.Trends))
}

// observer takes the measurements. It counts moves in the signed committees, and disk use in the kernel.
type observer struct {
	*run
	result           Result
	committee        *committee.Committee
	copiedBytes      map[committee.NodeID]int64
	lastRotation     time.Time
	usageSampleCount int
	sampler          soakSampler
}

func newObserver(ctx context.Context, r *run) (*observer, error) {
	o := &observer{run: r, copiedBytes: map[committee.NodeID]int64{}, lastRotation: time.Now(), sampler: soakSampler{run: r}}
	status, err := r.lab.Cluster.Admin.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	o.addCopiedBytes(status)
	o.result.CopiedBytes = 0
	o.committee, err = r.lab.Cluster.Admin.GetCommittee(ctx)
	return o, err
}

// observeRotations returns once the last rotation has had its interval.
func (o *observer) observeRotations(ctx context.Context) error {
	for wait.Sleep(ctx, samplePeriod) {
		status, err := o.lab.Cluster.Admin.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, node := range status.Nodes {
			usage := o.disks[node.ID].getUsage()
			if usage > max(o.result.MaxDiskUsage, loggedDiskUsage) {
				o.Logger.Warn("a disk is nearly full", "usage", usage, "node", fmt.Sprintf("%+v", node))
			}
			o.result.MaxDiskUsage = max(o.result.MaxDiskUsage, usage)
		}
		o.addCopiedBytes(status)
		if status.AwaitedSlotCount == 0 {
			o.usageSampleCount++
			o.result.MeanDiskUsage += (o.getMeanUsage(status) - o.result.MeanDiskUsage) / float64(o.usageSampleCount)
		}
		elapsed := time.Since(o.lastRotation)
		o.sampler.observeStatus(status, elapsed)
		switch {
		case o.result.RotationCount == o.RotationCount && elapsed > o.Interval:
			o.endRotation(ctx)
			return nil
		case elapsed > maxIdleIntervalCount*o.Interval:
			return fmt.Errorf("no rotation has started for %s: %v", elapsed, status.Warnings)
		case status.Epoch > o.committee.Epoch:
			if err := o.recordEpoch(ctx, status); err != nil {
				return err
			}
		}
	}
	return nil
}

// endRotation takes the samples of a soak, unless no rotation has begun.
func (o *observer) endRotation(ctx context.Context) {
	if o.Soak != nil && o.result.RotationCount > 0 {
		o.sampler.recordSamples(ctx, time.Since(o.lastRotation))
	}
	o.sampler.handoverTime = 0
}

func (o *observer) addCopiedBytes(status control.Status) {
	for _, node := range status.Nodes {
		// A node's counter restarts when it reopens its store.
		if previous := o.copiedBytes[node.ID]; node.CopiedBytes >= previous {
			o.result.CopiedBytes += node.CopiedBytes - previous
		} else {
			o.result.CopiedBytes += node.CopiedBytes
		}
		o.copiedBytes[node.ID] = node.CopiedBytes
	}
}

// recordEpoch adds the epochs up to that of status. Two epochs within one sample period count as one.
func (o *observer) recordEpoch(ctx context.Context, status control.Status) error {
	admin := o.lab.Cluster.Admin
	next, err := admin.GetCommittee(ctx)
	if err != nil || next.Epoch != status.Epoch {
		return err
	}
	previous, movedCount := o.committee, 0
	for partition, slotBytes := range o.load.getSlotBytes() {
		for shard := range next.Params.ShardCount {
			if next.GetSlot(partition, shard).Owner != previous.GetSlot(partition, shard).Owner {
				movedCount++
				o.result.MovedBytes += slotBytes
			}
		}
	}
	o.committee = next
	share, rotation := float64(movedCount)/float64(status.SlotCount), status.LastRotation
	if rotation == nil || rotation.Epoch <= previous.Epoch {
		o.result.OtherEpochCount++
		o.Logger.Info("an early epoch", "epoch", next.Epoch, "moved_slot_count", movedCount)
		return nil
	}
	o.endRotation(ctx)
	o.lastRotation, o.result.MaxMovedShare = time.Now(), max(o.result.MaxMovedShare, share)
	o.result.RotationCount++
	isExplanation := func(warning string) bool {
		return strings.Contains(warning, fmt.Sprintf("epoch %d moved", rotation.Epoch))
	}
	if share >= largeShare {
		o.result.LargeCount++
	} else if !slices.ContainsFunc(status.Warnings, isExplanation) {
		o.result.UnexplainedCount++
	}
	o.Logger.Info("a rotation", "number", o.result.RotationCount, "epoch", next.Epoch, "mode", rotation.Mode,
		"moved_slot_count", movedCount, "mean_usage", fmt.Sprintf("%.2f", o.result.MeanDiskUsage),
		"max_usage", fmt.Sprintf("%.2f", o.result.MaxDiskUsage), "reasons", rotation.Reasons)
	if o.result.RotationCount < o.RotationCount {
		return nil
	}
	return admin.ChangeSchedule(ctx, control.ScheduleChange{IsPaused: true})
}
