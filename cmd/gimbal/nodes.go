package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
)

type nodesCommand struct {
	Activate    activateCommand    `cmd:"" help:"Give nodes their share of slots, and end their drain, quarantine or loss."`
	Weigh       weighCommand       `cmd:"" help:"Set the relative share of slots of nodes."`
	Drain       drainCommand       `cmd:"" help:"Move all slots off nodes, and keep them out of rotations."`
	Remove      removeCommand      `cmd:"" help:"Drain nodes, then unregister and revoke them."`
	DeclareLost declareLostCommand `cmd:"" help:"State that the data of stopped nodes will never return, so that nothing waits for them."`
}

// nodeChangeFlags are embedded in the commands that change nodes through an early epoch.
type nodeChangeFlags struct {
	operatorFlags

	Nodes      []committee.NodeID `arg:"" name:"node" help:"IDs of the nodes."`
	ShouldWait bool               `name:"wait" help:"Return when the resulting handover is complete."`
}

type (
	activateCommand    struct{ nodeChangeFlags }
	drainCommand       struct{ nodeChangeFlags }
	removeCommand      struct{ nodeChangeFlags }
	declareLostCommand struct{ nodeChangeFlags }
	weighCommand       struct {
		nodeChangeFlags

		Weight int `required:"" help:"Relative share of slots."`
	}
)

func (c *activateCommand) Run(ctx context.Context, g *globals) error {
	return c.applyChange(ctx, g, control.Change{Activate: c.Nodes}, c.ShouldWait)
}

func (c *drainCommand) Run(ctx context.Context, g *globals) error {
	return c.applyChange(ctx, g, control.Change{Drain: c.Nodes}, c.ShouldWait)
}

func (c *removeCommand) Run(ctx context.Context, g *globals) error {
	return c.applyChange(ctx, g, control.Change{Remove: c.Nodes}, c.ShouldWait)
}

func (c *declareLostCommand) Run(ctx context.Context, g *globals) error {
	return c.applyChange(ctx, g, control.Change{DeclareLost: c.Nodes}, c.ShouldWait)
}

func (c *weighCommand) Run(ctx context.Context, g *globals) error {
	weights := map[committee.NodeID]int{}
	for _, node := range c.Nodes {
		weights[node] = c.Weight
	}
	return c.applyChange(ctx, g, control.Change{Weights: weights}, c.ShouldWait)
}

func (f operatorFlags) applyChange(ctx context.Context, g *globals, change control.Change, shouldWait bool) error {
	client, err := f.newClient(g)
	if err != nil {
		return err
	}
	result, err := client.ApplyChange(ctx, change)
	if err != nil {
		return err
	}
	if err := reportEpoch(ctx, client, result.Epoch, shouldWait); err != nil || !shouldWait || len(change.Remove) == 0 {
		return err
	}
	return finishRemoval(ctx, client, change.Remove)
}

// finishRemoval waits until nodes have released their data, and starts the epoch that unregisters them.
func finishRemoval(ctx context.Context, client *control.Client, nodes []committee.NodeID) error {
	isRemoved := func(node control.NodeStatus) bool { return slices.Contains(nodes, node.ID) }
	status, err := client.WaitForStatus(ctx, func(status control.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(node control.NodeStatus) bool { return isRemoved(node) && node.State == control.NodeDraining })
	})
	if err != nil || !slices.ContainsFunc(status.Nodes, isRemoved) {
		return err
	}
	result, err := client.ApplyChange(ctx, control.Change{})
	if err != nil {
		return err
	}
	if status, err = client.GetStatus(ctx); err != nil {
		return err
	}
	if index := slices.IndexFunc(status.Nodes, isRemoved); index >= 0 {
		return fmt.Errorf("node %s is still needed in epoch %d; the first epoch that no longer needs it will unregister it", status.Nodes[index].ID, result.Epoch)
	}
	fmt.Printf("epoch %d: unregistered\n", result.Epoch)
	return nil
}
