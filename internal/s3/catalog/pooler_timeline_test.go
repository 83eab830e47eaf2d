package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 8682. Like those to a pooler, these connections have another process ID than the server's, and change their timeline.
func TestQueryBehindAPoolerRefusesAFormerPrimary(t *testing.T) {
	t.Parallel()
	location := catalogtest.StartPostgres(t, "fsync=on")
	direct := openFixture(t, location)
	_, err := direct.writer.Exec(`CREATE FUNCTION public.pg_backend_pid() RETURNS int LANGUAGE sql AS 'SELECT 1';
		CREATE TABLE server AS SELECT '00000001' AS timeline;
		CREATE FUNCTION public.pg_walfile_name(pg_lsn) RETURNS text LANGUAGE sql AS 'SELECT timeline FROM server'`)
	require.NoError(t, err)
	// setTimeline also sets the time since pooled last used the previous timeline.
	setTimeline := func(pooled *Catalog, timeline string, idleTime time.Duration) {
		_, err := direct.writer.Exec("UPDATE server SET timeline = $1", timeline)
		require.NoError(t, err)
		pooled.timelines.lastUseTime = time.Now().Add(-idleTime)
	}
	operations := []func(*Catalog) error{
		func(c *Catalog) error { return c.UpdateClock(t.Context()) },
		func(c *Catalog) error { return c.ConfirmPrimary(t.Context()) },
	}
	for _, renewLease := range operations {
		for _, operation := range operations {
			pooled, err := Open(t.Context(), location+"&search_path=public,pg_catalog")
			require.NoError(t, err)
			require.NoError(t, operation(pooled))
			setTimeline(pooled, "00000002", 0)
			require.NoError(t, renewLease(pooled))
			setTimeline(pooled, "00000001", -time.Hour)
			require.ErrorContains(t, operation(pooled), "former primary")
			setTimeline(pooled, "00000001", LeaseDuration+time.Second)
			require.NoError(t, operation(pooled), "after the lease, as after pg_upgrade")
			require.NoError(t, pooled.Close())
		}
	}
}
