package simulation

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// replaceVoter makes the node to the owner and the voter of the slot of from, and restarts it.
func (s script) replaceVoter(from, to rune) {
	s.moveSlots(string(from), string(to))
	s.advanceTime(30 * time.Second)
	s.advanceEpoch()
	for shard := range s.params.ShardCount {
		slot := s.getLatestCommittee().GetSlot(0, shard)
		require.Equal(s.t, slot.Owner, slot.Voter)
	}
	s.getNode(to).stop()
	s.getNode(to).start()
}

func TestForgedTombstoneDeletesNothingAfterTheSilentNodeIsReplaced(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, other := s.storeBlob(0), s.storeBlob(0)
		s.retireWriterKey()
		s.advanceTime(time.Second)
		certified := s.getRecords('A', b)
		s.getNode('C').stop()
		forgedReference := s.getRecords('A', other)[0]
		forgedReference.Reference.Owner = alice
		s.plantRecord('A', certified[0].WithRank(2), forgedReference)
		s.replaceVoter('C', 'E')
		s.replaceVoter('A', 'F')
		require.Equal(t, http.StatusServiceUnavailable, s.readRepeatedly(b, time.Minute), "the tombstone may be certified")
		for _, name := range "BDEF" {
			require.Equal(t, certified, s.getRecords(name, b), "node %c", name)
			require.True(t, s.holdsPair(name, b), "node %c", name)
		}
		require.Equal(t, http.StatusOK, s.reader.readBlob(other))
		require.Equal(t, http.StatusServiceUnavailable, s.reader.sendOperation(other, newOperation(history.Certify, alice)))
		require.Equal(t, http.StatusCreated, s.reader.putBlob(b, 0))
		require.Equal(t, http.StatusOK, s.reader.readBlob(b))
	})
}

// A, B and C certify the records. B then denies them, and C is down.
func TestCertifiedRecordsThatAreUndecidedGetNoWrongAnswer(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		deleted := s.storeBlob(0)
		s.advanceTime(time.Second)
		s.getNode('D').stop()
		saved := s.storeBlob(0)
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(deleted))
		s.retireWriterKey()
		s.getNode('C').stop()
		s.getNode('B').lies.Store(lieAbsent | lieLackingRecords)
		s.getNode('D').start()
		s.waitForState('D', control.NodeActive)
		s.replaceVoter('C', 'E')
		// F can learn of the records only from the nodes that have not merged them.
		s.refuseMessages(func(m message) bool { return m.isFrom("AF") && m.isTo("AF") })
		s.replaceVoter('A', 'F')
		s.getNode('A').stop()
		s.advanceTime(time.Minute)
		for _, name := range "DEF" {
			s.getNode(name).stop()
		}
		for _, name := range "DEF" {
			s.getNode(name).start()
		}
		require.NotEqual(t, http.StatusNotFound, s.readRepeatedly(saved, 30*time.Second))
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(s.newBlob(100)))
		s.getNode('B').lies.Store(lieReplay | lieLackingRecords)
		require.NotEqual(t, http.StatusOK, s.readRepeatedly(deleted, 30*time.Second))
	})
}

// commitAtOneNodeAndRetireKey stops C, and delivers the commit of operation only to A.
func (s script) commitAtOneNodeAndRetireKey(b *blobHistory, operation history.Operation) {
	s.advanceTime(time.Second)
	s.getNode('C').stop()
	s.refuseMessages(func(m message) bool {
		return m.method == wire.MethodCommit && !m.isTo("A") || m.method == wire.MethodListRecords
	})
	require.Equal(s.t, http.StatusServiceUnavailable, s.writer.sendOperation(b, operation))
	s.retireWriterKey()
	s.advanceTime(time.Second)
	s.clearFilter()
}

func TestRetryReplacesAnUndecidedRecord(t *testing.T) {
	for kind, expected := range map[history.Kind][2]int{
		history.Put:          {http.StatusCreated, http.StatusOK},
		history.AddReference: {http.StatusCreated, http.StatusOK},
		history.Extend:       {http.StatusOK, http.StatusOK},
		history.Publish:      {http.StatusOK, http.StatusOK},
		history.Delete:       {http.StatusNoContent, http.StatusNotFound},
		history.DeleteAll:    {http.StatusNoContent, http.StatusNotFound},
	} {
		for name, isReplaced := range map[string]bool{"down": false, "replaced": true} {
			t.Run(string(kind)+"/"+name, func(t *testing.T) {
				runScript(t, func(t *testing.T, s script) {
					b, operation := s.newBlob(3000), newOperation(kind, admin)
					if kind == history.AddReference {
						operation.Reference = "second"
					}
					if kind != history.Put {
						s.requireSuccess(b, history.Operation{Kind: history.Put, Owner: admin, TTL: time.Hour, IsPrivate: kind == history.Publish})
					}
					s.commitAtOneNodeAndRetireKey(b, operation)
					if isReplaced {
						s.replaceVoter('C', 'E')
						s.replaceVoter('A', 'F')
					}
					s.advanceTime(time.Minute)
					require.Equal(t, expected, [2]int{s.reader.sendWithReservations(b, operation, 0), s.reader.readBlob(b)})
				})
			})
		}
	}
}

