package simulation

import (
	"encoding/binary"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
)

func TestSourceThatCannotStoreTheCommitteeIsReleased(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.getNode('A').disk.writeError.Store(uintptr(syscall.ENOSPC))
		s.advanceTime(15 * time.Second)
		s.moveSlots("A", "E")
		s.waitForState('E', control.NodeActive)
		s.advanceTime(15 * time.Second)
		s.advanceEpoch()
		s.waitForState('A', control.NodeStandby)
		require.Equal(t, http.StatusOK, s.reader.readBlob(b))
	})
}

func TestFullIndexStillRemovesDeletedPairs(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		deleted, kept := s.storeBlob(0), s.storeBlob(0)
		s.advanceTime(time.Second)
		s.fillIndexOfA()
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(deleted))
		s.advanceTime(30 * time.Second)

		// The audit reads the disk, which has the index of A only once it accepts writes.
		s.refuseMessages(func(message) bool { return true })
		s.getNode('A').disk.writeError.Store(0)
		s.advanceTime(2 * time.Second)
		require.False(t, s.holdsPair('A', deleted))
		require.True(t, s.holdsPair('A', kept))
	})
}

// fillIndexOfA fills the disk and the index write buffer of A.
func (s script) fillIndexOfA() {
	s.getNode('A').disk.writeError.Store(uintptr(syscall.ENOSPC))
	// A pulls these from B, which exceeds the 16,384 entries of its write buffer.
	records := make([]blob.Record, 18_000)
	for index := range records {
		id := blob.ID(blob.Sum(binary.BigEndian.AppendUint32(nil, uint32(index))))
		records[index] = blob.Record{ID: id, Generation: 1, ExpiresAt: blob.NoExpiry}
	}
	s.plantRecord('B', records...)
	s.advanceTime(time.Minute)
}

func TestFullIndexStopsCountingDeletedBlobsAsMissing(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.refuseMessages(func(m message) bool { return m.isTransfer() || m.isWrite() && m.isTo("A") })
		missed := s.storeBlob(0)
		s.advanceTime(30 * time.Second)
		s.fillIndexOfA()
		require.Equal(t, 1, s.readStatus().Nodes[0].MissingPairs)
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(missed))
		s.advanceTime(time.Minute)
		require.Zero(t, s.readStatus().Nodes[0].MissingPairs)
	})
}
