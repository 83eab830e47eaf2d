package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
	"github.com/vanterra/gimbal/internal/s3/restore"
)

type comparisonFlags struct {
	serviceFlags

	IsDryRun bool `name:"dry-run" env:"-" help:"Print the changes without making them."`
}

func (f comparisonFlags) getComparisonConfig(g *globals, source *catalog.Catalog, service *client.Client) (_ restore.Config, err error) {
	directory := filepath.Dir(g.getLocation())
	if catalog.IsURL(g.getLocation()) {
		directory, err = g.getDirectory(), os.MkdirAll(g.getDirectory(), 0o700)
	}
	return restore.Config{
		UploadRecord: restore.NewRecordUploader(service),
		Catalog:      source, Service: service, Cluster: refsync.NewCluster(service), Directory: directory, IsDryRun: f.IsDryRun, Report: os.Stdout,
	}, err
}

func (f comparisonFlags) printSummary(ctx context.Context, source *catalog.Catalog, summary restore.Summary) error {
	fmt.Fprintf(os.Stderr, "Checked %d objects: %d dropped, %d withdrawn. Of the references without an object, %d kept as orphans and %d unpublished.\n",
		summary.ObjectCount, summary.DroppedCount, summary.WithdrawnCount, summary.GarbageCount, summary.GrantCount)
	if summary.RepairedCount > 0 {
		fmt.Fprintf(os.Stderr, "Gave %d objects a new private reference.\n", summary.RepairedCount)
	}
	if summary.UnknownCount > 0 {
		fmt.Fprintf(os.Stderr, "Left alone %d references that an earlier release wrote for this or another catalog, of which %d are public; "+
			"\"gimbal list --by reference\" shows them.\n", summary.UnknownCount, summary.UnknownPublicCount)
	}
	orphanCount, err := source.CountOrphans(ctx)
	if orphanCount > 0 {
		fmt.Fprintf(os.Stderr, "The catalog keeps %d orphans in all: see \"gimbal-s3 orphans --help\".\n", orphanCount)
	}
	if f.IsDryRun {
		fmt.Fprintln(os.Stderr, "This was a dry run, which changed nothing.")
	}
	return err
}

type finishRestoreCommand struct {
	comparisonFlags

	IsForced bool `name:"force" env:"-" help:"Drop all objects if the cluster knows none of them."`
}

func (finishRestoreCommand) Help() string {
	return "Stop all instances, revoke their service token, and pass a new one. For the catalog of gimbal up, the command replaces the " +
		"token itself. It prints a line for each object that it drops or withdraws, and for each blob without an object that it " +
		`unpublishes or keeps as an orphan. Only "gimbal-s3 orphans purge" deletes an orphan.`
}

func (c *finishRestoreCommand) Run(ctx context.Context, g *globals) error {
	local, err := g.findLocalCluster()
	if err != nil {
		return err
	}
	defer local.close()
	if err := catalog.CheckExists(ctx, g.getLocation()); err != nil {
		return fmt.Errorf("%w: check --dir and --catalog, or run \"gimbal-s3 fetch-backup\" first", err)
	}
	return c.finishRestore(ctx, g, local)
}

// finishRestore replaces the service tokens of local, unless that is nil.
func (c *finishRestoreCommand) finishRestore(ctx context.Context, g *globals, local *localCluster) error {
	if local == nil || c.IsDryRun {
		return c.attemptRestore(ctx, g, local)
	}
	if err := local.lockCatalog(syscall.LOCK_EX); err != nil {
		return err
	}
	// Only the cluster's records name the tokens whose file has been lost.
	for lostNames := []string(nil); ; {
		current, err := c.getServiceConfig(local)
		if err == nil {
			err = local.replaceToken(ctx, current, lostNames)
		}
		if err == nil {
			err = c.attemptRestore(ctx, g, local)
		}
		refusal, _ := errors.AsType[*restore.UnrevokedTokensError](err)
		if refusal == nil || lostNames != nil || slices.ContainsFunc(refusal.Names, isOperatorToken) {
			return err
		}
		lostNames = refusal.Names
	}
}

