package simulation

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster/importer"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/wire"
)

// loseEveryIndex declares the owners lost on empty disks, and returns their real disks.
func (s script) loseEveryIndex(blobs ...*blobHistory) map[rune]*vfs.MemFS {
	s.advanceTime(time.Minute) // A gateway remembers its deletions for that long.
	for _, b := range blobs {
		s.forgetHistory(b)
	}
	realDisks := s.swapDisks(newEmptyDisks("ABCD"))
	s.applyChange(control.Change{DeclareLost: getNodeIDs("ABCD")})
	s.requireSettled()
	return realDisks
}

// restoreWithout restores backup on empty disks, while the node absent is down, and declares the owners lost.
func (s script) restoreWithout(absent rune, backup membership.Documents, blobs ...*blobHistory) {
	s.advanceTime(time.Minute)
	s.stopController()
	for _, b := range blobs {
		s.forgetHistory(b)
		s.mutex.Lock()
		b.sent = nil // Their ranks will be reused.
		s.mutex.Unlock()
	}
	others := strings.ReplaceAll("ABCDEFG", string(absent), "")
	s.getNode(absent).stop()
	for _, name := range others {
		s.getNode(name).replaceDisk(vfs.NewCrashableMem())
	}
	for _, g := range s.gateways {
		g.stop()
		g.disk = newDisk(vfs.NewCrashableMem())
	}
	s.stateStore = &observedStore{&controltest.MemoryStore{}, s.world}
	s.mutex.Lock()
	s.latest = s.committees[1] // The next era may be lower than the lost ones.
	s.mutex.Unlock()
	s.startController()
	for _, name := range others {
		s.getNode(name).start()
	}
	for _, g := range s.gateways {
		g.start()
	}
	s.waitUntil(time.Minute, func() error {
		_, err := s.controller.RestoreBackup(s.t.Context(), backup)
		return err
	})
	s.applyChange(control.Change{DeclareLost: getNodeIDs("ABCDEFG")})
	s.advanceTime(30 * time.Second)
}

// outrankedBlobs have records on the old disks that a first write of the same era would not outrank.
type outrankedBlobs struct{ saved, deleted, private *blobHistory }

func (s script) storeOutrankedBlobs() outrankedBlobs {
	o := outrankedBlobs{s.storeDeletedBlob(), s.storeDeletedBlob(), s.storeDeletedBlob()}
	s.requireSuccess(o.deleted, newOperation(history.Put, admin))
	s.requireSuccess(o.private, newOperation(history.Put, admin))
	return o
}

func (s script) overwriteOutrankedBlobs(o outrankedBlobs) {
	s.requireSuccess(o.saved, newOperation(history.Put, admin))
	s.requireSuccess(o.deleted, newOperation(history.Put, admin), newOperation(history.Delete, admin))
	s.requireSuccess(o.private, newPrivateOperation(history.Put, admin))
}

func (s script) requireLaterWrites(o outrankedBlobs) {
	s.advanceTime(2 * time.Minute)
	require.Equal(s.t, []int{http.StatusOK, http.StatusNotFound, http.StatusNotFound, http.StatusOK}, []int{
		s.reader.readBlob(o.saved), s.reader.readBlob(o.deleted), s.reader.readBlob(o.private), s.reader.readBlobAs(admin, o.private),
	})
}

func TestReturningDiskOverridesNoWriteThatFollowedTheLoss(t *testing.T) {
	for _, keepsSlots := range []bool{true, false} {
		t.Run(fmt.Sprint("keepsSlots=", keepsSlots), func(t *testing.T) {
			runFloorScriptWith(t, func(config *worldConfig) {
				config.standbyCount, config.tombstoneRetention = 4, control.DefaultTombstoneRetention
			}, func(_ *testing.T, s script) {
				o := s.storeOutrankedBlobs()
				s.advanceTime(time.Minute)
				realDisk := s.snapshotDisks("A")
				if keepsSlots {
					s.loseEveryIndex(o.saved, o.deleted, o.private)
				} else {
					s.forgetHistory(o.saved)
					s.forgetHistory(o.deleted)
					s.forgetHistory(o.private)
					s.declareStoppedNodesLost("ABCD")
				}
				s.overwriteOutrankedBlobs(o)
				s.swapDisks(realDisk)
				s.requireLaterWrites(o)
			})
		})
	}
}

