package restore

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

// lostContentCluster merges each added record, but answers content_lost for the content "lost".
type lostContentCluster struct{ *fakeCluster }

func (c lostContentCluster) AddReference(ctx context.Context, reference catalog.Reference, visibility client.Visibility, _ *refsync.Condition) error {
	if err := c.fakeCluster.AddReference(ctx, reference, visibility, nil); err != nil || reference.BlobID != computeID("lost") {
		return err
	}
	return &client.StatusError{StatusCode: http.StatusServiceUnavailable, Code: "content_lost"}
}

// executeMoves executes all queued moves, with a retention of one hour.
func (f *fixture) executeMoves(cluster refsync.Cluster) {
	moves, err := f.catalog.ClaimMoves(f.Context(), time.Now().Add(time.Minute), 100)
	require.NoError(f, err)
	require.NotEmpty(f, moves)
	require.NoError(f, refsync.NewCollector(f.catalog, cluster, time.Hour).ExecuteMoves(f.Context(), moves))
}

// Bug 8680.
func TestDeletionEndsAReferenceThatTheClusterHasLost(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		retention, _ := f.putObject("key", "content", false)
		f.cluster.disputed[retention] = client.Private // Only a tombstone removes this record, which an import would restore.
		clear(f.cluster.live)
		_, err := f.catalog.DeleteObject(f.Context(), f.bucket, "key", catalog.Write{Order: f.getOrder()})
		require.NoError(f, err)
		f.executeMoves(f.cluster)
		require.Empty(f, f.cluster.disputed)
	})
}

// Bug 8680.
func TestRestoreBeforeAnImportEndsNoLostReference(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		retention, _ := f.putObject("key", "content", false)
		clear(f.cluster.live)
		summary, err := FinishRestore(f.Context(), f.getConfig(false), true)
		require.NoError(f, err)
		require.Equal(f, 1, summary.DroppedCount)
		f.cluster.disputed[retention] = client.Private
		f.executeMoves(f.cluster)
		require.Contains(f, f.cluster.disputed, retention)
	})
}

// Bug 8681.
func TestRestoreMakesAnOrphanOfADeletedObjectWhoseBlobIsLost(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.putObject("intact", "intact", false)
		retention, _ := f.putObject("lost", "lost", false)
		delete(f.cluster.live, retention)
		f.cluster.live[retention.GetRetainedReference()] = client.Private
		config := f.getConfig(false)
		config.Cluster = lostContentCluster{f.cluster}

		summary, err := FinishRestore(f.Context(), config, false)
		require.NoError(f, err)
		require.Equal(f, Summary{ObjectCount: 2, DroppedCount: 1, GarbageCount: 1}, summary)
		require.False(f, f.isBackup())
		require.Nil(f, f.findObject("lost"))
		f.executeMoves(config.Cluster)
		f.collectGarbage(time.Now().AddDate(100, 0, 0))
		f.requireObject("intact", "intact", false)
		require.Len(f, f.cluster.listVisibilities("lost"), 1)
		require.Contains(f, f.cluster.live, retention.GetRetainedReference())
		f.purgeOrphans()
		require.Empty(f, f.cluster.listVisibilities("lost"))
	})
}

// Bug 8681.
func TestPruneSkipsAnObjectWhoseBlobIsLost(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for _, key := range []string{"lost", "repaired"} {
			retention, _ := f.putObject(key, key, false)
			f.cluster.live[retention] = client.Public
		}
		config := f.getConfig(false)
		config.Cluster = lostContentCluster{f.cluster}

		summary, err := Prune(f.Context(), config, 0)
		require.NoError(f, err)
		require.Equal(f, Summary{ObjectCount: 2, RepairedCount: 1, GrantCount: 1}, summary)
		require.Contains(f, f.report.String(), "skip-lost")
		f.collectGarbage(time.Now().AddDate(100, 0, 0))
		f.requireObject("repaired", "repaired", false)
		require.NotNil(f, f.findObject("lost"))
		require.Len(f, f.cluster.listVisibilities("lost"), 1)
	})
}

// Bug 8681.
func TestRestoreUploadsALostCheckpoint(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		name := catalog.Record{CatalogID: f.catalog.GetID(), Kind: catalog.CheckpointRecord, Value: "C"}.GetName()
		checkpoint := catalog.Reference{Name: name, BlobID: computeID("lost"), Owner: catalog.RecordOwner}
		f.cluster.live[checkpoint] = client.Private
		config, uploads := f.getConfig(false), map[string]string{}
		config.Cluster = lostContentCluster{f.cluster}
		config.UploadRecord = func(_ context.Context, name string, content []byte) error {
			uploads[name] = string(content)
			return nil
		}
		_, err := FinishRestore(f.Context(), config, false)
		require.NoError(f, err)
		require.Equal(f, map[string]string{catalog.GetUsageReference(checkpoint).Name: name}, uploads)
		require.NotContains(f, f.cluster.live, checkpoint)
	})
}
