package restore

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestImportRecoversTheRetainedContentOfADeletedObject(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8740)
	f := openFixture(t, catalogtest.NewSQLiteLocation(t))
	retention, _ := f.putObject("key", "content", false)
	f.cluster.disputed[retention] = client.Private // An import restores this record, unless a tombstone has removed it.
	clear(f.cluster.live)
	_, err := f.catalog.DeleteObject(t.Context(), f.bucket, "key", catalog.Write{Order: f.getOrder()})
	require.NoError(t, err)
	f.executeMoves(f.cluster)
	maps.Copy(f.cluster.live, f.cluster.disputed)
	require.NotEmpty(t, f.cluster.listVisibilities("content"), "no reference keeps the content after the import")
}

func TestDryRunPredictsTheDropOfALostBlob(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8742)
	f := openFixture(t, catalogtest.NewSQLiteLocation(t))
	retention, _ := f.putObject("lost", "lost", false)
	delete(f.cluster.live, retention)
	f.cluster.live[retention.GetRetainedReference()] = client.Private
	var droppedCounts []int
	for _, isDryRun := range []bool{true, false} {
		config := f.getConfig(isDryRun)
		config.Cluster = lostContentCluster{f.cluster}
		summary, err := FinishRestore(t.Context(), config, false)
		require.NoError(t, err)
		droppedCounts = append(droppedCounts, summary.DroppedCount)
	}
	require.Equal(t, []int{1, 1}, droppedCounts)
}
