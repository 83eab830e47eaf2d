package restore

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 8422.
func TestCheckEndsWhileTheCatalogReplacesEachMarker(t *testing.T) {
	f := openFixture(t, catalogtest.NewSQLiteLocation(t))
	first, err := f.catalog.GetCheckpoint(t.Context())
	require.NoError(t, err)
	_, err = f.catalog.ReplaceCheckpoint(t.Context(), first, 0)
	require.NoError(t, err)
	// The gateway reports each marker as ended. Another instance replaces the next replacementCount ones during their lookups.
	var replacementCount atomic.Int32
	var mutex sync.Mutex
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		checkpoint, err := f.catalog.GetCheckpoint(t.Context())
		if !assert.NoError(t, err) {
			return
		}
		state := "live"
		if name := r.URL.Query().Get("reference"); name != checkpoint.Name {
			if state = "ended"; name == checkpoint.GetMarker().Name && replacementCount.Add(-1) >= 0 {
				_, err = f.catalog.ReplaceMarker(t.Context(), checkpoint, checkpoint.AdvanceMarker(1))
				assert.NoError(t, err)
			}
		}
		w.Header().Set("X-Reference-State", state)
		w.WriteHeader(http.StatusNotFound)
	}))
	defer gateway.Close()
	service, err := client.New(client.Config{URL: gateway.URL, Token: "service"})
	require.NoError(t, err)
	defer service.Close()
	check := Check{Catalog: f.catalog, Service: service}

	replacementCount.Store(3)
	require.NoError(t, check.VerifyCatalog(t.Context()))
	replacementCount.Store(0)
	require.ErrorIs(t, check.VerifyCatalog(t.Context()), ErrOutdated)
}
