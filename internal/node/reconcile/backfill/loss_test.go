package backfill

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
)

// One attempt can miss the slivers of an upload or a handover, however long an outage has preceded it.
func TestLossNeedsFourConsecutiveAttemptsThatFindTooFewSlivers(t *testing.T) {
	for _, timeoutCount := range []int{0, 1, 10} {
		runWithMissingPair(t, func(t *testing.T, b *Backfiller, record blob.Record) {
			b.CheckBlob(record.ID)
			queueHintedPairs(b)
			for range timeoutCount {
				finishAllAttempts(b, context.DeadlineExceeded)
			}
			for attemptCount := range 4 {
				require.Zero(t, getReport(b).LostBlobs, "after %d timeouts and %d attempts", timeoutCount, attemptCount)
				finishAllAttempts(b, repair.ErrLost)
			}
			require.Equal(t, 1, getReport(b).LostBlobs)
		})
	}
}
