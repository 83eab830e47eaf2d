package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// A pooler in transaction mode runs a transaction in a session that configureSession has not seen.
func TestTransactionNeedsNoSettingOfItsSession(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on")+"&synchronous_commit=local&client_min_messages=error")
	f.writer.SetMaxOpenConns(1)
	_, err := f.writer.Exec("RESET ALL")
	require.NoError(t, err)
	require.NoError(t, f.runTransaction(t.Context(), func(inner *transaction) error {
		for name, expected := range map[string]string{
			"synchronous_commit": "on", "client_min_messages": "warning", "idle_in_transaction_session_timeout": "10s",
		} {
			row, err := queryRow[number](t.Context(), inner, nil, "SELECT 1 WHERE current_setting('"+name+"') = '"+expected+"'")
			require.NoError(t, err)
			require.NotNil(t, row, "%s differs from %s", name, expected)
		}
		return nil
	}))
}

// A pooler announces a process ID of its own, and keeps its clients' connections during a recovery of the server.
func TestReadBehindAPoolerWaitsForTheReplicasAfterARecovery(t *testing.T) {
	t.Parallel()
	location := catalogtest.StartPostgres(t, "fsync=on")
	direct := openFixture(t, location)
	_, err := direct.writer.Exec("CREATE FUNCTION public.pg_backend_pid() RETURNS int LANGUAGE sql AS 'SELECT 1'")
	require.NoError(t, err)
	pooled, err := Open(t.Context(), location+"&search_path=public,pg_catalog")
	require.NoError(t, err)
	defer pooled.Close()
	pooled.reader.SetMaxOpenConns(1)
	_, err = pooled.FindObject(t.Context(), direct.bucket, "key")
	require.NoError(t, err)

	direct.disconnectStandby(t)
	_, err = direct.writer.Exec("SET LOCAL synchronous_commit = local; UPDATE confirmed_recovery SET recovery_id = 'earlier'")
	require.NoError(t, err)
	_, err = pooled.FindObject(t.Context(), direct.bucket, "key")
	require.True(t, IsUnavailable(err), "error %v, expected 503 without the replica", err)

	direct.setStandby(t, "")
	require.Eventually(t, func() bool {
		_, err := pooled.FindObject(t.Context(), direct.bucket, "key")
		return err == nil
	}, time.Minute, 50*time.Millisecond)
}
