package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// refuseCommitsOfWriter keeps the commits of s.writer from a quorum. Their records spread from A and B.
func (s script) refuseCommitsOfWriter() {
	s.refuseMessages(func(m message) bool {
		return m.from == s.writer.peer.ID && m.method == wire.MethodCommit && m.isTo("CD")
	})
}

func TestDelayedDeletionDoesNotRemoveAnUploadThatFollowedItsEffect(t *testing.T) {
	for _, kind := range []history.Kind{history.Delete, history.DeleteAll} {
		t.Run(string(kind), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(0)
				s.refuseCommitsOfWriter()
				s.tasks.Go(func() { s.writer.sendOperation(b, newOperation(kind, admin)) })
				s.advanceTime(2 * wire.CommitLockTimeout)
				for _, name := range "CD" { // A node syncs its index when it starts.
					s.getNode(name).stop()
					s.getNode(name).start()
				}
				s.advanceTime(5 * time.Second)
				require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
				require.Equal(t, http.StatusCreated, s.reader.putBlob(b, 0))
				s.clearFilter()
				s.tasks.Wait()
				require.Equal(t, http.StatusOK, s.readRepeatedly(b, staleReadLimit))
			})
		})
	}
}

func TestDelayedUploadDoesNotUndoADeletionThatFollowedItsEffect(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.refuseCommitsOfWriter()
		s.tasks.Go(func() { s.writer.putBlob(b, 0) })
		s.advanceTime(2 * wire.CommitLockTimeout)
		require.Equal(t, http.StatusOK, s.reader.readBlob(b))
		require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
		s.clearFilter()
		s.tasks.Wait()
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit))
	})
}

// A, B and C grant the upload's lock, and C then crashes. The record reaches D between the deletion's reservation and its commit.
func TestUploadThatLosesALockedNodeDoesNotUndoADeletion(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if m.from == s.writer.peer.ID && m.isTo("D") {
				time.Sleep(200 * time.Millisecond)
			} else if m.from == s.reader.peer.ID && m.method == wire.MethodCommit {
				time.Sleep(500 * time.Millisecond)
			}
			return m.method != wire.MethodCommit || !m.isTo("C")
		})
		s.tasks.Go(func() { s.writer.putBlob(b, 0) })
		s.advanceTime(50 * time.Millisecond)
		s.getNode('C').stop()
		require.Equal(t, http.StatusOK, s.reader.readBlob(b))
		require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
		s.tasks.Wait()
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 2*staleReadLimit))
	})
}

// The private upload reserves its generation while the public record is on its way.
func TestUploadThatSentAPublicRecordIsNotCertifiedAsPrivate(t *testing.T) {
	for commitDelay, expected := range map[time.Duration][]int{
		wire.CommitLockTimeout / 4: {http.StatusCreated, http.StatusConflict},
		wire.CommitLockTimeout * 3: {http.StatusServiceUnavailable, http.StatusCreated},
	} {
		t.Run(commitDelay.String(), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b, statuses := s.newBlob(3000), make([]int, 2)
				s.setFilter(func(m message, _ <-chan struct{}) bool {
					if m.from == s.writer.peer.ID && m.method == wire.MethodCommit {
						time.Sleep(commitDelay)
					}
					return true
				})
				s.tasks.Go(func() { statuses[0] = s.writer.putBlob(b, 0) })
				s.advanceTime(50 * time.Millisecond)
				statuses[1] = s.reader.sendOperation(b, newPrivateOperation(history.Put, admin))
				s.tasks.Wait()
				require.Equal(t, expected, statuses)
			})
		})
	}
}

// The reference expires between the first lookup and the signature.
func TestDelayedWriteDoesNotReviveAnExpiredReference(t *testing.T) {
	for _, kind := range []history.Kind{history.Extend, history.AddReference} {
		t.Run(string(kind), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(2 * time.Second)
				s.advanceTime(1700 * time.Millisecond)
				s.setFilter(func(m message, _ <-chan struct{}) bool {
					if request, _ := decodeIf[wire.LookupRequest](m.method == wire.MethodLookup, m.header); request.Lock != nil {
						time.Sleep(800 * time.Millisecond)
					}
					return true
				})
				require.Equal(t, http.StatusNotFound, s.writer.sendOperation(b, newOperation(kind, admin)))
				require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
			})
		})
	}
}

func TestCommitThatArrivesAfterTheExpiryDoesNotReviveAReference(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.advanceTime(staleReadLimit) // A node that has just started delays every settlement.
		b := s.storeBlob(2 * time.Second)
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit && m.from == s.writer.peer.ID })
		s.tasks.Go(func() { s.writer.extendBlob(b, time.Hour) })
		s.advanceTime(3 * time.Second)
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
		s.clearFilter()
		s.tasks.Wait()
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
	})
}

func TestDelayedRenewalDoesNotUndoADeletionThatFollowedItsEffect(t *testing.T) {
	for commitDelay, expectedStatus := range map[time.Duration]int{
		wire.CommitLockTimeout / 4: http.StatusCreated,
		wire.CommitLockTimeout * 3: http.StatusServiceUnavailable,
	} {
		t.Run(commitDelay.String(), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b, status := s.storeBlob(time.Minute), 0
				s.advanceTime(time.Second)
				s.setFilter(func(m message, _ <-chan struct{}) bool {
					if m.from == s.writer.peer.ID && m.method == wire.MethodCommit && m.isTo("CD") {
						time.Sleep(commitDelay)
					}
					return true
				})
				renewal := history.Operation{Kind: history.Put, Owner: admin, TTL: time.Hour, OmitsVisibility: true}
				s.tasks.Go(func() { status = s.writer.sendOperation(b, renewal) })
				s.advanceTime(100 * time.Millisecond)
				require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
				s.tasks.Wait()
				require.Equal(t, expectedStatus, status)
				require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit))
			})
		})
	}
}