func TestNodeFromBeforeARestoreChangesNeitherTheEraNorALaterWrite(t *testing.T) {
	for _, lostEraCount := range []int{0, 1, blob.RetainedEraCount + 2} {
		t.Run(fmt.Sprint("lostEraCount=", lostEraCount), func(t *testing.T) {
			runFloorScript(t, func(t *testing.T, s script) {
				backup, err := s.controller.GetBackup(t.Context())
				require.NoError(t, err)
				s.waitForEras(lostEraCount)
				s.tombstoneRetention = control.DefaultTombstoneRetention
				s.restartController()
				o, forgotten := s.storeOutrankedBlobs(), s.storeBlob(0)
				s.restoreWithout('D', backup, o.saved, o.deleted, o.private, forgotten)
				s.overwriteOutrankedBlobs(o)
				era := s.getLatestCommittee().Era

				s.getNode('D').start()
				s.advanceTime(5 * time.Second)
				s.applyChange(control.Change{Activate: getNodeIDs("D"), IsForced: true})
				s.requireLaterWrites(o)
				require.Equal(t, era, s.getLatestCommittee().Era)
				s.storeBlob(0)
				if lostEraCount > 0 {
					require.Contains(t, strings.Join(s.getStatus().Warnings, "\n"), "gimbal import --restore")
					s.importFiles(s.getNode('D').disk.cloneSyncedFiles(), s.getLatestCommittee(), true, storeDirectory)
					require.Len(t, s.getRecords('A', forgotten), 1)
					s.requireLaterWrites(o)
				}
			})
		})
	}
}

// The forgotten node has the only record, and the deletion finds none.
func TestDeletionThatGets404OutranksTheRecordOfALostDisk(t *testing.T) {
	for _, isImported := range []bool{false, true} {
		t.Run(fmt.Sprint("isImported=", isImported), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeDeletedBlob()
				s.requireSuccess(b, newOperation(history.Put, admin))
				realDisks := s.loseEveryIndex(b)
				require.Equal(t, http.StatusNotFound, s.writer.deleteBlob(b))
				for _, name := range "AB" {
					if isImported {
						require.Equal(t, outcomeCounts{importer.Deleted: 1}, s.importFiles(realDisks[name], s.getLatestCommittee(), true, storeDirectory))
					} else {
						s.swapDisks(map[rune]*vfs.MemFS{name: realDisks[name]})
					}
					s.advanceTime(time.Minute)
				}
				s.requireUncheckedStatus(b, http.StatusNotFound)
			})
		})
	}
}

func TestImportAfterALossKeepsABlobThatOnlyAnotherOwnerHasDeleted(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.requireSuccess(b, newOperation(history.Put, alice))
		input := s.loseEveryIndex(b)['A']
		require.Equal(t, http.StatusNotFound, s.writer.sendOperation(b, newOperation(history.Delete, alice)))
		require.Equal(t, outcomeCounts{importer.Unknown: 1}, s.importFiles(input, s.getLatestCommittee(), false, storeDirectory+"/segments"))
		s.writer.sendOperation(b, newOperation(history.DeleteAll, admin))
		require.Equal(t, outcomeCounts{importer.Deleted: 1}, s.importFiles(input, s.getLatestCommittee(), false, storeDirectory+"/segments"))
	})
}

func TestUploadDeletesNoReferenceOfAReturnedDisk(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.swapDisks(map[rune]*vfs.MemFS{'A': s.loseEveryIndex(b)['A']})
		s.advanceTime(time.Minute)
		s.requireUncheckedStatus(b, http.StatusServiceUnavailable)
		require.Equal(t, 1, s.readStatus().LostBlobCount)
		s.requireSuccess(b, newPrivateOperation(history.Put, alice), newOperation(history.Delete, alice))
		s.advanceTime(time.Minute)
		s.requireUncheckedStatus(b, http.StatusOK)
	})
}

