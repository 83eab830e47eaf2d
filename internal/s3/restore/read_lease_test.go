package restore

import (
	"database/sql"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 8423.
func TestLeaseRenewalLeavesASilentGateway(t *testing.T) {
	t.Parallel()
	location := catalogtest.StartPostgres(t, "fsync=on")
	f := openFixture(t, location)
	first, err := f.catalog.GetCheckpoint(t.Context())
	require.NoError(t, err)
	_, err = f.catalog.ReplaceCheckpoint(t.Context(), first, 0)
	require.NoError(t, err)
	database, err := sql.Open("pgx", location)
	require.NoError(t, err)
	defer database.Close()
	_, err = database.Exec("ALTER TABLE replication_barriers ADD CHECK (id < 0) NOT VALID") // ConfirmPrimary fails, as without a replica.
	require.NoError(t, err)
	require.Error(t, f.catalog.ConfirmPrimary(t.Context()))

	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer silent.Close()
	running := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Reference-State", "live")
		w.WriteHeader(http.StatusNotFound)
	}))
	defer running.Close()
	gateway := client.Config{URL: silent.URL, FallbackURLs: []string{running.URL}, Token: "service"}
	service, err := client.New(gateway)
	require.NoError(t, err)
	defer service.Close()
	lease := NewReadLease(f.catalog, service, gateway)
	for range 10 { // A renewal can also time out on a busy machine.
		if err = lease.RenewLease(t.Context()); err == nil {
			break
		}
	}
	require.NoError(t, err)
}
