package gc

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestOwnersAreAskedAboutEverySetAsideBlobInBoundedPasses(t *testing.T) {
	params := blob.Params{ShardCount: 4, PartitionCount: 4, StripeSize: 16 << 10}
	cluster, ids := committeetest.New(t, params, 4), make([]blob.ID, 10_000)
	for index := range ids {
		binary.BigEndian.PutUint16(ids[index][:], uint16(index<<16/len(ids)))
	}
	var requestedIDs []blob.ID
	requestEndedBlobs := func(_ context.Context, partition int, page []blob.ID) []blob.ID {
		require.LessOrEqual(t, len(page), wire.MaxPageRecords)
		require.Equal(t, []int{partition, partition}, []int{params.GetPartition(page[0]), params.GetPartition(page[len(page)-1])})
		requestedIDs = append(requestedIDs, page...)
		return page[:1]
	}
	digests := map[blob.ID]store.Digest{}
	owner := New(assignmenttest.NewNode(t, cluster, "n0", assignmenttest.OpenStore(t, params)), time.Hour)
	require.Zero(t, owner.addRemotelyEndedBlobs(t.Context(), digests, ids, blob.ID{}, requestEndedBlobs))
	require.Empty(t, requestedIDs)

	standby := New(assignmenttest.NewNode(t, cluster, "n4", assignmenttest.OpenStore(t, params)), time.Hour)
	var cursor blob.ID
	for range 3 {
		previousCount := len(requestedIDs)
		cursor = standby.addRemotelyEndedBlobs(t.Context(), digests, ids, cursor, requestEndedBlobs)
		require.Less(t, len(requestedIDs)-previousCount, maxRequestedBlobCount+wire.MaxPageRecords)
	}
	require.Zero(t, cursor)
	require.Equal(t, ids, requestedIDs)
	require.Len(t, digests, 12)
}
