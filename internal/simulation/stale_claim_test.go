package simulation

// The tests here cover reads whose nodes disagree with the gateway, or with each other, on whether a blob is live.

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// isBetween reports whether m goes from a node of one set to a node of the other.
func (m message) isBetween(nodes, otherNodes string) bool {
	return m.isFrom(nodes) && m.isTo(otherNodes) || m.isFrom(otherNodes) && m.isTo(nodes)
}

// The sources A and B stay fresh, and receive no tombstone.
func TestDeletingGatewayIgnoresSourcesWithoutTheTombstone(t *testing.T) {
	runCachingScript(t, func(t *testing.T, s script) {
		deleted, shared := s.storeBlob(0), s.storeBlob(0)
		s.requireSuccess(shared, newPrivateOperation(history.Put, alice))
		s.requireConverged(time.Minute)
		s.refuseMessages(message.isTransfer)
		s.moveSlots("AB", "EF")
		s.advanceTime(5 * time.Second)
		s.answerFirst("AB", wire.MethodRead, func(m message) bool { return m.isTransfer() || m.isBetween("AB", "CDEF") })
		s.requireSuccess(deleted, newOperation(history.Delete, admin))
		s.requireSuccess(shared, newOperation(history.Delete, admin))
		for range 10 {
			require.Equal(t, http.StatusNotFound, s.writer.readBlob(deleted))
			require.Equal(t, http.StatusNotFound, s.writer.readBlob(shared))
			require.Equal(t, http.StatusOK, s.writer.readBlobAs(alice, shared))
			s.advanceTime(500 * time.Millisecond)
		}
		require.Equal(t, http.StatusCreated, s.writer.putBlob(shared, 0))
		require.Equal(t, http.StatusOK, s.writer.readBlob(shared))
		s.finishScript(shared)
	})
}

// A is fresh and has missed the deletion, and D replays the old record.
func TestDeletingGatewayIgnoresOwnersWithoutTheTombstone(t *testing.T) {
	for _, kind := range []history.Kind{history.Delete, history.DeleteAll} {
		t.Run(string(kind), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(0)
				s.requireConverged(time.Minute)
				s.answerFirst("AD", wire.MethodRead, func(m message) bool {
					return m.isBetween("A", "BCD") || m.isTo("A") && m.isWrite()
				})
				s.requireSuccess(b, newOperation(kind, admin))
				s.getNode('D').lies.Store(lieReplay)
				for range 10 {
					require.NotEqual(t, http.StatusOK, s.writer.sendOperation(b, history.Operation{Kind: history.Head}))
				}
			})
		})
	}
}

// The reader reaches only A, which was drained while it was cut off, and B. So one shard has failed.
func TestCutOffGatewayDoesNotCountADrainedSource(t *testing.T) {
	for _, reachesController := range []bool{false, true} {
		t.Run(fmt.Sprint("reachesController=", reachesController), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(0)
				s.requireConverged(time.Minute)
				s.getNode('A').isControllerUnreachable.Store(true)
				s.refuseMessages(func(m message) bool { return m.isBetween("A", "BCDEFG") })
				s.moveSlots("A", "E")
				s.advanceTime(20 * time.Second)
				require.True(t, s.holdsPair('E', b))

				s.reader.isControllerUnreachable.Store(!reachesController)
				s.refuseMessages(func(m message) bool {
					return m.isBetween("AB", "CDEFG") || m.from == s.reader.peer.ID && !m.isTo("AB") ||
						m.from == s.writer.peer.ID && m.isTo("AB")
				})
				require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
				s.advanceTime(staleReadLimit)
				require.Equal(t, http.StatusServiceUnavailable, s.readRepeatedly(b, 5*time.Second))
			})
		})
	}
}

// Only the owner B and the source A are up, so the gateway cannot sample the clocks of f + 1 owners.
func TestRestartedGatewayTakesTheExpiryFromASourceInAnOutage(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		live, expired := s.storeBlob(time.Hour), s.storeBlob(time.Minute)
		s.requireConverged(time.Minute)
		s.refuseMessages(message.isTransfer)
		s.moveSlots("A", "E")
		s.advanceTime(5 * time.Second)
		for _, name := range "CDE" {
			s.getNode(name).stop()
		}
		s.advanceTime(time.Minute)
		s.reader.stop()
		s.reader.clock.offset.Store(int64(-72 * time.Hour))
		s.reader.start()
		s.advanceTime(10 * time.Second)
		require.Equal(t, http.StatusOK, s.reader.readBlob(live))
		require.Equal(t, http.StatusServiceUnavailable, s.reader.readBlob(expired))
	})
}

func TestPrivateBlobIsAbsentWhileItsOwnerAddsAndDeletesReferences(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newPrivateOperation(history.Put, alice))
		s.delayRandomMessages(100, 60*time.Millisecond)
		var isFinished atomic.Bool
		for writerIndex := range 8 {
			s.tasks.Go(func() {
				for index := 0; !isFinished.Load(); index++ {
					reference := fmt.Sprintf("%s/%d-%d", alice, writerIndex, index)
					s.writer.sendOperation(b, newPrivateOperation(history.Put, reference))
					s.writer.sendOperation(b, newOperation(history.Delete, reference))
				}
			})
		}
		var statuses []int
		for range 3 {
			statuses = append(statuses, s.reader.readBlob(b), s.reader.readBlobAs(bob, b))
		}
		isFinished.Store(true)
		s.tasks.Wait()
		require.Subset(t, []int{http.StatusNotFound}, statuses)
	})
}