func TestDelayedWriteDoesNotExtendARecreatedReference(t *testing.T) {
	for _, kind := range []history.Kind{history.Put, history.Extend} {
		t.Run(string(kind), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(time.Minute)
				if kind == history.Put {
					require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
				}
				s.advanceTime(time.Second)
				s.refuseCommitsOfWriter()
				s.tasks.Go(func() { s.writer.sendOperation(b, history.Operation{Kind: kind, Owner: admin, TTL: time.Hour}) })
				s.advanceTime(2 * wire.CommitLockTimeout)
				require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
				require.Equal(t, http.StatusCreated, s.reader.putBlob(b, 10*time.Second))
				s.clearFilter()
				s.tasks.Wait()
				s.advanceTime(11 * time.Second)
				require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
			})
		})
	}
}

// requireDelayedAdditionRevivesNothing deletes a blob's only reference while the messages of another owner's addition
// that match isDelayed are blocked. A signed addition holds its lock for as long as the first read may wait.
func requireDelayedAdditionRevivesNothing(t *testing.T, isSigned bool, isDelayed func(message) bool) {
	runScript(t, func(t *testing.T, s script) {
		s.advanceTime(staleReadLimit) // A node that has just started delays every settlement.
		b := s.storeBlob(0)
		s.advanceTime(time.Second)
		s.refuseMessages(func(m message) bool { return m.from == s.writer.peer.ID && isDelayed(m) })
		s.tasks.Go(func() { s.writer.sendOperation(b, newOperation(history.AddReference, bob)) })
		s.advanceTime(200 * time.Millisecond)
		require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
		if isSigned {
			require.NotEqual(t, http.StatusOK, s.reader.readBlob(b))
		}
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
		s.advanceTime(2 * wire.CommitLockTimeout)
		s.clearFilter()
		s.tasks.Wait()
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit))
	})
}

func TestAdditionDelayedBeforeItsSignatureDoesNotReviveADeletedBlob(t *testing.T) {
	requireDelayedAdditionRevivesNothing(t, false, func(m message) bool {
		request, _ := decodeIf[wire.LookupRequest](m.method == wire.MethodLookup, m.header)
		return request.Lock != nil
	})
}

func TestAdditionDelayedAfterItsSignatureDoesNotReviveADeletedBlob(t *testing.T) {
	requireDelayedAdditionRevivesNothing(t, true, func(m message) bool { return m.method == wire.MethodCommit })
}

func TestDelayedRenewalIsNotRepeatedAboveAPublicationThatHasItsExpiry(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, status := s.newBlob(3000), 0
		s.requireSuccess(b, history.Operation{Kind: history.Put, Owner: alice, TTL: time.Minute, IsPrivate: true})
		s.advanceTime(time.Second)
		s.refuseCommitsOfWriter()
		renewal := history.Operation{Kind: history.Put, Owner: alice, TTL: time.Hour, OmitsVisibility: true}
		s.tasks.Go(func() { status = s.writer.sendOperation(b, renewal) })
		s.advanceTime(2 * wire.CommitLockTimeout)
		require.Equal(t, http.StatusOK, s.reader.sendOperation(b, newOperation(history.Publish, alice)))
		s.clearFilter()
		s.tasks.Wait()
		require.Equal(t, http.StatusServiceUnavailable, status)
	})
}

// requireNoRevival lets the precondition of a write of kind end 100 ms after its commit was sent. That commit reaches the nodes
// in delayed only after delay, and a read in between must not get a 404 that a later read contradicts.
func requireNoRevival(t *testing.T, kind history.Kind, delayed string, readDelay, delay time.Duration) {
	runScript(t, func(t *testing.T, s script) {
		b, owner := s.storeBlob(10*time.Second), bob
		s.advanceTime(time.Second)
		if kind == history.Extend {
			owner = admin
			s.advanceTime(8900 * time.Millisecond)
		}
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if m.from == s.writer.peer.ID && m.method == wire.MethodCommit && m.isTo(delayed) {
				time.Sleep(delay)
			}
			return m.method != wire.MethodListRecords
		})
		writeStatus := 0
		s.tasks.Go(func() { writeStatus = s.writer.sendOperation(b, newOperation(kind, owner)) })
		s.advanceTime(100 * time.Millisecond)
		if kind == history.AddReference {
			require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
		}
		s.advanceTime(readDelay)
		firstStatus := s.reader.readBlob(b)
		s.clearFilter()
		s.tasks.Wait()
		require.Equal(t, firstStatus, s.readRepeatedly(b, 30*time.Second))
		if delay < wire.CommitLockTimeout {
			require.Less(t, writeStatus, http.StatusMultipleChoices)
		}
	})
}

func TestReadWaitsForALockedCommitWhosePreconditionHasEnded(t *testing.T) {
	for _, kind := range []history.Kind{history.Extend, history.AddReference} {
		t.Run(string(kind), func(t *testing.T) { requireNoRevival(t, kind, "ABCD", 100*time.Millisecond, wire.CommitLockTimeout/2) })
	}
}

func TestExtensionThatReachesOneNodeInTimeDoesNotReviveAReference(t *testing.T) {
	requireNoRevival(t, history.Extend, "BCD", 2*wire.CommitLockTimeout, 3*wire.CommitLockTimeout)
}

func TestAdditionThatReachesOneNodeInTimeDoesNotReviveADeletedBlob(t *testing.T) {
	requireNoRevival(t, history.AddReference, "BCD", 2*wire.CommitLockTimeout, 3*wire.CommitLockTimeout)
}