// attemptRestore opens the catalog, which may migrate it, only once a gateway has accepted the service token.
func (c *finishRestoreCommand) attemptRestore(ctx context.Context, g *globals, local *localCluster) error {
	service, err := c.newServiceClient(ctx, local)
	if err != nil {
		return err
	}
	defer service.Close()
	var restored *catalog.Catalog
	if !c.IsDryRun {
		restored, err = catalog.OpenBackup(ctx, g.getLocation())
	} else if restored, err = catalog.OpenForDryRun(ctx, g.getLocation()); errors.Is(err, catalog.ErrLegacySchema) {
		return c.runDryRunOnCopy(ctx, g, service)
	}
	if err != nil {
		return err
	}
	defer restored.Close()
	return c.compareWithCluster(ctx, g, restored, service)
}

// runDryRunOnCopy migrates a temporary copy of a catalog of 81d8f49.
func (c *finishRestoreCommand) runDryRunOnCopy(ctx context.Context, g *globals, service *client.Client) error {
	if catalog.IsURL(g.getLocation()) {
		return fmt.Errorf("%w, which a dry run cannot read in PostgreSQL without migrating it for good", catalog.ErrLegacySchema)
	}
	directory, err := os.MkdirTemp(filepath.Dir(g.getLocation()), "dry-run-*.tmp")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	source, err := g.openKeys(ctx, false)
	if err != nil {
		return err
	}
	path := filepath.Join(directory, "catalog.db")
	if err := errors.Join(source.WriteBackup(ctx, path), source.Close()); err != nil {
		return err
	}
	copied, err := catalog.Open(ctx, path)
	if err != nil {
		return err
	}
	defer copied.Close()
	return c.compareWithCluster(ctx, g, copied, service)
}

func (c *finishRestoreCommand) compareWithCluster(ctx context.Context, g *globals, restored *catalog.Catalog, service *client.Client) error {
	config, err := c.getComparisonConfig(g, restored, service)
	if err != nil {
		return err
	}
	summary, err := restore.FinishRestore(ctx, config, c.IsForced)
	if err != nil {
		return err
	}
	if !c.IsDryRun { // A later restore ends only a checkpoint that the cluster has.
		if err := restore.NewCheckpointer(restored, service).UpdateCheckpoint(ctx); err != nil {
			fmt.Fprintf(os.Stderr, "warning: the restored catalog has no checkpoint in the cluster until it serves: %v\n", err)
		}
	}
	return c.printSummary(ctx, restored, summary)
}

type pruneCommand struct {
	comparisonFlags

	MinAge time.Duration `default:"24h" help:"Keep what younger writes have stored. An older write that is still in progress fails."`
}

func (c *pruneCommand) Validate() error {
	if c.MinAge < 0 {
		return errors.New("--min-age is negative, expected 0s or more")
	}
	return nil
}

func (pruneCommand) Help() string {
	return "It refuses an outdated copy of the catalog. It prints a line for each object that it gives a new reference, and for each blob " +
		`without an object that it unpublishes or keeps as an orphan. Only "gimbal-s3 orphans purge" deletes an orphan.`
}

func (c *pruneCommand) Run(ctx context.Context, g *globals) error {
	local, err := g.findLocalCluster()
	if err != nil {
		return err
	}
	defer local.close()
	if c.IsDryRun {
		if err := g.checkMigrated(ctx); err != nil {
			return err
		}
	}
	source, err := g.openCatalog(ctx, false)
	if err != nil {
		return err
	}
	defer source.Close()
	service, err := c.newServiceClient(ctx, local)
	if err == nil {
		err = restore.Check{Catalog: source, Service: service, IsDryRun: c.IsDryRun}.VerifyCatalog(ctx)
	}
	if err != nil {
		return err
	}
	config, err := c.getComparisonConfig(g, source, service)
	if err != nil {
		return err
	}
	summary, err := restore.Prune(ctx, config, c.MinAge)
	if err != nil {
		return err
	}
	return c.printSummary(ctx, source, summary)
}
