package refsync

import (
	"context"
	"database/sql"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// deletionRecorder is a Cluster that supports only DeleteReference.
type deletionRecorder struct {
	Cluster
	names chan string
}

func (r deletionRecorder) DeleteReference(_ context.Context, reference catalog.Reference) error {
	r.names <- reference.Name
	return nil
}

// openCatalogWithSkew opens the catalog at location for an instance whose clock is dayCount days ahead of the database's. Its
// sessions find a clock_timestamp of their own.
func openCatalogWithSkew(t *testing.T, location string, dayCount int) *catalog.Catalog {
	database, err := sql.Open("pgx", location)
	require.NoError(t, err)
	defer database.Close()
	_, err = database.Exec(fmt.Sprintf(`CREATE OR REPLACE FUNCTION public.clock_timestamp() RETURNS timestamptz LANGUAGE sql
		AS $$ SELECT pg_catalog.clock_timestamp() - interval '%d days' $$`, dayCount))
	require.NoError(t, err)
	opened, err := catalog.Open(t.Context(), location+"&search_path=public,pg_catalog")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

func TestInstanceWithAWrongClockErasesNothing(t *testing.T) {
	t.Parallel()
	location := catalogtest.StartPostgres(t, "fsync=on")
	fast := openCatalogWithSkew(t, location, 8)
	bucket, err := fast.CreateBucket(t.Context(), "bucket", "owner", false, catalog.Order{}, func() error { return nil })
	require.NoError(t, err)
	upload := &catalog.Upload{ID: "id", Key: "key", ExpiresAt: time.Now().Add(-24 * time.Hour)}
	require.NoError(t, fast.CreateUpload(t.Context(), bucket, upload))
	require.NoError(t, fast.DeleteExpiredUploads(t.Context(), 1))
	_, err = fast.GetUpload(t.Context(), bucket, "key", "id")
	require.NoError(t, err, "the upload has a week left on the catalog's clock")

	// The first row was released now by the catalog's clock, and the second one is due by any clock.
	database, err := sql.Open("pgx", location)
	require.NoError(t, err)
	defer database.Close()
	_, err = database.Exec("INSERT INTO garbage VALUES ('retained', $1, '', 'bucket', $2), ('due', $1, '', 'bucket', 0)",
		make([]byte, 32), fast.GetTime().UnixMilli())
	require.NoError(t, err)
	cluster := deletionRecorder{names: make(chan string, 100)}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		NewCollector(fast, cluster, 48*time.Hour).Run(ctx, slog.New(slog.DiscardHandler))
		close(cluster.names)
	}()
	require.Equal(t, "due", <-cluster.names)
	cancel()
	for name := range cluster.names {
		require.Equal(t, "due", name)
	}

	slow := openCatalogWithSkew(t, location, -8)
	for range 2 {
		arrival, err := slow.RecordArrival(t.Context())
		require.NoError(t, err)
		object := &catalog.Object{Summary: catalog.Summary{Key: "key"}, Reference: slow.NewRetentionName(arrival.Sequence)}
		_, err = slow.PutObject(t.Context(), bucket, object, catalog.Write{Order: arrival.GetOrder("", time.Time{})})
		require.NoError(t, err)
	}
	var releasedAt int64
	require.NoError(t, database.QueryRow("SELECT max(released_at) FROM garbage").Scan(&releasedAt))
	require.WithinDuration(t, slow.GetTime(), time.UnixMilli(releasedAt), time.Hour)
}
