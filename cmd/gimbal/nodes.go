package main

import (
	"context"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
)

type nodesCommand struct {
	Activate    activateCommand    `cmd:"" help:"Give nodes their share of slots, and end their drain, quarantine or loss."`
	Weigh       weighCommand       `cmd:"" help:"Set the relative share of slots of nodes."`
	Drain       drainCommand       `cmd:"" help:"Move all slots off nodes, and keep them out of rotations."`
	Remove      removeCommand      `cmd:"" help:"Drain nodes, then unregister them."`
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
	return reportEpoch(ctx, client, result.Epoch, shouldWait)
}
