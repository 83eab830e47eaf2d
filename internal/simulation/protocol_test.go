package simulation

// Each test here follows a schedule that loses a blob or gives a false 404 under a weaker rule.
// "ABCD>EBCD" lists the owners in successive epochs, and braces hold a certificate's signers.

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/wire"
)

// ABCD>EACD {A,B,C} would let one wipe of A destroy two shards, so the planner must not plan it.
func TestSourceIsNotGivenASecondShard(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.refuseMessages(func(m message) bool { return m.isTo("D") && m.isWrite() || m.isFrom("DE") && m.isTransfer() })
		b := s.storeBlob(0)
		s.moveSlots("A", "E")
		s.applyChange(control.Change{Drain: getNodeIDs("B"), Activate: getNodeIDs("A")})
		for range 3 {
			_, err := s.controller.Rotate(context.Background(), control.RotateRequest{Mode: planner.ModeReshuffle, Fraction: 1})
			require.NoError(t, err)
			s.advanceTime(5 * time.Second)
		}
		for _, c := range s.committees {
			for _, n := range s.nodes {
				require.LessOrEqual(t, getRoleShards(c, n.id, 0).Count(), 1, "shards of %s in epoch %d", n.id, c.Epoch)
			}
		}
		s.wipeNode('A')
		s.finishScript(b)
	})
}

// ABCD>EBCD>EFCD {E,F,C}. The unfenced A and B, and D, answer a gateway that is still in epoch 1.
func TestAbsentAnswersOfDifferentEpochsDoNotAddUp(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.refuseMessages(func(m message) bool {
			return m.method == wire.MethodExchangeCommittee || m.isTo("D") && m.isWrite() ||
				m.isFrom("ABD") && m.method == wire.MethodListRecords || m.from == "g1" && m.isTo("C")
		})
		s.reader.isControllerUnreachable.Store(true)
		s.getNode('A').isControllerUnreachable.Store(true)
		s.moveSlots("A", "E")
		s.waitForState('E', control.NodeActive)
		s.getNode('B').isControllerUnreachable.Store(true)
		s.moveSlots("B", "F")
		b := s.storeBlob(0)
		require.Equal(t, http.StatusServiceUnavailable, s.readRepeatedly(b, 10*time.Second))
		require.Less(t, s.getNode('A').getEpoch(), s.getNode('B').getEpoch())
		require.Less(t, s.getNode('B').getEpoch(), s.getNode('D').getEpoch())
		s.finishScript(b)
	})
}

// ABCD>EBCD>ABCD {E,B,C}. A misses epoch 2 and must not reuse its acceptance. A, D and the lying B answer.
func TestAcceptanceIsVoidInALaterEpoch(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.refuseMessages(func(m message) bool {
			return m.isFrom("AD") || m.isTo("A") && m.method == wire.MethodExchangeCommittee ||
				m.isTo("D") && m.isWrite() || m.from == "g1" && m.isTo("CE")
		})
		s.getNode('A').isControllerUnreachable.Store(true)
		s.moveSlots("A", "E")
		b := s.storeBlob(0)
		s.moveSlots("E", "A")
		s.getNode('A').isControllerUnreachable.Store(false)
		s.getNode('B').lies.Store(lieAbsent)
		require.Equal(t, http.StatusServiceUnavailable, s.readRepeatedly(b, 10*time.Second))
		require.Equal(t, s.getLatestCommittee().Epoch, s.getNode('A').getEpoch())
		s.finishScript(b)
	})
}

// ABCD>EFCD>ABCD. A and B get confirmations and regain their slots within the grace period. Their
// queued deletions must not run.
func TestSlotReturnsBeforeItsRelease(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.requireConverged(time.Minute)
		var confirmedByE, confirmedByF atomic.Bool
		s.refuseMessages(func(m message) bool {
			if m.method == wire.MethodConfirm && m.isTo("EF") {
				map[string]*atomic.Bool{"E": &confirmedByE, "F": &confirmedByF}[m.to].Store(true)
			}
			// Repair must not hide a deletion.
			return m.isTransfer() && m.isFrom("AB")
		})
		s.moveSlots("AB", "EF")
		for deadline := time.Now().Add(time.Minute); !confirmedByE.Load() || !confirmedByF.Load(); s.advanceTime(20 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "no confirmation was requested")
		}
		s.moveSlots("EF", "AB")
		s.advanceTime(20 * time.Second)
		require.True(t, s.holdsPair('A', b) && s.holdsPair('B', b))
		s.finishScript(b)
	})
}

