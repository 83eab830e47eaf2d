package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
)

// progressInterval is the time between two progress lines of --wait.
const progressInterval = 2 * time.Second

type rotateCommand struct {
	operatorFlags

	Mode       committee.Mode `default:"replace" enum:"replace,reshuffle" help:"replace: hand over to standby nodes, or reshuffle if there are none. reshuffle: move slots among the serving nodes."`
	Fraction   float64        `default:"0.1" help:"Share of the nodes or slots to move, above 0 and at most 1 (default: ${default})."`
	Notice     time.Duration  `default:"0s" help:"Announce the next owners this long before the epoch starts, so that they copy early."`
	ShouldWait bool           `name:"wait" help:"Return when the handover is complete."`
}

func (c *rotateCommand) Validate() error {
	return committee.Request{Mode: committee.ModeReplace, Fraction: c.Fraction}.Validate()
}

func (c *rotateCommand) Run(ctx context.Context, g *globals) error {
	client, err := c.newClient(g)
	if err != nil {
		return err
	}
	result, err := client.Rotate(ctx, control.RotateRequest{Mode: c.Mode, Fraction: c.Fraction, Notice: c.Notice})
	if err != nil {
		return err
	}
	return reportEpoch(ctx, client, result.Epoch, c.ShouldWait)
}

// reportEpoch prints that epoch has started and, if shouldWait, follows its handover to the end.
func reportEpoch(ctx context.Context, client *control.Client, epoch uint64, shouldWait bool) error {
	fmt.Printf("epoch %d started\n", epoch)
	if !shouldWait {
		return nil
	}
	printedAt := time.Now()
	status, err := client.WaitForStatus(ctx, func(status control.Status) bool {
		if time.Since(printedAt) >= progressInterval {
			printedAt = time.Now()
			fmt.Fprintf(os.Stderr, "epoch %d: %s\n", status.Epoch, describeHandover(status))
		}
		return status.IsRotationFinished(epoch)
	})
	if err != nil {
		return err
	}
	if status.HandoverComplete {
		fmt.Printf("epoch %d: handover complete\n", status.Epoch)
	} else {
		fmt.Printf("epoch %d: all moved slots are complete; %d other slots belong to nodes that are down\n", status.Epoch, status.IncompleteSlotCount)
	}
	return nil
}
