package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster/inventory"
	"github.com/vanterra/gimbal/internal/control"
)

type listCommand struct {
	operatorFlags

	Owner  string `help:"Consider only this owner's references."`
	By     string `enum:"blob,reference,owner" default:"blob" help:"Print a line per blob, reference or owner."`
	IsJSON bool   `name:"json" help:"Print one JSON object per line."`
}

func (c *listCommand) Help() string {
	return "Prints the ID, size in bytes and latest expiry of every stored blob, in ID order. With --by reference it adds " +
		"the visibility, the owner and the name. With --by owner it prints each owner's count of references, count of " +
		"blobs and bytes; a shared blob counts for each. It needs a route to the nodes."
}

func (c *listCommand) Run(ctx context.Context, g *globals) error {
	self, err := c.loadIdentity(g)
	if err != nil {
		return err
	}
	client := control.NewClient(self, c.ControllerAddresses)
	current, err := client.GetCommittee(ctx)
	if err != nil {
		return err
	}
	endpoint := newNodeEndpoint(self, current)
	defer endpoint.Close()
	output := bufio.NewWriter(os.Stdout)
	usages, getTime := inventory.UsageTable{}, inventory.SampleNodeClock(ctx, endpoint, current)
	isCounted := func(record blob.Record) bool {
		return record.IsLive(getTime()) && (c.Owner == "" || record.Reference.Owner == c.Owner)
	}
	err = inventory.VisitBlobs(ctx, endpoint, current, client.GetCommittee, isCounted, func(records []blob.Record) error {
		switch c.By {
		case "owner":
			usages.AddBlob(records)
			return nil
		case "blob":
			records = []blob.Record{slices.MaxFunc(records, func(a, b blob.Record) int { return cmp.Compare(a.ExpiresAt, b.ExpiresAt) })}
		}
		for _, record := range records {
			if err := c.printRecord(output, record); err != nil {
				return err
			}
		}
		return nil
	})
	if len(usages) > 0 && !c.IsJSON && err == nil {
		fmt.Fprintln(os.Stderr, "OWNER  REFERENCES  BLOBS  BYTES") // Standard output has only rows, as in the other listings.
	}
	for _, owner := range slices.Sorted(maps.Keys(usages)) {
		if err == nil {
			err = c.printUsage(output, usages[owner])
		}
	}
	return errors.Join(err, output.Flush())
}

func (c *listCommand) printRecord(output *bufio.Writer, record blob.Record) error {
	expiresAt, expiryText := record.GetExpiryTime(), "never"
	reference, visibility := record.Reference, record.GetRank().GetKind().String()
	if c.IsJSON {
		fields := map[string]any{"blob_id": record.ID, "size": record.Size, "expires_at": expiresAt}
		if c.By == "reference" {
			fields["owner"], fields["reference"], fields["visibility"] = reference.Owner, reference.Name, visibility
		}
		return json.NewEncoder(output).Encode(fields)
	}
	if expiresAt != nil {
		expiryText = expiresAt.Format(time.RFC3339)
	}
	// output keeps its first error, and WriteByte returns it.
	fmt.Fprintf(output, "%s  %11d  %s", record.ID, record.Size, expiryText)
	if c.By == "reference" {
		fmt.Fprintf(output, "  %-7s  %q  %q", visibility, reference.Owner, reference.Name)
	}
	return output.WriteByte('\n')
}

func (c *listCommand) printUsage(output *bufio.Writer, usage inventory.Usage) error {
	if c.IsJSON {
		return json.NewEncoder(output).Encode(usage)
	}
	_, err := fmt.Fprintf(output, "%q  %d  %d  %d\n", usage.Owner, usage.ReferenceCount, usage.BlobCount, usage.Bytes)
	return err
}
