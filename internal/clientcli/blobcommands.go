package clientcli

import (
	"context"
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

// runForEachBlob prints the result of run for each ID, as runInOrder describes.
func (a *blobArguments) runForEachBlob(g *Globals, run func(*client.Client, client.ID) (value any, text string, err error)) error {
	gateway, err := a.newClient(g)
	if err != nil {
		return err
	}
	return runInOrder(a.IDs, func(id client.ID) (report func() error) {
		value, text, err := run(gateway, id)
		return func() error {
			if err != nil {
				return err
			}
			return a.printResult(value, text)
		}
	})
}

type statCommand struct{ blobArguments }

func (c *statCommand) Run(ctx context.Context, g *Globals) error {
	return c.runForEachBlob(g, func(gateway *client.Client, id client.ID) (any, string, error) {
		info, err := gateway.Stat(ctx, id)
		if err != nil {
			return nil, "", err
		}
		// A lost blob still has its record, which is all that Stat needs.
		reader, err := gateway.OpenRange(ctx, id, 0, 1, client.WithVisibility(info.Visibility))
		if err != nil {
			return nil, "", err
		}
		defer reader.Close()
		return info, fmt.Sprintf("%s  %d bytes  %s  %s  %s",
			id, info.Size, info.ContentType, formatExpiry(info.ExpiresAt), info.Visibility), nil
	})
}

// runForEachCertificate prints the certificate that certify returns for each ID.
func (a *blobArguments) runForEachCertificate(
	g *Globals, certify func(*client.Client, client.ID) (*client.Certificate, error),
) error {
	return a.runForEachBlob(g, func(gateway *client.Client, id client.ID) (any, string, error) {
		certificate, err := certify(gateway, id)
		if err != nil {
			return nil, "", err
		}
		return certificate, fmt.Sprintf("%s  %s", id, formatReference(certificate)), nil
	})
}

type extendCommand struct {
	TTL ttlFlag `required:"" placeholder:"D" help:"Time to live from now, such as 12h or 30d, or none for no expiry."`
	referenceFlags
	blobArguments
}

func (c *extendCommand) Run(ctx context.Context, g *Globals) error {
	return c.runForEachCertificate(g, func(gateway *client.Client, id client.ID) (*client.Certificate, error) {
		return gateway.Extend(ctx, id, time.Duration(c.TTL), client.WithReference(c.Reference))
	})
}

type publishCommand struct {
	referenceFlags
	blobArguments
}

func (c *publishCommand) Run(ctx context.Context, g *Globals) error {
	return c.runForEachCertificate(g, func(gateway *client.Client, id client.ID) (*client.Certificate, error) {
		return gateway.Publish(ctx, id, client.WithReference(c.Reference))
	})
}

type addReferenceCommand struct {
	newReferenceFlags
	blobArguments
}

func (c *addReferenceCommand) Run(ctx context.Context, g *Globals) error {
	return c.runForEachCertificate(g, func(gateway *client.Client, id client.ID) (*client.Certificate, error) {
		return gateway.AddReference(ctx, id, c.getOptions()...)
	})
}

type certificateCommand struct {
	referenceFlags
	blobArguments
}

func (c *certificateCommand) Run(ctx context.Context, g *Globals) error {
	c.JSON = true
	return c.runForEachCertificate(g, func(gateway *client.Client, id client.ID) (*client.Certificate, error) {
		return gateway.GetCertificate(ctx, id, client.WithReference(c.Reference))
	})
}
