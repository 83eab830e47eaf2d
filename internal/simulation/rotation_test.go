package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/wire"
)

// runRotationScript runs test on the owners A to H and the standby nodes I and J. f is 5 of 16 shards.
func runRotationScript(t *testing.T, test func(*testing.T, script)) {
	t.Parallel()
	params := blob.Params{ShardCount: 16, PartitionCount: 2, StripeSize: blob.MinStripeSize}
	config := worldConfig{params: params, nodeCount: 8, standbyCount: 2, evictsNodes: true}
	runWorld(t, config, func(w *world) { test(w.t, newScript(w)) })
}

// grayFaults leave a node's heartbeats running. cause is what the status must say.
var grayFaults = map[string]struct {
	cause       string
	isEvictable bool
	inject      func(s script, n *nodeHost)
}{
	"cut from the gateways": {"unreachable from", true, func(s script, n *nodeHost) {
		s.network.PartitionOneWay("g0", n.peer.ID)
		s.network.PartitionOneWay("g1", n.peer.ID)
	}},
	"cut from one gateway": {"reach", false, func(s script, n *nodeHost) { s.network.Partition("g0", n.peer.ID) }},
	"cut from its peers": {"unreachable from", true, func(s script, n *nodeHost) {
		for _, other := range s.nodes {
			s.network.PartitionOneWay(n.peer.ID, other.peer.ID)
		}
	}},
	"failed disk": {"disk", true, func(_ script, n *nodeHost) { n.disk.writeError.Store(uintptr(syscall.EIO)) }},
	"full disk":   {"disk", false, func(_ script, n *nodeHost) { n.disk.writeError.Store(uintptr(syscall.ENOSPC)) }},
}

func (s script) getStatus() control.Status {
	status, err := s.controller.GetStatus(s.t.Context())
	require.NoError(s.t, err)
	return status
}

func (s script) rotateEpoch() control.RotateResult {
	result, err := s.controller.Rotate(s.t.Context(), control.RotateRequest{Fraction: 0.125})
	require.NoError(s.t, err)
	return result
}

// requireService stores a blob, and reads it and blobs through both gateways.
func (s script) requireService(blobs ...*blobHistory) {
	fresh := s.newBlob(3000)
	require.Equal(s.t, http.StatusCreated, s.writer.putBlob(fresh, 0))
	for _, b := range append(blobs, fresh) {
		require.Equal(s.t, []int{http.StatusOK, http.StatusOK}, []int{s.writer.readBlob(b), s.reader.readBlob(b)})
	}
}

func (s script) waitForSlotCount(name rune, expected int, timeout time.Duration) {
	s.waitUntil(timeout, func() error {
		if count := s.getLatestCommittee().GetSlotCount(committee.NodeID(name)); count != expected {
			return fmt.Errorf("node %c has %d slots, expected %d", name, count, expected)
		}
		return nil
	})
}

func TestFaultyStandbyGainsNoSlots(t *testing.T) {
	for name, fault := range grayFaults {
		t.Run(name, func(t *testing.T) {
			runRotationScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(0)
				s.requireConverged(time.Minute)
				fault.inject(s, s.getNode('I'))
				fault.inject(s, s.getNode('J'))
				for range 6 {
					summary := s.rotateEpoch().Summary
					require.Equal(t, planner.ModeReshuffle, summary.Mode)
					require.Contains(t, fmt.Sprint(summary.Reasons), "nodes I, J")
					s.advanceTime(10 * time.Second)
					s.requireService(b)
					require.Zero(t, s.getLatestCommittee().GetSlotCount("I")+s.getLatestCommittee().GetSlotCount("J"))
				}
				require.Regexp(t, `nodes? I.*`+fault.cause, fmt.Sprint(s.getStatus().Warnings))
				_, err := s.controller.ApplyChange(t.Context(), control.Change{Activate: getNodeIDs("I")})
				require.ErrorContains(t, err, "node I cannot gain slots")
				s.finishScript(b)
				s.advanceTime(15 * time.Second)
				require.Equal(t, planner.ModeReplace, s.rotateEpoch().Summary.Mode)
			})
		})
	}
}

func TestFaultyOwnerIsEvictedOnlyOnSufficientEvidence(t *testing.T) {
	for name, fault := range grayFaults {
		t.Run(name, func(t *testing.T) {
			runRotationScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(0)
				s.requireConverged(time.Minute)
				require.True(t, s.getNode('C').chargeDisk())
				fault.inject(s, s.getNode('C'))
				s.advanceTime(evictionTimeout - time.Second)
				require.Regexp(t, fault.cause, fmt.Sprint(s.getStatus().Warnings))
				require.EqualValues(t, 1, s.getStatus().Epoch)
				s.advanceTime(time.Minute)
				s.requireService(b)
				for _, node := range s.getStatus().Nodes[:8] {
					require.Equal(t, node.ID == "C" && fault.isEvictable, node.SlotCount == 0, "node %s", node.ID)
				}
				s.finishScript(b)
			})
		})
	}
}

