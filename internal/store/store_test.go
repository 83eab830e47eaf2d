package store

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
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
			id[1] %= 2 // fills two buckets with several pages each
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

		expected, actual = slices.DeleteFunc(expected, func(r blob.Record) bool { return GetBucket(r.ID) != 1 }), nil
		require.NoError(t, f.ScanRecords(1, 1, &expected[9].ID, func(r blob.Record) bool { actual = append(actual, r); return true }))
		require.Equal(t, expected[10:], actual)
	})
}

func TestDigestHistoryEndsAtDropIndex(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var digests []Digest
		for expiry := range int64(70) {
			_, err := f.MergeRecords(newTestRecord(blob.ID{}, 0, expiry))
			require.NoError(t, err)
			digests = append(digests, f.GetDigest(0))
		}
		require.False(t, f.HadDigest(0, digests[4]))
		require.True(t, f.HadDigest(0, digests[5]))
		require.NoError(t, f.DropIndex(0))
		require.False(t, f.HadDigest(0, digests[68]))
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
		require.ErrorIs(t, err, errIncompatible)
		f.startStore()
		require.NoError(t, blobs[0].readPair(t, f.Store, 0))
	})
}

func TestColdSliverTakesOneIndexReadAndOneSegmentRead(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(300, 1000)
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
			entry, err := f.GetEntry(b.id)
			require.NoError(t, err)
			reader, err := f.OpenPair(entry, 0)
			require.NoError(t, err)
			_, _, err = reader.ReadSlivers(0, 1, nil)
			require.NoError(t, err)
			_, err = reader.ReadProof(0, 1)
			require.NoError(t, err)
			reader.Close()
			require.LessOrEqual(t, indexReads.Load(), int64(1))
			require.EqualValues(t, 1, segmentReads.Load())
		}
	})
}

func TestCompactionReturnsSpaceUnderConcurrentReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(40, 20000)
		initialBytes := f.getSegmentFileBytes()
		staleEntry, err := f.GetEntry(blobs[0].id)
		require.NoError(t, err)
		for _, b := range blobs[10:] {
			require.NoError(t, f.DeletePair(b.id, 0))
		}
		var readers sync.WaitGroup
		for _, b := range blobs[:10] {
			readers.Go(func() {
				for range 100 {
					assert.NoError(t, b.readPair(t, f.Store, 0))
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		readers.Wait()
		advanceTime(3 * time.Second)
		require.Equal(t, initialBytes/4, f.getSegmentFileBytes())
		require.Equal(t, initialBytes/4, f.GetUsage().StoredBytes)
		reader, err := f.OpenPair(staleEntry, 0)
		require.NoError(t, err)
		defer reader.Close()

		for _, b := range blobs[:10] {
			require.NoError(t, f.DeletePair(b.id, 0))
		}
		advanceTime(5 * time.Second)
		_, err = reader.ReadGroup(0, true)
		require.NoError(t, err, "an open reader outlives the deletion")
		reader.Close()
		advanceTime(3 * time.Second)
		require.Zero(t, f.getSegmentFileBytes())
	})
}

func TestCompactionWaitsForDrainingPairs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(2, 20000)
		initialBytes := f.getSegmentFileBytes()
		f.isDraining.Store(true)
		require.NoError(t, f.DeletePair(blobs[0].id, 0))
		advanceTime(10 * time.Minute)
		require.Equal(t, initialBytes, f.getSegmentFileBytes())
		f.isDraining.Store(false)
		advanceTime(30 * time.Second)
		require.Equal(t, initialBytes/2, f.getSegmentFileBytes())
	})
}

func TestCompactionIsSpreadOutDuringAHandover(t *testing.T) {
	for name, test := range map[string]struct {
		applyChange   func(*fixture)
		remainingTime time.Duration
	}{
		"handover continues":       {func(*fixture) {}, 2 * minSpreadTime},
		"handover ends":            {func(f *fixture) { f.hasHandover.Store(false) }, minSpreadTime / 3},
		"only the reserve is free": {func(f *fixture) { f.availableBytes.Store(1 << 20) }, minSpreadTime / 3},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				blobs := f.storeBlobs(10, 20000)
				initialBytes := f.getSegmentFileBytes()
				f.hasHandover.Store(true)
				require.NoError(t, f.DeletePair(blobs[0].id, 0))
				advanceTime(minSpreadTime / 3)
				require.Greater(t, f.getSegmentFileBytes(), initialBytes, "copying has begun, and the segment remains")

				test.applyChange(f)
				advanceTime(test.remainingTime)
				require.Equal(t, initialBytes/10*9, f.getSegmentFileBytes())
			})
		})
	}
}

func TestBacklogLiftsTheCompactionLimitOfAHandover(t *testing.T) {
	for _, hasBacklog := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			blobs := f.storeBlobs(10, 20000)
			pairBytes := f.getSegmentFileBytes() / 10
			f.hasHandover.Store(true)
			require.NoError(t, f.DeletePair(blobs[0].id, 0))
			if hasBacklog {
				// This stub has counters but no file, which avoids writing compactionRoundBytes. It is due together with
				// the real segment and has a lower garbage fraction, so the round contains only the real segment.
				stub := &segment{number: 1 << 20, liveBytes: compactionRoundBytes, size: compactionRoundBytes * 17 / 16}
				stub.recordGarbage()
				f.segments.mutex.Lock()
				f.segments.segments[stub.number] = stub
				f.segments.mutex.Unlock()
			}
			advanceTime(minSpreadTime / 3)
			if hasBacklog {
				require.Equal(t, 9*pairBytes, f.getSegmentFileBytes(), "with a backlog, compaction must have finished")
			} else {
				require.Greater(t, f.getSegmentFileBytes(), 10*pairBytes, "without a backlog, compaction must still be running")
			}
			for _, b := range blobs[1:] {
				require.NoError(t, b.readPair(t, f.Store, 0))
			}
		})
	}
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
		require.Equal(t, initialBytes/2, f.getSegmentFileBytes())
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
