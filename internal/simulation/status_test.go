package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/wire"
)

// statusDelay is how long the status may take to show a change.
const statusDelay = 30 * time.Second

func (s script) readStatus() control.Status {
	status, err := s.controller.GetStatus(s.t.Context())
	require.NoError(s.t, err)
	return status
}

func (s script) readNodeStatus(id committee.NodeID) control.NodeStatus {
	nodes := s.readStatus().Nodes
	return nodes[slices.IndexFunc(nodes, func(node control.NodeStatus) bool { return node.ID == id })]
}

// requireHealthAfterDelay returns the status after statusDelay.
func (s script) requireHealthAfterDelay(expected health.State, spareShardCount int) control.Status {
	s.t.Helper()
	s.advanceTime(statusDelay)
	status := s.readStatus()
	require.Equal(s.t, expected, status.Health, status.Warnings)
	require.Equal(s.t, spareShardCount, status.SpareShardCount, status.Warnings)
	require.Equal(s.t, spareShardCount, status.ToleratedNodeFailures)
	require.Equal(s.t, expected == health.Healthy, len(status.Warnings) == 0, status.Warnings)
	return status
}

func (s script) storeBlobs(count int) (blobs []*blobHistory) {
	for range count {
		blobs = append(blobs, s.storeBlob(0))
	}
	s.requireConverged(time.Minute)
	return blobs
}

// The disks are emptied one after the other while no repair can run, so every node is up and synced.
func TestStatusCountsEmptiedDisksAsFailedShards(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		blobs := s.storeBlobs(5)
		s.refuseMessages(message.isTransfer)
		for _, step := range []struct {
			node       rune
			expected   health.State
			readStatus int
		}{
			{'A', health.Degraded, http.StatusOK},
			{'B', health.Degraded, http.StatusOK},
			{'C', health.ReadsUnavailable, http.StatusServiceUnavailable},
		} {
			s.getNode(step.node).replaceDisk(vfs.NewCrashableMem())
			s.getNode(step.node).start()
			s.requireHealthAfterDelay(step.expected, 0)
			require.Equal(t, []string{health.FlagMissingData}, s.readNodeStatus(committee.NodeID(step.node)).Flags)
			require.Equal(t, step.readStatus, s.reader.readBlob(blobs[0]))
		}
		s.clearFilter()
		status := s.requireHealthAfterDelay(health.ReadsUnavailable, 0)
		require.Equal(t, len(blobs), status.LostBlobCount)
		require.Contains(t, status.Warnings, "nodes A, B, C: missing data that must be rebuilt from other shards")

		for _, b := range blobs {
			require.Equal(t, http.StatusCreated, s.writer.putBlob(b, 0))
		}
		s.requireHealthAfterDelay(health.Healthy, 1)
	})
}

func TestStatusStaysHealthyDuringAHandoverAndCountsUnsyncedPairs(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		blobs := s.storeBlobs(20)
		s.refuseMessages(func(m message) bool { return m.isFrom("E") && m.method == wire.MethodListRecords })
		s.moveSlots("A", "E")
		s.requireHealthAfterDelay(health.Healthy, 1)
		require.Equal(t, len(blobs), s.readNodeStatus("E").MissingPairs, "before the index sync")
		s.refuseMessages(message.isTransfer)
		s.requireHealthAfterDelay(health.Healthy, 1)
		require.Equal(t, len(blobs), s.readNodeStatus("E").MissingPairs, "before the copy")

		s.getNode('A').stop()
		s.requireHealthAfterDelay(health.Degraded, 0)
		s.finishScript(blobs...)
		s.requireHealthAfterDelay(health.Healthy, 1)
		require.Zero(t, s.readNodeStatus("E").MissingPairs)
	})
}

func TestRotationsAndMissedWritesNeverLowerTheHealth(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.storeBlobs(10)
		s.refuseMessages(func(m message) bool { return m.isTo("D") && m.method == wire.MethodStore })
		for _, move := range [][2]string{{"A", "E"}, {"B", "F"}, {"E", "A"}} {
			s.storeBlob(0)
			s.moveSlots(move[0], move[1])
			for range 500 {
				status := s.readStatus()
				require.Equal(t, health.Healthy, status.Health, status.Warnings)
				s.advanceTime(20 * time.Millisecond)
			}
		}
	})
}

func TestReadOnlyDiskKeepsItsFlagAcrossEpochs(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		blobs := s.storeBlobs(1)
		s.getNode('A').disk.writeError.Store(uintptr(syscall.EROFS))
		blobs = append(blobs, s.storeBlob(0))
		s.requireHealthAfterDelay(health.Degraded, 0)
		require.Contains(t, s.readNodeStatus("A").Flags, health.FlagReadOnly)
		s.advanceEpoch()
		status := s.requireHealthAfterDelay(health.Degraded, 0)
		require.Contains(t, s.readNodeStatus("A").Flags, health.FlagReadOnly)
		require.Contains(t, fmt.Sprint(status.Warnings), "node A: the disk has failed")
		s.finishScript(blobs...)
	})
}

// A lacks its pair, and has missed the deletion after which the others collected theirs.
func TestDeletedBlobIsNotReportedAsLostByAStaleNode(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlobs(1)[0]
		s.forbidsLossReports.Store(true)
		s.refuseMessages(message.isTransfer)
		s.wipeNode('A')
		s.advanceTime(10 * time.Second)
		isUpdateOfA := func(m message) bool { return m.isTo("A") || m.isFrom("A") && !m.isTransfer() }
		s.refuseMessages(func(m message) bool { return isUpdateOfA(m) || m.isTransfer() })
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		s.advanceTime(time.Minute)
		s.refuseMessages(isUpdateOfA)
		s.advanceTime(time.Minute)
		s.getNode('D').stop() // No index stays fresh.
		s.advanceTime(2 * time.Minute)
		s.finishScript()
	})
}
