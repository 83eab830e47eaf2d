package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestSnapshotWithAFirstCheckpointIsOutdatedAfterTheTombstoneOfItsMarkerIsDropped(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8623)
	f := openFixture(t, catalogtest.NewSQLiteLocation(t))
	service := startEraGateway(f).service
	require.NoError(t, f.catalog.FinishRestore(t.Context()))
	f.cluster.addLive("s3/"+f.catalog.GetID()+"/grant-LATER", "content", client.Public)
	require.ErrorIs(t, NewCopyInvalidator(f.catalog, service).VerifyMarker(t.Context()), ErrOutdated)
}
