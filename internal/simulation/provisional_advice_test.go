package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Only the owner B and the source A are up, so a new leader cannot recover.
func TestReadsFromASourceOutlastALeaderChangeInAnOutage(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.requireConverged(time.Minute)
		s.refuseMessages(message.isTransfer)
		s.moveSlots("A", "E")
		s.advanceTime(5 * time.Second)
		for _, name := range "CDE" {
			s.getNode(name).stop()
		}
		s.advanceTime(time.Minute)
		s.stopController()
		s.startController()
		s.advanceTime(time.Minute)
		require.Equal(t, http.StatusOK, s.reader.readBlob(b))
		s.reader.stop()
		s.reader.start()
		s.advanceTime(15 * time.Second)
		require.Equal(t, http.StatusOK, s.reader.readBlob(b))
	})
}

// The new leader is cut off with the gateway, the owner B and the drained source A.
func TestUnrecoveredLeaderDoesNotReviveADrainedSource(t *testing.T) {
	for _, restartsGateway := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsGateway=", restartsGateway), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(0)
				s.requireConverged(time.Minute)
				s.getNode('A').isControllerUnreachable.Store(true)
				s.refuseMessages(func(m message) bool { return m.isBetween("A", "BCDEFG") })
				s.moveSlots("A", "E")
				s.advanceTime(20 * time.Second)
				require.True(t, s.holdsPair('E', b))

				for _, name := range "CDE" {
					s.getNode(name).isControllerUnreachable.Store(true)
				}
				s.refuseMessages(func(m message) bool {
					return m.isBetween("AB", "CDEFG") || m.from == s.reader.peer.ID && !m.isTo("AB") ||
						m.from == s.writer.peer.ID && m.isTo("AB")
				})
				s.stopController()
				s.startController()
				require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
				if restartsGateway {
					s.reader.stop()
					s.reader.start()
				}
				s.advanceTime(staleReadLimit)
				require.Equal(t, http.StatusServiceUnavailable, s.readRepeatedly(b, 5*time.Second))
			})
		})
	}
}
