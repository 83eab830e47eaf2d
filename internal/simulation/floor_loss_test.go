package simulation

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/cluster/importer"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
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

const lostFoundDirectory = storeDirectory + "/lost+found"

// importLostFound imports the files that node name has set aside.
func (s script) importLostFound(name rune, restoresRecords bool) outcomeCounts {
	return s.importFiles(s.getNode(name).disk.cloneSyncedFiles(), s.getLatestCommittee(), restoresRecords, lostFoundDirectory)
}

// requireSetAside requires that each of nodes has moved its pair of b to lost+found, and that b is restorable from two of
// them unless isMarkerOld.
func (s script) requireSetAside(nodes string, b *blobHistory, isMarkerOld bool) {
	s.requireUncheckedStatus(b, http.StatusNotFound)
	expectedListing, expectedOutcome, expectedStatus := outcomeCounts{importer.Restorable: 2}, importer.Stored, http.StatusOK
	if isMarkerOld {
		expectedListing, expectedOutcome, expectedStatus = outcomeCounts{importer.Unknown: 1}, importer.Unknown, http.StatusNotFound
	}
	for _, name := range nodes {
		require.False(s.t, s.holdsPair(name, b), "pair on %c", name)
		require.Equal(s.t, expectedListing, s.importLostFound(name, false), "lost+found of %c", name)
	}
	require.Contains(s.t, strings.Join(s.getStatus().Warnings, "\n"), "nodes A, B, C, D: unknown files are in store/lost+found")
	for _, name := range nodes[:2] {
		require.Equal(s.t, outcomeCounts{expectedOutcome: 1}, s.importLostFound(name, true))
	}
	s.advanceTime(time.Minute)
	s.requireUncheckedStatus(b, expectedStatus)
}

// Every node runs on an empty disk at the declaration, so the real disks look like snapshots with a deleted blob.
func TestFloorRealDisksThatReturnAfterTheLossSetAsideAnOldBlob(t *testing.T) {
	for _, variant := range []string{"recent", "restarted", "old marker", "rebuilt owners"} {
		t.Run(variant, func(t *testing.T) {
			runFloorScript(t, func(_ *testing.T, s script) {
				s.waitForEras(1)
				b := s.storeBlob(0)
				s.passRetention()
				s.forgetHistory(b)
				realDisks := s.swapDisks(newEmptyDisks("ABCD"))
				s.applyChange(control.Change{DeclareLost: getNodeIDs("ABCD")})
				if s.requireSettled(); variant == "old marker" {
					s.passRetention()
				}
				if variant == "rebuilt owners" { // No index that has seen the loss remains.
					for _, name := range "ABCD" {
						s.swapDisks(newEmptyDisks(string(name)))
						s.requireSettled()
					}
				}
				for _, name := range "ABCD" {
					if variant == "restarted" {
						s.refuseMessages(func(m message) bool { return m.method == wire.MethodCheckRecords })
						s.swapDisks(map[rune]*vfs.MemFS{name: realDisks[name]})
						s.advanceTime(3 * time.Second)
						realDisks[name] = s.snapshotDisks(string(name))[name]
						s.clearFilter()
					}
					s.swapDisks(map[rune]*vfs.MemFS{name: realDisks[name]})
					s.advanceTime(11 * time.Second)
				}
				s.requireSetAside("ABCD", b, variant == "old marker")
			})
		})
	}
}

func TestFloorLostNodesSetAsideTheOnlyPairsOfAnOldBlob(t *testing.T) {
	for _, variant := range []string{"recent", "old marker", "old disk"} {
		t.Run(variant, func(t *testing.T) {
			runFloorScriptWith(t, func(config *worldConfig) { config.standbyCount = 4 }, func(_ *testing.T, s script) {
				s.waitForEras(1)
				b := s.storeBlob(0)
				s.passRetention()
				s.forgetHistory(b)
				snapshots := s.snapshotDisks("ABCD")
				s.storeDeletedBlob()
				if s.declareStoppedNodesLost("ABCD"); variant == "old marker" {
					s.passRetention()
				}
				for _, name := range "ABCD" {
					if variant == "old disk" {
						s.getNode(name).replaceDisk(snapshots[name])
					}
					s.getNode(name).start()
				}
				s.advanceTime(30 * time.Second)
				s.requireSetAside("ABCD", b, variant == "old marker")
			})
		})
	}
}

// Each node has several shards of each partition, and the slots move between the loss and the return.
func TestFloorDisksWithManyShardsSetAsideEveryPair(t *testing.T) {
	for _, shardCount := range []int{16, 64} {
		t.Run(fmt.Sprint(shardCount), func(t *testing.T) {
			runFloorScriptWith(t, func(config *worldConfig) {
				config.params.ShardCount, config.params.PartitionCount = shardCount, 2
			}, func(t *testing.T, s script) {
				s.waitForEras(1)
				b := s.storeBlob(0)
				s.passRetention()
				s.forgetHistory(b)
				realDisks := s.swapDisks(newEmptyDisks("ABCD"))
				s.applyChange(control.Change{DeclareLost: getNodeIDs("ABCD")})
				s.requireSettled()
				s.applyChange(control.Change{Drain: getNodeIDs("A"), Activate: getNodeIDs("E")})
				s.requireSettled()
				for _, name := range "ABCD" {
					s.swapDisks(map[rune]*vfs.MemFS{name: realDisks[name]})
					s.advanceTime(11 * time.Second)
				}
				s.requireUncheckedStatus(b, http.StatusNotFound)
				for _, name := range "ABCD" {
					counts := s.importLostFound(name, true)
					require.Equal(t, shardCount/4, counts[importer.Stored]+counts[importer.Present], "lost+found of %c: %v", name, counts)
				}
				s.requireUncheckedStatus(b, http.StatusOK)
			})
		})
	}
}