func TestMoveThatCannotFinishIsUndone(t *testing.T) {
	for name, fault := range grayFaults {
		if name == "cut from one gateway" {
			continue
		}
		t.Run(name, func(t *testing.T) {
			runRotationScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(0)
				s.requireConverged(time.Minute)
				before := s.getLatestCommittee()
				// The copy starts only once the fault is known, so that a release would be wrong.
				s.refuseMessages(message.isTransfer)
				s.rotateEpoch()
				slots := s.getLatestCommittee().GetDraft().Slots[s.params.GetPartition(b.id)]
				moved := slots[slices.IndexFunc(slots, func(slot committee.Slot) bool { return len(slot.Sources) > 0 })]
				source, receiver := rune(moved.Sources[0][0]), rune(moved.Owner[0])
				s.advanceTime(time.Second)
				fault.inject(s, s.getNode(receiver))
				s.waitForSlotCount(source, before.GetSlotCount(moved.Sources[0]), evictionTimeout+5*time.Second)
				require.True(t, s.holdsPair(source, b))
				s.clearFilter()
				s.requireService(b)
				s.finishScript(b)
			})
		})
	}
}

func TestSourceKeepsItsCopyWhileGatewaysCannotReachTheOwner(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.requireConverged(time.Minute)
		s.refuseMessages(message.isTransfer)
		s.moveSlots("A", "E")
		grayFaults["cut from the gateways"].inject(s, s.getNode('E'))
		s.advanceTime(10 * time.Second)
		s.clearFilter()
		s.advanceTime(40 * time.Second)
		require.True(t, s.holdsPair('E', b) && s.holdsPair('A', b))
		s.healNetwork()
		s.waitForState('A', control.NodeStandby)
		s.finishScript(b)
	})
}

func TestIsolatedGatewayChangesNothing(t *testing.T) {
	runRotationScript(t, func(t *testing.T, s script) {
		for _, n := range s.nodes {
			s.network.Partition("g1", n.peer.ID)
		}
		s.advanceTime(3 * evictionTimeout)
		require.EqualValues(t, 1, s.getStatus().Epoch)
		require.Equal(t, planner.ModeReplace, s.rotateEpoch().Summary.Mode)
		s.finishScript()
	})
}

func TestSteadyUploadsDoNotKeepAHandoverFromEnding(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		blobs := []*blobHistory{s.storeBlob(0), s.storeBlob(0)}
		s.requireConverged(time.Minute)
		// E misses every write, and takes longer to repair one than the next takes to arrive.
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if m.isFrom("E") && m.isTransfer() {
				time.Sleep(time.Second)
			}
			return !m.isTo("E") || m.method != wire.MethodStore
		})
		s.moveSlots("A", "E")
		for range 100 {
			blobs = append(blobs, s.storeBlob(0))
			s.advanceTime(200 * time.Millisecond)
		}
		status := s.getStatus()
		require.Equal(t, control.NodeCatchingUp, s.getNodeState('E'))
		require.True(t, status.IsRotationFinished(status.Epoch))
		require.Equal(t, control.NodeStandby, s.getNodeState('A'))
		s.finishScript(blobs...)
	})
}

func TestScheduledReplacementsUseTheirPreCopies(t *testing.T) {
	t.Parallel()
	const interval = 2 * time.Minute
	config := worldConfig{
		params:    blob.Params{ShardCount: 16, PartitionCount: 4, StripeSize: blob.MinStripeSize},
		nodeCount: 12, standbyCount: 2, epochDuration: interval,
		prepare: func(w *world) {
			for index := range w.genesis.Members {
				w.genesis.Members[index].Weight = 1 + index%2
			}
		},
	}
	runWorld(t, config, func(w *world) {
		t, s := w.t, newScript(w)
		blobs := []*blobHistory{s.storeBlob(0), s.storeBlob(0), s.storeBlob(0), s.storeBlob(0)}
		for range 8 {
			s.clearFilter()
			s.advanceTime(time.Until(*s.getStatus().NextRotation) - time.Second)
			for _, node := range s.getStatus().Nodes {
				require.NotEqual(t, control.NodeDraining, node.State, "node %s holds only pre-copies", node.ID)
			}
			s.refuseMessages(message.isTransfer)
			s.advanceTime(20 * time.Second)
			status := s.getStatus()
			require.True(t, status.HandoverComplete, "nothing was left to copy")
			require.Equal(t, planner.ModeReplace, status.LastRotation.Mode)
			require.InDelta(t, 0.1, float64(status.LastRotation.MovedSlotCount)/float64(status.SlotCount), 0.07)
		}
		s.finishScript(blobs...)
	})
}

// The new owners of 6 of 16 shards can neither be accepted nor store a checkpoint, and f is 5.
func TestMovesAreUndoneAlthoughTheirOwnersAreFailedWitnesses(t *testing.T) {
	t.Parallel()
	params := blob.Params{ShardCount: 16, PartitionCount: 1, StripeSize: blob.MinStripeSize}
	runWorld(t, worldConfig{params: params, nodeCount: 8, standbyCount: 3, evictsNodes: true}, func(w *world) {
		t, s := w.t, newScript(w)
		b := s.storeBlob(0)
		s.requireConverged(time.Minute)
		s.refuseMessages(func(m message) bool { return m.isFrom("IJK") })
		_, err := s.controller.Rotate(t.Context(), control.RotateRequest{Fraction: 0.375})
		require.NoError(t, err)
		for _, name := range "IJK" {
			s.waitForSlotCount(name, 2, time.Second)
			grayFaults["failed disk"].inject(s, s.getNode(name))
		}
		s.clearFilter()
		for _, name := range "IJK" {
			s.waitForSlotCount(name, 0, evictionTimeout)
		}
		s.advanceTime(5 * time.Second)
		s.requireService(b)
		s.finishScript(b)
	})
}
