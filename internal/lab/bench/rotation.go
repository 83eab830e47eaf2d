package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/scenario"
)

// playRotations performs one rotation or, with a handover load, a series.
func (p *player) playRotations(ctx context.Context, event scenario.Event) error {
	for at := event.At; at < p.scenario.GetEnd(event.Until) && p.sleepUntil(ctx, at); {
		handover, err := p.rotateEpoch(ctx, event)
		if err != nil {
			return fmt.Errorf("%s at %s: %w", event.Action, at, err)
		}
		p.mutex.Lock()
		p.run.Handovers = append(p.run.Handovers, handover)
		p.mutex.Unlock()
		if event.HandoverLoad == 0 {
			break
		}
		period := max(time.Duration(float64(handover.LineRateTime)/event.HandoverLoad), time.Second)
		at = max(handover.Start+period, handover.End)
	}
	return nil
}

// rotateEpoch starts an epoch and follows its handover.
func (p *player) rotateEpoch(ctx context.Context, event scenario.Event) (measure.Handover, error) {
	admin, cluster := p.testbed.Cluster.Admin, p.scenario.Cluster
	handover := measure.Handover{Start: p.getElapsed(), End: measure.Infinite, HealthyEnd: measure.Infinite}
	before, err := admin.GetStatus(ctx)
	if err != nil {
		return handover, err
	}
	handover.MovedBytes = event.Share * float64(sumStoredBytes(before))
	if cluster.LinkMbit > 0 {
		// A replacement receives all that a node stores; in a reshuffle every node receives a share.
		receivedBytes := float64(sumStoredBytes(before)) / float64(cluster.Nodes)
		if event.Action == scenario.Reshuffle {
			receivedBytes *= event.Share
		}
		handover.LineRateTime = time.Duration(receivedBytes / cluster.GetLinkRate() * float64(time.Second))
	}
	rotation, err := admin.Rotate(ctx, control.RotateRequest{
		Mode: planner.Mode(event.Action), Fraction: event.Share, Notice: event.Notice,
	})
	if err != nil {
		return handover, err
	}
	handover.Epoch = rotation.Epoch
	if event.HandoverLoad == 0 {
		p.recordEvent("%s %g%%", event.Action, 100*event.Share)
	}
	p.pollStatus(ctx, func(status control.Status) bool {
		if status.Epoch < handover.Epoch || status.HasRemainder {
			return false
		}
		// HandoverComplete would also wait for every write that a slow node has just missed.
		isComplete := status.AwaitedSlotCount == 0
		if isComplete {
			handover.End = p.getElapsed()
		}
		if isComplete || !slices.ContainsFunc(status.Nodes, p.isHealthyAndCatchingUp) {
			handover.HealthyEnd = min(handover.HealthyEnd, p.getElapsed(), handover.End)
		}
		return isComplete
	})
	return handover, nil
}

func (p *player) isHealthyAndCatchingUp(node control.NodeStatus) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return node.State == control.NodeCatchingUp && p.faultCounts[string(node.ID)] == 0
}
