package restore

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Each S3 write waits for VerifyMarker. A partition without a quorum fails every listing, while lookups in the others succeed.
func TestIdleCatalogAcceptsWritesWhileListingsFail(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8562)
	f := openFixture(t, catalogtest.NewSQLiteLocation(t))
	f.cluster.onListed = func() { panic(http.ErrAbortHandler) }
	service := startEraGateway(f).service
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	require.NoError(t, NewCopyInvalidator(f.catalog, service).VerifyMarker(ctx))
}
