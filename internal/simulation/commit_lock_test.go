package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// The history checker requires every answer to be true, and checkWrite that none is 503.
func TestRacingWritesOfOneReferenceGetDefiniteAnswers(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.delayRandomMessages(50, 50*time.Millisecond)
		operations := []history.Operation{
			{Kind: history.Put, TTL: time.Hour}, {Kind: history.Put, TTL: time.Hour, IsPrivate: true},
			{Kind: history.AddReference, TTL: time.Hour}, {Kind: history.Extend, TTL: 2 * time.Hour},
			{Kind: history.Publish}, {Kind: history.Delete}, {Kind: history.DeleteAll},
		}
		for range 10 {
			b := s.newBlob(3000)
			for round := range 4 {
				for index, o := range operations {
					o.Owner = admin
					s.tasks.Go(func() {
						time.Sleep(time.Duration(index*round%5) * 40 * time.Millisecond)
						startTime, g := time.Now(), s.gateways[(index+round)%2]
						if round%2 == 0 {
							assert.Less(t, g.sendOperation(b, o), http.StatusPreconditionFailed)
						} else {
							assert.Less(t, g.sendWithReservations(b, o, 20*time.Millisecond), http.StatusPreconditionFailed)
						}
						assert.Less(t, time.Since(startTime), 15*time.Second)
					})
				}
				s.tasks.Wait()
			}
		}
		s.finishScript()
	})
}

// The new expiry reaches A and B before the deletion starts, and C and D after its reservation.
func TestExtensionThatADeletionOvertakesIsCertified(t *testing.T) {
	for _, kind := range []history.Kind{history.Delete, history.DeleteAll} {
		t.Run(string(kind), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b, status := s.storeBlob(time.Minute), 0
				s.refuseMessages(func(m message) bool {
					return m.from == s.writer.peer.ID && m.method == wire.MethodCommit && m.isTo("CD")
				})
				s.tasks.Go(func() { status = s.writer.extendBlob(b, time.Hour) })
				s.advanceTime(50 * time.Millisecond)
				s.tasks.Go(func() { assert.Equal(t, http.StatusNoContent, s.reader.sendOperation(b, newOperation(kind, admin))) })
				s.advanceTime(50 * time.Millisecond)
				s.clearFilter()
				s.tasks.Wait()
				require.Equal(t, http.StatusOK, status)
				require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit))
			})
		})
	}
}

// A, B and C grant the lock first, but A has missed the upload. D gets the deletion's reservation before the lock.
func TestExtensionLocksAQuorumThatHoldsThePairs(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		isPairForA := func(m message) bool { return m.isTransfer() || m.method == wire.MethodStore && m.isTo("A") }
		s.refuseMessages(isPairForA)
		b, status := s.storeBlob(time.Minute), 0
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if m.from == s.writer.peer.ID && m.isTo("D") {
				time.Sleep(100 * time.Millisecond)
			}
			return !isPairForA(m)
		})
		s.tasks.Go(func() { status = s.writer.extendBlob(b, time.Hour) })
		s.advanceTime(30 * time.Millisecond)
		require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
		s.tasks.Wait()
		require.Equal(t, http.StatusNotFound, status)
	})
}

// D misses the extension, and C gets it after the deletion has finished. Meanwhile, C may poll a peer's index.
func TestIndexSyncDoesNotOvertakeALockedCommit(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		for range 20 {
			s.clearFilter()
			b, status := s.storeBlob(time.Minute), 0
			s.advanceTime(50 * time.Millisecond)
			s.setFilter(func(m message, _ <-chan struct{}) bool {
				if m.from == s.writer.peer.ID && m.method == wire.MethodCommit && m.isTo("C") {
					time.Sleep(wire.CommitLockTimeout * 4 / 5)
				}
				return m.from != s.writer.peer.ID || !m.isTo("D")
			})
			s.tasks.Go(func() { status = s.writer.extendBlob(b, time.Hour) })
			s.advanceTime(50 * time.Millisecond)
			require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
			s.tasks.Wait()
			require.Equal(t, http.StatusOK, status)
		}
	})
}

// D gets the request for the lock after the commit. The deletion needs the vote of D.
func TestLockThatArrivesAfterItsCommitDelaysNoDeletion(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Minute)
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if m.from == s.writer.peer.ID && m.method == wire.MethodLookup && m.isTo("D") {
				time.Sleep(100 * time.Millisecond)
			}
			return m.from != s.reader.peer.ID || !m.isTo("A")
		})
		require.Equal(t, http.StatusOK, s.writer.extendBlob(b, time.Hour))
		s.advanceTime(200 * time.Millisecond)
		startTime := time.Now()
		require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
		require.Less(t, time.Since(startTime), wire.CommitLockTimeout/2)
	})
}

// The publication reserves its generation before any node has the extension, whose lock it must wait for.
func TestNewGenerationKeepsTheExpiryOfALockedCommit(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, expiring := s.newBlob(3000), newPrivateOperation(history.Put, alice)
		expiring.TTL = 30 * time.Second
		s.requireSuccess(b, expiring)
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if m.method == wire.MethodCommit && m.from == s.reader.peer.ID {
				time.Sleep(400 * time.Millisecond)
			}
			return true
		})
		s.tasks.Go(func() { assert.Equal(t, http.StatusOK, s.reader.sendOperation(b, newOperation(history.Extend, alice))) })
		s.advanceTime(200 * time.Millisecond)
		s.requireSuccess(b, newOperation(history.Publish, alice))
		s.tasks.Wait()
		s.advanceTime(2 * staleReadLimit)
		s.finishScript(b)
	})
}

func TestDeletionThatADeletionOfAllReferencesOvertakesGets204(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, status := s.storeBlob(0), 0
		s.refuseMessages(func(m message) bool {
			return m.from == s.writer.peer.ID && m.method == wire.MethodCommit && m.isTo("CD")
		})
		s.tasks.Go(func() { status = s.writer.deleteBlob(b) })
		s.advanceTime(50 * time.Millisecond)
		require.Equal(t, http.StatusCreated, s.reader.putBlob(b, 0))
		require.Equal(t, http.StatusNoContent, s.reader.sendOperation(b, newOperation(history.DeleteAll, admin)))
		s.clearFilter()
		s.tasks.Wait()
		require.Equal(t, http.StatusNoContent, status)
	})
}

// The commit reaches A and B, and C and D only after its lock has expired.
func TestSlowExtensionThatADeletionOvertakesGets503AndUndoesNothing(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, status := s.storeBlob(time.Minute), 0
		s.refuseMessages(func(m message) bool {
			return m.from == s.writer.peer.ID && m.method == wire.MethodCommit && m.isTo("CD")
		})
		s.tasks.Go(func() { status = s.writer.extendBlob(b, time.Hour) })
		s.advanceTime(2 * wire.CommitLockTimeout)
		require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
		s.clearFilter()
		s.tasks.Wait()
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 30*time.Second))
	})
}
