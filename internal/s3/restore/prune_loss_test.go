package restore

import (
	"database/sql"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

func (f *fixture) getOrder() catalog.Order {
	arrival, err := f.catalog.RecordArrival(f.Context())
	require.NoError(f, err)
	return arrival.GetOrder("key", time.Time{})
}

func (f *fixture) setVisibility(key string, isPublic bool) {
	_, commit, err := f.catalog.SetVisibility(f.Context(), f.bucket, key, isPublic, f.getOrder())
	require.NoError(f, err)
	require.NoError(f, refsync.NewOutbox(f.catalog, f.cluster).ExecuteEntries(f.Context(), commit.Entries))
}

// pruneAndCollect also lets every retention period end.
func (f *fixture) pruneAndCollect() {
	_, err := Prune(f.Context(), f.getConfig(false), 0)
	require.NoError(f, err)
	f.collectGarbage(time.Now().AddDate(100, 0, 0))
}

// Bug 7001: the catalog may lack the commit of an acknowledged write.
func TestPruneKeepsContentWithoutARowAsAnOrphan(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.startWrite("key", "private", false)
		f.cluster.addLive(f.catalog.NewRetentionName(1), "published by ID", client.Public)
		for range 2 {
			f.pruneAndCollect()
			require.NotEmpty(f, f.cluster.listVisibilities("private"))
			require.NotEmpty(f, f.cluster.listVisibilities("published by ID"))
		}
		f.purgeOrphans()
		require.Empty(f, f.cluster.live)
	})
}

// Bug 7003.
func TestPruneKeepsAnObjectWhoseRetentionReferenceIsPublic(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		retention, _ := f.putObject("key", "content", false)
		f.cluster.live[retention] = client.Public
		f.pruneAndCollect()
		f.requireObject("key", "content", false)
	})
}

// Bug 7004.
func TestPruneAndRestoreKeepTheObjectsOfAnOwnerWithATrailingSpace(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var err error
		f.bucket, err = f.catalog.CreateBucket(f.Context(), "spaced", owner+" ", false, catalog.Order{}, func() error { return nil })
		require.NoError(f, err)
		f.putObject("key", "content", false) // The cluster has its reference under the trimmed name.
		f.pruneAndCollect()
		f.purgeOrphans()
		f.requireObject("key", "content", false)
		summary, err := FinishRestore(f.Context(), f.getConfig(false), true)
		require.NoError(f, err)
		require.Equal(f, Summary{ObjectCount: 1}, summary)
	})
}

// Bug 7000.
func TestPruneLeavesTheReferencesOfACopyWithAnotherID(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		require.NoError(f, f.catalog.CreateKey(f.Context(), catalog.Key{AccessKey: "SHARED", Owner: owner}))
		f.cluster.addRecord(catalog.Record{CatalogID: "COPY", Kind: catalog.KeyRecord, Value: "SHARED"})
		f.cluster.addLive("s3/COPY/1-A", "content", client.Private)
		f.cluster.addLive("s3/COPY/grant-B", "content", client.Public)
		f.pruneAndCollect()
		f.purgeOrphans()
		require.Len(f, f.cluster.listVisibilities("content"), 2)

		f.cluster.addRecord(catalog.Record{CatalogID: "COPY", Kind: catalog.CheckpointRecord, Value: "C"})
		_, err := Prune(f.Context(), f.getConfig(false), 0)
		require.ErrorContains(f, err, "another copy")
	})
}

// Bug 7002.
func TestPruneUnpublishesTheLostSuccessorOfADeletedObject(t *testing.T) {
	f := openFixture(t, writeLegacyCatalog(t, map[string]string{"key": "s3/A"}, nil))
	f.cluster.addLive("s3/A/1", "key", client.Public)
	_, err := f.catalog.DeleteObject(t.Context(), f.bucket, "key", catalog.Write{Order: f.getOrder()})
	require.NoError(t, err)
	f.pruneAndCollect()
	require.Empty(t, f.cluster.live)
}

// Bug 7002.
func TestCatalogThatTheEarlierReleaseRestoredNeedsARestore(t *testing.T) {
	path := writeLegacyCatalog(t, map[string]string{"key": "s3/A/1"}, nil)
	database, err := sql.Open("sqlite", path)
	require.NoError(t, err)
	_, err = database.Exec("INSERT INTO restores VALUES (1)")
	require.NoError(t, err)
	require.NoError(t, database.Close())
	f := openFixture(t, path)
	f.cluster.addLive("s3/A/2", "key", client.Public)
	require.True(t, f.isBackup())
	_, err = FinishRestore(t.Context(), f.getConfig(false), false)
	require.NoError(t, err)
	f.requireObject("key", "key", false)
}
