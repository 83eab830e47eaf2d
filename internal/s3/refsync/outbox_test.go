package refsync

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// emptyCluster is a Cluster that supports only AddReference, and has no blob.
type emptyCluster struct{ Cluster }

func (emptyCluster) AddReference(context.Context, catalog.Reference, client.Visibility, *Condition) error {
	return ErrBlobDeleted
}

func TestMissingBlobIsReportedOnlyForAConfirmedGrant(t *testing.T) {
	source, err := catalog.Open(t.Context(), catalogtest.NewSQLiteLocation(t))
	require.NoError(t, err)
	outbox, entries := NewOutbox(source, emptyCluster{}), []catalog.Entry{{Key: "replaced", Grant: catalog.Reference{Name: "s3/ID/grant-A"}}}
	require.NoError(t, outbox.ExecuteEntries(t.Context(), entries))
	require.NoError(t, source.Close())
	err = outbox.ExecuteEntries(t.Context(), entries)
	require.True(t, catalog.IsUnavailable(err), "error %v, expected that of the catalog", err)
}
