// Command gimbal-s3 serves the S3 API over a Gimbal cluster.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/version"
	"github.com/vanterra/gimbal/internal/clientcli"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const defaultDirectory = "gimbal-data/s3"

type globals struct {
	Directory string `name:"dir" placeholder:"DIR" help:"Directory of the SQLite catalog and of uploads in progress (default: gimbal-data/s3)."`
	Catalog   string `placeholder:"FILE|URL" help:"SQLite file, or postgres:// URL (default: DIR/catalog.db)."`
}

type commandLine struct {
	globals

	Serve           serveCommand           `cmd:"" help:"Serve the S3 API."`
	Key             keyCommand             `cmd:"" help:"Create, list or delete access keys."`
	Purge           purgeCommand           `cmd:"" help:"End the retention of a bucket's deleted and replaced objects, so that serve deletes their content now."`
	Backup          backupCommand          `cmd:"" help:"Copy an SQLite catalog while it is in use."`
	CreateBackupKey createBackupKeyCommand `cmd:"" help:"Create the key for the backups that an SQLite catalog stores in the cluster, and print its public key."`
	FetchBackup     fetchBackupCommand     `cmd:"" help:"Replace a lost SQLite catalog with a backup from the cluster."`
	FinishRestore   finishRestoreCommand   `cmd:"" help:"Make a restored catalog agree with the cluster. Run it before serve."`
	Prune           pruneCommand           `cmd:"" help:"Find the content that has no key, as after a failed write, and keep it as orphans."`
	Orphans         orphansCommand         `cmd:"" help:"List or delete the content that a restore or prune has found without a key."`
	Version         versionCommand         `cmd:"" help:"Print the version."`
	VersionFlag     kong.VersionFlag       `name:"version" env:"-" help:"Print the version."`
}

type versionCommand struct{}

func (versionCommand) Run(command *kong.Context) error {
	_, err := fmt.Println(command.Model.Vars()["version"])
	return err
}

type gatewayFlags struct {
	Gateway    []string `env:"GIMBAL_GATEWAY" placeholder:"URL" help:"Gateway or load balancer to use; further ones are fallbacks."`
	Route      bool     `env:"GIMBAL_ROUTE" help:"Read each blob from its owner among the gateways, so that their caches add up."`
	ClusterKey string   `env:"GIMBAL_CLUSTER_KEY" placeholder:"FILE" help:"Public key that certificates must be signed with (default: the one that they name)."`
}

func (f gatewayFlags) getClientConfig() (config client.Config, err error) {
	if len(f.Gateway) == 0 {
		return config, errors.New("--gateway is missing, expected a URL")
	}
	config.URL, config.FallbackURLs, config.Route = f.Gateway[0], f.Gateway[1:], f.Route
	if f.ClusterKey != "" {
		config.ClusterKey, err = client.LoadClusterKey(f.ClusterKey)
	}
	return config, err
}

func (g *globals) getDirectory() string { return cmp.Or(g.Directory, defaultDirectory) }

func (g *globals) getLocation() string {
	return cmp.Or(g.Catalog, filepath.Join(g.getDirectory(), "catalog.db"))
}

var errUnmigratedCatalog = errors.New("this release has not served the catalog yet, and migrates it only in serve, once a gateway has accepted its token")

// openCatalog opens an existing catalog. It migrates one of 81d8f49, whose instances then cannot write, only if mayMigrate is set.
func (g *globals) openCatalog(ctx context.Context, mayMigrate bool) (*catalog.Catalog, error) {
	keys, err := g.openKeys(ctx, false)
	if err != nil {
		return nil, err
	}
	defer keys.Close()
	if isLegacy, err := keys.HasLegacySchema(ctx); err != nil {
		return nil, err
	} else if isLegacy && !mayMigrate {
		return nil, errUnmigratedCatalog
	}
	return catalog.Open(ctx, g.getLocation())
}

// checkMigrated returns errUnmigratedCatalog if openCatalog would change the schema.
func (g *globals) checkMigrated(ctx context.Context) error {
	keys, err := g.openKeys(ctx, false)
	if err != nil {
		return err
	}
	defer keys.Close()
	if isPending, err := keys.HasPendingMigrations(ctx); !isPending || err != nil {
		return err
	}
	return errUnmigratedCatalog
}

// openKeys is catalog.OpenKeys. It creates a missing catalog only if mayCreate is set and the caller has named it.
func (g *globals) openKeys(ctx context.Context, mayCreate bool) (*catalog.Catalog, error) {
	location := g.getLocation()
	switch err := catalog.CheckExists(ctx, location); {
	case err == nil:
	case !errors.Is(err, catalog.ErrNoCatalog):
		return nil, fmt.Errorf("open the catalog: %w", err)
	case !mayCreate:
		return nil, fmt.Errorf("%w: check --dir and --catalog, or create one with \"gimbal-s3 key create\"", err)
	case g.Directory == "" && g.Catalog == "": // The default depends on the working directory, where a second catalog would go unnoticed.
		return nil, fmt.Errorf("%w: pass the --dir or --catalog of gimbal-s3 serve, also to create one", err)
	default:
		if err := g.createCatalog(ctx); err != nil {
			return nil, err
		}
	}
	return catalog.OpenKeys(ctx, location)
}

// createCatalog gives the new catalog its ID and its first checkpoint at once, so that every copy has the same ones.
func (g *globals) createCatalog(ctx context.Context) error {
	if g.Catalog == "" {
		if err := os.MkdirAll(g.getDirectory(), 0o700); err != nil {
			return err
		}
	}
	created, err := catalog.Open(ctx, g.getLocation())
	if err != nil {
		return err
	}
	description := "the database of --catalog" // Its URL may have a password.
	if !catalog.IsURL(g.getLocation()) {
		description, _ = filepath.Abs(g.getLocation())
	}
	fmt.Fprintf(os.Stderr, "Created a new, empty catalog in %s. To add a key to an existing one, pass the --dir or --catalog of its server.\n", description)
	return created.Close()
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	var commands commandLine
	command := kong.Parse(&commands, kong.Name("gimbal-s3"), kong.Description("The S3 front end of Gimbal."),
		kong.DefaultEnvars("GIMBAL_S3"), kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		clientcli.KeepArgumentBytes(), kong.Vars{"version": "gimbal-s3 " + version.GetVersion()})
	command.BindTo(ctx, (*context.Context)(nil))
	command.FatalIfErrorf(command.Run(&commands.globals))
}
