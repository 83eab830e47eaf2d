package catalog

import (
	"database/sql"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 8684. As behind a pooler, the lock of a session excludes nobody here, and its unlock fails.
func TestConcurrentMigrationsNeedNoSessionLock(t *testing.T) {
	t.Parallel()
	location := catalogtest.StartPostgres(t, "fsync=on")
	database, err := sql.Open("pgx", location)
	require.NoError(t, err)
	defer database.Close()
	_, err = database.Exec(`CREATE FUNCTION public.pg_try_advisory_lock(bigint) RETURNS boolean LANGUAGE sql AS 'SELECT TRUE';
		CREATE FUNCTION public.pg_advisory_unlock(bigint) RETURNS boolean LANGUAGE sql AS 'SELECT 1 / ($1 - $1) = 0'`)
	require.NoError(t, err)
	var group errgroup.Group
	for range 2 {
		group.Go(func() error {
			c, err := Open(t.Context(), location+"&search_path=public,pg_catalog")
			if err != nil {
				return err
			}
			return c.Close()
		})
	}
	require.NoError(t, group.Wait())
}
