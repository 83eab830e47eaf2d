package backfill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/wire"
)

// A source with a tenth of the usual link rate made a replacement take ten times its line-rate time.
func TestSourceWithASlowLinkKeepsOnlyItsLeanPairs(t *testing.T) {
	queue := newPairQueue()
	queue.slowBatchLength = wire.MaxGroupItems
	from, running := startStream(queue, 300_000, make([]pairState, 4)...)
	leanPairs, expected := []*missingPair{running.pairs[0], running.pairs[2]}, []*missingPair{running.pairs[1], running.pairs[3]}
	for _, pair := range leanPairs {
		pair.layout = pair.layout.WithLean(true)
	}
	require.Empty(t, queue.takeSlowPairs())

	queue.setLinkRates(from, 600_000, 6_000_000)
	queue.setLinkRates(from, 5_000_000, 6_000_000)
	require.Empty(t, queue.takeSlowPairs(), "the link has recovered")

	queue.setLinkRates(from, 600_000, 6_000_000)
	queue.setLinkRates(from, 600_000, 0) // No faster link is left for a comparison.
	queue.awaitsSlowLinks = true
	require.Empty(t, queue.takeSlowPairs(), "SlowSourceTimeout is set")
	queue.awaitsSlowLinks = false
	require.Equal(t, expected, queue.takeSlowPairs())
	require.Empty(t, queue.takeSlowPairs())
	require.Equal(t, leanPairs, running.pairs)
}
