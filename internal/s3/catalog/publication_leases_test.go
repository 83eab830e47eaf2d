package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestOnlyAnUnrenewedPublicationLeaseExpires(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		f.reservePublicWrite(t, "restored", blob.ID{1}, time.Hour)
		require.NoError(t, f.FinishRestore(t.Context()))
		f.reserveObject(t, "private", time.Hour)
		killed, renewed := f.reservePublicWrite(t, "killed", blob.ID{1}, time.Hour), f.reservePublicWrite(t, "renewed", blob.ID{1}, time.Hour)
		expiry := time.Now().Add(PublicationLeaseDuration)
		time.Sleep(2 * time.Millisecond) // Times are in milliseconds.
		require.NoError(t, f.RenewPublicationLeases(t.Context(), []string{renewed, "committed"}))
		require.NoError(t, f.ExpirePublicationLeases(t.Context(), expiry))
		due, err := queryRows[Reference](t.Context(), f.Catalog, "SELECT reference, blob_id, owner FROM unused_references WHERE due_at <= $1", expiry)
		require.NoError(t, err)
		require.Equal(t, []Reference{{killed, blob.ID{1}, "owner"}}, due)
	})
}
