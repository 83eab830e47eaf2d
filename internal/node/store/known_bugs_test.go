package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

// The node has released the pair and dropped its record, so it never learns of the blob's deletion.
func TestReleasedPairThatAwaitedItsErasureAtARestartLeavesLostFound(t *testing.T) {
	knownbug.ExpectFailure(t, 7943)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		released := f.storeBlobs(2, 3000)[0]
		f.restartWithTruncatedSegment(released)
		require.False(t, f.hasContentInLostFound(released))
	})
}
