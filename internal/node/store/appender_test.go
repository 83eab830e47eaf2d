package store

import (
	"bytes"
	"context"
	"errors"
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

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/disk"
)

// appendPair is storePair through a PairAppender.
func (b testBlob) appendPair(s *Store, shard int, generation uint32) error {
	appender := s.NewPairAppender()
	defer appender.Close()
	if err := b.appendGroups(appender, shard, generation, 0, len(b.pairGroups)); err != nil {
		return err
	}
	return commitBatch(appender)
}

func (b testBlob) appendGroups(appender *PairAppender, shard int, generation uint32, first, end int) error {
	for group := first; group < end; group++ {
		incoming := IncomingPair{Metadata: b.metadata, Shard: shard, Generation: generation}
		verified, err := incoming.VerifyGroup(group, b.getPairGroup(group, shard))
		if err == nil {
			err = appender.Append(context.Background(), verified)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func commitBatch(appender *PairAppender) error {
	batch, err := appender.CutBatch(context.Background())
	if err != nil {
		return err
	}
	return batch.Commit(context.Background(), nil)
}

func TestAppendedPairsAreReadBackInDiskOrder(t *testing.T) {
	params := testParams
	params.PartitionCount = 1
	for name, fileSystem := range map[string]vfs.FS{"direct": disk.DefaultFS, "buffered": vfs.Default} {
		t.Run(name, func(t *testing.T) {
			config := Config{FS: fileSystem, Directory: t.TempDir(), Params: params}
			s, err := Open(config)
			require.NoError(t, err)
			appender := s.NewPairAppender()
			large, abandoned := newTestBlob(t, params, 100, 9<<20), newTestBlob(t, params, 101, 5<<20)
			var blobs []testBlob
			for seed, size := range []int{0, 1, 3000, 300_000, 7, 1 << 20} {
				blobs = append(blobs, newTestBlob(t, params, seed, size))
				require.NoError(t, blobs[seed].appendGroups(appender, 1, 0, 0, 1))
				if seed == 2 {
					require.NoError(t, commitBatch(appender))
					require.NoError(t, abandoned.appendGroups(appender, 1, 0, 0, 1))
				}
			}
			require.Error(t, large.appendGroups(appender, 1, 0, 1, 2), "group 1 before group 0")
			require.NoError(t, errors.Join(large.appendGroups(appender, 1, 0, 0, 1), commitBatch(appender)))
			require.NoError(t, blobs[5].readPair(t, s, 1), "a pair that precedes an open one")
			require.ErrorIs(t, large.readPair(t, s, 1), ErrNotFound)
			require.NoError(t, errors.Join(large.appendGroups(appender, 1, 0, 1, 3), commitBatch(appender)))
			blobs = append(blobs, large)
			appender.Close()
			require.NoError(t, s.Close())

			s, err = Open(config)
			require.NoError(t, err)
			defer s.Close()
			listed, err := s.listPairs(0, committee.NewShardSet(1))
			require.NoError(t, err)
			require.Len(t, listed, len(blobs))
			keys, expected := []GroupKey{{ID: abandoned.id}}, []byte{}
			for index, b := range blobs {
				require.Equal(t, b.id, listed[index].id)
				require.NoError(t, b.readPair(t, s, 1))
				expected = append(expected, b.metadata.Bytes()...)
				for group := range b.pairGroups {
					keys, expected = append(keys, GroupKey{ID: b.id, Group: group}), append(expected, b.getPairGroup(group, 1)...)
				}
			}
			content, err := s.ReadGroups(t.Context(), disk.Normal, 1, keys, len(expected))
			require.NoError(t, err)
			require.Nil(t, content.Groups[0])
			require.True(t, bytes.Equal(expected, slices.Concat(content.GetBlocks()...)))
			_, err = s.ReadGroups(t.Context(), disk.Normal, 1, keys, 1<<20)
			require.ErrorContains(t, err, "expected at most")
		})
	}
}

func TestSmallSlotsShareASegmentAndOneSync(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var syncCount atomic.Int64
		var lock sync.Mutex
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, segmentSuffix) {
				syncCount.Add(1)
			}
			return nil
		})
		appender := f.NewPairAppender()
		var blobs []testBlob
		unlocked := map[int]bool{}
		for seed := range 20 {
			blobs = append(blobs, newTestBlob(t, testParams, seed, 3000))
			unlocked[testParams.GetPartition(blobs[seed].id)] = true
			require.NoError(t, blobs[seed].appendGroups(appender, seed%2, 0, 0, 1))
		}
		batch, err := appender.CutBatch(t.Context())
		require.NoError(t, err)
		require.NoError(t, batch.Commit(t.Context(), func(partition int) sync.Locker {
			delete(unlocked, partition)
			return &lock
		}))
		appender.Close()
		require.Empty(t, unlocked)
		require.EqualValues(t, 1, syncCount.Load())
		f.crashStore()
		f.startStore()
		for seed, b := range blobs {
			require.NoError(t, b.readPair(t, f.Store, seed%2))
		}
	})
}

