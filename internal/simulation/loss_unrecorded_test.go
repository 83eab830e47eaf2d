package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/cluster/importer"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
)

// loseEveryIndexBeforeUpgrade declares the loss in format 1, whose committee records none, like one of d74b435e.
func (s script) loseEveryIndexBeforeUpgrade(b *blobHistory) map[rune]*vfs.MemFS {
	realDisks := s.loseEveryIndex(b)
	s.activateLatestFormat()
	s.advanceTime(time.Minute)
	require.Equal(s.t, committee.LatestFormat, s.getLatestCommittee().GetConfirmedFormat())
	require.Zero(s.t, s.getLatestCommittee().LossEpoch)
	return realDisks
}

func TestImportAfterAnUnrecordedLossKeepsABlobThatOnlyAnotherOwnerHasDeleted(t *testing.T) {
	runFormat1Script(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		input := s.loseEveryIndexBeforeUpgrade(b)['A']
		s.requireSuccess(b, newOperation(history.Put, alice), newOperation(history.Delete, alice))
		require.Equal(t, outcomeCounts{importer.Unknown: 1}, s.importFiles(input, s.getLatestCommittee(), false, storeDirectory+"/segments"))
		s.writer.sendOperation(b, newOperation(history.DeleteAll, admin))
		require.Equal(t, outcomeCounts{importer.Deleted: 1}, s.importFiles(input, s.getLatestCommittee(), false, storeDirectory+"/segments"))
	})
}

func TestDiskThatReturnsAfterAnUnrecordedLossHasNoFailedUpload(t *testing.T) {
	runFormat1Script(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.swapDisks(map[rune]*vfs.MemFS{'A': s.loseEveryIndexBeforeUpgrade(b)['A']})
		s.advanceTime(time.Minute)
		s.requireUncheckedStatus(b, http.StatusServiceUnavailable)
		require.Equal(t, 1, s.readStatus().LostBlobCount)
	})
}

func TestImportReportsAnEarlierExpiryFromBetweenTwoLosses(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		input := s.loseEveryIndex(b)['A']
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, time.Hour))
		s.advanceTime(time.Minute)
		s.swapDisks(newEmptyDisks("AB"))
		s.applyChange(control.Change{DeclareLost: getNodeIDs("AB")})
		s.requireSettled()
		require.Equal(t, outcomeCounts{importer.Failed: 1, importer.Present: 1}, s.importFiles(input, s.getLatestCommittee(), true, storeDirectory))
	})
}
