package simulation

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/cluster/importer"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// forgetHistory precedes a loss of b that exceeds the fault model.
func (s script) forgetHistory(b *blobHistory) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b.certificates, b.writes = nil, nil
	clear(b.promises)
}

func (s script) requireUncheckedStatus(b *blobHistory, expected int) {
	status, _ := s.reader.sendRequest(http.MethodGet, "/v1/blobs/"+b.id.String(), nil, nil)
	require.Equal(s.t, expected, status)
}

// declareStoppedNodesLost stops nodes, and returns once others own their slots.
func (s script) declareStoppedNodesLost(nodes string) {
	for _, name := range nodes {
		s.getNode(name).stop()
	}
	s.advanceTime(20 * time.Second)
	s.applyChange(control.Change{DeclareLost: getNodeIDs(nodes)})
	s.advanceTime(20 * time.Second)
}

func TestFloorLostNodesKeepTheOnlyPairsOfAnOldBlob(t *testing.T) {
	for _, isMarkerOld := range []bool{false, true} {
		t.Run(fmt.Sprint("isMarkerOld=", isMarkerOld), func(t *testing.T) {
			runFloorScriptWith(t, func(config *worldConfig) { config.standbyCount = 4 }, func(t *testing.T, s script) {
				b := s.storeBlob(0)
				s.passRetention()
				s.forgetHistory(b)
				if s.declareStoppedNodesLost("ABCD"); isMarkerOld {
					s.passRetention()
				}
				for _, name := range "ABCD" {
					s.getNode(name).start()
				}
				s.advanceTime(3 * pendingTimeout)
				for _, name := range "ABCD" {
					require.True(t, s.holdsPair(name, b), "pair on %c", name)
				}
				require.Contains(t, strings.Join(s.getStatus().Warnings, "\n"), "nodes A, B, C, D: declared lost, but holding blobs")
				_, err := s.controller.ApplyChange(t.Context(), control.Change{Activate: getNodeIDs("A"), Drain: getNodeIDs("E")})
				require.ErrorContains(t, err, "gimbal import --restore")

				expectedOutcome, expectedStatus := importer.Stored, http.StatusOK
				if isMarkerOld {
					expectedOutcome, expectedStatus = importer.Unknown, http.StatusNotFound
				}
				for _, disk := range s.snapshotDisks("AB") {
					require.Equal(t, outcomeCounts{expectedOutcome: 1}, s.importFiles(disk, s.getLatestCommittee(), true, storeDirectory))
				}
				s.requireUncheckedStatus(b, expectedStatus)
			})
		})
	}
}

func TestFloorLostNodeRevivesNoBlobAndDeletesItOnceActivated(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		saved, deleted := s.storeBlob(0), s.storeBlob(0)
		s.advanceTime(time.Second)
		s.declareStoppedNodesLost("A")
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(deleted))
		s.passRetention()
		s.getNode('D').lies.Store(lieRevival)
		s.getNode('A').start()
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(deleted, time.Minute))
		require.False(t, s.holdsPair('A', saved))
		s.applyChange(control.Change{Activate: getNodeIDs("A"), Drain: getNodeIDs("B"), IsForced: true})
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(deleted, time.Minute))
		s.finishScript(saved)
		require.False(t, s.holdsPair('A', deleted))
	})
}

// The next owners have synced in the notice period, and the import gives them nothing.
func TestFloorOldReferenceThatIsImportedBeforeARotationIsHandedOver(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.passRetention()
		backups := s.snapshotDisks("AB")
		s.forgetHistory(b)
		s.swapDisks(newEmptyDisks("ABCD"))
		s.applyChange(control.Change{DeclareLost: getNodeIDs("ABCD")})
		s.requireSettled()
		s.tasks.Go(func() {
			_, _ = s.controller.Rotate(t.Context(), control.RotateRequest{Fraction: 0.75, Notice: 4 * time.Second})
		})
		s.advanceTime(3900 * time.Millisecond)
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodCheckRecords })
		for _, backup := range backups {
			require.Equal(t, outcomeCounts{importer.Stored: 1}, s.importFiles(backup, s.getLatestCommittee(), true, storeDirectory))
		}
		s.advanceTime(10 * time.Second)
		require.Equal(t, 1, s.getLatestCommittee().GetSlotCount("G"))
		s.requireUncheckedStatus(b, http.StatusOK)
		s.clearFilter()
		s.advanceTime(2 * time.Minute)
		s.requireUncheckedStatus(b, http.StatusOK)
		require.True(t, s.holdsPair('G', b))
	})
}

// A cluster that is restored or starts anew continues in an earlier era, so a forgotten disk can have a marker above it.
func TestFloorRepeatedImportOfAForgottenDiskRevivesNoBlob(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.advanceTime(time.Second)
		forgotten := s.getNode('A').disk.cloneSyncedFiles()
		opened, err := store.Open(store.Config{FS: forgotten, Directory: storeDirectory, Params: s.params})
		require.NoError(t, err)
		require.NoError(t, errors.Join(opened.MarkSynced(0, store.Marker{Era: 100, Epoch: s.getLatestCommittee().Epoch}), opened.Close()))
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		s.passRetention()
		require.Equal(t, outcomeCounts{importer.Unknown: 1}, s.importFiles(forgotten, s.getLatestCommittee(), true, storeDirectory))
		s.requireNoRecords("ABCD", b)
	})
}

// Only an index depends on the era, and a gateway or an edge may keep its disk while the cluster loses its state.
func TestFloorGatewayFollowsAClusterThatContinuesInAnEarlierEra(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		s.waitForEras(1)
		draft := s.getLatestCommittee().GetDraft()
		draft.Epoch, draft.EraState = draft.Epoch+1000, committee.EraState{}
		restored, err := committee.Sign(draft, clusterKey)
		require.NoError(t, err)
		s.stopController()
		require.NoError(t, s.reader.process.Load().agent.InstallCommittee(restored.Bytes()))
		require.Equal(t, draft.Epoch, s.reader.getEpoch())
	})
}