// The sources have not yet learned that the new owners have certified the record of a failed upload.
func TestBlobThatIsLostJustAfterItsUploadIsReportedOnceTheLossIsDeclared(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) { s.requireLossReported(s.certifyFailedUploadInHandover()) })
}

func TestImportedDeletionEndsALaterLease(t *testing.T) {
	t.Parallel()
	runCachedCopyScript(t, func(t *testing.T, s script) {
		b := s.newBlobHeldBy('C')
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.advanceTime(time.Second)
		backups := s.snapshotDisks("AB")
		s.requireSuccess(b, newOperation(history.Delete, alice))
		realDisks := s.loseEveryIndex(b)
		for _, backup := range backups {
			s.importFiles(backup, s.getLatestCommittee(), true, storeDirectory)
		}
		// The history would refuse these reads, since it knows of no write that has revived the blob.
		readRepeatedly := func(duration time.Duration) (status int) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); s.advanceTime(3 * time.Second) {
				status, _ = s.reader.serveRequest(httptest.NewRequest(http.MethodGet, "/v1/blobs/"+b.id.String(), nil))
			}
			return status
		}
		s.advanceTime(15 * time.Minute)
		for range 3 { // These reads make the tables current, and take the sample of the slivers.
			require.Equal(t, http.StatusOK, s.reader.readBlob(s.storeBlob(0)))
			s.advanceTime(2 * time.Second)
		}
		sliverRequestCount := s.countMessages(func(m message) bool { return m.method == wire.MethodRead })
		require.Equal(t, http.StatusOK, readRepeatedly(time.Minute))
		require.Zero(t, sliverRequestCount.Load())
		s.importFiles(realDisks['A'], s.getLatestCommittee(), true, storeDirectory)
		require.Equal(t, http.StatusNotFound, readRepeatedly(staleReadLimit))
	})
}

// The reference has used up the ranks of its era, so its tombstone is above the base that follows the loss.
func TestReturningDiskOverridesNoLaterWriteOfAReferenceThatIsAheadOfItsEra(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(100)
		for range blob.RanksPerEra/3 + 1 {
			s.requireSuccess(b, newOperation(history.Put, admin), newOperation(history.Delete, admin))
			s.forgetHistory(b)
		}
		realDisk := s.loseEveryIndex(b)['A']
		s.mutex.Lock()
		b.sent = nil
		s.mutex.Unlock()
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, 0))
		s.forgetHistory(b)
		s.swapDisks(map[rune]*vfs.MemFS{'A': realDisk})
		s.advanceTime(time.Minute)
		s.requireUncheckedStatus(b, http.StatusOK)
	})
}

// Two indexes survive the declaration with a record that is ahead of its era. A renewal in its generation would have an epoch
// from before the loss, so a concurrent write could invalidate it.
func TestNoWriteContinuesAGenerationFromBeforeALoss(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(100)
		for range blob.RanksPerEra/3 + 1 {
			s.requireSuccess(b, newOperation(history.Put, admin), newOperation(history.Delete, admin))
			s.forgetHistory(b)
		}
		s.requireSuccess(b, newUpload("", time.Hour))
		s.advanceTime(time.Minute)
		earlier := s.getRecords('C', b)[0]
		s.swapDisks(newEmptyDisks("AB"))
		s.applyChange(control.Change{DeclareLost: getNodeIDs("AB")})
		s.requireSettled()
		s.requireSuccess(b, newUpload("", 2*time.Hour))
		s.advanceTime(time.Minute)
		renewed := s.getRecords('C', b)[0]
		require.Greater(t, renewed.GetRank(), earlier.GetRank())
		require.Greater(t, renewed.Epoch, earlier.Epoch)
		s.requireUncheckedStatus(b, http.StatusOK)
	})
}
