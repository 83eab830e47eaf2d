package clientcli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/vanterra/gimbal/client"
)

type siteCommands struct {
	Put     sitePutCommand     `cmd:"" help:"Store a directory as a site, and print its ID. Only new content is sent; run it again to resume."`
	Get     siteGetCommand     `cmd:"" help:"Download and verify a site; run it again to resume."`
	Publish sitePublishCommand `cmd:"" help:"Make a private site public."`
	Extend  siteExtendCommand  `cmd:"" help:"Extend the life of a site."`
	Delete  siteDeleteCommand  `cmd:"" help:"Delete a site. Files that other sites or references hold stay."`
}

// siteFlags are shared by the commands of siteCommands.
type siteFlags struct {
	Parallel parallelismFlag `default:"32" placeholder:"N" help:"Number of concurrent requests. Default: 32."`
	outputFlags
	clientFlags
}

func (f siteFlags) getParallelism() client.Option { return client.WithParallelism(int(f.Parallel)) }

// printCertificate prints the certificate of a site's manifest, unless there is an error.
func (f siteFlags) printCertificate(certificate *client.Certificate, err error) error {
	if err != nil {
		return err
	}
	return f.printResult(certificate, fmt.Sprintf("%s  %s  %s", certificate.ID, formatExpiry(certificate.ExpiresAt), certificate.Visibility))
}

type hiddenFileFlags struct {
	IncludesHidden bool `name:"include-hidden" env:"-" help:"Include the files and directories whose names start with a dot. Without it, only .well-known is included."`
}

func (f hiddenFileFlags) appendOption(options ...client.Option) []client.Option {
	if f.IncludesHidden {
		return append(options, client.WithHiddenFiles())
	}
	return options
}

type sitePutCommand struct {
	Directory string `arg:"" name:"directory" predictor:"file" help:"Directory to store."`
	termFlags
	hiddenFileFlags
	progressFlags
	siteFlags
}

type sitePutResult struct {
	*client.Certificate
	FileCount    int      `json:"file_count"`
	URL          string   `json:"url"`
	SkippedPaths []string `json:"skipped_paths,omitempty"`
}

func (c *sitePutCommand) Run(ctx context.Context, g *Globals) error {
	gateway, err := c.newClient(g)
	if err != nil {
		return err
	}
	bar := c.startProgressBar("put")
	stored, err := gateway.PutSite(ctx, c.Directory, c.appendOption(append(c.getOptions(), bar.getOption(), c.getParallelism())...)...)
	if bar.stopRendering(); err != nil {
		return addVisibilityHint(err)
	}
	warnOfSkippedPaths(stored.SkippedPaths, "not a regular file, or hidden (see --include-hidden)")
	if stored.Visibility == client.Private && !c.JSON {
		fmt.Fprintln(os.Stderr, `gimbal: the site is private, so its URL gets 404 until "site publish"; "sign --site" prints one that works now`)
	}
	result := sitePutResult{stored.Certificate, len(stored.Manifest.Files), gateway.GetSiteURL(stored.ID, "", ""), stored.SkippedPaths}
	return c.printResult(result, fmt.Sprintf("%s  %d files  %s  %s", stored.ID, result.FileCount, stored.Visibility, result.URL))
}

func warnOfSkippedPaths(paths []string, reason string) {
	for _, path := range paths {
		fmt.Fprintf(os.Stderr, "gimbal: skipped %s: %s\n", formatPath(path), reason)
	}
}

// siteArguments are shared by the commands for a stored site.
type siteArguments struct {
	ID client.ID `arg:"" help:"Site ID."`
	siteFlags
}

type siteGetCommand struct {
	Output string `short:"o" required:"" env:"-" placeholder:"DIR" predictor:"file" help:"Directory to create or update. Its other files stay."`
	progressFlags
	siteArguments
}

type siteGetResult struct {
	ID        client.ID `json:"blob_id"`
	FileCount int       `json:"file_count"`
	pathFields
}

func (c *siteGetCommand) Run(ctx context.Context, g *Globals) error {
	gateway, err := c.newClient(g)
	if err != nil {
		return err
	}
	bar := c.startProgressBar("get")
	manifest, err := gateway.GetSite(ctx, c.ID, c.Output, bar.getOption(), c.getParallelism())
	if bar.stopRendering(); err != nil || !c.JSON {
		return err
	}
	return c.printResult(siteGetResult{c.ID, len(manifest.Files), newPathFields(c.Output)}, "")
}

type sitePublishCommand struct{ siteArguments }

func (c *sitePublishCommand) Run(ctx context.Context, g *Globals) error {
	gateway, err := c.newClient(g)
	if err != nil {
		return err
	}
	return c.printCertificate(gateway.PublishSite(ctx, c.ID, c.getParallelism()))
}

type siteExtendCommand struct {
	TTL ttlFlag `required:"" placeholder:"D" help:"Time to live from now, such as 12h or 30d, or none for no expiry."`
	siteArguments
}

func (c *siteExtendCommand) Run(ctx context.Context, g *Globals) error {
	gateway, err := c.newClient(g)
	if err != nil {
		return err
	}
	return c.printCertificate(gateway.ExtendSite(ctx, c.ID, time.Duration(c.TTL), c.getParallelism()))
}

type siteDeleteCommand struct {
	ID   client.ID `arg:"" optional:"" help:"Site ID."`
	From string    `env:"-" placeholder:"DIR" predictor:"file" help:"Instead of an ID, the directory that was stored. It needs no stored manifest."`
	hiddenFileFlags
	siteFlags
}

func (c *siteDeleteCommand) Run(ctx context.Context, g *Globals) error {
	if (c.ID == client.ID{}) == (c.From == "") {
		return errors.New("expected either a site ID or --from")
	}
	gateway, err := c.newClient(g)
	if err != nil {
		return err
	}
	id := c.ID
	if c.From != "" {
		id, err = gateway.DeleteSiteOfDirectory(ctx, c.From, c.appendOption(c.getParallelism())...)
	} else {
		err = gateway.DeleteSite(ctx, id, c.getParallelism())
	}
	if errors.Is(err, client.ErrManifestUnreadable) {
		return fmt.Errorf("%w; unless an earlier command has deleted them, pass the site's directory to --from", err)
	} else if err != nil {
		return err
	}
	return c.printResult(map[string]any{"blob_id": id, "deleted": true}, id.String()+"  deleted")
}
