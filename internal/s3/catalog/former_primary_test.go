package catalog

import (
	"database/sql"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Like a replica that has restarted (bug 3024), this server has a receive position at the start of the last replayed segment.
func TestReadWaitsOnAFormerPrimaryThatWasStartedAsAStandby(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	files := catalogtest.GetServerFiles(t, f.reader)
	f.disconnectStandby(t)
	_, err := f.writer.Exec("BEGIN; SET LOCAL synchronous_commit = local; UPDATE buckets SET is_public = NOT is_public; COMMIT")
	require.NoError(t, err)
	_, err = f.writer.Exec(fmt.Sprintf("ALTER SYSTEM SET primary_conninfo = 'postgres://%s'", porttest.ReserveAddress(t, "127.0.0.1")))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(files.DataDirectory, "standby.signal"), nil, 0o644))
	files.RestartServer(t)
	server, err := sql.Open("pgx", f.location)
	require.NoError(t, err)
	defer server.Close()
	require.Eventually(t, func() bool {
		return server.QueryRow("SELECT 1 WHERE pg_last_wal_receive_lsn() IS NOT NULL").Scan(new(any)) == nil
	}, time.Minute, 50*time.Millisecond)
	_, err = server.Exec("SELECT pg_promote()")
	require.NoError(t, err)
	c, err := Open(t.Context(), f.location)
	require.NoError(t, err)
	defer c.Close()
	_, err = c.GetBucket(t.Context(), f.bucket.Name)
	require.ErrorContains(t, err, "wait for the synchronous replicas")
}
