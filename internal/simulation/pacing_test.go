package simulation

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/wire"
)

// Bug 5622: the new owners polled, and connected to, a quorum of peers at once.
func TestNewOwnerSpacesItsPollsOnBusyCores(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.params.ShardCount, config.nodeCount = 19, 19
	runWorld(t, config, func(w *world) {
		s := newScript(w)
		stored := s.storeBlob(0)
		s.advanceTime(20 * time.Second)
		pacer := s.getNode('T').process.Load().endpoint.GetBackgroundPacer()
		pollTimes := make(chan time.Time, 1000)
		s.refuseMessages(func(m message) bool {
			if m.isFrom("T") && m.method == wire.MethodGetDigests && len(pollTimes) < cap(pollTimes) {
				pacer.AddReport(time.Second)
				pollTimes <- time.Now()
			}
			return false
		})
		s.moveSlots("A", "T")
		s.waitForState('T', control.NodeActive)
		require.GreaterOrEqual(s.t, len(pollTimes), s.params.GetQuorum())
		firstTime := <-pollTimes
		for range s.params.GetQuorum() - 2 {
			<-pollTimes
		}
		duration := (<-pollTimes).Sub(firstTime)
		require.True(s.t, 300*time.Millisecond < duration && duration < time.Second, "the quorum's polls took %v", duration)
		s.finishScript(stored)
	})
}

// Bug 5740: the new owners verified the records of all their partitions at once.
func TestNewOwnerSpacesItsMergesOnBusyCores(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		const blobCount = 60
		for range blobCount {
			s.storeBlob(0)
		}
		s.advanceTime(20 * time.Second)
		pacer := s.getNode('E').process.Load().endpoint.GetBackgroundPacer()
		var listedAt, requestedAt atomic.Pointer[time.Time]
		s.refuseMessages(func(m message) bool {
			if m.isFrom("E") && m.method == wire.MethodListRecords {
				// The mean stays below the pacer's target, and reaches maxRecordSpacing even after each peer has reported 0 three times.
				pacer.AddReport(7 * time.Millisecond)
				listedAt.CompareAndSwap(nil, new(time.Now()))
			} else if m.isFrom("E") && m.isTransfer() {
				requestedAt.CompareAndSwap(nil, new(time.Now()))
			}
			return false
		})
		s.moveSlots("A", "E")
		s.waitForState('E', control.NodeActive)
		require.GreaterOrEqual(t, requestedAt.Load().Sub(*listedAt.Load()), blobCount*time.Millisecond)
	})
}

// Bug 5740: every node answered a new committee with a heartbeat at once.
func TestNodeDefersItsReportOfAnEpochOnBusyCores(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.advanceTime(20 * time.Second)
		s.getNode('B').process.Load().endpoint.GetBackgroundPacer().AddReport(time.Second)
		s.advanceEpoch()
		s.advanceTime(500 * time.Millisecond)
		require.Equal(t, control.NodeActive, s.getNodeState('A'))
		require.NotEqual(t, control.NodeActive, s.getNodeState('B'))
		s.advanceTime(2 * time.Second)
		require.Equal(t, control.NodeActive, s.getNodeState('B'))
	})
}

// Bug 6550: the new owner's acceptance waited for the deferred heartbeats, and the read for that owner's vote.
func TestReadOfAnAbsentBlobEndsTheDeferralOfHeartbeats(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.advanceTime(20 * time.Second)
		s.getNode('A').pause()
		for _, name := range "BCDE" {
			s.getNode(name).process.Load().endpoint.GetBackgroundPacer().AddReport(time.Second)
		}
		s.applyChange(control.Change{Drain: getNodeIDs("C"), Activate: getNodeIDs("E"), IsForced: true})
		s.advanceTime(20 * time.Millisecond)
		require.Equal(t, s.getLatestCommittee().Epoch, s.reader.getEpoch())
		startTime := time.Now()
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(s.newBlob(1)))
		require.Less(t, time.Since(startTime), 400*time.Millisecond, "in virtual time")
		s.getNode('A').resume()
	})
}
