package simulation

// The tests here follow schedules in which a gateway could be misled while it counts votes.

import (
	"math"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// answerFirst delays the requests of method to every node but name.
func (s script) answerFirst(name string, method uint8, isRefused func(message) bool) {
	s.setFilter(func(m message, _ <-chan struct{}) bool {
		if m.method == method && !m.isTo(name) {
			time.Sleep(50 * time.Millisecond)
		}
		return !isRefused(m)
	})
}

// B missed the first reference, and votes twice before the second is certified. A misses the second, and votes once
// before the first expires and once after, with the same digest. D lies.
func TestExpiryBetweenTwoVotesProvesNoAbsence(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.advanceTime(5 * time.Second)
		s.refuseMessages(func(m message) bool { return m.isTo("B") && m.isWrite() || m.isFrom("ABCD") })
		b, status, isExpired := s.storeBlob(2*time.Second), 0, make(chan struct{})
		s.advanceTime(100 * time.Millisecond) // The commit for B may still be in flight, and must be refused too.
		expiryTime := *b.certificates[0].Record.GetExpiryTime()
		s.getNode('D').lies.Store(lieAbsent)
		var lookupCounts ['E']atomic.Int32
		s.setFilter(func(m message, replaced <-chan struct{}) bool {
			if m.from != s.reader.peer.ID {
				return !m.isFrom("ABCD") && (m.method != wire.MethodCommit || !m.isTo("A"))
			}
			if m.method == wire.MethodLookup && m.isTo("AB") {
				if count := lookupCounts[m.to[0]].Add(1); m.isTo("A") && count > 1 {
					<-isExpired
				} else if count > 2 {
					<-replaced
				}
			}
			return !m.isTo("C")
		})
		s.advanceTime(time.Until(expiryTime) - 600*time.Millisecond)
		s.tasks.Go(func() { status = s.reader.readBlob(b) })
		s.advanceTime(500 * time.Millisecond)
		putStatus := s.writer.sendOperation(b, newOperation(history.Put, bob))
		s.advanceTime(time.Until(expiryTime))
		close(isExpired)
		s.tasks.Wait()
		require.Equal(t, http.StatusCreated, putStatus)
		require.GreaterOrEqual(t, lookupCounts['B'].Load(), int32(2))
		require.NotEqual(t, http.StatusNotFound, status)
		s.requireFinalAudience(b, "")
	})
}

// D shows the tombstone to gateways, and never to its peers.
func TestWithheldTombstoneBlocksNoExtension(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Hour)
		s.requireConverged(time.Minute)
		s.failOnlyOnD(func() int { return s.writer.deleteBlob(b) })
		s.answerFirst("D", wire.MethodLookup, func(m message) bool { return m.isTo("D") && m.isFrom("ABCEFG") })
		s.getNode('D').start()
		s.advanceTime(10 * time.Second)
		require.Equal(t, http.StatusOK, s.reader.extendBlob(b, 2*time.Hour))
		s.requireFinalAudience(b, "")
	})
}

// A answers a commit with a record that the thief of a retired key has signed.
func TestRefusalWithARetiredKeyChangesNoReference(t *testing.T) {
	for name, generation := range map[string]uint32{"public": 3, "last generation": math.MaxUint32} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.newBlob(3000)
				s.requireSuccess(b, newPrivateOperation(history.Put, alice))
				s.retireWriterKey()
				s.advanceTime(time.Second)
				forged := b.certificates[0].Record
				forged.Generation = generation
				s.plantRecord('A', forged)
				s.advanceTime(10 * time.Second)
				s.answerFirst("A", wire.MethodCommit, func(message) bool { return false })
				require.Equal(t, http.StatusOK, s.reader.sendOperation(b, newOperation(history.Certify, alice)))
				require.Equal(t, blob.KindPrivate, b.certificates[1].Record.GetRank().GetKind())
				require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
			})
		})
	}
}

// A offers a record with forged metadata under the retired key, and the other nodes call the blob live.
func TestNewReferenceCopiesNoForgedMetadata(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.retireWriterKey()
		s.advanceTime(time.Second)
		forged := b.certificates[0].Record
		forged.Generation, forged.MetadataHash = 3, blob.Hash{1}
		s.plantRecord('A', forged)
		s.advanceTime(10 * time.Second)
		s.answerFirst("A", wire.MethodLookup, func(message) bool { return false })
		require.Equal(t, http.StatusCreated, s.reader.sendOperation(b, newOperation(history.AddReference, bob)))
		require.Equal(t, b.certificates[0].Record.MetadataHash, b.certificates[1].Record.MetadataHash)
	})
}

// The holder replays the copy, and the tombstone of the caller's own reference is never committed.
func TestDeletingAFormat1ReferenceEndsItsLease(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.startsInFormat1, config.usesCopies = true, true
	runWorld(t, config, func(w *world) {
		s := newScript(w)
		b := s.storeBlob(0)
		s.activateLatestFormat()
		s.advanceTime(10 * time.Second)
		s.requireCopyRead("", b)
		s.getNode(rune(s.getCopyHolder(b)[0])).lies.Store(lieReplay)
		s.refuseMessages(func(m message) bool {
			request, isCommit := decodeIf[wire.CommitRequest](m.method == wire.MethodCommit, m.header)
			return isCommit && request.Record.Reference.Owner == admin
		})
		require.Equal(s.t, http.StatusServiceUnavailable, s.writer.deleteBlob(b))
		s.readRepeatedly(b, staleReadLimit)
		for range 10 {
			require.Equal(s.t, http.StatusNotFound, s.readRepeatedly(b, time.Second))
		}
	})
}

// The private upload reserves its generation before it learns of the public reference.
func TestRefusedPrivateUploadLeavesThePublicReferenceUsable(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newOperation(history.Put, alice))
		require.Equal(t, http.StatusConflict, s.writer.sendOperation(b, newPrivateOperation(history.Put, alice)))
		s.requireAudience(b, "")
		s.requireSuccess(b, newOperation(history.Certify, alice), newOperation(history.Put, alice))
		s.requireFinalAudience(b, "")
	})
}

// A has missed the deletion and D replays the old record. B and C deny the blob, but answer no lookup.
func TestStaleShardsCannotServeABlobThatEnoughShardsDeny(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.requireConverged(time.Minute)
		isStale := func(m message) bool { return m.isFrom("A") || m.isTo("A") && m.from != s.reader.peer.ID }
		s.refuseMessages(isStale)
		s.requireSuccess(b, newPrivateOperation(history.Put, alice), newOperation(history.Delete, admin))
		s.advanceTime(2 * staleReadLimit)
		s.getNode('D').lies.Store(lieReplay)
		s.refuseMessages(func(m message) bool { return isStale(m) || m.isTo("BC") && m.method == wire.MethodLookup })
		require.NotEqual(t, http.StatusOK, s.readRepeatedly(b, 10*time.Second))
		// One denial suffices until its sender has voted.
		s.getNode('C').stop()
		require.NotEqual(t, http.StatusOK, s.readRepeatedly(b, 10*time.Second))
	})
}
