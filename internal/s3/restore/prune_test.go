package restore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

func TestPruneQueuesOnlyWhatNoWriteCanCommit(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.putObject("key", "replaced", true)
		f.putObject("key", "content", true)
		f.cluster.addLive("s3/"+f.catalog.GetID()+"/grant-LATE", "content", client.Public)
		foreign := f.cluster.addLive("s3/OTHER/1-A", "foreign", client.Private)
		commitYoung, commitStalled := f.startWrite("young", "young", true), f.startWrite("stalled", "stalled", false)
		for _, isDryRun := range []bool{true, false} {
			summary, err := Prune(f.Context(), f.getConfig(isDryRun), time.Hour)
			require.NoError(f, err)
			require.Equal(f, Summary{ObjectCount: 1, GrantCount: 1}, summary)
		}
		summary, err := Prune(f.Context(), f.getConfig(true), 0)
		require.NoError(f, err)
		require.Equal(f, Summary{ObjectCount: 1, GarbageCount: 2}, summary)
		require.NoError(f, commitYoung())

		// Neither a commit after the listing nor one after the scan may name a queued reference.
		f.cluster.onListed = func() {
			require.ErrorIs(f, commitStalled(), catalog.ErrWriteExpired)
			f.putObject("during", "during", true)
		}
		summary, err = Prune(f.Context(), f.getConfig(false), 0)
		require.NoError(f, err)
		require.Equal(f, Summary{ObjectCount: 3, GarbageCount: 1}, summary)
		f.purgeOrphans()
		for key, content := range map[string]string{"key": "content", "young": "young", "during": "during"} {
			f.requireObject(key, content, true)
		}
		require.Empty(f, f.cluster.listVisibilities("stalled"))
		require.Contains(f, f.cluster.live, foreign)
	})
}

func TestPruneKeepsTheRetentionReferenceOfAnUnfinishedMigration(t *testing.T) {
	f := openFixture(t, writeLegacyCatalog(t, map[string]string{"key": "s3/A"}, map[string]bool{"key": true}))
	f.cluster.addLive("s3/A", "key", client.Public)
	f.cluster.addLive(f.findObject("key").Reference, "key", client.Private)
	summary, err := Prune(t.Context(), f.getConfig(false), 0)
	require.NoError(t, err)
	require.Equal(t, Summary{ObjectCount: 1}, summary)
}

func TestPruneReplacesASuccessorThatAnEarlierRestoreHasLost(t *testing.T) {
	f := openFixture(t, writeLegacyCatalog(t, map[string]string{"retained": "s3/A", "unretained": "s3/B", "published": "s3/C"}, nil))
	f.cluster.addLive("s3/A", "retained", client.Private)
	for content, name := range map[string]string{"retained": "s3/A/1", "unretained": "s3/B/1", "published": "s3/C/1"} {
		f.cluster.addLive(name, content, client.Public)
	}
	f.setVisibility("published", true)

	// A successor stays until the row has another reference.
	f.cluster.isReadOnly = true
	_, err := Prune(t.Context(), f.getConfig(false), 0)
	require.ErrorIs(t, err, errRefused)
	f.cluster.isReadOnly = false
	f.purgeOrphans()
	require.NotEmpty(t, f.cluster.listVisibilities("unretained"))

	for _, isDryRun := range []bool{true, false} {
		summary, err := Prune(t.Context(), f.getConfig(isDryRun), 0)
		require.NoError(t, err)
		require.Equal(t, 2, summary.RepairedCount)
	}
	f.purgeOrphans()
	f.setVisibility("published", false)
	for _, key := range []string{"retained", "unretained", "published"} {
		f.requireObject(key, key, false)
	}
}
