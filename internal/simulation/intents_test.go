package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// failWrite fails a write of kind, of which only the nodes in holders get the record, and then ends its precondition.
// A is cut off until the filter is replaced.
func (s script) failWrite(kind history.Kind, holders string) (b *blobHistory, owner string) {
	s.advanceTime(staleReadLimit) // A node that has just started delays every settlement.
	b, owner = s.storeBlob(30*time.Second), bob
	if kind == history.Extend {
		owner = admin
	}
	s.advanceTime(time.Second)
	records := make(chan blob.Record, 1)
	s.refuseMessages(func(m message) bool {
		request, isCommit := decodeIf[wire.CommitRequest](m.method == wire.MethodCommit, m.header)
		if isCommit {
			select {
			case records <- request.Record:
			default:
			}
		}
		return isCommit
	})
	require.Equal(s.t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(kind, owner)))
	s.refuseMessages(func(m message) bool { return m.isTo("A") || m.isFrom("A") })
	record := <-records
	for _, holder := range holders {
		s.observeRecord(record)
		s.plantRecord(holder, record)
	}
	if kind == history.Extend {
		s.advanceTime(20 * time.Second)
	} else {
		require.Equal(s.t, http.StatusNoContent, s.reader.deleteBlob(b))
	}
	return b, owner
}

func runForWritesWithAPrecondition(t *testing.T, run func(*testing.T, script, history.Kind)) {
	for _, kind := range []history.Kind{history.Extend, history.AddReference} {
		t.Run(string(kind), func(t *testing.T) { runScript(t, func(t *testing.T, s script) { run(t, s, kind) }) })
	}
}

func TestCommitOnASilentNodePrevents404UntilItIsCancelled(t *testing.T) {
	runForWritesWithAPrecondition(t, func(t *testing.T, s script, kind history.Kind) {
		b, owner := s.failWrite(kind, "A")
		require.Equal(t, http.StatusServiceUnavailable, s.reader.readBlob(b))
		require.Equal(t, http.StatusServiceUnavailable, s.reader.sendOperation(b, newOperation(history.Certify, owner)))
		// A may serve its record beside a liar for as long as it is fresh.
		s.requireStatus(b, http.StatusServiceUnavailable, staleReadLimit-10*time.Second)
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 15*time.Second))
		s.clearFilter()
		s.requireStatus(b, http.StatusNotFound, 30*time.Second)
		require.Equal(t, http.StatusNotFound, s.reader.sendOperation(b, newOperation(history.Certify, owner)))
	})
}

func TestFailedWriteDelays404OnlyUntilItIsResolved(t *testing.T) {
	for name, resolveWrite := range map[string]func(s script, b *blobHistory){
		"all owners answer": func(s script, _ *blobHistory) { s.clearFilter() },
		"settlement delay": func(s script, b *blobHistory) {
			require.Equal(s.t, http.StatusServiceUnavailable, s.reader.readBlob(b))
			s.advanceTime(staleReadLimit)
		},
		"deletion": func(s script, b *blobHistory) {
			require.Equal(s.t, http.StatusServiceUnavailable, s.reader.readBlob(b))
			s.requireSuccess(b, newOperation(history.DeleteAll, admin))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForWritesWithAPrecondition(t, func(_ *testing.T, s script, kind history.Kind) {
				b, _ := s.failWrite(kind, "")
				resolveWrite(s, b)
				s.requireStatus(b, http.StatusNotFound, 10*time.Second)
			})
		})
	}
}

func TestCommitInDoubtPrevents404BeforeFormat3(t *testing.T) {
	for holders, expectedStatus := range map[string]int{"A": http.StatusOK, "": http.StatusNotFound} {
		t.Run("holders "+holders, func(t *testing.T) {
			runFormat1Script(t, func(t *testing.T, s script) {
				b, _ := s.failWrite(history.Extend, holders)
				s.requireStatus(b, http.StatusServiceUnavailable, 5*time.Second)
				require.Equal(t, http.StatusServiceUnavailable, s.reader.sendOperation(b, newOperation(history.Certify, admin)))
				s.clearFilter()
				s.advanceTime(10 * time.Minute)
				require.Equal(t, expectedStatus, s.reader.readBlob(b))
			})
		})
	}
}

func TestExtensionThatSignsNothingWithdrawsItsIntent(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(10 * time.Second)
		s.advanceTime(9700 * time.Millisecond)
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if request, _ := decodeIf[wire.LookupRequest](m.method == wire.MethodLookup, m.header); request.Lock != nil && m.isTo("D") {
				time.Sleep(600 * time.Millisecond)
			}
			return !m.isTo("A")
		})
		require.Equal(t, http.StatusNotFound, s.writer.extendBlob(b, time.Hour))
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
	})
}

func TestUnsyncedOwnerRefusesAnAdditionToADeletedBlob(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, status := s.storeBlob(0), 0
		s.advanceTime(staleReadLimit)
		s.refuseMessages(func(m message) bool { return m.from == s.writer.peer.ID && m.method == wire.MethodCommit })
		s.tasks.Go(func() { status = s.writer.sendOperation(b, newOperation(history.AddReference, bob)) })
		s.advanceTime(2 * wire.CommitLockTimeout)
		require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
		s.refuseMessages(func(m message) bool { return m.isFrom("E") && m.method == wire.MethodListRecords || m.isRelease() })
		s.moveSlots("D", "E")
		s.advanceTime(2 * time.Second)
		s.clearFilter()
		s.tasks.Wait()
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 30*time.Second))
	})
}

func requireNoRevivalAfterRestarts(t *testing.T, kind history.Kind) {
	runScript(t, func(t *testing.T, s script) {
		b, _ := s.failWrite(kind, "A")
		for _, name := range "BCD" {
			s.getNode(name).stop()
			s.getNode(name).start()
		}
		s.requireStatus(b, http.StatusServiceUnavailable, 5*time.Second)
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit+5*time.Second))
		s.clearFilter()
		s.requireStatus(b, http.StatusNotFound, 30*time.Second)
	})
}

func TestExtensionOnASilentNodeRevivesNothingAfterTheOthersRestart(t *testing.T) {
	requireNoRevivalAfterRestarts(t, history.Extend)
}

func TestAdditionOnASilentNodeRevivesNothingAfterTheOthersRestart(t *testing.T) {
	requireNoRevivalAfterRestarts(t, history.AddReference)
}
