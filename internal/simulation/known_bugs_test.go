package simulation

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/wire"
)

// newLeanScriptConfig describes the owners ABCD and the standby node E.
func newLeanScriptConfig() worldConfig {
	config := newScriptConfig(blob.MinStripeSize)
	config.standbyCount, config.layout, config.usesLayouts = 1, membership.LayoutLean, true
	return config
}

func (m message) isRepairRequest() bool {
	return m.isPrimaryRequest() || m.method == wire.MethodGetSymbols
}

func TestHandoverIsCopiedFromASourceThatRestarts(t *testing.T) {
	t.Parallel()
	runWorld(t, newLeanScriptConfig(), func(w *world) {
		const blobCount = 20
		s := newScript(w)
		s.storeLargeBlobs(blobCount, 400_000)
		s.network.SetDownlinkRate("E", 400_000)
		repairRequestCount := s.countMessages(message.isRepairRequest)
		s.moveSlots("A", "E")
		s.advanceTime(2 * time.Second)
		require.Zero(s.t, repairRequestCount.Load(), "repair requests before the restart")
		s.getNode('A').stop()
		s.advanceTime(200 * time.Millisecond)
		s.getNode('A').start()
		s.waitForState('E', control.NodeActive)
		require.Less(s.t, repairRequestCount.Load(), int64(blobCount/2), "repair requests for %d pairs", blobCount)
	})
}

func TestRebuildDoesNotWaitForAnEvictedNodeWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	config := newLeanScriptConfig()
	config.evictsNodes = true
	runWorld(t, config, func(w *world) {
		s := newScript(w)
		s.storeLargeBlobs(40, 100_000)
		// The process keeps its connections, but sends no heartbeat and ends no call.
		s.getNode('A').isControllerUnreachable.Store(true)
		s.setFilter(func(m message, replaced <-chan struct{}) bool { return !m.isTo("A") || waitForClose(replaced) })
		s.waitForSlotCount('E', 1, 3*evictionTimeout)
		s.waitForState('E', control.NodeActive)
	})
}

// limitDiskSize makes the file system of n report a capacity of totalBytes, until stop is called.
func (n *nodeHost) limitDiskSize(totalBytes int64) (stop func()) {
	memory := n.disk.memory
	return startGoroutine(func(ctx context.Context) {
		for wait.Sleep(ctx, 20*time.Millisecond) {
			availableBytes := totalBytes
			for _, path := range append(listAllFiles(memory, storeDirectory+"/segments"), listAllFiles(memory, storeDirectory+"/copies")...) {
				if info, err := memory.Stat(path); err == nil {
					availableBytes -= info.Size()
				}
			}
			memory.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(max(availableBytes, 0)), TotalBytes: uint64(totalBytes)})
		}
	})
}

func TestNewOwnerWithoutRoomForALargePairReturnsItsSlot(t *testing.T) {
	t.Parallel()
	runWorld(t, newLeanScriptConfig(), func(w *world) {
		s := newScript(w)
		s.storeLargeBlobs(1, 16<<20)
		s.network.SetDownlinkRate("E", 2_000_000)
		_, err := s.controller.Rotate(s.t.Context(), control.RotateRequest{Fraction: 0.25})
		require.NoError(s.t, err)
		require.Equal(s.t, 1, s.getLatestCommittee().GetSlotCount("E"))
		defer s.getNode('E').limitDiskSize(6 << 20)()
		s.waitForSlotCount('E', 0, 3*control.DefaultEvictionTimeout/10)
	})
}

// The source answers one call in 3 s, which meets the deadline.
func TestControllerWhoseClockIsBehindCausesNoBypassOfASource(t *testing.T) {
	t.Parallel()
	config := newLeanScriptConfig()
	config.prepare = func(w *world) { w.controllerClock.offset.Store(int64(-2 * time.Hour)) }
	runWorld(t, config, func(w *world) {
		s := newScript(w)
		s.storeLargeBlobs(10, 100_000)
		var repairRequestCount atomic.Int64
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if m.method == wire.MethodGetGroups {
				time.Sleep(3 * time.Second)
			} else if m.isRepairRequest() {
				repairRequestCount.Add(1)
			}
			return true
		})
		s.moveSlots("A", "E")
		s.waitForState('E', control.NodeActive)
		require.Zero(s.t, repairRequestCount.Load(), "repair requests")
	})
}
