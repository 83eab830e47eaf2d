package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/health"
)

type nodesCommand struct {
	OKToStop    okToStopCommand    `cmd:"" name:"ok-to-stop" help:"Exit with 0 only if reads and writes would work without nodes."`
	Maintenance maintenanceCommand `cmd:"" help:"Keep nodes from gaining or losing slots, and from eviction, for a time."`
	Activate    activateCommand    `cmd:"" help:"Give nodes their share of slots, and end their drain, quarantine or loss."`
	Weigh       weighCommand       `cmd:"" help:"Set the relative share of slots of nodes."`
	Drain       drainCommand       `cmd:"" help:"Move all slots off nodes, and keep them out of rotations."`
	Remove      removeCommand      `cmd:"" help:"Drain nodes, then unregister and revoke them."`
	DeclareLost declareLostCommand `cmd:"" help:"State that the data of nodes that are stopped, or run on an empty or old disk, will never return."`
}

// changeFlags are embedded in the commands that start an early epoch.
type changeFlags struct {
	operatorFlags

	IsForced bool `name:"force" env:"-" help:"Proceed even if that stops reads or writes, fills a disk, or revokes an unlisted admin."`
}

// nodeChangeFlags are embedded in the commands that change nodes through an early epoch.
type nodeChangeFlags struct {
	changeFlags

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

type okToStopCommand struct {
	operatorFlags

	Nodes []committee.NodeID `arg:"" name:"node" help:"IDs of the nodes."`
}

type maintenanceCommand struct {
	operatorFlags

	Nodes    []committee.NodeID `arg:"" name:"node" help:"IDs of the nodes."`
	Duration time.Duration      `required:"" placeholder:"D" help:"How long the maintenance lasts from now; 0 ends it."`
}

func (c *okToStopCommand) Run(ctx context.Context, g *globals) error {
	client, err := c.newClient(g)
	if err != nil {
		return err
	}
	verdict, err := client.CheckStop(ctx, c.Nodes)
	if err != nil {
		return err
	}
	if verdict.Objection != "" {
		return errors.New(verdict.Objection)
	}
	fmt.Println("reads and writes would work without", health.FormatNames("node", c.Nodes))
	return nil
}

func (c *maintenanceCommand) Run(ctx context.Context, g *globals) error {
	client, err := c.newClient(g)
	if err != nil {
		return err
	}
	if err := client.SetMaintenance(ctx, control.Maintenance{Nodes: c.Nodes, Duration: c.Duration}); err != nil {
		return err
	}
	if c.Duration == 0 {
		fmt.Printf("%s: maintenance ended\n", health.FormatNames("node", c.Nodes))
	} else {
		fmt.Printf("%s: maintenance ends %s\n", health.FormatNames("node", c.Nodes), formatTime(time.Now().Add(c.Duration)))
	}
	return nil
}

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

func (f changeFlags) applyChange(ctx context.Context, g *globals, change control.Change, shouldWait bool) error {
	client, err := f.newClient(g)
	if err != nil {
		return err
	}
	change.IsForced = f.IsForced
	result, err := client.ApplyChange(ctx, change)
	if err != nil {
		return err
	}
	if err := reportEpoch(ctx, client, result.Epoch, shouldWait); err != nil || !shouldWait {
		return err
	}
	status, err := waitUntilDrained(ctx, client, slices.Concat(change.Drain, change.Remove))
	if err != nil {
		return err
	}
	return finishRemoval(ctx, client, status, change.Remove)
}

// waitUntilDrained waits until nodes have released their data. It fails if they still own slots.
func waitUntilDrained(ctx context.Context, client *control.Client, nodes []committee.NodeID) (control.Status, error) {
	status, err := client.WaitForStatus(ctx, func(status control.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(node control.NodeStatus) bool {
			return slices.Contains(nodes, node.ID) && node.State == control.NodeDraining
		})
	})
	for _, node := range status.Nodes {
		if err == nil && slices.Contains(nodes, node.ID) && node.SlotCount > 0 {
			err = fmt.Errorf("node %s still owns %d slots: %s", node.ID, node.SlotCount, strings.Join(status.Warnings, "; "))
		}
	}
	return status, err
}

// finishRemoval starts the epoch that unregisters the drained nodes, unless status shows that it has begun. If a node
// is still needed, it waits for a later epoch, and fails if that depends on the operator.
func finishRemoval(ctx context.Context, client *control.Client, status control.Status, nodes []committee.NodeID) error {
	isRemoved := func(node control.NodeStatus) bool { return slices.Contains(nodes, node.ID) }
	if !slices.ContainsFunc(status.Nodes, isRemoved) {
		return nil
	}
	if _, err := client.ApplyChange(ctx, control.Change{}); err != nil {
		return err
	}
	printedAt := time.Now()
	status, err := client.WaitForStatus(ctx, func(status control.Status) bool {
		pending, err := findPendingRemovals(status, nodes)
		if len(pending) > 0 && time.Since(printedAt) >= progressInterval {
			printedAt = time.Now()
			fmt.Fprintf(os.Stderr, "epoch %d: waiting for the owners of the former slots of %s\n", status.Epoch, health.FormatNames("node", pending))
		}
		return err != nil || len(pending) == 0
	})
	if err != nil {
		return err
	}
	if _, err := findPendingRemovals(status, nodes); err != nil {
		return err
	}
	fmt.Printf("epoch %d: unregistered\n", status.Epoch)
	return nil
}

// findPendingRemovals returns those of nodes that status still lists, or an error if a removal cannot end by itself.
func findPendingRemovals(status control.Status, nodes []committee.NodeID) (pending []committee.NodeID, _ error) {
	for _, node := range status.Nodes {
		switch {
		case !slices.Contains(nodes, node.ID):
		case !node.IsBeingRemoved():
			return nil, fmt.Errorf("the removal of node %s was cancelled", node.ID)
		case node.IsRemovalBlocked:
			return nil, fmt.Errorf("node %s is still needed in epoch %d: %s", node.ID, status.Epoch, strings.Join(status.Warnings, "; "))
		default:
			pending = append(pending, node.ID)
		}
	}
	return pending, nil
}
