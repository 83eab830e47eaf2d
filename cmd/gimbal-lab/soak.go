package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/unattended"
)

const (
	soakDiskBytes         = 256 << 20
	maxDeletionsPerSecond = 1000
)

type soakCommand struct {
	Seed               uint64        `default:"1" help:"Chooses disk sizes and blobs."`
	RotationCount      int           `name:"rotations" default:"200" help:"Number of scheduled rotations."`
	NodeCount          int           `name:"nodes" default:"20" help:"Number of serving nodes. A fifth as many are on standby."`
	Interval           time.Duration `name:"epoch" default:"18s" help:"The controller's time between rotations."`
	DeletionsPerSecond int           `name:"deletions" default:"20" help:"Blobs that are uploaded and deleted per second."`
	TombstoneRetention time.Duration `default:"2m" help:"The controller's tombstone retention. It should be under a fifth of the run."`
	IsJSON             bool          `name:"json" help:"Print the result as JSON."`
}

func (c *soakCommand) getRotationCommand() *rotationCommand {
	return &rotationCommand{
		Seed: c.Seed, RotationCount: c.RotationCount, NodeCount: c.NodeCount, Interval: c.Interval, IsJSON: c.IsJSON,
		DiskBytes: soakDiskBytes, EvictionTimeout: control.DefaultEvictionTimeout,
	}
}

func (c *soakCommand) Validate() error {
	if c.DeletionsPerSecond < 1 || c.DeletionsPerSecond > maxDeletionsPerSecond {
		return fmt.Errorf("--deletions is %d, expected 1 to %d", c.DeletionsPerSecond, maxDeletionsPerSecond)
	}
	return errors.Join(control.ValidateTombstoneRetention(c.TombstoneRetention), c.getRotationCommand().Validate())
}

func (c *soakCommand) Run(ctx context.Context, g *globals, logger *slog.Logger) error {
	return c.getRotationCommand().runRotations(ctx, g, logger,
		&unattended.SoakOptions{DeletionsPerSecond: c.DeletionsPerSecond, TombstoneRetention: c.TombstoneRetention})
}
