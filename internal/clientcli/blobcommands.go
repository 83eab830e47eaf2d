package clientcli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/client"
)

// blobArguments are shared by the commands that send one small request per blob.
type blobArguments struct {
	IDs []client.ID `arg:"" name:"id" help:"Blob IDs."`
	outputFlags
	clientFlags
}

// runForEachBlob prints the result of run for each ID. A missing or blocked blob does not stop it.
func (a *blobArguments) runForEachBlob(g *Globals, run func(*client.Client, client.ID) (value any, text string, err error)) error {
	gateway, err := a.newClient(g)
	if err != nil {
		return err
	}
	var failures error
	for _, id := range a.IDs {
		value, text, err := run(gateway, id)
		if err == nil {
			err = a.printResult(value, text)
		}
		failures = errors.Join(failures, err)
		if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrBlocked) {
			break
		}
	}
	return failures
}

type statCommand struct{ blobArguments }

func (c *statCommand) Run(ctx context.Context, g *Globals) error {
	return c.runForEachBlob(g, func(gateway *client.Client, id client.ID) (any, string, error) {
		info, err := gateway.Stat(ctx, id)
		if err != nil {
			return nil, "", err
		}
		return info, fmt.Sprintf("%s  %d bytes  %s  %s", id, info.Size, info.ContentType, formatExpiry(info.ExpiresAt)), nil
	})
}

type extendCommand struct {
	TTL ttlFlag `required:"" placeholder:"D" help:"Time to live from now, such as 720h, or none for no expiry."`
	blobArguments
}

func (c *extendCommand) Run(ctx context.Context, g *Globals) error {
	return c.runForEachBlob(g, func(gateway *client.Client, id client.ID) (any, string, error) {
		certificate, err := gateway.Extend(ctx, id, time.Duration(c.TTL))
		if err != nil {
			return nil, "", err
		}
		return certificate, fmt.Sprintf("%s  %s", id, formatExpiry(certificate.ExpiresAt)), nil
	})
}

type deleteCommand struct{ blobArguments }

func (c *deleteCommand) Run(ctx context.Context, g *Globals) error {
	return c.runForEachBlob(g, func(gateway *client.Client, id client.ID) (any, string, error) {
		return map[string]any{"blob_id": id, "deleted": true}, id.String() + "  deleted", gateway.Delete(ctx, id)
	})
}

type certificateCommand struct{ blobArguments }

func (c *certificateCommand) Run(ctx context.Context, g *Globals) error {
	c.JSON = true
	return c.runForEachBlob(g, func(gateway *client.Client, id client.ID) (any, string, error) {
		certificate, err := gateway.GetCertificate(ctx, id)
		return certificate, "", err
	})
}
