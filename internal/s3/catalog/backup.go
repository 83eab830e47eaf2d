package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/base/filelock"
)

// WriteBackup copies an SQLite catalog to a new file at path, while it stays in use. The copy has IsBackup.
func (c *Catalog) WriteBackup(ctx context.Context, path string) error {
	if c.isPostgres {
		return errors.New("the catalog is in PostgreSQL: back it up with pg_dump or continuous archiving")
	}
	if err := createPrivateFile(path); err != nil {
		return err
	}
	if err := c.copyDatabase(ctx, path); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	// SQLite does not sync the removal of the copy's journal, which would roll the copy back after a power loss.
	return durable.SyncDirectory(vfs.Default, filepath.Dir(path))
}

func (c *Catalog) copyDatabase(ctx context.Context, path string) error {
	// The copy occupies a connection throughout, and the pool of reader may have only one.
	source, err := sql.Open("sqlite", c.address)
	if err != nil {
		return err
	}
	_, err = source.ExecContext(ctx, "VACUUM INTO $1", path)
	// OpenBackup would replace a copy that has been removed with an empty catalog.
	if err := cmp.Or(err, source.Close(), CheckExists(ctx, path)); err != nil {
		return err
	}
	backup, err := OpenBackup(ctx, path)
	if err != nil {
		return err
	}
	err = errors.Join(os.Remove(path+"-lock"), backup.BeginRestore(ctx))
	if err == nil && c.id != "" && backup.id != c.id {
		err = fmt.Errorf("the copy %s has the catalog ID %s, expected %s", path, backup.id, c.id)
	}
	if err == nil {
		// This moves the log into the file and, unlike Close, reports a failure to do so.
		_, err = backup.writer.ExecContext(ctx, "PRAGMA journal_mode = DELETE")
	}
	return errors.Join(err, backup.Close())
}

// LockBackups waits until no other process stores or deletes backups of this SQLite catalog. Closing the result releases the lock.
func (c *Catalog) LockBackups(ctx context.Context) (io.Closer, error) {
	const cancellationInterval = 100 * time.Millisecond
	file, err := os.OpenFile(c.path+"-backup-lock", os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	for err = syscall.EWOULDBLOCK; errors.Is(err, syscall.EWOULDBLOCK); {
		err = cmp.Or(ctx.Err(), filelock.Lock(file, syscall.LOCK_EX, cancellationInterval))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("wait for the backup of another instance: %w", err), file.Close())
	}
	return file, nil
}

// ComputeVersion returns a value that changes with every write of an object, a bucket or an access key.
func (c *Catalog) ComputeVersion(ctx context.Context) ([sha256.Size]byte, error) {
	// A write that commits after one with a higher sequence changes the sum, but not the maximum.
	writeSum, err := c.countRows(ctx, "SELECT CAST(coalesce(sum(sequence % 1000000007), 0) AS BIGINT) FROM last_writes")
	buckets, bucketsErr := queryRows[Bucket](ctx, c, selectBuckets+" ORDER BY name")
	keys, keysErr := c.ListKeys(ctx)
	encoded, encodingErr := json.Marshal([]any{writeSum, buckets, keys})
	return sha256.Sum256(encoded), errors.Join(err, bucketsErr, keysErr, encodingErr)
}

// AddBackupPart records a reference of RecordOwner that holds a part of a backup, or is about to.
func (c *Catalog) AddBackupPart(ctx context.Context, part Reference) error {
	return c.runStatement(ctx, "INSERT INTO backup_parts VALUES ($1, $2) ON CONFLICT DO NOTHING", part.Name, &part.BlobID)
}

// ListBackupParts returns the references of AddBackupPart.
func (c *Catalog) ListBackupParts(ctx context.Context) ([]Reference, error) {
	return queryRows[Reference](ctx, c, "SELECT reference, blob_id, $1 FROM backup_parts", RecordOwner)
}

// DeleteBackupPart forgets a reference that the cluster has deleted.
func (c *Catalog) DeleteBackupPart(ctx context.Context, part Reference) error {
	return c.runStatement(ctx, "DELETE FROM backup_parts WHERE reference = $1", part.Name)
}
