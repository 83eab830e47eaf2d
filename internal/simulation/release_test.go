package simulation

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// E cannot copy the pair, so it refuses each offer of A. The mutation early-release must fail this test.
func TestSourceKeepsAPairThatItsOwnerDoesNotConfirm(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.requireConverged(time.Minute)
		var offerCount atomic.Int64
		s.refuseMessages(func(m message) bool {
			if m.method == wire.MethodConfirm && m.isFrom("A") && m.isTo("E") {
				offerCount.Add(1)
			}
			return m.isTransfer()
		})
		s.moveSlots("A", "E")
		s.advanceTime(time.Minute)
		require.Positive(t, offerCount.Load(), "offers from A to E")
		require.False(t, s.holdsPair('E', b))
		require.True(t, s.holdsPair('A', b))
		s.finishScript(b)
	})
}

// A has offered its pair, which E cannot copy. An epoch starts while A is announced as the next owner of that slot.
func TestAnnouncedSourceStaysASourceUntilItsPairsAreConfirmed(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.nodeCount, config.standbyCount = 2, 0
	runWorld(t, config, func(w *world) {
		s := newScript(w)
		b := s.storeBlob(0)
		s.requireConverged(time.Minute)
		s.refuseMessages(message.isTransfer)
		swapSlots := func(requestID uint64, notice time.Duration) {
			s.callController("reshuffle", func(ctx context.Context, controller *control.Controller) error {
				_, err := controller.Rotate(ctx, control.RotateRequest{
					RequestID: requestID, Mode: planner.ModeReshuffle, Fraction: 1, Notice: notice,
				})
				return err
			})
			s.advanceTime(20 * time.Second)
		}
		swapSlots(1, 0)
		swapSlots(2, 30*time.Second)
		require.Len(s.t, s.getNode('A').process.Load().agent.GetView().RoutingState.NextOwners[0], 2)
		s.applyChange(control.Change{Weights: map[committee.NodeID]int{"A": 1}})
		require.Equal(s.t, 4, getRoleShards(s.getLatestCommittee(), "A", 0).Count())
		s.finishScript(b)
	})
}

// Only A has the record of bob's failed upload, and no peer can list its records.
func TestSourceHandsOverEveryLiveRecordOfAPair(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		isListingA := func(m message) bool { return m.isTo("A") && m.method == wire.MethodListRecords }
		s.refuseMessages(func(m message) bool { return isListingA(m) || m.method == wire.MethodCommit && !m.isTo("A") })
		put := history.Operation{Kind: history.Put, Owner: bob, TTL: time.Hour}
		require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, put))
		s.refuseMessages(isListingA)
		expected := s.getRecords('A', b)
		require.Len(t, expected, 2)
		s.moveSlots("A", "E")
		s.waitForState('A', control.NodeStandby)
		require.Equal(t, expected, s.getRecords('E', b))
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		s.advanceTime(time.Minute)
		s.finishScript(b)
	})
}

// setClockOffsets sets the clocks of a node and of the controller.
func (s script) setClockOffsets(name rune, offset time.Duration) {
	s.controllerClock.offset.Store(int64(offset))
	s.getNode(name).clock.offset.Store(int64(offset))
}

// E skips the blob while its clock and the controller's are past the expiry. No later epoch makes it scan again.
func TestOwnerCopiesAnOfferedPairThatItsScanSkipped(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Hour)
		s.requireConverged(time.Minute)
		s.setClockOffsets('E', 2*time.Hour)
		s.refuseMessages(message.isRelease)
		s.moveSlots("A", "E")
		s.waitForState('E', control.NodeActive)
		require.False(t, s.holdsPair('E', b))
		s.setClockOffsets('E', 0)
		s.finishScript(b)
	})
}

func TestOwnerRepairsWhatItCollectedUnderTwoWrongClocks(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Hour)
		s.requireConverged(time.Minute)
		s.setClockOffsets('B', 2*time.Hour)
		s.advanceEpoch()
		s.advanceTime(10 * time.Second)
		require.False(t, s.holdsPair('B', b))
		s.setClockOffsets('B', 0)
		s.finishScript(b)
	})
}

