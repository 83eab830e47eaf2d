package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
)

type blockCommand struct {
	operatorFlags

	IDs        []blob.ID `arg:"" optional:"" name:"id" help:"Blob IDs."`
	ShouldList bool      `name:"list" help:"Print all blocked IDs."`
}

type unblockCommand struct {
	operatorFlags

	IDs []blob.ID `arg:"" name:"id" help:"Blob IDs."`
}

func (c *blockCommand) Run(ctx context.Context, g *globals) error {
	if (len(c.IDs) > 0) == c.ShouldList {
		return errors.New("expected either blob IDs to block, or --list")
	}
	listing, err := c.changePolicy(ctx, g, control.PolicyChange{Block: c.IDs})
	if c.ShouldList {
		for _, id := range listing.Blocked {
			fmt.Println(id)
		}
	}
	return err
}

func (c *unblockCommand) Run(ctx context.Context, g *globals) error {
	_, err := c.changePolicy(ctx, g, control.PolicyChange{Unblock: c.IDs})
	return err
}

// changePolicy applies change, and warns of the gateways that do not enforce it yet.
func (f operatorFlags) changePolicy(
	ctx context.Context,
	g *globals,
	change control.PolicyChange,
) (control.PolicyListing, error) {
	client, err := f.newClient(g)
	if err != nil {
		return control.PolicyListing{}, err
	}
	listing, err := client.ChangePolicy(ctx, change)
	if err == nil && listing.IsUnenforced {
		return listing, fmt.Errorf("the change is stored, but over a third of a partition's shards lack it, and so do these gateways: %s; "+
			"if they run and reach those shards, they keep the older policy until the network recovers", strings.Join(listing.StaleGateways, ", "))
	}
	if len(listing.StaleGateways) > 0 {
		fmt.Fprintf(os.Stderr,
			"gimbal: warning: these gateways have not yet confirmed the policy: %s\n",
			strings.Join(listing.StaleGateways, ", "))
	}
	if listing.LacksReplicas {
		fmt.Fprintln(os.Stderr,
			"gimbal: warning: too few nodes store the policy; a gateway that starts without a controller may miss it")
	}
	return listing, err
}
