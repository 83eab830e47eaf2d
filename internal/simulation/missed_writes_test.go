package simulation

import (
	"runtime"
	"testing"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/membership"
)

// Bug 6181: the nodes with work could not use the minimum rates of the others.
// The timeout is the fault check's for a recovery. The test is not parallel, since it sets GOMAXPROCS, on which the
// pacer's minimum rate depends.
func TestMissedWritesAreRepairedOnSaturatedCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	params := blob.Params{ShardCount: 64, PartitionCount: 64, StripeSize: blob.DefaultStripeSize}
	runWorld(t, worldConfig{params: params, nodeCount: 16, layout: membership.LayoutLean}, func(w *world) {
		const stoppedNodes, writeCount = "ABCD", 22
		s := newScript(w)
		for _, name := range stoppedNodes {
			s.getNode(name).stop()
		}
		for range writeCount {
			s.storeBlob(0)
		}
		s.advanceTime(10 * time.Second)
		s.refuseMessages(message.isTransfer)
		for _, name := range stoppedNodes {
			s.getNode(name).start()
		}
		defer s.saturateCores(stoppedNodes)()
		s.advanceTime(2 * time.Second)
		s.clearFilter()
		s.requireConverged(2 * time.Minute)
	})
}
