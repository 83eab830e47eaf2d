package restore

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 8562.
func TestIdleCatalogIsCheckedBesideAPartitionWithoutAQuorum(t *testing.T) {
	f := openFixture(t, catalogtest.NewSQLiteLocation(t))
	f.putObject("key", "public", true)
	gateway := startEraGateway(f)
	gateway.lacksQuorum.Store(true)
	copies := NewCopyInvalidator(f.catalog, gateway.service)
	require.NoError(t, copies.VerifyMarker(t.Context()))
	checkpoint, err := f.catalog.GetCheckpoint(t.Context())
	require.NoError(t, err)
	require.NoError(t, copies.checkMarker(t.Context(), checkpoint))
	require.EqualValues(t, 1, gateway.listingCount.Load())
}

// Bugs 8370 and 8562.
func TestIdleSnapshotIsOutdatedBesideAPartitionWithoutAQuorum(t *testing.T) {
	f := openFixture(t, catalogtest.NewSQLiteLocation(t))
	f.cluster.addLive("s3/"+f.catalog.GetID()+"/grant-LATER", "content", client.Public)
	gateway := startEraGateway(f)
	gateway.lacksQuorum.Store(true)
	require.ErrorIs(t, NewCopyInvalidator(f.catalog, gateway.service).VerifyMarker(t.Context()), ErrOutdated)
}

// Each S3 write waits for VerifyMarker. A partition with at most f shards fails every listing, while lookups in the others succeed.
func TestIdleCatalogAcceptsWritesWhileListingsFail(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8621)
	f := openFixture(t, catalogtest.NewSQLiteLocation(t))
	f.cluster.onListed = func() { panic(http.ErrAbortHandler) }
	service := startEraGateway(f).service
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	require.NoError(t, NewCopyInvalidator(f.catalog, service).VerifyMarker(ctx))
}
