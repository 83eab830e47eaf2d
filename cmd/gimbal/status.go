package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/vanterra/gimbal/internal/control"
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
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		return encoder.Encode(status)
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
	fmt.Fprintf(table, "epoch\t%d, started %s\n", status.Epoch, humanize.Time(status.StartTime))
	fmt.Fprintf(table, "handover\t%s\n", describeHandover(status))
	if status.NextRotation != nil {
		fmt.Fprintf(table, "next rotation\t%s (%s)\n", humanize.Time(*status.NextRotation), status.NextRotation.Local().Format(time.DateTime))
	}
	for _, gateway := range status.Gateways {
		if gateway.IsDown {
			fmt.Fprintf(table, "warning\tgateway %s is down\n", gateway.ID)
		}
	}
	for _, warning := range status.Warnings {
		fmt.Fprintf(table, "warning\t%s\n", warning)
	}
	fmt.Fprintln(table, "\nNODE\tSTATE\tZONE\tWEIGHT\tSLOTS\tINCOMPLETE\tMISSING PAIRS\tLOST BLOBS\tSTORED\tFREE\tFLAGS")
	for _, node := range status.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%d\t%d\t%d\t%s\t%s\t%s\n",
			node.ID, node.State, node.Zone, node.Weight, node.SlotCount, node.IncompleteSlotCount, node.MissingPairs, node.LostBlobs,
			humanize.IBytes(uint64(node.StoredBytes)), humanize.IBytes(uint64(node.FreeBytes)), strings.Join(node.Flags, ","))
	}
	return table.Flush()
}

func describeHandover(status control.Status) string {
	text := "complete"
	if !status.HandoverComplete {
		text = fmt.Sprintf("%d of %d moved slots done; %d of all %d slots incomplete; deadline %s",
			status.MovedSlotCount-status.AwaitedSlotCount, status.MovedSlotCount,
			status.IncompleteSlotCount, status.SlotCount, humanize.Time(status.Deadline))
	}
	if status.HasRemainder {
		text += "; another epoch follows"
	}
	return text
}
