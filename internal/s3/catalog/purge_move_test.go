package catalog

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// Bug 8262.
func TestPurgeIncludesTheRetainedReferenceOfAConcurrentMove(t *testing.T) {
	t.Parallel()
	f := openFixture(t, catalogtest.StartPostgres(t, "fsync=on"))
	orphan := Reference{f.NewRetentionName(1), blob.ID{1}, "owner"}
	require.NoError(t, f.QueueUnnamedReferences(t.Context(), []Reference{orphan}, nil))
	// The insert of BeginMove reads the orphan, and then waits for this row of the same name.
	blocker, err := f.reader.BeginTx(t.Context(), nil)
	require.NoError(t, err)
	_, err = blocker.Exec("INSERT INTO garbage VALUES ($1, $2, '', '', 0)", []byte(orphan.GetRetainedReference().Name), orphan.BlobID[:])
	require.NoError(t, err)
	countWaitingSessions := func() (sessionCount int) {
		assert.NoError(t, f.reader.QueryRow("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'").Scan(&sessionCount))
		return sessionCount
	}
	var calls sync.WaitGroup
	calls.Go(func() {
		_, err := f.BeginMove(t.Context(), orphan, time.Now())
		assert.NoError(t, err)
	})
	require.Eventually(t, func() bool { return countWaitingSessions() == 1 }, time.Minute, 10*time.Millisecond)
	purged := make(chan error, 1)
	calls.Go(func() {
		_, err := f.PurgeOrphans(t.Context())
		purged <- err
	})
	require.Eventually(t, func() bool { return len(purged) > 0 || countWaitingSessions() == 2 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, blocker.Rollback())
	calls.Wait()
	require.NoError(t, <-purged)
	orphanCount, err := f.CountOrphans(t.Context())
	require.NoError(t, err)
	require.Zero(t, orphanCount)
}
