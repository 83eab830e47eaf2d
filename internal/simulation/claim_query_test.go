package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/wire"
)

// Bug 6181: each new owner queried all other shards for each blob, which took most of a rebuild's CPU time.
func TestSharedDecodeQueriesOnlyIncompleteSlots(t *testing.T) {
	runLayoutScript(t, membership.LayoutLean, 10, func(t *testing.T, s script) {
		blobs := s.storeLargeBlobs(5, leanBlobSize)
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodGetPair })
		s.wipeNode('B')
		s.wipeNode('E')
		s.advanceTime(10 * time.Second)
		queryCount := s.countMessages(func(m message) bool { return m.method == wire.MethodClaimRepair && !m.isTo("BE") })
		s.requireConverged(time.Minute)
		require.Zero(t, queryCount.Load())
		s.finishScript(blobs...)
	})
}
