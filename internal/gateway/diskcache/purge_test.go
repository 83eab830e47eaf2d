package diskcache

import (
	"io"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

// Bug 5321.
func TestBlockedAndDeletedContentDoesNotWaitForTheSweep(t *testing.T) {
	runInBubble(t, 1<<30, func(t *testing.T, h *harness) {
		const groupSize, groupCount = 5, 6
		var groups [groupCount][]testBlob
		for seed := range int(2 * sweepInterval / checkInterval) {
			if b, index := newTestBlob(t, testParams, seed, 100), seed/groupSize; index < groupCount {
				groups[index] = append(groups[index], b)
				h.queueBlob(b, index < 2)
			} else {
				h.queueBlob(b, false)
			}
		}
		blockedPrivate, deletedPrivate, blocked, deleted, shared, undecided := groups[0], groups[1], groups[2], groups[3], groups[4], groups[5]
		time.Sleep(firstSweepDelay + sweepInterval/2)
		for index := range groupSize {
			h.blocked.Store(blockedPrivate[index].id, nil)
			h.blocked.Store(blocked[index].id, nil)
			h.revoked.Store(deleted[index].id, nil)
			h.checkErrors.Store(undecided[index].id, io.ErrClosedPipe)
			for _, group := range [][]testBlob{deletedPrivate, deleted, shared, undecided} {
				h.listed.Store(group[index].id, nil)
			}
		}
		time.Sleep(sweepInterval)
		require.Zero(t, testutil.ToFloat64(h.metrics.sweeps))
		var hitCounts [groupCount]int
		for index, group := range groups {
			for _, b := range group {
				hitCounts[index] += h.countHits(b)
			}
		}
		require.Equal(t, [groupCount]int{4: groupSize, 5: groupSize}, hitCounts)
	})
}
