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
	if len(c.IDs) == 0 && !c.ShouldList {
		return errors.New("expected blob IDs or --list")
	}
	listing, err := c.changePolicy(ctx, g, control.PolicyChange{Block: c.IDs})
	if c.ShouldList {
		if err == nil && len(c.IDs) > 0 && len(listing.Blocked) == 0 { // The reply to a change omits a large list.
			listing, err = c.changePolicy(ctx, g, control.PolicyChange{})
		}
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
	if len(listing.StaleGateways) > 0 {
		fmt.Fprintf(os.Stderr,
			"gimbal: warning: these gateways keep an older policy until they reach a controller or the nodes: %s\n",
			strings.Join(listing.StaleGateways, ", "))
	}
	if listing.LacksReplicas {
		fmt.Fprintln(os.Stderr,
			"gimbal: warning: too few nodes store the policy; a gateway that starts without a controller may miss it")
	}
	return listing, err
}
