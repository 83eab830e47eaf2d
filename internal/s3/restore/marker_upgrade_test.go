package restore

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

// Bug 8730. An instance of d74b435e deletes only the reference that an entry names, and then removes the entry.
func TestEndOfAMarkerIsFoundAfterThePreviousReleaseExecutesItsEntries(t *testing.T) {
	for _, executedCount := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			f := openMarkerFixture(t, false)
			snapshot := f.getCheckpoint()
			entries, err := f.catalog.ReplaceMarker(t.Context(), snapshot, snapshot.AdvanceMarker(1))
			require.NoError(t, err)
			for _, entry := range entries[:min(executedCount, len(entries))] {
				require.NoError(t, f.partitions.DeleteReference(t.Context(), entry.Grant))
				require.NoError(t, f.catalog.DeleteEntries(t.Context(), entry))
			}
			require.NoError(t, f.copies.OutdateCopies(t.Context()))
			for partition := range testPartitionCount {
				f.partitions.isFailed = [testPartitionCount]bool{}
				f.partitions.isFailed[partition] = true
				isEnded, err := refsync.HasMarkerEnded(t.Context(), f.partitions, snapshot.GetMarker())
				require.NoError(t, err)
				require.True(t, isEnded)
			}
		})
	}
}

type deletionCountingCluster struct {
	refsync.Cluster
	deletionCount atomic.Int32
}

func (c *deletionCountingCluster) DeleteReference(ctx context.Context, reference catalog.Reference) error {
	c.deletionCount.Add(1)
	return c.Cluster.DeleteReference(ctx, reference)
}

func TestEntriesOfOneMarkerShareTheirDeletions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := openMarkerFixture(t, false)
		cluster := &deletionCountingCluster{Cluster: f.partitions}
		f.copies.cluster = cluster
		for range 3 {
			require.NoError(t, f.copies.OutdateCopies(t.Context()))
			require.EqualValues(t, 2, cluster.deletionCount.Swap(0))
		}
	})
}
