package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/inventory"
	"github.com/vanterra/gimbal/internal/rpc"
)

type listCommand struct {
	operatorFlags

	IsJSON bool `name:"json" help:"Print one JSON object per line."`
}

func (c *listCommand) Help() string {
	return "Prints the ID, size in bytes and expiry of every stored blob, in ID order. It needs a route to the nodes."
}

func (c *listCommand) Run(ctx context.Context, g *globals) error {
	self, err := c.loadIdentity(g)
	if err != nil {
		return err
	}
	current, err := control.NewClient(self, c.ControllerAddresses).GetCommittee(ctx)
	if err != nil {
		return err
	}
	self.SetRevocationSource(current.GetRevocationEpoch)
	endpoint := rpc.NewEndpoint(rpc.Config{Network: rpc.NewTLSNetwork(self)})
	defer endpoint.Close()
	output := bufio.NewWriter(os.Stdout)
	err = inventory.VisitRecords(ctx, endpoint, current, func(record blob.Record) error {
		if !record.IsLive(time.Now()) {
			return nil
		}
		return c.printRecord(output, record)
	})
	return errors.Join(err, output.Flush())
}

func (c *listCommand) printRecord(output *bufio.Writer, record blob.Record) error {
	expiresAt, expiryText := record.GetExpiryTime(), "never"
	if expiresAt != nil {
		expiryText = expiresAt.Format(time.RFC3339)
	}
	if c.IsJSON {
		return json.NewEncoder(output).Encode(map[string]any{"blob_id": record.ID, "size": record.Size, "expires_at": expiresAt})
	}
	_, err := fmt.Fprintf(output, "%s  %11d  %s\n", record.ID, record.Size, expiryText)
	return err
}
