package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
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

// beginReferenceDeletion holds a writing connection and the row locks of the reference called name until t ends.
func (f fixture) beginReferenceDeletion(t *testing.T, name string) {
	deletion, err := f.writer.BeginTx(t.Context(), nil)
	require.NoError(t, err)
	_, err = deletion.Exec("SET idle_in_transaction_session_timeout = 0")
	require.NoError(t, err)
	_, err = deletion.Exec("DELETE FROM unused_references WHERE reference = $1", []byte(name))
	require.NoError(t, err)
}

func TestLeaseRenewalWaitsForNoWriterLockOrReplica(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	locked, renewed := f.reservePublicWrite(t, "locked", blob.ID{1}, time.Hour), f.reservePublicWrite(t, "renewed", blob.ID{1}, time.Hour)
	expiry := time.Now().Add(PublicationLeaseDuration)
	_, err := f.GetBucket(t.Context(), f.bucket.Name)
	require.NoError(t, err)
	f.disconnectStandby(t)
	f.writer.SetMaxOpenConns(1)
	f.beginReferenceDeletion(t, locked)

	require.NoError(t, f.RenewPublicationLeases(t.Context(), []string{locked, renewed}))
	extended, err := queryRows[Reference](t.Context(), f, "SELECT reference, blob_id, '' FROM publication_leases WHERE expires_at > $1", expiry)
	require.NoError(t, err)
	require.Equal(t, []Reference{{Name: renewed, BlobID: blob.ID{1}}}, extended)
	asynchronous, err := queryRows[number](t.Context(), f, "SELECT 1 WHERE current_setting('synchronous_commit') = 'off'")
	require.NoError(t, err)
	require.Empty(t, asynchronous, "synchronous_commit=off outlasts the renewal")
}

func TestLeaseExpirySkipsALockedReservation(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	locked, expired := f.reservePublicWrite(t, "locked", blob.ID{1}, time.Hour), f.reservePublicWrite(t, "expired", blob.ID{1}, time.Hour)
	f.beginReferenceDeletion(t, locked)

	expiry := time.Now().Add(PublicationLeaseDuration)
	require.NoError(t, f.ExpirePublicationLeases(t.Context(), expiry))
	due, err := queryRows[Reference](t.Context(), f, "SELECT reference, blob_id, owner FROM unused_references WHERE due_at <= $1", expiry)
	require.NoError(t, err)
	require.Equal(t, []Reference{{expired, blob.ID{1}, "owner"}}, due)
}
