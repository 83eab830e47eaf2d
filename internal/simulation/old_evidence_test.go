package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// The planted record has been expired for almost 7 days when its renewal fails.
func TestPrivateUploadCancelsAFailedRenewalOfALongExpiredReference(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newPrivateOperation(history.Put, bob), newOperation(history.Delete, bob))
		expired := b.certificates[0].Record.WithRank(0)
		expired.Reference.Owner, expired.ExpiresAt = alice, time.Now().Add(5*time.Minute-7*24*time.Hour).UnixMilli()
		s.plantRecord('A', expired)
		s.advanceTime(time.Minute)
		s.failOperationOnlyOnD(b, newOperation(history.Put, alice))
		s.advanceTime(5*time.Minute + 3*pendingTimeout)
		s.advanceEpochs(1)
		s.advanceTime(time.Minute)
		s.requireSuccess(b, newPrivateOperation(history.Put, bob))
		s.getNode('D').start()
		s.advanceTime(time.Minute)
		s.requireUncheckedStatus(b, http.StatusNotFound)
	})
}

func TestLongExpiredRecordOfGenerationZeroIsDroppedOnceItIsOld(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newPrivateOperation(history.Put, bob), newOperation(history.Delete, bob))
		expired := b.certificates[0].Record.WithRank(0)
		expired.Reference.Owner, expired.ExpiresAt = alice, time.Now().Add(-8*24*time.Hour).UnixMilli()
		s.plantRecord('A', expired)
		s.advanceTime(time.Minute)
		require.Len(t, s.getRecords('B', b), 2)
		s.advanceEras(blob.RetainedEraCount + 1)
		s.advanceTime(2 * time.Minute)
		s.requireNoRecords("ABCD", b)
	})
}

// Only A shows the old record of a failed upload. B, which is silent, and a liar may have granted a lease with it.
func TestUploadRevokesTheLeasesOfAnOldRecordThatOneVoteShows(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newPrivateOperation(history.Put, bob), newOperation(history.Delete, bob))
		failed := b.certificates[0].Record.WithRank(0)
		failed.Reference.Owner = alice
		s.passRetention()
		s.refuseMessages(func(m message) bool {
			return m.isTo("B") && m.method != wire.MethodListRecords || m.method == wire.MethodCheckRecords
		})
		s.plantRecord('A', failed)
		s.advanceTime(5 * time.Second)
		require.Len(t, s.getRecords('A', b), 1)
		expiring := newOperation(history.Put, alice)
		expiring.TTL = time.Hour
		s.requireSuccess(b, expiring)
		require.True(t, lease.IsRevoking(getLastCertified(b)))
	})
}

// B has missed the saved upload, A denies it falsely, and C is silent. The votes are those of bug 215, where the write has failed.
func TestPrivateUploadKeepsASavedPublicReferenceThatALiarDenies(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) {
		b := s.newBlob(3000)
		s.refuseMessages(func(m message) bool { return m.isTransfer() || m.method == wire.MethodStore && m.isTo("B") })
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.advanceTime(5 * time.Second)
		s.getNode('A').lies.Store(lieAbsent)
		s.refuseMessages(func(m message) bool { return m.isTransfer() || m.isTo("C") })
		s.writer.sendOperation(b, newPrivateOperation(history.Put, bob))
		s.getNode('A').lies.Store(0)
		s.clearFilter()
		s.requireSuccess(b, newOperation(history.Certify, alice))
	})
}
