package antientropy

import (
	"cmp"
	"crypto/subtle"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestBucketListingHasTheDifferingBucketsInTheOrderOf81d8f49(t *testing.T) {
	params := blob.Params{ShardCount: 4, PartitionCount: 2, StripeSize: blob.MinStripeSize}
	cluster := committeetest.New(t, params, 4, func(draft *committee.Draft) { draft.Format, draft.ConfirmedFormat = 1, 1 })
	index, err := store.Open(store.Config{FS: vfs.NewMem(), Directory: "/store", Params: params})
	require.NoError(t, err)
	defer index.Close()
	// The peer has the records of bucket 1. Each of the buckets 0 and 2 fills about a page.
	var expected []blob.Record
	peerDigests := make([]byte, bucketCount*store.DigestSize)
	for number := range 6 * wire.MaxPageRecords {
		id := blob.ID(blob.Sum(fmt.Append(nil, number)))
		id[1] %= 3
		record := cluster.SignRecord(blob.Record{ID: id, ExpiresAt: blob.NoExpiry})
		_, err := index.MergeRecords(record)
		require.NoError(t, err)
		if digest := peerDigests[store.DigestSize:][:store.DigestSize]; params.GetPartition(id) == 1 && id[1] == 1 {
			subtle.XORBytes(digest, digest, record.Signature[:])
		} else if params.GetPartition(id) == 1 {
			expected = append(expected, record)
		}
	}
	slices.SortFunc(expected, func(a, b blob.Record) int { return cmp.Or(cmp.Compare(a.ID[1], b.ID[1]), blob.CompareIDs(a.ID, b.ID)) })

	syncer := &Syncer{Config: Config{Node: assignmenttest.NewNode(t, cluster, "n0", index)}}
	request := wire.ListRequest{Partition: 1}
	var actual []blob.Record
	for isLast := false; !isLast; {
		page, err := syncer.ListRecords(request, peerDigests)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Records), wire.MaxPageRecords)
		actual, isLast = append(actual, page.Records...), page.IsLast
		require.LessOrEqual(t, len(actual), len(expected))
		request.After, request.AfterKey = &actual[len(actual)-1].ID, actual[len(actual)-1].GetKey()
	}
	require.Equal(t, expected, actual)
	_, err = syncer.ListRecords(request, peerDigests[1:])
	require.ErrorContains(t, err, "4095 bytes")
}
