package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"slices"
	"time"

	"filippo.io/age"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
	"github.com/vanterra/gimbal/internal/s3/restore"
)

const (
	// The newest keptBackupCount backups are kept, and the first of each of the last keptDayCount days that have one.
	keptBackupCount = 3
	keptDayCount    = 7
	// pauseFactor times the duration of a backup is the least time until the next, so that a large catalog is not always being copied.
	pauseFactor = 10
	retryDelay  = time.Minute
	// minStopTimeout, plus twice the duration of the last backup, limits the backup at the end of Run.
	minStopTimeout = 3 * time.Second
)

// Config holds the dependencies and settings of a Scheduler.
type Config struct {
	Catalog *catalog.Catalog
	// Service has a service token.
	Service *client.Client
	Keys    []age.Recipient
	// Directory needs room for one copy of the catalog.
	Directory  string
	Interval   time.Duration
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Scheduler backs a catalog up periodically, and deletes its old backups.
type Scheduler struct {
	config  Config
	cluster *client.Client
	// storedVersion is the catalog's version at the start of the last backup of this process.
	storedVersion [sha256.Size]byte
	// lastDuration is the time that this backup took.
	lastDuration time.Duration
	isFailing    prometheus.Gauge
}

// NewScheduler returns a scheduler, which does nothing before Run.
func NewScheduler(config Config) *Scheduler {
	return &Scheduler{
		config: config, cluster: config.Service.ForOwner(catalog.RecordOwner),
		isFailing: promauto.With(config.Registerer).NewGauge(prometheus.GaugeOpts{
			Name: "gimbal_s3_is_backup_failing", Help: "1 if the last attempt to back the catalog up into the cluster has failed.",
		}),
	}
}

// Run makes a backup at once, and then one of any changes after each interval and when ctx ends.
func (s *Scheduler) Run(ctx context.Context) {
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), minStopTimeout+2*s.lastDuration)
		defer cancel()
		if err := s.storeChanges(ctx); err != nil {
			s.config.Logger.Warn("the last changes of the catalog are in no backup", "error", err)
		}
	}()
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		startTime := time.Now()
		// The deletion also follows a failure, whose parts may be what fills the cluster.
		err := errors.Join(s.checkNewestBackup(ctx), s.storeChanges(ctx), s.deleteOldBackups(ctx))
		if err == nil {
			delay = max(s.config.Interval, pauseFactor*time.Since(startTime))
			s.isFailing.Set(0)
		} else if ctx.Err() == nil {
			delay = max(min(s.config.Interval, retryDelay), time.Since(startTime))
			s.isFailing.Set(1)
			s.config.Logger.Error("the backup of the catalog failed", "error", err)
		}
	}
}

func (s *Scheduler) storeChanges(ctx context.Context) error {
	startTime := time.Now()
	lock, err := s.config.Catalog.LockBackups(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	version, err := s.config.Catalog.ComputeVersion(ctx)
	if err != nil || version == s.storedVersion {
		return err
	}
	// An outdated copy must not become the newest backup.
	if err := (restore.Check{Catalog: s.config.Catalog, Service: s.config.Service}).VerifyCatalog(ctx); err != nil {
		return err
	}
	parts, err := s.config.Catalog.ListBackupParts(ctx)
	if err != nil {
		return err
	}
	creationTime := startTime
	// The times order the backups, so they must increase even if the clock does not.
	if backups := groupParts(parts); len(backups) > 0 {
		creationTime = wait.GetLaterTime(startTime, backups[len(backups)-1].Time.Add(time.Millisecond))
	}
	if err := s.storeBackup(ctx, creationTime); err != nil {
		return err
	}
	s.storedVersion, s.lastDuration = version, time.Since(startTime)
	s.config.Logger.Info("backed up the catalog", "backup", (&Backup{CatalogID: s.config.Catalog.GetID(), Time: creationTime}).GetName())
	return nil
}

// checkNewestBackup makes the newest backup count as incomplete, and another one due, if the cluster has lost a part of it.
func (s *Scheduler) checkNewestBackup(ctx context.Context) error {
	parts, err := s.config.Catalog.ListBackupParts(ctx)
	if err != nil {
		return err
	}
	backups := slices.DeleteFunc(groupParts(parts), func(backup *Backup) bool { return !backup.IsComplete() })
	if len(backups) == 0 {
		return nil
	}
	newest := backups[len(backups)-1]
	for index := range newest.partCount - 1 {
		if isLive, err := refsync.NewCluster(s.config.Service).IsReferenceLive(ctx, newest.Parts[index]); err != nil {
			return err
		} else if !isLive {
			s.storedVersion = [sha256.Size]byte{}
			return s.config.Catalog.DeleteBackupPart(ctx, newest.Parts[index])
		}
	}
	return nil
}

// deleteOldBackups holds the lock, since the backup that another instance is storing is incomplete too.
func (s *Scheduler) deleteOldBackups(ctx context.Context) error {
	lock, err := s.config.Catalog.LockBackups(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	parts, err := s.config.Catalog.ListBackupParts(ctx)
	if err != nil {
		return err
	}
	for _, backup := range selectOldBackups(groupParts(parts)) {
		for _, part := range backup.Parts {
			if err := refsync.NewCluster(s.config.Service).DeleteReference(ctx, part); err != nil {
				return err
			}
			if err := s.config.Catalog.DeleteBackupPart(ctx, part); err != nil {
				return err
			}
		}
	}
	return nil
}

// selectOldBackups returns those of the sorted backups that are incomplete or not kept. It counts backups and not their age,
// so that a catalog which no longer runs keeps its last ones.
func selectOldBackups(backups []*Backup) []*Backup {
	complete := slices.DeleteFunc(slices.Clone(backups), func(backup *Backup) bool { return !backup.IsComplete() })
	daily := slices.CompactFunc(slices.Clone(complete), func(a, b *Backup) bool {
		return a.Time.Truncate(24 * time.Hour).Equal(b.Time.Truncate(24 * time.Hour))
	})
	kept := slices.Concat(complete[max(len(complete)-keptBackupCount, 0):], daily[max(len(daily)-keptDayCount, 0):])
	return slices.DeleteFunc(slices.Clone(backups), func(backup *Backup) bool { return slices.Contains(kept, backup) })
}
