package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTruncatedPairLeavesLostFoundAfterItsDeletion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := f.storeLiveBlobs(1)[0]
		f.stopStore()
		f.editFile(f.segments.getPath(1), func(data []byte) []byte { return data[:len(data)-1] })
		f.startStore()
		_, err := f.MergeRecords(newTestRecord(b.id, 1, 0))
		require.NoError(t, err)
		require.NoError(t, f.DeletePair(b.id, 0))
		advanceTime(10 * time.Minute)
		require.False(t, f.hasContentInLostFound(b))
	})
}

func TestTruncatedPairStaysInLostFoundUntilItIsRebuilt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		b := f.storeLiveBlobs(1)[0]
		f.stopStore()
		f.editFile(f.segments.getPath(1), func(data []byte) []byte { return data[:len(data)-1] })
		f.startStore()
		advanceTime(10 * time.Minute)
		require.True(t, f.hasContentInLostFound(b))

		require.NoError(t, b.storePair(f.Store, 0, 0))
		f.stopStore()
		f.startStore()
		advanceTime(10 * time.Minute)
		require.False(t, f.hasContentInLostFound(b))
		f.requireReadableBlobs([]testBlob{b})
	})
}
