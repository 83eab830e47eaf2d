package catalog

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/pressly/goose/v3"
	"github.com/stretchr/testify/require"
)

// Bug 7011.
func TestBackupTakesNoConnectionFromReads(t *testing.T) {
	c, err := Open(t.Context(), filepath.Join(t.TempDir(), "catalog.db"))
	require.NoError(t, err)
	defer c.Close()
	setPoolSize(c.reader, 1)
	connection, err := c.reader.Conn(t.Context())
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	require.NoError(t, c.WriteBackup(ctx, filepath.Join(t.TempDir(), "backup.db")))
}

// Bug 7008.
func TestOpenForDryRunAppliesNoMigration(t *testing.T) {
	const releasedVersion = 4
	path := filepath.Join(t.TempDir(), "catalog.db")
	keys, err := OpenKeys(t.Context(), path)
	require.NoError(t, err)
	defer keys.Close()
	_, err = OpenForDryRun(t.Context(), path)
	require.ErrorIs(t, err, ErrLegacySchema)
	require.NoError(t, keys.applyMigrations(t.Context(), goose.DialectSQLite3, "migrations", releasedVersion, nil))
	opened, err := OpenForDryRun(t.Context(), path)
	require.NoError(t, err)
	defer opened.Close()
	require.NotEmpty(t, opened.GetID())
	version, err := keys.getSchemaVersion(t.Context())
	require.NoError(t, err)
	require.Equal(t, releasedVersion, version)
	for _, expected := range []bool{true, false} {
		isPending, err := keys.HasPendingMigrations(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, isPending)
		require.NoError(t, keys.migrateSchema(t.Context(), path, true))
	}
}
