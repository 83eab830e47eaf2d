package main

import (
	"context"
	"fmt"
	"os"

	"github.com/vanterra/gimbal/internal/codec"
	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/membership"
)

type backupCommand struct {
	operatorFlags

	Path string `arg:"" name:"file" type:"path" help:"File to write."`
}

type restoreCommand struct {
	operatorFlags

	Path string `arg:"" name:"file" type:"existingfile" help:"File that gimbal backup wrote."`
}

func (c *backupCommand) Run(ctx context.Context, g *globals) error {
	client, err := c.newClient(g)
	if err != nil {
		return err
	}
	backup, err := client.GetBackup(ctx)
	if err != nil {
		return err
	}
	return identity.WritePrivateFile(c.Path, codec.Marshal(backup))
}

func (c *restoreCommand) Run(ctx context.Context, g *globals) error {
	client, err := c.newClient(g)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(c.Path)
	if err != nil {
		return err
	}
	var backup membership.Documents
	if err := codec.Unmarshal(content, &backup); err != nil {
		return fmt.Errorf("%s is not a backup: %w", c.Path, err)
	}
	return client.RestoreBackup(ctx, backup)
}
