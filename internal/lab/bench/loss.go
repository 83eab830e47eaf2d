package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/scenario"
)

// playNodeLoss kills nodes, declares them lost, and follows the repair of their slots.
func (p *player) playNodeLoss(ctx context.Context, event scenario.Event) error {
	if !p.sleepUntil(ctx, event.At) {
		return nil
	}
	admin := p.testbed.Cluster.Admin
	before, err := admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	var change control.Change
	var nodeIDs []string
	var lostBytes int64
	for _, node := range selectLostNodes(before.Nodes, event, rand.New(rand.NewPCG(^p.Seed, math.MaxUint64))) {
		p.testbed.Cluster.GetProcess(string(node.ID)).Kill()
		change.DeclareLost, nodeIDs = append(change.DeclareLost, node.ID), append(nodeIDs, string(node.ID))
		lostBytes += node.StoredBytes
	}
	p.recordEvent("%s on %s, with %.0f MB", event.Action, describeNodes(nodeIDs), float64(lostBytes)/1e6)
	isLost := func(id committee.NodeID) bool { return slices.Contains(change.DeclareLost, id) }
	// The controller accepts the declaration only for nodes that it has seen stop.
	p.pollStatus(ctx, func(status control.Status) bool {
		return countNodes(status, func(node control.NodeStatus) bool {
			return isLost(node.ID) && node.State == control.NodeDown
		}) == len(nodeIDs)
	})
	declaration, err := admin.ApplyChange(ctx, change)
	if err != nil {
		return fmt.Errorf("declare %s lost: %w", describeNodes(nodeIDs), err)
	}
	p.recordEvent("they are declared lost")
	repair := &measure.Repair{Start: p.getElapsed(), End: measure.Infinite}
	ownerCount := p.scenario.Cluster.Nodes
	isRepaired := p.pollStatus(ctx, func(status control.Status) bool {
		ownerCount = countNodes(status, func(node control.NodeStatus) bool { return node.SlotCount > 0 && !isLost(node.ID) })
		isLostOwner := func(node control.NodeStatus) bool { return node.SlotCount > 0 && isLost(node.ID) }
		return status.IsRotationFinished(declaration.Epoch) && !slices.ContainsFunc(status.Nodes, isLostOwner)
	})
	if isRepaired {
		repair.End = p.getElapsed()
		p.recordEvent("their slots are complete again, on %d owners", ownerCount)
	}
	p.recordLostLinks(round{event.At, measure.Infinite}, float64(p.scenario.Cluster.Nodes-ownerCount))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.run.Repair = repair
	return nil
}

// selectLostNodes returns the event's share of the nodes that own slots, or all nodes in the zone of one of them.
func selectLostNodes(nodes []control.NodeStatus, event scenario.Event, random *rand.Rand) []control.NodeStatus {
	owners := slices.DeleteFunc(slices.Clone(nodes), func(node control.NodeStatus) bool { return node.SlotCount == 0 })
	random.Shuffle(len(owners), func(i, j int) { owners[i], owners[j] = owners[j], owners[i] })
	if event.Action == scenario.LoseZone {
		return slices.DeleteFunc(slices.Clone(nodes), func(node control.NodeStatus) bool { return node.Zone != owners[0].Zone })
	}
	return owners[:max(int(math.Round(event.Share*float64(len(owners)))), 1)]
}
