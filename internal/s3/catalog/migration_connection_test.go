package catalog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// The limit of the writer's pool stands in for that of a pooler.
func TestMigrationNeedsOnlyOneConnection(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8743)
	location := catalogtest.StartPostgres(t, "fsync=on")
	c, err := OpenKeys(t.Context(), location)
	require.NoError(t, err)
	defer c.Close()
	c.writer.SetMaxOpenConns(1)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	require.NoError(t, c.migrateSchema(ctx, location, true))
}
