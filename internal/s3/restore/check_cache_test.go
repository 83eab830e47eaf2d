package restore

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 7527.
func TestCacheHitConfirmsACatalogOnlyAfterTheMaximumCacheAge(t *testing.T) {
	f := openFixture(t, catalogtest.NewSQLiteLocation(t))
	checkpoint, err := f.catalog.GetCheckpoint(t.Context())
	require.NoError(t, err)
	_, err = f.catalog.ReplaceCheckpoint(t.Context(), checkpoint, 0)
	require.NoError(t, err)
	checkpoint, err = f.catalog.GetCheckpoint(t.Context())
	require.NoError(t, err)
	verifyCatalog := func(cacheOutcome string, waitTime time.Duration) error {
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/certificate") {
				http.Error(w, "no certificate", http.StatusBadRequest)
				return
			}
			w.Header().Set("ETag", strconv.Quote(checkpoint.GetReference().BlobID.String()))
			w.Header().Set("X-Cache", cacheOutcome)
			_, _ = w.Write([]byte(checkpoint.Name))
		}))
		defer gateway.Close()
		service, err := client.New(client.Config{URL: gateway.URL, Token: "service"})
		require.NoError(t, err)
		defer service.Close()
		return Check{Catalog: f.catalog, Service: service, AcceptsRead: true, StartTime: time.Now().Add(-waitTime)}.VerifyCatalog(t.Context())
	}
	require.NoError(t, verifyCatalog("MISS", 0))
	require.ErrorContains(t, verifyCatalog("HIT", 0), "400")
	require.NoError(t, verifyCatalog("HIT", maxCacheAge+time.Second))
}
