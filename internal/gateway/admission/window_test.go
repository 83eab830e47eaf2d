package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOvertakenFetchStaysInTheWindowWhileTheNodesHaveAQueue(t *testing.T) {
	for nodeQueueDelay, expectedBytes := range map[time.Duration]int64{0: 0, 300 * time.Millisecond: 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			l := New(1<<30, nil)
			enqueueTicket(t, l, 1)
			time.Sleep(2 * TargetDelay)
			l.Finish(enqueueTicket(t, l, 1), true, nodeQueueDelay)
			require.Equal(t, expectedBytes, l.GetState().WindowBytes, "with a queue of %s", nodeQueueDelay)
		})
	}
}
