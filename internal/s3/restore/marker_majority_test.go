package restore

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

const testPartitionCount = 16

// partitionedCluster has only tombstones. A request to a failed partition is refused, or waits for its context if isSilent.
type partitionedCluster struct {
	refsync.Cluster
	tombstones sync.Map
	isFailed   [testPartitionCount]bool
	isSilent   bool
}

func getPartition(reference catalog.Reference) int {
	return blob.Params{PartitionCount: testPartitionCount}.GetPartition(reference.BlobID)
}

func (c *partitionedCluster) checkPartition(ctx context.Context, reference catalog.Reference) error {
	if !c.isFailed[getPartition(reference)] {
		return nil
	} else if c.isSilent {
		<-ctx.Done()
	}
	return errRefused
}

func (c *partitionedCluster) DeleteReference(ctx context.Context, reference catalog.Reference) error {
	err := c.checkPartition(ctx, reference)
	if err == nil {
		c.tombstones.Store(reference, true)
	}
	return err
}

func (c *partitionedCluster) HasTombstone(ctx context.Context, reference catalog.Reference) (bool, error) {
	if err := c.checkPartition(ctx, reference); err != nil {
		return false, err
	}
	_, isFound := c.tombstones.Load(reference)
	return isFound, nil
}

type markerFixture struct {
	*fixture
	partitions *partitionedCluster
	copies     *CopyInvalidator
}

func openMarkerFixture(t *testing.T, isSilent bool) markerFixture {
	f := markerFixture{fixture: openFixture(t, catalogtest.NewSQLiteLocation(t)), partitions: &partitionedCluster{isSilent: isSilent}}
	service, err := client.New(client.Config{URL: "http://127.0.0.1:1", Token: "service"}) // It supplies only the era.
	require.NoError(t, err)
	t.Cleanup(func() { service.Close() })
	f.copies = NewCopyInvalidator(f.catalog, service)
	f.copies.cluster = f.partitions
	return f
}

func (f markerFixture) getCheckpoint() *catalog.Checkpoint {
	checkpoint, err := f.catalog.GetCheckpoint(f.Context())
	require.NoError(f, err)
	return checkpoint
}

// Bug 8561.
func TestEndOfAMarkerIsFoundWhicheverPartitionHasFailed(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := openMarkerFixture(t, isSilent)
			for writeIndex := range 3 {
				marker := f.getCheckpoint().GetMarker()
				replicas := catalog.ListMarkerReplicas(marker)
				f.partitions.isFailed = [testPartitionCount]bool{}
				f.partitions.isFailed[getPartition(replicas[writeIndex])] = true
				require.NoError(t, f.copies.OutdateCopies(t.Context()))
				for partition := range testPartitionCount {
					f.partitions.isFailed = [testPartitionCount]bool{}
					f.partitions.isFailed[partition] = true
					isEnded, err := refsync.HasMarkerEnded(t.Context(), f.partitions, marker)
					require.NoError(t, err)
					require.True(t, isEnded)
				}
			}
		})
	}
}

// Bug 8561.
func TestMarkersAndCheckpointsAdvanceBesideSeveralFailedPartitions(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := openMarkerFixture(t, isSilent)
			for _, partition := range []int{0, 2, 5, 7, 10, 11} {
				f.partitions.isFailed[partition] = true
			}
			for _, replica := range catalog.ListMarkerReplicas(f.getCheckpoint().GetMarker())[1:] {
				f.partitions.isFailed[getPartition(replica)] = false
			}
			for range 30 {
				require.NoError(t, f.copies.OutdateCopies(t.Context()))
				if current := f.getCheckpoint(); !f.partitions.isFailed[getPartition(current.GetReference())] {
					_, err := f.catalog.ReplaceCheckpoint(t.Context(), current, 0)
					require.NoError(t, err)
				}
			}
		})
	}
}

func TestMarkerWithoutAMajorityProvesNothing(t *testing.T) {
	f := openMarkerFixture(t, false)
	for _, replica := range catalog.ListMarkerReplicas(f.getCheckpoint().GetMarker())[1:] {
		f.partitions.isFailed[getPartition(replica)] = true
	}
	require.ErrorIs(t, f.copies.VerifyMarker(t.Context()), errRefused)
	entries := []catalog.Entry{{Grant: f.getCheckpoint().GetMarker(), IsTombstone: true}}
	require.ErrorIs(t, refsync.NewOutbox(f.catalog, f.partitions).ExecuteEntries(t.Context(), entries), errRefused)
}

func TestGrantProceedsAfterTwoPartitionsOfTheMarkerFail(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 8620)
	f := openMarkerFixture(t, false)
	for _, replica := range catalog.ListMarkerReplicas(f.getCheckpoint().GetMarker())[1:] {
		f.partitions.isFailed[getPartition(replica)] = true
	}
	require.NoError(t, f.copies.OutdateCopies(t.Context()))
}
