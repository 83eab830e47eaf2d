package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 7611.
func TestOlderCopyOfASegmentIsNoticedBesideOwnWrites(t *testing.T) {
	for _, hasLaterDeletion := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			blobs := f.storeBlobs(10, 4096)
			deletePair := func(index int) {
				require.NoError(t, f.DeletePair(blobs[index].id, 0))
				advanceTime(10 * time.Second)
			}
			deletePair(2)
			backup := f.readFirstSegment()
			deletePair(5)
			require.False(t, blobs[5].hasContent(t, f.Store))
			f.writeFirstSegmentAt(backup, 0)
			added := newTestBlob(t, testParams, 100, 4096)
			require.NoError(t, added.storePair(f.Store, 0, 0))
			if hasLaterDeletion {
				deletePair(9)
			}
			advanceTime(maxGarbageDelay)
			require.False(t, blobs[5].hasContent(t, f.Store), "hasLaterDeletion=%t", hasLaterDeletion)
			f.requireReadableBlobs([]testBlob{blobs[0], blobs[1], blobs[3], blobs[4], blobs[6], blobs[7], blobs[8], added})
		})
	}
}
