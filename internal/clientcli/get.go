package clientcli

import (
	"context"
	"errors"
	"os"

	"github.com/vanterra/gimbal/client"
)

type getCommand struct {
	ID     client.ID `arg:"" help:"Blob ID."`
	Output string    `short:"o" default:"-" env:"-" placeholder:"FILE" predictor:"file" help:"File to create once the blob is verified; run the command again to resume. Default: standard output."`
	Stream bool      `help:"Write to standard output before the blob is verified. Only exit status 0 then says that the bytes were right."`
	outputFlags
	progressFlags
	clientFlags
}

type getResult struct {
	ID   client.ID `json:"blob_id"`
	Size int64     `json:"size"`
	pathFields
}

func (c *getCommand) Run(ctx context.Context, g *Globals) error {
	isFile := c.Output != standardStreamPath && c.Output != os.Stdout.Name()
	if c.Output == "" || isFile && c.Stream || !isFile && c.JSON {
		return errors.New("--output needs a file name, --json needs --output, and --stream excludes it")
	}
	gateway, err := c.newClient(g)
	if err != nil {
		return err
	}
	c.Quiet = c.Quiet || !isFile && isTerminal(os.Stdout)
	bar := c.startProgressBar("get")
	var size int64
	switch {
	case isFile:
		size, err = gateway.GetFile(ctx, c.ID, c.Output, bar.getOption())
	case c.Stream:
		_, err = gateway.Stream(ctx, c.ID, os.Stdout, bar.getOption())
	default:
		_, err = gateway.Copy(ctx, c.ID, os.Stdout, bar.getOption())
	}
	bar.stopRendering()
	if err != nil || !c.JSON {
		return err
	}
	return c.printResult(getResult{ID: c.ID, Size: size, pathFields: newPathFields(c.Output)}, "")
}