func TestCollectedBlobIsNotLostAfterClocksJumpBack(t *testing.T) {
	for name, controllerOffset := range map[string]time.Duration{"node": 0, "node and controller": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(10 * time.Second)
				s.advanceTime(time.Minute)
				s.advanceEpoch()
				s.advanceTime(time.Minute)
				require.False(t, s.holdsPair('B', b))
				s.forbidsLossReports.Store(true)
				s.getNode('B').clock.offset.Store(int64(-time.Hour))
				s.controllerClock.offset.Store(int64(controllerOffset))
				s.advanceEpoch()
				s.advanceTime(2 * time.Minute)
				require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
				require.NoError(t, s.checkSettled())
			})
		})
	}
}

// E is accepted but has copied nothing when an epoch starts with every node on an empty mount.
func TestSourceOnAnEmptyMountStaysASource(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.requireConverged(time.Minute)
		s.refuseMessages(message.isTransfer)
		s.moveSlots("A", "E")
		s.advanceTime(2 * time.Second)
		realDisks := s.swapDisks(newEmptyDisks("ABCDEFG"))
		s.advanceTime(5 * time.Second)
		s.advanceEpoch()
		require.Equal(t, 1, getRoleShards(s.getLatestCommittee(), "A", 0).Count())
		s.swapDisks(realDisks)
		s.finishScript(b)
	})
}

// A is no longer the voter, so its empty store has no partition to sync and counts as current at once.
func TestSourceWithoutAVoteOnAnEmptyMountStaysASource(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		blobs := s.storeBlobs(1)
		s.refuseMessages(message.isTransfer)
		s.moveSlots("ABC", "EFG")
		s.advanceTime(2 * time.Second)
		s.advanceEpoch()
		s.advanceTime(2 * time.Second)
		realDisks := s.swapDisks(newEmptyDisks("ABCDEFG"))
		s.advanceTime(5 * time.Second)
		s.advanceEpoch()
		require.Equal(t, 1, getRoleShards(s.getLatestCommittee(), "A", 0).Count())
		s.swapDisks(realDisks)
		s.requireReadable(blobs...)
		s.finishScript(blobs...)
	})
}

// removeSourcesOnEmptyMounts stores a blob and removes A, B and C, which restart on empty disks before E, F and G
// have copied their slots. It returns once the blob is reported as lost and a further epoch has started.
func (s script) removeSourcesOnEmptyMounts() (b *blobHistory, realDisks map[rune]*vfs.MemFS) {
	b = s.storeBlobs(1)[0]
	s.refuseMessages(message.isTransfer)
	s.moveSlots("ABC", "EFG")
	s.advanceTime(2 * time.Second)
	s.applyChange(control.Change{Remove: getNodeIDs("ABC")})
	s.advanceTime(2 * time.Second)
	realDisks = s.swapDisks(newEmptyDisks("ABC"))
	s.clearFilter()
	s.advanceTime(time.Minute)
	require.Equal(s.t, 1, s.readStatus().LostBlobCount)
	s.advanceEpoch()
	s.advanceTime(5 * time.Second)
	require.Len(s.t, s.getLatestCommittee().Members, 7)
	return b, realDisks
}

func TestRemovedSourceOnAnEmptyMountStaysWhileABlobIsLost(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, realDisks := s.removeSourcesOnEmptyMounts()
		require.Contains(t, strings.Join(s.readStatus().Warnings, "\n"), "'gimbal nodes declare-lost A B C'")

		// The operator stops the nodes to repair their mounts, so their reports become outdated.
		for _, name := range "ABC" {
			s.getNode(name).stop()
		}
		for range 2 {
			s.advanceEpoch()
			s.advanceTime(2 * time.Second)
		}
		require.Len(t, s.getLatestCommittee().Members, 7)

		s.swapDisks(realDisks)
		s.requireReadable(b)
		s.advanceTime(2 * time.Minute)
		require.Len(t, s.getLatestCommittee().Members, 4)
		s.requireReadable(b)
	})
}

func TestDeclaredLossEndsTheRemovalOfASourceOnAnEmptyDisk(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.removeSourcesOnEmptyMounts()
		for _, name := range "ABC" {
			s.getNode(name).stop()
		}
		s.applyChange(control.Change{DeclareLost: getNodeIDs("ABC")})
		s.advanceTime(10 * time.Second)
		require.Len(t, s.getLatestCommittee().Members, 4)
	})
}

