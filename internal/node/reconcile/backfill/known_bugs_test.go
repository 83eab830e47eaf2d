package backfill

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func TestCallWhoseBytesArriveSlowlyIsNotCancelled(t *testing.T) {
	knownbug.ExpectFailure(t, 7710)
	synctest.Test(t, func(t *testing.T) {
		const bytesPerTick = int(10_000 * tickInterval / time.Second)
		queue := newPairQueue()
		from, running := startStream(queue, 20<<20, stateUntried)
		call := queue.takeCall(t.Context(), from, running, time.Now())
		for receivedSize := 0; receivedSize < call.size; receivedSize += bytesPerTick {
			time.Sleep(tickInterval)
			from.receivedBytes.Add(int64(bytesPerTick))
			queue.measureRates(tickInterval)
			queue.cancelSlowCalls(time.Now())
			require.NoError(t, context.Cause(call.ctx), "after %d of %d bytes", receivedSize, call.size)
		}
	})
}
