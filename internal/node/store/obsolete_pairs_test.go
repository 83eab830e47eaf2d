package store

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
)

func (f *fixture) hasContentInLostFound(b testBlob) bool {
	pairGroup := b.getPairGroup(0, 0)
	return slices.ContainsFunc(f.readLostFoundFiles(), func(content []byte) bool {
		return bytes.Contains(content, pairGroup[:16]) || bytes.Contains(content, pairGroup[len(pairGroup)-16:])
	})
}

// Bug 7357.
func TestTruncatedSegmentIsSetAsideWithoutDeletedOrCopiedPairs(t *testing.T) {
	for name, detectTruncation := range map[string]func(f *fixture, blobs []testBlob){
		"by the erasure": func(*fixture, []testBlob) {},
		"by a read":      func(f *fixture, blobs []testBlob) { require.Error(f.t, blobs[3].readPair(f.t, f.Store, 0)) },
		"by a start":     func(f *fixture, _ []testBlob) { f.stopStore(); f.startStore() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				blobs := f.storeLiveBlobs(4)
				f.stopStore()
				f.startStore()
				f.editFile(f.segments.getPath(1), func(data []byte) []byte { return data[:len(data)-1] })
				detectTruncation(f, blobs)
				require.NoError(t, f.DeletePair(blobs[1].id, 0))
				advanceTime(time.Minute)
				f.crashStore()
				f.startStore()
				for index, b := range blobs {
					require.Equal(t, index == 3, f.hasContentInLostFound(b), "blob %d", index)
				}
				f.requireReadableBlobs([]testBlob{blobs[0], blobs[2]})
			})
		})
	}
}

// The store reads the pairs through the descriptor of the original, and then finds other pairs at their offsets.
func TestObsoletePairsAreNotErasedInAnotherFile(t *testing.T) {
	var foreign []byte
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for seed := range 3 {
			require.NoError(t, newTestBlob(t, testParams, 100+seed, 3000).storePair(f.Store, 0, 0))
		}
		foreign = f.readFirstSegment()
	})
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs := f.storeLiveBlobs(4)
		require.NoError(t, durable.WriteFile(f.disk, f.segments.getPath(1), foreign))
		require.NoError(t, f.DeletePair(blobs[0].id, 0))
		advanceTime(time.Minute)
		require.Equal(t, [][]byte{foreign}, f.readLostFoundFiles())
	})
}

// A preallocated copy has delivered only the first block of a pair, which the store therefore drops as damaged.
func TestDamagedPairIsNotErasedInAnUnlistedSegment(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		blobs, content := f.storeLiveBlobs(1), f.readFirstSegment()
		copied := append(bytes.Clone(content[:len(content)-100]), make([]byte, 100)...)
		f.writeFirstSegmentAt(copied, 0)
		f.segments.unlistSegment(1)
		require.Error(t, blobs[0].readPair(t, f.Store, 0))
		advanceTime(time.Minute)
		require.Equal(t, [][]byte{copied}, f.readLostFoundFiles())
	})
}
