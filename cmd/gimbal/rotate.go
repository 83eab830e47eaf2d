package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/control/rotation"
)

type rotateCommand struct {
	operatorFlags

	Mode       planner.Mode  `default:"replace" enum:"replace,reshuffle" help:"replace: hand over to standby nodes, waiting for those that still drain, or reshuffle if there are none. reshuffle: move slots among the serving nodes."`
	Fraction   float64       `default:"0.1" help:"Share of the slots to move, above 0 and at most 1 (default: ${default})."`
	Notice     time.Duration `default:"0s" help:"Announce the next owners this long before the epoch starts, so that they copy early."`
	ShouldWait bool          `name:"wait" help:"Return when the handover is complete."`
	IsDryRun   bool          `name:"dry-run" help:"Print what would move, and the disk use of each affected node. Change nothing."`
	IsJSON     bool          `name:"json" help:"Print the result of --dry-run as JSON."`
}

func (c *rotateCommand) Validate() error {
	switch {
	case c.IsJSON && !c.IsDryRun:
		return errors.New("--json requires --dry-run")
	case c.IsDryRun && c.ShouldWait:
		return errors.New("--wait cannot be combined with --dry-run")
	}
	return planner.Request{Mode: planner.ModeReplace, Fraction: c.Fraction}.Validate()
}

func (c *rotateCommand) Run(ctx context.Context, g *globals) error {
	client, err := c.newClient(g)
	if err != nil {
		return err
	}
	request := control.RotateRequest{Mode: c.Mode, Fraction: c.Fraction, Notice: c.Notice}
	if c.IsDryRun {
		preview, err := client.PreviewRotation(ctx, request)
		if err != nil {
			return err
		}
		if c.IsJSON {
			return printJSON(preview)
		}
		return printPreview(os.Stdout, preview)
	}
	result, err := client.Rotate(ctx, request)
	if err != nil {
		return err
	}
	printRotationWarning(result.Summary)
	if err := reportEpoch(ctx, client, result.Epoch, c.ShouldWait); err != nil || !c.ShouldWait {
		return err
	}
	// A later epoch of this rotation may have fallen short too.
	status, err := client.GetStatus(ctx)
	if last := status.LastRotation; last != nil && last.Epoch > result.Epoch {
		printRotationWarning(last)
	}
	return err
}

// printRotationWarning says how a rotation differs from its request, if it does. summary may be nil.
func printRotationWarning(summary *rotation.Summary) {
	if summary != nil && (summary.IsShort || len(summary.Reasons) > 0) {
		fmt.Fprintln(os.Stderr, "gimbal: warning:", describeRotation(*summary))
	}
}

func describeRotation(summary rotation.Summary) string {
	text := fmt.Sprintf("%s of %d slots", cmp.Or(string(summary.Mode), "rebalance"), summary.MovedSlotCount)
	if summary.IsShort {
		text += fmt.Sprintf(" instead of %d", summary.RequestedSlotCount)
	}
	if summary.HasRemainder {
		text += ", and more in later epochs"
	}
	if summary.IsShort && len(summary.Reasons) == 0 && summary.Mode == planner.ModeReplace {
		text += "; no other standby node fits"
	}
	return strings.Join(append([]string{text}, summary.Reasons...), "; ")
}

func printPreview(output io.Writer, preview rotation.Preview) error {
	fmt.Fprintf(output, "epoch %d would copy about %s: %s\n\n",
		preview.Epoch, humanize.IBytes(uint64(preview.MovedBytes)), describeRotation(preview.Summary))
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSLOTS\tGAINS\tLOSES\tDISK BEFORE\tPEAK\tAFTER")
	for _, node := range preview.Nodes {
		formatUse := func(usedBytes int64) string {
			percent := 100 * float64(usedBytes) / float64(max(node.CapacityBytes, 1))
			return fmt.Sprintf("%s (%.0f%%)", humanize.IBytes(uint64(usedBytes)), percent)
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\t%s\n",
			node.ID, node.SlotCountBefore, node.GainedSlotCount, node.LostSlotCount,
			formatUse(node.UsedBytesBefore), formatUse(node.UsedBytesPeak), formatUse(node.UsedBytesAfter))
	}
	return table.Flush()
}