// The tombstone covers the reference that expires last, but not that of alice.
func TestUndecidedTombstoneDoesNotHideAnotherOwnersReference(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.advanceTime(time.Second)
		tombstone := s.getRecords('A', b)[0].WithRank(2)
		require.Equal(t, http.StatusCreated, s.reader.sendOperation(b, history.Operation{Kind: history.Put, Owner: alice, TTL: time.Hour}))
		s.retireWriterKey()
		s.advanceTime(time.Second)
		s.getNode('C').stop()
		s.plantRecord('A', tombstone)
		s.advanceTime(time.Minute)
		require.Equal(t, http.StatusOK, s.readRepeatedly(b, 10*time.Second))
	})
}

func TestStatusNamesANodeAtTheUndecidedLimit(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		const warning = "node A: at the limit of undecided records"
		certified, n := s.getRecords('A', s.storeBlob(0))[0], s.getNode('A')
		require.NotContains(t, strings.Join(s.readStatus().Warnings, "\n"), warning)
		n.stop()
		opened, err := store.Open(store.Config{FS: n.disk.memory, Directory: storeDirectory, Params: s.params})
		require.NoError(t, err)
		records := make([]store.UndecidedRecord, store.MaxUndecidedRecordCount)
		for index := range records {
			records[index].Record = certified
			records[index].Record.ID = blob.ID{29: byte(index >> 16), 30: byte(index >> 8), 31: byte(index)}
		}
		require.NoError(t, opened.AddUndecidedRecords(records))
		require.NoError(t, opened.Close())
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodGetDigests })
		n.start()
		s.advanceTime(3 * time.Second) // before the first recheck
		require.Contains(t, strings.Join(s.readStatus().Warnings, "\n"), warning)
	})
}

func TestHandoverCopiesSeveralPagesOfUndecidedRecords(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.retireWriterKey()
		s.advanceTime(time.Second)
		// The tombstone of b has the highest ID, and so is on the second page.
		tombstones := []blob.Record{s.getRecords('A', b)[0].WithRank(2)}
		for index := range wire.MaxPageRecords + 10 {
			tombstone := tombstones[0]
			tombstone.ID = blob.ID{29: byte(index >> 16), 30: byte(index >> 8), 31: byte(index)}
			tombstones = append(tombstones, tombstone)
		}
		s.getNode('C').stop()
		s.plantRecord('A', tombstones...)
		s.replaceVoter('C', 'E')
		s.refuseMessages(func(m message) bool { return m.isFrom("AF") && m.isTo("AF") })
		s.replaceVoter('A', 'F')
		s.getNode('F').stop()
		opened, err := store.Open(store.Config{FS: s.getNode('F').disk.memory, Directory: storeDirectory, Params: s.params})
		require.NoError(t, err)
		undecidedCount := len(opened.ListUndecidedRecords())
		require.NoError(t, opened.Close())
		require.Equal(t, len(tombstones), undecidedCount)
		s.getNode('F').start()
		s.clearFilter()
		require.Equal(t, http.StatusServiceUnavailable, s.readRepeatedly(b, 10*time.Second))
		require.Equal(t, http.StatusCreated, s.reader.putBlob(b, 0))
	})
}

// An upload without a visibility keeps that of the live reference, so its result depends on the undecided record.
func TestUndecidedVisibilityRequiresAnExplicitWrite(t *testing.T) {
	privatePut := history.Operation{Kind: history.Put, Owner: admin, TTL: time.Hour, IsPrivate: true}
	for _, operation := range []history.Operation{privatePut, newOperation(history.Publish, admin)} {
		t.Run(string(operation.Kind), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.newBlob(3000)
				if operation.Kind == history.Publish {
					s.requireSuccess(b, privatePut)
				}
				s.commitAtOneNodeAndRetireKey(b, operation)
				s.advanceTime(time.Minute)
				require.Equal(t, http.StatusServiceUnavailable, s.reader.putBlob(b, 0))
				require.Contains(t, []int{http.StatusOK, http.StatusCreated}, s.reader.sendWithReservations(b, operation, 0))
				require.Equal(t, http.StatusCreated, s.reader.putBlob(b, 0))
			})
		})
	}
}