// ABCD>EFCD>ABCD {E,F,C}. The controller is restored to before it accepted E and F. It must learn
// the acceptances from the nodes, or A and B would remain the voters.
func TestRestoredControllerKeepsAcceptances(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.refuseMessages(func(m message) bool { return m.isFrom("ABEF") })
		s.moveSlots("AB", "EF")
		backup := s.stateStore.Clone()
		s.refuseMessages(func(m message) bool {
			return m.isFrom("ABD") && (m.isTo("CEF") || m.isRelease()) || m.isTo("D") && m.isWrite() || m.from == "g1" && m.isTo("CEF")
		})
		b := s.storeBlob(0)
		s.stopController()
		s.stateStore = &observedStore{backup, s.world}
		s.startController()
		s.moveSlots("EF", "AB")
		for shard := range 4 {
			require.Contains(t, "CDEF", string(s.getLatestCommittee().GetSlot(0, shard).Voter))
		}
		require.Equal(t, http.StatusServiceUnavailable, s.readRepeatedly(b, 10*time.Second))
		s.finishScript(b)
	})
}

// ABCD>EFCD {E,F,C}. C is wiped and reaches only the former owners A and B, and D.
func TestRepeatedSyncIgnoresFormerOwners(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		isBlocked := func(m message) bool { return m.isFrom("ABD") || m.isTo("D") && m.isWrite() }
		s.refuseMessages(isBlocked)
		s.moveSlots("AB", "EF")
		b := s.storeBlob(0)
		s.refuseMessages(func(m message) bool { return isBlocked(m) || m.isFrom("C") && m.isTo("EF") })
		s.wipeNode('C')
		s.readRepeatedly(b, 30*time.Second)
		require.Equal(t, control.NodeCatchingUp, s.getNodeState('C'))
		s.finishScript(b)
		s.wipeNode('E')
		s.finishScript(b)
	})
}

// ABCD>EFCD {A,B,C}. A releases its slot and drops its index. F reaches only A, the lying C, and D.
func TestReleasedVoterDoesNotCountAsEmpty(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		isBlocked := func(m message) bool {
			return m.isFrom("D") && m.method == wire.MethodListRecords || m.isTo("D") && m.isWrite()
		}
		s.refuseMessages(func(m message) bool { return isBlocked(m) || m.isFrom("F") })
		b := s.storeBlob(0)
		s.moveSlots("AB", "EF")
		// The planner decides which of the two former owners hands over to E.
		released := s.getLatestCommittee().GetSlot(0, slices.Collect(s.getLatestCommittee().GetOwnedShards("E", 0).All())[0]).Voter
		s.waitForState(rune(released[0]), control.NodeStandby)
		require.Empty(t, s.auditDisks()[released].entries)
		s.getNode('C').lies.Store(lieAbsent)
		s.refuseMessages(func(m message) bool { return isBlocked(m) || m.isFrom("F") && !m.isTo(string(released)+"CD") })
		s.readRepeatedly(b, 30*time.Second)
		require.Empty(t, s.getNode('F').process.Load().agent.GetView().AcceptedPartitions)
		s.finishScript(b)
	})
}

// ABCD>EFCD>EFCD {A,B,C}. E and F never reach A and B, and C lies. A and B must stay the voters, or
// the four owners would agree on an empty index.
func TestOwnerThatHasNotSyncedDoesNotBecomeTheVoter(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.refuseMessages(func(m message) bool {
			return m.isTo("D") && m.isWrite() || m.isFrom("DEF") && m.isTo("AB") || m.isFrom("AB") && m.isRelease() ||
				m.isFrom("DEF") && m.method == wire.MethodListRecords || m.from == "g1" && m.isTo("AB")
		})
		b := s.storeBlob(0)
		s.getNode('C').lies.Store(lieAbsent)
		s.moveSlots("AB", "EF")
		s.advanceEpoch()
		require.Equal(t, http.StatusServiceUnavailable, s.readRepeatedly(b, 30*time.Second))
		s.finishScript(b)
	})
}

// The commits of epoch 1 arrive after E has synced in epoch 2. The fence must refuse them, and the
// write must finish in epoch 2.
func TestWriteStraddlesTheEpochBoundary(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.setFilter(func(m message, replaced <-chan struct{}) bool {
			if m.method == wire.MethodCommit {
				<-replaced
			}
			return m.method != wire.MethodExchangeCommittee
		})
		s.writer.isControllerUnreachable.Store(true)
		b := s.newBlob(3000)
		var writeStatus, readStatus int
		s.tasks.Go(func() { writeStatus, readStatus = s.writer.putBlob(b, 0), s.reader.readBlob(b) })
		s.advanceTime(200 * time.Millisecond)
		s.moveSlots("A", "E")
		s.waitForState('E', control.NodeActive)
		s.clearFilter()
		s.tasks.Wait()
		s.advanceTime(0)
		require.Equal(t, []int{http.StatusCreated, http.StatusOK}, []int{writeStatus, readStatus})
		require.Equal(t, s.getLatestCommittee().Epoch, b.certificates[0].Epoch)
		s.finishScript(b)
	})
}
