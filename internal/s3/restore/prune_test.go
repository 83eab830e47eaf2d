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
		f.collectGarbage(time.Now())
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

func TestPruneKeepsASuccessorThatAnEarlierRestoreHasLost(t *testing.T) {
	f := openFixture(t, writeLegacyCatalog(t, map[string]string{"retained": "s3/A", "unretained": "s3/B"}, nil))
	f.cluster.addLive("s3/A", "retained", client.Private)
	f.cluster.addLive("s3/A/1", "retained", client.Public)
	successor := f.cluster.addLive("s3/B/1", "unretained", client.Public)
	_, err := Prune(t.Context(), f.getConfig(false), 0)
	require.NoError(t, err)
	f.collectGarbage(time.Now())
	f.requireObject("retained", "retained", false)
	require.Contains(t, f.cluster.live, successor)
}
