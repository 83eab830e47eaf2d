package catalog

import (
	"testing"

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
