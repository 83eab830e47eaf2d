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
	handover := measure.Handover{
		Start: p.getElapsed(), End: measure.Infinite, HealthyEnd: measure.Infinite, Members: map[string]measure.HandoverMember{},
	}
	before, err := admin.GetStatus(ctx)
	if err != nil {
		return handover, err
	}
	standbyIDs := listNodeIDs(before, control.NodeStandby)
	isNewOwner := func(node control.NodeStatus) bool {
		return node.SlotCount > 0 && slices.Contains(standbyIDs, string(node.ID))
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
		handover.MovedSlotCount = max(handover.MovedSlotCount, status.MovedSlotCount)
		handover.NewOwnerCount = max(handover.NewOwnerCount, countNodes(status, isNewOwner))
		for _, node := range status.Nodes {
			recordMemberEnd(&handover, node, isNewOwner(node), p.getElapsed())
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

func recordMemberEnd(handover *measure.Handover, node control.NodeStatus, isNewOwner bool, elapsed time.Duration) {
	member, isKnown := handover.Members[string(node.ID)]
	if node.AwaitedSlotCount > 0 {
		member.End, member.IsReceiver = measure.Infinite, member.IsReceiver || isNewOwner || node.MissingPairs > 0
	} else if !isKnown || member.End == measure.Infinite {
		member.End = elapsed
	}
	handover.Members[string(node.ID)] = member
}

func (p *player) isHealthyAndCatchingUp(node control.NodeStatus) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return node.State == control.NodeCatchingUp && p.faultCounts[string(node.ID)] == 0
}

func countNodes(status control.Status, matches func(control.NodeStatus) bool) (count int) {
	for _, node := range status.Nodes {
		if matches(node) {
			count++
		}
	}
	return count
}

// ageCorpus performs the rotations of scenario.Aging with the links uncapped.
func (b *bench) ageCorpus(ctx context.Context) error {
	if err := b.testbed.SetRates(0, 0); err != nil {
		return err
	}
	for index := range b.scenario.Aging.Rotations {
		b.Logger.Info("aging the corpus", "rotation", index+1)
		if err := b.replaceNodes(ctx, b.scenario.Aging.Share); err != nil {
			return fmt.Errorf("aging rotation %d: %w", index+1, err)
		}
	}
	return nil
}

// replaceNodes returns once the replaced nodes can be the next rotation's standby nodes.
func (b *bench) replaceNodes(ctx context.Context, share float64) error {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	admin := b.testbed.Cluster.Admin
	rotation, err := admin.Rotate(ctx, control.RotateRequest{Mode: planner.Mode(scenario.Replace), Fraction: share})
	if err != nil {
		return err
	}
	_, err = admin.WaitForStatus(ctx, func(status control.Status) bool {
		return status.IsRotationFinished(rotation.Epoch) && len(listNodeIDs(status, control.NodeDraining)) == 0
	})
	return err
}
