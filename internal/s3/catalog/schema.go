package catalog

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"syscall"

	"github.com/pressly/goose/v3"
)

// legacyVersion is the last migration of the directory migrations that 81d8f49 knows.
const legacyVersion = 1

//go:embed migrations
var migrationFiles embed.FS

// lockFile waits for an exclusive lock on the file at path, which it creates. Closing the result releases the lock.
func lockFile(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (c *Catalog) migrateSchema(ctx context.Context, location string, usesObjects bool) error {
	dialect, options := goose.DialectSQLite3, []goose.ProviderOption(nil)
	if c.isPostgres {
		dialect, options = goose.DialectPostgres, append(options, goose.WithSessionLocker(migrationLocker{}))
	} else {
		// goose has no lock for SQLite, and the first change to WAL mode can fail without waiting for busy_timeout.
		migrationLock, err := lockFile(location + "-lock")
		if err != nil {
			return err
		}
		defer migrationLock.Close()
	}
	if err := c.applyMigrations(ctx, dialect, "migrations", legacyVersion, options); err != nil {
		return err
	}
	compatibleOptions := append(slices.Clone(options), goose.WithTableName("compatible_db_version"))
	if err := c.applyMigrations(ctx, dialect, "migrations/compatible", math.MaxInt64, compatibleOptions); err != nil || !usesObjects {
		return err
	}
	if err := c.applyMigrations(ctx, dialect, "migrations", math.MaxInt64, options); err != nil {
		return err
	}
	return errors.Join(c.loadClock(ctx), c.loadID(ctx), c.initializeTimeline(ctx))
}

func (c *Catalog) applyMigrations(
	ctx context.Context, dialect goose.Dialect, path string, lastVersion int64, options []goose.ProviderOption,
) error {
	directory, _ := fs.Sub(migrationFiles, path)
	provider, err := goose.NewProvider(dialect, c.writer, directory, options...)
	if err != nil {
		return err
	}
	for {
		current, supported, err := provider.GetVersions(ctx)
		if err == nil {
			if current > supported {
				return fmt.Errorf("its schema has version %d, but this release supports at most %d", current, supported)
			} else if current >= min(supported, lastVersion) {
				return nil
			}
			_, err = provider.UpTo(ctx, current+1) // The lock of migrationLocker lasts for one migration.
		}
		if err != nil && !isLockFailure(err) { // The transactions of running instances can delay a migration's locks.
			return err
		}
	}
}

// HasLegacySchema reports whether the catalog still has the schema of 81d8f49, after OpenKeys.
func (c *Catalog) HasLegacySchema(ctx context.Context) (bool, error) {
	version, err := c.getSchemaVersion(ctx)
	return version <= legacyVersion, err
}

// HasPendingMigrations reports whether Open would still have to migrate the catalog, after OpenKeys.
func (c *Catalog) HasPendingMigrations(ctx context.Context) (bool, error) {
	paths, _ := fs.Glob(migrationFiles, "migrations/*.sql") // Their versions count up from 1.
	version, err := c.getSchemaVersion(ctx)
	return version < len(paths), err
}

func (c *Catalog) getSchemaVersion(ctx context.Context) (version int, err error) {
	// A reading connection would wait for the synchronous replicas after a recovery.
	err = c.writer.QueryRowContext(ctx, "SELECT max(version_id) FROM goose_db_version").Scan(&version)
	return version, err
}
