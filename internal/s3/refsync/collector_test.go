package refsync

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// moveRecorder is a deletionRecorder that also sends the names of the added references.
type moveRecorder struct{ deletionRecorder }

func (r moveRecorder) AddReference(_ context.Context, reference catalog.Reference, _ client.Visibility, _ *Condition) error {
	r.names <- reference.Name
	return nil
}

// createDeletedObject returns a new catalog, and the reference of its only object, which is deleted but not moved.
func createDeletedObject(t *testing.T) (*catalog.Catalog, catalog.Reference) {
	source, err := catalog.Open(t.Context(), catalogtest.NewSQLiteLocation(t))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, source.Close()) })
	bucket, err := source.CreateBucket(t.Context(), "bucket", "owner", false, catalog.Order{}, func() error { return nil })
	require.NoError(t, err)
	newWrite := func() catalog.Write {
		arrival, err := source.RecordArrival(t.Context())
		require.NoError(t, err)
		return catalog.Write{Order: arrival.GetOrder("", time.Time{})}
	}
	write := newWrite()
	object := &catalog.Object{Summary: catalog.Summary{Key: "key"}, BlobID: blob.ID{1}, Reference: source.NewRetentionName(write.Order.Sequence)}
	_, err = source.PutObject(t.Context(), bucket, object, write)
	require.NoError(t, err)
	commit, err := source.DeleteObject(t.Context(), bucket, "key", newWrite())
	require.NoError(t, err)
	require.Len(t, commit.Moves, 1)
	return source, commit.Moves[0]
}

// Bug 7980.
func TestCollectorMovesGarbageThatHasNoQueuedMove(t *testing.T) {
	t.Parallel()
	source, reference := createDeletedObject(t)
	require.NoError(t, source.FinishMove(t.Context(), reference, false)) // A deletion by d74b435e leaves only the garbage row.

	cluster := moveRecorder{deletionRecorder{names: make(chan string, 100)}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var collector sync.WaitGroup
	defer collector.Wait()
	defer cancel()
	collector.Go(func() {
		NewCollector(source, cluster, 48*time.Hour).Run(ctx, slog.New(slog.DiscardHandler))
		close(cluster.names)
	})
	require.Equal(t, reference.GetRetainedReference().Name, <-cluster.names)
	require.Equal(t, reference.Name, <-cluster.names)
}

// Bug 7982.
func TestCollectorClaimsTheMoveOfAWriteOnlyAfterClaimDuration(t *testing.T) {
	t.Parallel()
	startTime := time.Now()
	source, reference := createDeletedObject(t)
	moves, err := source.ClaimMoves(t.Context(), startTime, 1)
	require.NoError(t, err)
	require.Empty(t, moves)
	moves, err = source.ClaimMoves(t.Context(), time.Now().Add(catalog.ClaimDuration), 1)
	require.NoError(t, err)
	require.Equal(t, []catalog.Reference{reference}, moves)
}
