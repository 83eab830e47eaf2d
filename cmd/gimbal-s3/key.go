package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/clientcli"
	"github.com/vanterra/gimbal/internal/s3"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

type keyCommand struct {
	Create createKeyCommand `cmd:"" help:"Create an access key for the owner of a token with --allow-delete, and print it as JSON. It creates a missing catalog that --dir or --catalog names."`
	List   listKeysCommand  `cmd:"" help:"List the access keys."`
	Delete deleteKeyCommand `cmd:"" help:"Delete an access key. Its owner's buckets stay."`
}

type createKeyCommand struct {
	gatewayFlags
	clientcli.TokenFlags
}

func (c *createKeyCommand) Run(ctx context.Context, g *globals) error {
	gateway, err := c.getClientConfig()
	if err != nil {
		return err
	}
	if gateway.Token, err = c.SelectToken(""); err != nil {
		return err
	}
	if gateway.Token == "" {
		return errors.New("the token is empty: set GIMBAL_TOKEN or --token-file")
	}
	keys, err := g.openKeys(ctx, true)
	if err != nil {
		return err
	}
	defer keys.Close()
	key, err := s3.CreateKey(ctx, keys, gateway)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(key)
}

type listKeysCommand struct{}

func (listKeysCommand) Run(ctx context.Context, g *globals) error {
	source, err := g.openKeys(ctx, false)
	if err != nil {
		return err
	}
	defer source.Close()
	keys, err := source.ListKeys(ctx)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ACCESS KEY\tOWNER\tCREATED")
	for _, key := range keys {
		fmt.Fprintf(table, "%s\t%s\t%s\n", key.AccessKey, key.Owner, key.CreatedAt.Format(time.RFC3339))
	}
	return table.Flush()
}

type deleteKeyCommand struct {
	AccessKey string `arg:"" help:"The access key."`
}

func (c *deleteKeyCommand) Run(ctx context.Context, g *globals) error {
	keys, err := g.openKeys(ctx, false)
	if err != nil {
		return err
	}
	defer keys.Close()
	if err := keys.DeleteKey(ctx, c.AccessKey); err != nil {
		return err
	}
	return c.waitForRecord(ctx, keys)
}

// waitForRecord waits until a running instance has recorded the deletion in the cluster. It warns after recordTimeout.
func (c *deleteKeyCommand) waitForRecord(ctx context.Context, keys *catalog.Catalog) error {
	const recordTimeout, pollInterval = 10 * time.Second, 100 * time.Millisecond
	for deadline := time.Now().Add(recordTimeout); time.Now().Before(deadline) && wait.Sleep(ctx, pollInterval); {
		unrecorded, err := keys.ListDeletedKeys(ctx)
		if !slices.ContainsFunc(unrecorded, func(key catalog.DeletedKey) bool { return key.AccessKey == c.AccessKey }) {
			return err
		}
	}
	fmt.Fprintln(os.Stderr, "warning: the key is deleted, but until gimbal-s3 serve has reached a gateway, restoring a backup revives it")
	return nil
}
