package restore

import (
	"database/sql"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDryRunNeedsNoSequenceOffset(t *testing.T) {
	path := filepath.Join(t.TempDir(), "catalog.db")
	f := openFixture(t, path)
	f.startWrite("key", "uncommitted", false)
	database, err := sql.Open("sqlite", path)
	require.NoError(t, err)
	defer database.Close()
	_, err = database.Exec("ALTER TABLE catalog_state DROP COLUMN sequence_offset") // d74b435e lacks it.
	require.NoError(t, err)
	summary, err := Prune(t.Context(), f.getConfig(true), 0)
	require.NoError(t, err)
	require.Equal(t, 1, summary.GarbageCount)
}
