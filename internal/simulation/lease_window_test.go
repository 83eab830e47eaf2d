package simulation

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// advanceEras shortens the retention until eraCount eras have started.
func (s script) advanceEras(eraCount blob.Era) {
	retention, expectedEra := s.tombstoneRetention, s.getLatestCommittee().Era+eraCount
	s.stopController()
	s.tombstoneRetention = control.MinTombstoneRetention
	s.startController()
	for deadline := time.Now().Add(5 * time.Minute); s.getLatestCommittee().Era < expectedEra; s.advanceTime(time.Second) {
		require.True(s.t, time.Now().Before(deadline), "era %d has not started", expectedEra)
	}
	s.stopController()
	s.tombstoneRetention = retention
	s.startController()
}

// passLeaseWindow starts eras and epochs until the lists no longer cover the present epoch.
func (s script) passLeaseWindow() {
	epoch := s.getLatestCommittee().Epoch
	s.advanceEras(2)
	s.advanceEpochs(lease.WindowEpochs + 1)
	require.Greater(s.t, lease.GetWindowStart(s.getLatestCommittee()), epoch)
}

func TestEpochsWithinAnEraReadNoCopy(t *testing.T) {
	t.Parallel()
	runCopyScript(t, func(t *testing.T, s script) {
		b := s.newBlobHeldBy('C')
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.advanceTime(15 * time.Second)
		var readCount atomic.Int32
		s.getNode('C').disk.onRead.Store(new(func(path string) {
			if strings.Contains(path, "copies") {
				readCount.Add(1)
			}
		}))
		s.advanceEpochs(2 * lease.WindowEpochs)
		require.Zero(t, readCount.Load())
		s.requireFirstReadFromCopy("", b)
	})
}

func TestLeaseIsRenewedBeforeTheSecondEraAfterItsOwn(t *testing.T) {
	t.Parallel()
	runCopyScript(t, func(_ *testing.T, s script) {
		b := s.storeBlob(0)
		s.advanceTime(15 * time.Second)
		for range 2 {
			s.advanceEpochs(lease.WindowEpochs)
			s.advanceEras(1)
		}
		s.requireFirstReadFromCopy("", b)
	})
}

// Bug 7716.
func TestCopySurvivesAStallOfItsDisk(t *testing.T) {
	t.Parallel()
	runCopyScript(t, func(_ *testing.T, s script) {
		b := s.storeBlob(0)
		s.requireCopyRead("", b)
		holder := s.getCopyHolder(b)
		paths, endTime := s.listCopyFiles(holder), time.Now().Add(35*time.Second)
		require.NotEmpty(s.t, paths)
		s.getNode(rune(holder[0])).disk.onRead.Store(new(func(path string) {
			if strings.Contains(path, "probe") {
				time.Sleep(time.Until(endTime))
			}
		}))
		s.advanceTime(2 * time.Minute)
		require.Equal(s.t, paths, s.listCopyFiles(holder))
	})
}
