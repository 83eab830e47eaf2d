package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/health"
)

type statusCommand struct {
	operatorFlags

	IsJSON bool `name:"json" help:"Print JSON."`
}

func (c *statusCommand) Run(ctx context.Context, g *globals) error {
	status, err := c.getStatus(ctx, g)
	if err != nil {
		return err
	}
	if c.IsJSON {
		return printJSON(status)
	}
	return printStatus(os.Stdout, status)
}

func (f operatorFlags) getStatus(ctx context.Context, g *globals) (control.Status, error) {
	client, err := f.newClient(g)
	if err != nil {
		return control.Status{}, err
	}
	return client.GetStatus(ctx)
}

func printStatus(output io.Writer, status control.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "health\t%s\n", status.Health)
	fmt.Fprintf(table, "may still fail\t%s, or any %s\n",
		english.Plural(status.SpareShardCount, "shard", ""), english.Plural(status.ToleratedNodeFailures, "node", ""))
	fmt.Fprintf(table, "epoch\t%d, started %s\n", status.Epoch, formatRelativeTime(status.StartTime))
	fmt.Fprintf(table, "format\t%d\n", max(status.Format, 1))
	fmt.Fprintf(table, "layout\t%s\n", describeLayout(status.LayoutStatus))
	fmt.Fprintf(table, "tombstones\t%s\n", describeFloor(status.FloorStatus))
	fmt.Fprintf(table, "handover\t%s\n", describeHandover(status))
	fmt.Fprintf(table, "next rotation\t%s\n", describeSchedule(status.RotationStatus))
	if last := status.LastRotation; last != nil {
		fmt.Fprintf(table, "last rotation\tepoch %d: %s\n", last.Epoch, describeRotation(*last))
	}
	for _, warning := range slices.Concat(status.Warnings, describeFillingDisks(status.Nodes)) {
		fmt.Fprintf(table, "warning\t%s\n", warning)
	}
	fmt.Fprintln(table, "\nPROCESS\tID\tSTATE\tVERSION")
	for _, controller := range status.Controllers {
		fmt.Fprintf(table, "controller\t%s\t%s\t%s\n",
			controller.ID, controller.State, formatVersion(controller.Version))
	}
	for _, gateway := range status.Gateways {
		fmt.Fprintf(table, "gateway\t%s\t%s\t%s\n",
			gateway.ID, selectText(gateway.IsDown, "down", "up"), formatVersion(gateway.Version))
	}
	for _, edge := range status.Edges {
		fmt.Fprintf(table, "edge\t%s\t%s\t%s\n",
			edge.ID, selectText(edge.IsDown, "down", selectText(edge.IsReady, "up", "not ready")), formatVersion(edge.Version))
	}
	fmt.Fprintln(table,
		"\nNODE\tSTATE\tZONE\tWEIGHT\tSLOTS\tINCOMPLETE\tMISSING PAIRS\tLOST BLOBS\tDISK USED\tFREE\tVERSION\tFLAGS")
	for _, node := range status.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s\n",
			node.ID, node.State, node.Zone, node.Weight, node.SlotCount, node.IncompleteSlotCount, node.MissingPairs,
			node.LostBlobs, humanize.IBytes(uint64(node.StoredBytes)), humanize.IBytes(uint64(node.FreeBytes)),
			formatVersion(node.Version), strings.Join(node.Flags, ","))
	}
	return table.Flush()
}

func describeFloor(status control.FloorStatus) string {
	if status.NextEraTime.IsZero() {
		return "kept until format 3 is active"
	}
	text := fmt.Sprintf("kept for eras %d to %d; next era %s", status.FloorEra, status.Era, formatRelativeTime(status.NextEraTime))
	if len(status.EraAwaitedNodes) > 0 {
		text += ", waiting for the index sync of " + health.FormatNames("node", status.EraAwaitedNodes)
	}
	return text
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

func formatTime(value time.Time) string {
	return fmt.Sprintf("%s (%s)", formatRelativeTime(value), value.Local().Format(time.DateTime))
}

// formatRelativeTime rounds to seconds, whereas humanize.Time would truncate 1h59m59s to "1 hour".
func formatRelativeTime(value time.Time) string {
	remaining := time.Until(value).Round(time.Second)
	return remaining.Abs().String() + selectText(remaining > 0, " from now", " ago")
}

// formatVersion escapes control characters, because version is the process's own text.
func formatVersion(version string) string {
	return strings.Trim(strconv.Quote(cmp.Or(version, "unknown")), `"`)
}

func selectText(condition bool, ifTrue, ifFalse string) string {
	if condition {
		return ifTrue
	}
	return ifFalse
}

// fillingDiskUsage is the threshold of the alert GimbalDiskFilling.
const fillingDiskUsage = 0.85

func describeFillingDisks(nodes []control.NodeStatus) (warnings []string) {
	var names []committee.NodeID
	for _, node := range nodes {
		if node.GetDiskUsage() > fillingDiskUsage {
			names = append(names, node.ID)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%s: the disk is over %.0f%% full", health.FormatNames("node", names), 100*fillingDiskUsage)}
}

func describeHandover(status control.Status) string {
	text := "complete"
	if status.UncheckedSlotCount > 0 && status.UncheckedSlotCount == status.IncompleteSlotCount {
		text = fmt.Sprintf("the nodes have yet to check %d of all %d slots in this epoch", status.UncheckedSlotCount, status.SlotCount)
	} else if !status.HandoverComplete {
		text = fmt.Sprintf("%d of %d moved slots done; %d of all %d slots incomplete; deadline %s",
			status.MovedSlotCount-status.AwaitedSlotCount, status.MovedSlotCount,
			status.IncompleteSlotCount-status.UncheckedSlotCount, status.SlotCount, formatRelativeTime(status.Deadline))
	}
	if status.HasRemainder {
		text += "; another epoch follows"
	}
	return text
}
