package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

type backupCommand struct {
	operatorFlags

	Path string `arg:"" name:"file" type:"path" help:"File to write. Only an earlier backup is overwritten."`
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
	if info, err := os.Stat(c.Path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", c.Path)
	} else if err == nil && info.Size() > 0 {
		if _, err := readBackup(c.Path); err != nil {
			return fmt.Errorf("refusing to overwrite: %w", err)
		}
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
	backup, err := readBackup(c.Path)
	if err != nil {
		return err
	}
	result, err := client.RestoreBackup(ctx, backup)
	if err == nil && result.IsPending {
		fmt.Fprintln(os.Stderr, "The backup takes effect once the nodes run on their disks or are declared lost: see 'gimbal status'.")
	}
	return err
}

func readBackup(path string) (membership.Documents, error) {
	return readInputFile(path, func(input io.Reader) (backup membership.Documents, err error) {
		content, err := io.ReadAll(io.LimitReader(input, committee.MaxEncodedSize))
		if err == nil && (codec.Unmarshal(content, &backup) != nil || !backup.IsBackup()) {
			err = errors.New("the file is not from gimbal backup")
		}
		return backup, err
	})
}