func TestLargeSlotKeepsItsSegmentToItself(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		appender, large := f.NewPairAppender(), newTestBlob(t, testParams, 1, 2<<20)
		defer appender.Close()
		for appender.getEndOffset() < minSegmentSize {
			require.NoError(t, large.appendGroups(appender, 0, 0, 0, 1))
		}
		require.NoError(t, large.appendGroups(appender, 0, 0, 0, 1))
		require.Len(t, f.listFiles("/data/segments", ""), 1)
		require.NoError(t, large.appendGroups(appender, 1, 0, 0, 1))
		require.Len(t, f.listFiles("/data/segments", ""), 2)
	})
}

func TestReadGroupsJoinsAdjacentPairsAndSkipsDamagedOnes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(20, 3000)
		var keys []GroupKey
		for index := range blobs {
			keys = append(keys, GroupKey{ID: blobs[len(blobs)-1-index].id})
		}
		var readCount atomic.Int64
		f.setInjector(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, segmentSuffix) {
				readCount.Add(1)
			}
			return nil
		})
		intact, err := f.ReadGroups(t.Context(), disk.Normal, 0, keys, 1<<20)
		require.NoError(t, err)
		require.EqualValues(t, 1, readCount.Load())

		f.editFile(f.listFiles("/data/segments", "")[0], func(data []byte) []byte { data[len(data)-10]++; return data })
		content, err := f.ReadGroups(t.Context(), disk.Normal, 0, keys, 1<<20)
		require.NoError(t, err)
		require.Equal(t, append([][][]byte{nil}, intact.Groups[1:]...), content.Groups)
		require.Equal(t, slices.Concat(intact.Groups[1:]...), content.GetBlocks())
		require.ErrorIs(t, blobs[19].readPair(t, f.Store, 0), ErrNotFound)
	})
}

func TestOnlyClientsBypassTheDiskScheduler(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeBlobs(4, 4096)
		turnEnded := make(chan struct{})
		var tasks sync.WaitGroup
		tasks.Go(func() { _ = f.runBackground(t.Context(), 0, func() error { <-turnEnded; return nil }) })
		var requestCount atomic.Int64
		f.setInjector(func(op errorfs.Op) error {
			isTransfer := op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileWriteAt ||
				op.Kind == errorfs.OpFileSyncData
			if isTransfer && strings.HasSuffix(op.Path, segmentSuffix) {
				requestCount.Add(1)
			}
			return nil
		})
		repaired, err := f.CreatePair(blobs[0].metadata, 2, 0)
		require.NoError(
			t,
			errors.Join(err, repaired.WriteGroup(0, blobs[0].getPairGroup(0, 2)), f.DeletePair(blobs[1].id, 0)),
		)
		advanceTime(0)
		requestCount.Store(0)
		tasks.Go(func() { assert.NoError(t, f.CommitPairs([]*PairWriter{repaired}, nil)[0]) })
		tasks.Go(func() { assert.NoError(t, blobs[0].appendPair(f.Store, 1, 0)) })
		tasks.Go(func() {
			_, err := f.ReadGroups(t.Context(), disk.Normal, 0, []GroupKey{{ID: blobs[0].id}}, 1<<20)
			assert.NoError(t, err)
		})
		advanceTime(2 * scrubStartDelay)
		require.Zero(t, requestCount.Load())
		require.NoError(t, errors.Join(blobs[0].readPair(t, f.Store, 0), blobs[0].storePair(f.Store, 3, 0)))
		close(turnEnded)
		tasks.Wait()
		advanceTime(time.Minute)
		require.False(t, blobs[1].hasContent(t, f.Store))
	})
}
