package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// Only D has the record of alice's failed upload. It is down until the others have collected those pairs, and stored bob's.
func TestPrivateUploadDoesNotReviveAPublicRecordOnASilentNode(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.failOperationOnlyOnD(b, newOperation(history.Put, alice))
		s.advanceTime(3 * pendingTimeout)
		s.requireSuccess(b, newPrivateOperation(history.Put, bob))
		s.getNode('D').start()
		s.advanceTime(time.Minute)
		require.NotEqual(t, http.StatusOK, s.reader.readBlob(b), "a read without a token got the content")
	})
}

func TestPrivateUploadCancelsEveryHiddenPublicWrite(t *testing.T) {
	expiring := newOperation(history.Put, alice)
	expiring.TTL = time.Hour
	for name, test := range map[string]struct {
		size int
		// prepare precedes the failed upload, and intervene the private one.
		prepare, intervene func(script, *blobHistory)
	}{
		"upload with a lookup":           {size: 1<<20 + 1},
		"before the pairs are collected": {size: 3000, intervene: func(script, *blobHistory) {}},
		"after a restart": {size: 3000, intervene: func(s script, _ *blobHistory) {
			s.advanceTime(3 * pendingTimeout)
			for _, name := range "ABC" {
				s.getNode(name).stop()
				s.getNode(name).start()
			}
			s.advanceTime(time.Minute)
		}},
		"after a handover": {size: 3000, intervene: func(s script, _ *blobHistory) {
			s.advanceTime(3 * pendingTimeout)
			s.moveSlots("ABC", "EFG")
			s.advanceTime(2 * time.Minute)
		}},
		"renewal of a reference that expires": {
			size: 3000, prepare: func(s script, b *blobHistory) { s.requireSuccess(b, expiring) },
			intervene: func(s script, _ *blobHistory) { s.advanceTime(time.Hour + time.Minute) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.newBlob(test.size)
				if test.prepare != nil {
					test.prepare(s, b)
				}
				s.failOperationOnlyOnD(b, newOperation(history.Put, alice))
				if test.intervene != nil {
					test.intervene(s, b)
				} else {
					s.advanceTime(3 * pendingTimeout)
				}
				s.requireSuccess(b, newPrivateOperation(history.Put, bob))
				s.getNode('D').start()
				s.advanceTime(time.Minute)
				require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
				s.requireFinalAudience(b, bob)
			})
		})
	}
}

// The planted record stands for the failed upload of a gateway of d74b435e, which has reserved nothing.
func TestPrivateUploadCancelsAFailedUploadWithoutAReservation(t *testing.T) {
	knownbug.ExpectFailure(t, 7940)
	runScript(t, func(_ *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newPrivateOperation(history.Put, bob), newOperation(history.Delete, bob))
		failed := b.certificates[0].Record.WithRank(0)
		failed.Reference.Owner = alice
		s.advanceTime(3 * pendingTimeout)
		s.refuseMessages(func(m message) bool { return m.isTo("D") || m.isFrom("D") })
		s.plantRecord('D', failed)
		s.requireSuccess(b, newPrivateOperation(history.Put, bob))
		s.clearFilter()
		s.advanceTime(time.Minute)
		s.requireUncheckedStatus(b, http.StatusNotFound)
	})
}

// A has only the reservation of the saved upload, and C is silent.
func TestPrivateUploadKeepsASavedPublicReferenceThatAShardMissed(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) {
		b := s.newBlob(3000)
		isIsolatingA := func(m message) bool {
			return m.isTo("A") && (m.isFrom("BCDEFG") || m.method == wire.MethodCommit) || m.isFrom("A") && m.isTo("BCDEFG")
		}
		s.refuseMessages(isIsolatingA)
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.refuseMessages(func(m message) bool {
			return m.isTo("C") || m.isTo("A") && m.isFrom("BCDEFG") || m.isFrom("A") && m.isTo("BCDEFG")
		})
		s.requireSuccess(b, newPrivateOperation(history.Put, bob))
		s.clearFilter()
		s.requireSuccess(b, newOperation(history.Certify, alice))
		s.requireFinalAudience(b, "")
	})
}

// While bob's first reference keeps the content, alice's failed private upload replaces the reservation of her public one.
func TestPrivateReservationKeepsTheEvidenceOfAFailedPublicUpload(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newPrivateOperation(history.Put, bob))
		s.failOperationOnlyOnD(b, newOperation(history.Put, alice))
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit })
		require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newPrivateOperation(history.Put, alice)))
		s.clearFilter()
		s.requireSuccess(b, newOperation(history.Delete, bob))
		s.advanceTime(3 * pendingTimeout)
		s.requireSuccess(b, newPrivateOperation(history.Put, bob))
		s.getNode('D').start()
		s.advanceTime(time.Minute)
		s.requireFinalAudience(b, bob)
	})
}

// A tombstone would give them a rank that every revocation list names.
func TestFirstPrivateUploadsCommitNoTombstone(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		for _, size := range []int{3000, 1<<20 + 1} {
			b := s.newBlob(size)
			s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit })
			require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newPrivateOperation(history.Put, alice)))
			s.clearFilter()
			s.advanceTime(3 * pendingTimeout)
			s.requireSuccess(b, newPrivateOperation(history.Put, bob))
			require.True(t, b.certificates[0].Record.GetRank().IsFirst())
		}
	})
}
