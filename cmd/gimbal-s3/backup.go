package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/vanterra/gimbal/internal/cluster/s3settings"
	"github.com/vanterra/gimbal/internal/s3/backup"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

type backupCommand struct {
	Path string `arg:"" help:"File to create. It holds the secret keys and the tokens."`
}

func (c *backupCommand) Run(ctx context.Context, g *globals) error {
	source, err := g.openKeys(ctx, false)
	if err != nil {
		return err
	}
	defer source.Close()
	return source.WriteBackup(ctx, c.Path)
}

type createBackupKeyCommand struct {
	Path string `arg:"" help:"File to create. Keep a copy on another machine."`
}

func (c *createBackupKeyCommand) Run() error {
	publicKey, err := backup.CreateKey(c.Path)
	if err == nil {
		fmt.Println(publicKey)
	}
	return err
}

// noBackupError has an exit code of its own, after which gimbal up creates a catalog.
type noBackupError struct{}

func (noBackupError) Error() string { return "the cluster holds no backup of a catalog" }
func (noBackupError) ExitCode() int { return s3settings.NoBackupExitCode }

type fetchBackupCommand struct {
	serviceFlags

	Name      string `arg:"" optional:"" help:"Backup to fetch, as --list prints it (default: the newest)."`
	BackupKey string `placeholder:"FILE" help:"Secret key of the backup."`
	IsListing bool   `name:"list" env:"-" help:"Only print the names of the backups, the oldest first."`
}

func (c *fetchBackupCommand) Run(ctx context.Context, g *globals) error {
	local, err := g.findLocalCluster()
	if err != nil {
		return err
	}
	defer local.close()
	service, err := c.newServiceClient(ctx, local)
	if err != nil {
		return err
	}
	if c.IsListing {
		backups, err := backup.ListBackups(ctx, service)
		for _, listed := range backups {
			fmt.Println(listed.GetName())
		}
		if err == nil && len(backups) == 0 {
			return noBackupError{}
		}
		return err
	}
	// These checks precede the listing, which may take long.
	path := g.getLocation()
	switch {
	case catalog.IsURL(path):
		return errors.New("--catalog is a URL, expected the SQLite file to create")
	case c.BackupKey == "" && local == nil:
		return errors.New("--backup-key is missing, expected the file of create-backup-key")
	case c.BackupKey == "":
		c.BackupKey = local.getPath(s3settings.BackupKeyPath)
	}
	keys, err := backup.LoadSecretKeys(c.BackupKey)
	if err := errors.Join(err, backup.CheckDestination(path), os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return err
	}
	backups, err := backup.ListBackups(ctx, service)
	if err != nil {
		return err
	}
	selected, err := selectBackup(backups, c.Name)
	if err != nil {
		return err
	}
	if err := selected.FetchCatalog(ctx, service, keys, path); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Wrote the backup %s to %s. Run \"gimbal-s3 finish-restore\" next.\n", selected.GetName(), path)
	return nil
}

// selectBackup returns the backup called name, or without a name the newest of the sorted backups.
func selectBackup(backups []*backup.Backup, name string) (*backup.Backup, error) {
	if name != "" {
		index := slices.IndexFunc(backups, func(listed *backup.Backup) bool { return listed.GetName() == name })
		if index < 0 {
			return nil, fmt.Errorf("the cluster holds no backup called %q: see --list", name)
		}
		return backups[index], nil
	}
	newestNames := map[string]string{}
	for _, listed := range backups {
		newestNames[listed.CatalogID] = listed.GetName()
	}
	switch len(newestNames) {
	case 0:
		return nil, noBackupError{}
	case 1:
		return backups[len(backups)-1], nil
	}
	return nil, fmt.Errorf("the cluster holds backups of %d catalogs: pass one of the names %q to fetch-backup",
		len(newestNames), slices.Sorted(maps.Values(newestNames)))
}
