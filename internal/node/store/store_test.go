package store

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/disk"
)

func TestReadsMatchTheEncodingAtSizeBoundaries(t *testing.T) {
	s, err := Open(Config{FS: vfs.Default, Directory: t.TempDir(), Params: testParams})
	require.NoError(t, err)
	defer s.Close()
	for _, size := range []int{0, 1, 1023, 1024, 1025, 70000, 4 << 20, 4<<20 + 1, 9<<20 + 5} {
		b := newTestBlob(t, testParams, size, size)
		require.NoError(t, b.storePair(s, 2, 0))
		require.NoError(t, b.readPair(t, s, 2))
		require.ErrorIs(t, b.readPair(t, s, 1), ErrNotFound)

		layout := b.metadata.GetLayout()
		var primaries []byte
		for group := range b.pairGroups {
			primaries = append(primaries, b.getPairGroup(group, 2)[:layout.GetGroupPrimarySize(group)]...)
		}
		entry, err := s.GetEntry(b.id)
		require.NoError(t, err)
		reader, err := s.OpenPair(entry, 2)
		require.NoError(t, err)
		stripeCount := layout.GetStripeCount()
		for _, first := range []int{0, stripeCount / 2, min(4090, stripeCount-1), stripeCount - 1} {
			count := min(16, stripeCount-first, layout.GetStripesPerGroup()-first%layout.GetStripesPerGroup())
			_, slivers, err := reader.ReadSlivers(first, count, nil)
			require.NoError(t, err)
			require.Len(t, slivers, count)
			actual := bytes.Join(slivers, nil)
			require.True(t, bytes.Equal(primaries[layout.GetRangePrimarySize(0, first):][:layout.GetRangePrimarySize(first, count)], actual))
			expectedProof, err := blob.ReadProof(bytes.NewReader(b.metadata.Bytes()), layout, first, count)
			require.NoError(t, err)
			proof, err := reader.ReadProof(first, count)
			require.NoError(t, err)
			require.Equal(t, expectedProof, proof)
		}
		lastPrimaries, err := reader.ReadGroup(layout.GetGroupCount()-1, false)
		require.NoError(t, err)
		require.True(t, bytes.Equal(primaries[len(primaries)-layout.GetGroupPrimarySize(layout.GetGroupCount()-1):], lastPrimaries))
		_, _, err = reader.ReadSlivers(layout.GetStripesPerGroup()-1, 2, nil)
		require.Error(t, err)
		_, _, err = reader.ReadSlivers(stripeCount, 1, nil)
		require.Error(t, err)
		_, err = reader.ReadGroup(-1, true)
		require.Error(t, err)
		reader.Close()
	}
}

func TestWriterRejectsWrongAndIncompletePairs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := newTestBlob(t, testParams, 0, 5000)
		writer, err := f.CreatePair(b.metadata, 0, 0)
		require.NoError(t, err)
		require.ErrorIs(t, writer.WriteGroup(0, b.getPairGroup(0, 1)), blob.ErrMismatch)
		require.Error(t, writer.WriteGroup(1, nil))
		require.Error(t, writer.Commit())
		require.ErrorIs(t, b.readPair(t, f.Store, 0), ErrNotFound)
		_, err = f.CreatePair(b.metadata, 4, 0)
		require.Error(t, err)
	})
}

func TestScansSpanPagesAndTheWriteBuffer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var expected []blob.Record
		for i := range 12000 {
			id := blob.ID(blob.Sum(fmt.Append(nil, i)))
			record := newTestRecord(id, 0, 1)
			_, err := f.MergeRecords(record)
			require.NoError(t, err)
			if i == 10000 {
				require.NoError(t, f.Sync())
			}
			if testParams.GetPartition(id) == 1 {
				expected = append(expected, record)
			}
		}
		slices.SortFunc(expected, func(a, b blob.Record) int { return blob.CompareIDs(a.ID, b.ID) })
		var actual []blob.Record
		require.NoError(t, f.ScanEntries(1, func(e Entry) bool { actual = append(actual, *e.Record); return true }))
		require.Equal(t, expected, actual)
	})
}

func TestOpenRefusesOtherParametersAndASecondUser(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(1, 100)
		config := f.getConfig()
		_, err := Open(config)
		require.ErrorContains(t, err, "lock")
		f.stopStore()
		_, err = f.GetEntry(blobs[0].id)
		require.ErrorIs(t, err, ErrClosed)
		config.Params.PartitionCount++
		_, err = Open(config)
		require.ErrorIs(t, err, ErrIncompatible)
		f.startStore()
		require.NoError(t, blobs[0].readPair(t, f.Store, 0))
	})
}

func TestColdSliverOfAPublicBlobTakesOneDiskRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(300, 1000)
		for _, b := range blobs {
			_, err := f.MergeRecords(newTestRecord(b.id, 0, blob.NoExpiry))
			require.NoError(t, err)
		}
		require.NoError(t, f.Sync())
		require.NoError(t, f.index.db.Flush())
		var indexReads, segmentReads atomic.Int64
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, segmentSuffix) {
				segmentReads.Add(1)
			} else if op.Kind == errorfs.OpFileReadAt {
				indexReads.Add(1)
			}
			return nil
		})
		f.stopStore()
		f.startStore()
		advanceTime(time.Second)
		for _, b := range blobs {
			indexReads.Store(0)
			segmentReads.Store(0)
			entry, _, isFound := f.FindPublicPairs(b.id, time.Now())
			require.True(t, isFound)
			reader, err := f.OpenPair(entry, 0)
			require.NoError(t, err)
			_, _, err = reader.ReadSlivers(0, 1, nil)
			require.NoError(t, err)
			_, err = reader.ReadProof(0, 1)
			require.NoError(t, err)
			reader.Close()
			require.Zero(t, indexReads.Load())
			require.EqualValues(t, 1, segmentReads.Load())
		}
	})
}

func TestAbandonedWritersAndCrashLeftoversAreCollected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := newTestBlob(t, testParams, 99, 20000)
		startWrite := func() *PairWriter {
			writer, err := f.CreatePair(b.metadata, 0, 0)
			require.NoError(t, err)
			require.NoError(t, writer.WriteGroup(0, b.getPairGroup(0, 0)))
			return writer
		}
		writer := startWrite()
		advanceTime(writerIdleTimeout + 5*time.Second)
		require.Zero(t, f.getSegmentFileBytes())
		require.ErrorIs(t, writer.Commit(), ErrWriterClosed)

		startWrite()
		f.storeBlobs(1, 20000)
		initialBytes := f.getSegmentFileBytes()
		f.crashStore()
		f.startStore()
		advanceTime(10 * time.Second)
		require.Equal(t, disk.AlignUp(initialBytes/2), f.getSegmentFileBytes())
	})
}

func FuzzParseEntry(f *testing.F) {
	record := newTestRecord(blob.ID{1}, 2, 3)
	f.Add(appendEntry(nil, Entry{Record: &record, Pairs: []Pair{{Shard: 1, BlobSize: 5}}}))
	f.Fuzz(func(t *testing.T, value []byte) {
		if entry, err := parseEntry(blob.ID{}, value); err == nil {
			require.Equal(t, value, appendEntry(nil, entry))
		}
	})
}