func TestRemovedSourceThatRestartsOnItsEmptyMountStays(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, realDisks := s.removeSourcesOnEmptyMounts()
		for _, name := range "ABC" {
			s.getNode(name).stop()
			s.getNode(name).start()
		}
		s.advanceTime(time.Minute)
		s.advanceEpoch()
		s.advanceTime(5 * time.Second)
		require.Len(t, s.getLatestCommittee().Members, 7)
		s.swapDisks(realDisks)
		s.requireReadable(b)
	})
}

func TestRemovedSourceStaysWhileTheOwnerOfItsLostBlobRestarts(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, realDisks := s.removeSourcesOnEmptyMounts()
		for _, name := range "ABCEFG" {
			s.getNode(name).stop()
			s.advanceTime(10 * time.Second)
			s.getNode(name).start()
			s.advanceTime(30 * time.Second)
		}
		require.Len(t, s.getLatestCommittee().Members, 7)
		s.swapDisks(realDisks)
		s.requireReadable(b)
	})
}

func TestSourceThatIsRemovedAfterItsReleaseOnAnEmptyMountRestoresItsBlob(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) {
		b := s.storeBlobs(1)[0]
		s.refuseMessages(message.isTransfer)
		s.moveSlots("ABC", "EFG")
		s.advanceTime(2 * time.Second)
		realDisks := s.swapDisks(newEmptyDisks("ABC"))
		s.clearFilter()
		s.advanceTime(time.Minute)
		s.advanceEpoch()
		s.advanceTime(5 * time.Second)
		s.advanceEpoch()
		s.applyChange(control.Change{Remove: getNodeIDs("ABC")})
		s.advanceTime(time.Minute)
		s.swapDisks(realDisks)
		s.requireReadable(b)
	})
}

func TestBlockedRemovalStartsNoEmptyEpochs(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, realDisks := s.removeSourcesOnEmptyMounts()
		_, err := s.controller.Rotate(context.Background(), control.RotateRequest{Mode: planner.ModeReshuffle, Fraction: 0.5})
		require.NoError(t, err)
		epoch := s.getLatestCommittee().Epoch
		s.advanceTime(15 * time.Second)
		require.LessOrEqual(t, s.getLatestCommittee().Epoch, epoch+2)
		s.swapDisks(realDisks)
		s.requireReadable(b)
	})
}

func TestReleasedSourceIsRemovedWhileItsSuccessorIsDown(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.storeBlobs(1)
		s.moveSlots("A", "E")
		s.waitForState('A', control.NodeStandby)
		s.getNode('E').stop()
		s.advanceTime(10 * time.Second)
		s.applyChange(control.Change{Remove: getNodeIDs("A")})
		s.advanceTime(2 * time.Second)
		s.advanceEpoch()
		_, isMember := s.getLatestCommittee().GetMember("A")
		require.False(t, isMember, "A is still a member")
	})
}

func TestSplitRotationFinishesWhileARemovalIsBlocked(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, realDisks := s.removeSourcesOnEmptyMounts()
		result, err := s.controller.Rotate(t.Context(), control.RotateRequest{Mode: planner.ModeReshuffle, Fraction: 0.5})
		require.NoError(t, err)
		s.advanceTime(2 * time.Minute)
		require.True(t, s.readStatus().IsRotationFinished(result.Epoch))
		require.Len(t, s.getLatestCommittee().Members, 7)
		s.swapDisks(realDisks)
		s.requireReadable(b)
	})
}

func (s script) restartController() {
	s.stopController()
	s.startController()
	s.advanceTime(20 * time.Second)
}

func TestBlockedRemovalSurvivesAControllerRestart(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, realDisks := s.removeSourcesOnEmptyMounts()
		s.restartController()
		s.advanceEpoch()
		s.advanceTime(5 * time.Second)
		require.Len(t, s.getLatestCommittee().Members, 7)
		require.True(t, s.readStatus().Nodes[0].IsRemovalBlocked)
		s.swapDisks(realDisks)
		s.requireReadable(b)
	})
}

func TestNewLeaderRemovesAReleasedSourceWhileItsSuccessorIsDown(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.storeBlobs(1)
		s.moveSlots("A", "E")
		s.waitForState('A', control.NodeStandby)
		s.getNode('E').stop()
		s.restartController()
		s.applyChange(control.Change{Remove: getNodeIDs("A")})
		require.Len(t, s.getLatestCommittee().Members, 6)
	})
}