func (s script) requireNoLostFound(name rune) {
	_, err := s.getNode(name).disk.memory.Stat(lostFoundDirectory)
	require.ErrorIs(s.t, err, fs.ErrNotExist)
}

// Without a loss of more than f shards since a blob's write, the lack of its record shows a deletion.
func TestFloorReturningNodeRevivesNoBlobAndErasesIt(t *testing.T) {
	for _, variant := range []string{"lost node", "lost node on an old disk", "old disk", "earlier loss"} {
		t.Run(variant, func(t *testing.T) {
			runFloorScript(t, func(t *testing.T, s script) {
				if s.waitForEras(1); variant == "earlier loss" {
					s.swapDisks(newEmptyDisks("ABCD"))
					s.applyChange(control.Change{DeclareLost: getNodeIDs("ABCD")})
					s.requireSettled()
					s.advanceEpoch()
				}
				saved, deleted := s.storeBlob(0), s.storeBlob(0)
				s.advanceTime(time.Second)
				snapshot := s.snapshotDisks("A")
				if s.storeBlob(0); variant != "old disk" {
					s.declareStoppedNodesLost("A")
				}
				require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(deleted))
				s.passRetention()
				s.getNode('D').lies.Store(lieRevival)
				if strings.HasSuffix(variant, "old disk") {
					s.swapDisks(snapshot)
				} else {
					s.getNode('A').start()
				}
				require.Equal(t, http.StatusNotFound, s.readRepeatedly(deleted, time.Minute))
				require.Equal(t, variant == "old disk", s.holdsPair('A', saved))
				s.advanceTime(pendingTimeout)
				require.Equal(t, variant == "old disk", s.holdsPair('A', saved))
				require.False(t, s.holdsPair('A', deleted))
				s.requireNoLostFound('A')
				if variant != "old disk" {
					s.applyChange(control.Change{Activate: getNodeIDs("A"), Drain: getNodeIDs("B"), IsForced: true})
				}
				require.Equal(t, http.StatusNotFound, s.readRepeatedly(deleted, time.Minute))
				clear(s.failedShards)
				s.finishScript(saved)
			})
		})
	}
}

// The snapshot's marker is recent, but says nothing of the record that it gets from the liar.
func TestFloorReplayedReferenceIsNotRestorable(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.requireSuccess(b, newOperation(history.Put, alice), newOperation(history.Delete, alice))
		s.loseEveryIndex(b) // Only a record from before a loss is archived.
		s.requireSuccess(b, newOperation(history.Put, admin))
		s.passRetention()
		snapshot := s.snapshotDisks("C")
		s.storeBlob(0)
		s.getNode('D').lies.Store(lieRevival)
		s.refuseMessages(func(m message) bool { return m.isFrom("C") && m.isTo("B") && m.method == wire.MethodGetDigests })
		s.swapDisks(snapshot)
		s.advanceTime(20 * time.Second)
		s.getNode('D').lies.Store(0)
		s.clearFilter()
		s.advanceTime(20 * time.Second)
		require.Equal(t, outcomeCounts{importer.Present: 1}, s.importLostFound('C', true))
		require.Len(t, s.getRecords('A', b), 1)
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

// The successors also refute a young record, if its writer key is retired. It could be forged, so it takes the archives of
// f + 1 shards to restore it.
func TestReturningDisksSetAsideTheBlobOfARetiredKey(t *testing.T) {
	for _, keepsSlots := range []bool{false, true} {
		t.Run(fmt.Sprint("keepsSlots=", keepsSlots), func(t *testing.T) {
			runFloorScriptWith(t, func(config *worldConfig) {
				config.standbyCount, config.tombstoneRetention = 4, control.DefaultTombstoneRetention
			}, func(_ *testing.T, s script) {
				b := s.storeBlob(0)
				s.retireWriterKey()
				s.advanceTime(time.Second)
				s.forgetHistory(b)
				realDisks := s.snapshotDisks("ABCD")
				if keepsSlots {
					s.swapDisks(newEmptyDisks("ABCD"))
					s.applyChange(control.Change{DeclareLost: getNodeIDs("ABCD")})
					s.requireSettled()
				} else {
					s.declareStoppedNodesLost("ABCD")
				}
				for _, name := range "ABCD" {
					s.swapDisks(map[rune]*vfs.MemFS{name: realDisks[name]})
					s.advanceTime(pendingTimeout + time.Minute)
				}
				s.requireSetAside("ABCD", b, true)
				archives := vfs.NewMem()
				for _, name := range "AB" {
					_, err := vfs.Clone(s.getNode(name).disk.cloneSyncedFiles(), archives, lostFoundDirectory, "/archives/"+string(name))
					require.NoError(s.t, err)
				}
				require.Equal(s.t, outcomeCounts{importer.Stored: 2}, s.importFiles(archives, s.getLatestCommittee(), true, "/archives"))
				s.advanceTime(time.Minute)
				s.requireUncheckedStatus(b, http.StatusOK)
			})
		})
	}
}
