package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/cluster/s3settings"
	"github.com/vanterra/gimbal/internal/s3/backup"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/restore"
)

const (
	// recordTimeout is how long a start or a stop waits for the catalog's records, and the delay between further attempts.
	recordTimeout = 3 * time.Second
	// checkpointInterval limits the writes that a copy can lack without being recognised. Each checkpoint leaves a tombstone.
	checkpointInterval = 10 * time.Second
	// checkpointJitter keeps two copies that started together from always replacing their checkpoint together.
	checkpointJitter = time.Second
)

type backupFlags struct {
	BackupKey      string        `placeholder:"FILE" help:"Key of create-backup-key, or only its public key, with which an SQLite catalog encrypts its backups."`
	BackupInterval time.Duration `default:"10m" help:"Time between the backups of a changing SQLite catalog into the cluster; 0s disables them."`
}

// getBackupConfig returns nil if the catalog is not to be backed up.
func (f backupFlags) getBackupConfig(g *globals, local *localCluster) (*backup.Config, error) {
	if f.BackupKey == "" && local != nil {
		f.BackupKey = local.getPath(s3settings.BackupKeyPath)
	}
	switch {
	case f.BackupInterval < 0:
		return nil, fmt.Errorf("--backup-interval is %v, expected 0s or more", f.BackupInterval)
	case f.BackupInterval == 0:
		return nil, nil
	case catalog.IsURL(g.getLocation()) && f.BackupKey != "":
		return nil, errors.New("--backup-key applies only to SQLite: back PostgreSQL up with pg_dump or continuous archiving")
	case catalog.IsURL(g.getLocation()):
		return nil, nil
	case f.BackupKey == "":
		return nil, errors.New(`an SQLite catalog backs itself up into the cluster: set --backup-key to the file of ` +
			`"gimbal-s3 create-backup-key FILE", or disable that with --backup-interval 0s`)
	}
	keys, err := backup.LoadPublicKeys(f.BackupKey)
	return &backup.Config{Keys: keys, Directory: g.getDirectory(), Interval: f.BackupInterval, Registerer: prometheus.DefaultRegisterer}, err
}

// prepareLocalCatalog finishes a pending restore of served, and locks it against another. It returns the configuration with
// the service token that is then current.
func (c *serveCommand) prepareLocalCatalog(ctx context.Context, g *globals, served *catalog.Catalog, local *localCluster) (client.Config, error) {
	isBackup, err := served.IsBackup(ctx)
	if isBackup {
		command := finishRestoreCommand{comparisonFlags: comparisonFlags{serviceFlags: c.serviceFlags}}
		err = command.finishRestore(ctx, g, local)
	}
	if err == nil {
		err = local.lockCatalog(syscall.LOCK_SH)
	}
	if err != nil {
		return client.Config{}, err
	}
	return c.getServiceConfig(local)
}

// keepRecords stores the catalog's records and updates its checkpoint, and calls onAttempt after each attempt. It returns
// restore.ErrOutdated, or nil after ctx has ended.
func keepRecords(ctx context.Context, served *catalog.Catalog, service *client.Client, logger *slog.Logger, onAttempt func()) error {
	checkpointer := restore.NewCheckpointer(served, service)
	for delay, isRecorded := time.Duration(0), false; wait.Sleep(ctx, delay); onAttempt() {
		err := checkpointer.UpdateCheckpoint(ctx)
		if errors.Is(err, restore.ErrOutdated) {
			return err
		} else if err == nil && !isRecorded {
			err = restore.RecordCatalog(ctx, served, service)
			isRecorded = err == nil
		}
		if delay = checkpointInterval - rand.N(checkpointJitter); err != nil && ctx.Err() == nil {
			delay = recordTimeout
			logger.Warn("recording the catalog in the cluster failed, and will be retried", "error", err)
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordTimeout)
	defer cancel()
	if err := checkpointer.UpdateCheckpoint(ctx); err != nil {
		logger.Warn("the last changes of the catalog may be in no checkpoint", "error", err)
	}
	return nil
}

// startBackupTasks verifies the catalog. It then runs keepRecords, and the backups of config unless that is nil. It passes
// restore.ErrOutdated to stopServer. It waits for the first attempt at the records for at most recordTimeout, so that a
// cluster which refuses writes delays no read. stop waits for the tasks.
func startBackupTasks(
	ctx context.Context, verifier *catalogVerifier, gateway client.Config, config *backup.Config, logger *slog.Logger, stopServer func(error),
) (stop func(), _ error) {
	served := verifier.check.Catalog
	if isBackup, err := served.IsBackup(ctx); isBackup || err != nil {
		return func() {}, err // Serve refuses a backup, whose token must stay unrecorded for its restore.
	}
	service, err := client.New(gateway)
	if err != nil {
		return nil, err
	}
	// The last checkpoint and backup must follow the requests that finish after the end of ctx.
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	isAttempted := make(chan struct{}, 1)
	onAttempt := func() { wait.SendSignal(isAttempted) }
	tasks.Go(func() {
		if err := verifier.waitUntilVerified(ctx, logger, onAttempt); err != nil {
			stopServer(err)
			return
		}
		if config != nil {
			config.Catalog, config.Service, config.Logger = served, service, logger
			tasks.Go(func() { backup.NewScheduler(*config).Run(ctx) })
		}
		stopServer(keepRecords(ctx, served, service, logger, onAttempt))
	})
	select {
	case <-isAttempted:
	case <-time.After(recordTimeout):
	}
	return func() { cancel(); tasks.Wait() }, nil
}
