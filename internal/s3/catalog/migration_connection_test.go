package catalog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 8743. The limit of the writer's pool stands in for that of a pooler.
func TestMigrationNeedsOnlyOneConnection(t *testing.T) {
	t.Parallel()
	location := catalogtest.StartPostgres(t, "fsync=on")
	c, err := OpenKeys(t.Context(), location)
	require.NoError(t, err)
	defer c.Close()
	c.writer.SetMaxOpenConns(1)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	require.NoError(t, c.migrateSchema(ctx, location, true))
}
