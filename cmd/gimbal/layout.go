package main

import (
	"context"
	"fmt"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership"
)

type layoutCommand struct {
	Set setLayoutCommand `cmd:"" help:"Set the storage layout. The nodes convert their data while they serve, and 'status' shows the progress."`
}

type setLayoutCommand struct {
	operatorFlags

	Layout membership.StorageLayout `arg:"" help:"full, or lean, which stores no secondary slivers of blobs above 4 MiB."`
	Force  bool                     `env:"-" help:"Convert to full even if disks lack the space."`
}

func (c *setLayoutCommand) Run(ctx context.Context, g *globals) error {
	client, err := c.newClient(g)
	if err != nil {
		return err
	}
	if err := client.ChangeLayout(ctx, control.LayoutChange{Layout: c.Layout, IgnoresRoom: c.Force}); err != nil {
		return err
	}
	status, err := client.GetStatus(ctx)
	if err == nil {
		fmt.Println("layout:", describeLayout(status.LayoutStatus))
	}
	return err
}

func describeLayout(status control.LayoutStatus) string {
	text := string(status.Layout.Normalize())
	if len(status.UnconvertedNodes) == 0 {
		return text
	}
	if status.UnconvertedPairCount > 0 {
		text += fmt.Sprintf("; %d of %d pairs converted", status.ConvertiblePairCount-status.UnconvertedPairCount, status.ConvertiblePairCount)
	}
	return text + "; waiting for " + health.FormatNames("node", status.UnconvertedNodes)
}
