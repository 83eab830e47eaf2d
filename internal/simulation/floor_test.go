package simulation

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster/importer"
	"github.com/vanterra/gimbal/internal/cluster/inventory"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// The scripts follow the counterexamples of journal/design/tombstone-floor.md, by rule. D is the liar.

const lieRevival = lieDroppedRecords | lieReplay

func runFloorScript(t *testing.T, test func(*testing.T, script)) {
	runFloorScriptWith(t, func(*worldConfig) {}, test)
}

func runFloorScriptWith(t *testing.T, edit func(*worldConfig), test func(*testing.T, script)) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.tombstoneRetention = control.MinTombstoneRetention
	edit(&config)
	runWorld(t, config, func(w *world) { test(w.t, newScript(w)) })
}

// passRetention waits until the records so far are old, and the nodes have dropped the tombstones among them.
func (s script) passRetention() {
	s.waitForEras(blob.RetainedEraCount + 1)
	s.advanceTime(time.Minute)
}

func (s script) storeDeletedBlob() *blobHistory {
	b := s.storeBlob(0)
	require.Equal(s.t, http.StatusNoContent, s.writer.deleteBlob(b))
	return b
}

func (s script) requireNoRecords(nodes string, blobs ...*blobHistory) {
	for _, name := range nodes {
		for _, b := range blobs {
			require.Empty(s.t, s.getRecords(name, b), "records of %s on %c", b.name, name)
		}
	}
}

// isolateIndex keeps every write and index sync from changing the index of name, and lets eras start without it.
func (s script) isolateIndex(name rune) {
	s.getNode(name).isEraUnawaited.Store(true)
	s.refuseMessages(func(m message) bool {
		return m.isFrom(string(name)) || m.isTo(string(name)) && (m.isWrite() || isReservation(m))
	})
}

func isReservation(m message) bool {
	request, _ := decodeIf[wire.LookupRequest](m.method == wire.MethodLookup, m.header)
	return request.Reservation != nil
}

// failOnLiar makes o fail after its record has reached only D, which hides it.
func (s script) failOnLiar(b *blobHistory, o history.Operation) {
	s.getNode('D').lies.Store(lieAbsent | lieFalseAcks)
	s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit && !m.isTo("D") })
	require.Equal(s.t, http.StatusServiceUnavailable, s.writer.sendOperation(b, o))
	s.clearFilter()
}

// sendCommit sends record to node name as the writer would, in the latest epoch.
func (s script) sendCommit(name rune, record blob.Record) (reply wire.CommitReply) {
	current := s.getLatestCommittee()
	member, _ := current.GetMember(committee.NodeID(name))
	part, err := s.writer.process.Load().endpoint.Call(s.t.Context(), wire.GetTarget(member), rpc.Request{
		Method: wire.MethodCommit, Class: rpc.ClassControl, Header: codec.Marshal(wire.CommitRequest{Epoch: current.Epoch, Record: record}),
	})
	if err == nil {
		require.NoError(s.t, codec.Unmarshal(part.Header, &reply))
	}
	return reply
}

func getLastCertified(b *blobHistory) blob.Record {
	return b.certificates[len(b.certificates)-1].Record
}

func TestFloorDropsEveryEndedRecordAndKeepsSavedOnes(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		saved, deleted, extended, allDeleted, unknown := s.storeBlob(0), s.storeDeletedBlob(), s.storeBlob(time.Hour), s.storeBlob(0), s.newBlob(10)
		s.requireSuccess(extended, newOperation(history.Extend, admin), newOperation(history.Delete, admin))
		s.requireSuccess(allDeleted, newPrivateOperation(history.AddReference, alice+"/x"), newOperation(history.DeleteAll, admin))
		require.Equal(t, http.StatusNotFound, s.writer.sendOperation(unknown, newOperation(history.Delete, alice+"/x")))
		s.advanceTime(s.tombstoneRetention)
		require.NotEmpty(t, s.getRecords('A', deleted), "the tombstone lasts for the retention")
		s.passRetention()
		s.requireNoRecords("ABCD", deleted, extended, allDeleted, unknown)
		require.Equal(t, http.StatusNotFound, s.writer.deleteBlob(deleted))
		s.requireSuccess(saved, newOperation(history.Certify, admin), newOperation(history.Extend, admin), newOperation(history.Put, admin))
		s.requireSuccess(extended, newOperation(history.Put, admin))
		s.finishScript(saved, extended)
	})
}

func TestFloorWaitsForEveryHolderAndNamesIt(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		s.waitForEras(2)
		s.getNode('C').stop()
		s.advanceTime(3 * time.Minute)
		status := s.getStatus()
		require.LessOrEqual(t, status.Era, blob.Era(3))
		require.Equal(t, getNodeIDs("C"), status.EraAwaitedNodes)
		require.Greater(t, status.EraOverdueSeconds, 60.0)
		s.getNode('C').start()
		s.waitForEras(2)
	})
}

func TestFloorRule1RestoredControllerKeepsTheEra(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		backup := s.stateStore.Clone()
		s.waitForEras(2)
		b, latest := s.storeBlob(0), s.getLatestCommittee()
		s.stopController()
		s.stateStore = &observedStore{backup, s.world}
		s.startController()
		s.advanceEpoch()
		require.GreaterOrEqual(t, s.getLatestCommittee().Era, latest.Era)

		draft := latest.GetDraft()
		draft.Epoch, draft.EraState = latest.Epoch+1000, committee.EraState{}
		lowered, err := committee.Sign(draft, clusterKey)
		require.NoError(t, err)
		require.ErrorContains(t, s.getNode('A').process.Load().agent.InstallCommittee(lowered.Bytes()), "has era 0")
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		s.requireStatus(b, http.StatusNotFound, 5*time.Second)
	})
}

func TestFloorRule2NoRankBelowTheBaseIsAcknowledged(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		require.NotNil(t, s.sendCommit('A', getLastCertified(b)).Acknowledgement)
		s.waitForEras(1)
		require.Nil(t, s.sendCommit('A', getLastCertified(b)).Acknowledgement)
	})
}

func TestFloorRule2WriteContinuesInTheNextEra(t *testing.T) {
	for _, kind := range []history.Kind{history.Put, history.Extend, history.Delete} {
		t.Run(string(kind), func(t *testing.T) {
			runFloorScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(time.Hour)
				s.advanceTime(time.Until(s.getStatus().NextEraTime) - 3*time.Second)
				// Only A gets the record of era 0.
				s.refuseMessages(func(m message) bool {
					request, isCommit := decodeIf[wire.CommitRequest](m.method == wire.MethodCommit, m.header)
					return isCommit && request.Record.GetRank().GetEra() == 0 && !m.isTo("A")
				})
				s.requireSuccess(b, newOperation(kind, map[history.Kind]string{history.Put: alice, history.Extend: admin, history.Delete: admin}[kind]))
				sent := s.listSentRecords(b)
				require.Len(t, sent, 3)
				require.Equal(t, blob.Era(1), sent[2].GetRank().GetEra())
				s.finishScript()
			})
		})
	}
}

func TestFloorRule2DeletionOfAllReferencesContinuesInTheNextEra(t *testing.T) {
	runFloorScript(t, func(_ *testing.T, s script) {
		b := s.storeBlob(0)
		s.advanceTime(time.Until(s.getStatus().NextEraTime) - 3*time.Second)
		s.refuseMessages(func(m message) bool {
			request, isCommit := decodeIf[wire.CommitRequest](m.method == wire.MethodCommit, m.header)
			return isCommit && request.Record.GetRank().GetEra() == 0 && !m.isTo("A")
		})
		s.requireSuccess(b, newOperation(history.DeleteAll, admin))
	})
}

func TestFloorRule2RanksDoNotRestart(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.storeDeletedBlob()
		s.failOnLiar(b, history.Operation{Kind: history.Put, Owner: admin, TTL: time.Second})
		s.passRetention()
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, 0))
		s.getNode('D').lies.Store(lieRevival)
		s.requireStatus(b, http.StatusOK, time.Minute)
		s.finishScript(b)
	})
}

func TestFloorRule3MissedWriteIsNotOldInTheNextEra(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		s.isolateIndex('C')
		b := s.storeBlob(0)
		s.waitForEras(2)
		s.getNode('D').lies.Store(lieAbsent)
		s.refuseMessages(func(m message) bool { return m.isFrom("C") || m.isTo("B") && m.method == wire.MethodLookup })
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, time.Minute))
		require.Equal(t, blob.NoExpiry, getLastCertified(b).ExpiresAt)
		s.finishScript(b)
	})
}

func TestFloorRule3RepeatedDeletionSparesTheLegacyReference(t *testing.T) {
	runFloorScriptWith(t, func(config *worldConfig) { config.startsInFormat1 = true }, func(_ *testing.T, s script) {
		b, deletedInFormat1 := s.storeBlob(0), s.storeDeletedBlob()
		s.activateLatestFormat()
		s.requireSuccess(b, newOperation(history.Put, alice), newOperation(history.Delete, alice))
		s.passRetention()
		s.requireNoRecords("ABCD", deletedInFormat1)
		s.moveSlots("ABC", "EFG")
		s.finishScript(b)
		s.requireSuccess(b, newOperation(history.Delete, alice))
		s.requireStatus(b, http.StatusOK, staleReadLimit+5*time.Second)

		s.requireSuccess(b, newOperation(history.Extend, bob), newOperation(history.Delete, bob))
		s.passRetention()
		s.requireNoRecords("DEFG", b)
	})
}

func TestFloorRule4SyncedIndexIgnoresAReplayedRecord(t *testing.T) {
	runFloorScript(t, func(_ *testing.T, s script) {
		b := s.storeDeletedBlob()
		s.passRetention()
		s.getNode('D').lies.Store(lieRevival)
		s.sendCommit('A', s.listSentRecords(b)[0]) // A delayed write.
		s.requireStatus(b, http.StatusNotFound, time.Minute)
		s.requireNoRecords("ABC", b)
	})
}

func TestFloorRule4LaterUploadIsNoHolderOfAReplayedRecord(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.storeDeletedBlob()
		s.passRetention()
		s.isolateIndex('A')
		s.requireSuccess(b, newPrivateOperation(history.Put, admin))
		s.getNode('D').lies.Store(lieRevival)
		s.refuseMessages(func(m message) bool { return m.isFrom("A") && m.isTo("BC") && m.method == wire.MethodListRecords })
		for range 30 {
			s.advanceTime(time.Second)
			require.NotContains(t, s.getRecords('A', b), s.listSentRecords(b)[0])
		}
	})
}

func TestFloorRule4IndexesConvergeOnAFailedWrite(t *testing.T) {
	for holders, isKept := range map[string]bool{"A": false, "AB": true} {
		t.Run(holders, func(t *testing.T) {
			runFloorScript(t, func(t *testing.T, s script) {
				b := s.newBlob(100)
				s.failOnLiar(b, history.Operation{Kind: history.Put, Owner: admin, TTL: time.Second})
				s.passRetention()
				s.getNode('D').lies.Store(0)
				s.refuseMessages(func(m message) bool { return m.method == wire.MethodCheckRecords })
				for _, name := range holders {
					clear(s.failedShards)
					s.plantRecord(name, s.listSentRecords(b)[0])
				}
				s.clearFilter()
				s.advanceTime(time.Minute)
				for _, name := range "ABCD" {
					require.Equal(t, isKept, len(s.getRecords(name, b)) > 0, "record on %c", name)
				}
			})
		})
	}
}

func TestFloorRule5NewOwnersGetOldRecordsThatTheLiarDenies(t *testing.T) {
	for _, blobCount := range []int{1, 80} { // With 80, the tries have branches.
		t.Run(fmt.Sprint(blobCount), func(t *testing.T) {
			runFloorScript(t, func(t *testing.T, s script) {
				blobs := s.storeBlobs(blobCount)
				s.passRetention()
				s.getNode('D').lies.Store(lieAbsent)
				s.setFilter(func(m message, _ <-chan struct{}) bool {
					if m.method == wire.MethodCheckRecords && !m.isTo("D") {
						time.Sleep(time.Second) // The liar answers first.
					}
					return true
				})
				s.moveSlots("ABC", "EFG")
				s.advanceTime(20 * time.Second)
				for _, b := range blobs {
					require.NotEmpty(t, s.getRecords('E', b))
				}
				require.NotContains(t, s.getTrace(), "removed records below the floor")
				s.finishScript(blobs...)
			})
		})
	}
}

func TestFloorRule5CatchingUpRemovesDeletedRecords(t *testing.T) {
	for name, test := range map[string]func(s script, restoreDisk func()){
		"old disk": func(_ script, restoreDisk func()) { restoreDisk() },
		"new owner": func(s script, _ func()) {
			s.refuseMessages(func(m message) bool { return m.isFrom("E") && m.isTo("B") && m.method == wire.MethodGetDigests })
			s.moveSlots("C", "E")
		},
	} {
		for _, savedCount := range []int{1, 80} {
			t.Run(fmt.Sprint(name, savedCount), func(t *testing.T) {
				runFloorScript(t, func(t *testing.T, s script) {
					saved, b := s.storeBlobs(savedCount), s.storeBlob(0)
					s.advanceTime(time.Second)
					oldDisks := s.snapshotDisks("C")
					require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
					s.passRetention()
					s.getNode('D').lies.Store(lieRevival)
					test(s, func() { s.swapDisks(oldDisks) })
					require.NotEqual(t, http.StatusOK, s.readRepeatedly(b, time.Minute))
					require.Contains(t, s.getTrace(), "removed records below the floor")
					s.requireNoRecords("ABCE", b)
					s.requireStatus(b, http.StatusNotFound, 5*time.Second)
					clear(s.failedShards)
					s.finishScript(saved...)
				})
			})
		}
	}
}

// holdVerification makes E take over C's slot, and blocks the checks of its old records except by the liar.
func (s script) holdVerification() {
	s.getNode('E').isEraUnawaited.Store(true)
	s.refuseMessages(func(m message) bool { return m.isFrom("E") && m.method == wire.MethodCheckRecords && !m.isTo("D") })
	s.moveSlots("C", "E")
	s.advanceTime(3 * time.Second)
}

func TestFloorRule5RecordThatArrivesDuringTheVerificationIsIgnored(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		saved, b := s.storeBlob(0), s.storeDeletedBlob()
		s.passRetention()
		s.waitForEras(1)
		s.holdVerification()
		s.sendCommit('E', s.listSentRecords(b)[0])
		s.getNode('D').lies.Store(lieRevival)
		s.clearFilter()
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 20*time.Second))
		s.requireNoRecords("E", b)
		s.finishScript(saved)
	})
}

func TestFloorRule5EndOfALegacyReferenceAdmitsNoDeletedRecord(t *testing.T) {
	runFloorScriptWith(t, func(config *worldConfig) { config.startsInFormat1 = true }, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.activateLatestFormat()
		s.requireSuccess(b, newOperation(history.Put, alice), newOperation(history.Delete, alice))
		s.passRetention()
		s.holdVerification()
		s.requireSuccess(b, newOperation(history.Delete, bob))
		s.getNode('D').lies.Store(lieRevival)
		s.advanceTime(staleReadLimit)
		s.clearFilter()
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, time.Minute))
		require.False(t, slices.ContainsFunc(s.getRecords('E', b), func(record blob.Record) bool { return !record.IsTombstone() }))
	})
}

func TestFloorRule5FailedExtensionKeepsTheSavedRecord(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Hour)
		s.failOnLiar(b, newOperation(history.Extend, admin))
		s.passRetention()
		// The new owner gets the extension from the liar, who then denies it.
		s.getNode('D').lies.Store(lieRevival)
		s.refuseMessages(func(m message) bool {
			return m.isFrom("ABC") && m.isTo("DE") && m.method == wire.MethodListRecords || m.isFrom("E") && (m.method == wire.MethodCheckRecords || m.isTo("B"))
		})
		s.moveSlots("C", "E")
		s.advanceTime(3 * time.Second)
		s.getNode('D').lies.Store(lieAbsent)
		s.refuseMessages(func(m message) bool { return m.isFrom("ABC") && m.isTo("DE") && m.method == wire.MethodListRecords })
		s.advanceTime(10 * time.Second)
		require.Contains(t, s.getRecords('E', b), s.listSentRecords(b)[1])
		s.finishScript(b)
	})
}

func TestFloorRule5IndexBehindTheFloorDoesNotVote(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		s.isolateIndex('C')
		b := s.storeBlob(0)
		s.passRetention()
		s.getNode('D').lies.Store(lieAbsent)
		s.refuseMessages(func(m message) bool { return m.isFrom("C") || m.isTo("B") && m.method == wire.MethodLookup })
		require.Equal(t, http.StatusServiceUnavailable, s.writer.putBlob(b, time.Minute))
		s.finishScript(b)
	})
}

func TestFloorRule5IndexBehindTheFloorIsNoHolder(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.advanceTime(time.Second)
		oldDisks := s.snapshotDisks("C")
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		s.passRetention()
		s.isolateIndex('C')
		s.swapDisks(oldDisks)
		s.advanceTime(5 * time.Second)
		clear(s.failedShards)
		require.NotEmpty(t, s.getRecords('C', b))
		s.getNode('D').lies.Store(lieRevival)
		require.NotEqual(t, http.StatusOK, s.readRepeatedly(b, time.Minute))
		s.requireNoRecords("AB", b)
		s.finishScript()
		s.requireNoRecords("ABC", b)
	})
}

func TestFloorRule5RoundEndsWithItsEra(t *testing.T) {
	runFloorScript(t, func(_ *testing.T, s script) {
		s.passRetention()
		s.isolateIndex('B')
		b := s.storeBlob(0)
		s.waitForEras(blob.RetainedEraCount - 2)
		// E merges the index of B, which has missed the blob, and cannot finish until the blob is old.
		s.getNode('D').lies.Store(lieAbsent)
		s.getNode('E').isEraUnawaited.Store(true)
		s.refuseMessages(func(m message) bool { return m.isFrom("B") || m.isFrom("E") && m.isTo("AC") })
		s.moveSlots("C", "E")
		s.getNode('D').lies.Store(0)
		for _, name := range "ACD" {
			s.getNode(name).isEraUnawaited.Store(true)
		}
		s.waitForEras(3)
		s.clearFilter()
		s.finishScript(b)
	})
}

func TestFloorRule6WriteIgnoresTheTermsOfAReplayedRecord(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.storeDeletedBlob()
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.passRetention()
		s.getNode('D').lies.Store(lieRevival)
		s.refuseMessages(func(m message) bool { return m.isTo("C") && m.isFrom("g0") })
		require.Equal(t, http.StatusServiceUnavailable, s.writer.extendBlob(b, 0))
		s.requireSuccess(b, history.Operation{Kind: history.AddReference, Owner: admin, TTL: time.Minute})
		require.NotEqual(t, blob.NoExpiry, getLastCertified(b).ExpiresAt)
	})
}

func TestFloorRule6ListingOmitsAReplayedRecord(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		saved, _ := s.storeBlobs(80), s.storeDeletedBlob()
		s.passRetention()
		for _, lies := range []uint32{lieRevival, lieAbsent} {
			s.getNode('D').lies.Store(lies)
			listedCount := 0
			require.NoError(t, inventory.NewReferenceLister(s.writer.process.Load().endpoint).ListPartition(
				t.Context(), s.getLatestCommittee(), 0, func(blob.Record, bool) { listedCount++ }))
			require.Equal(t, len(saved), listedCount)
		}
	})
}

func TestFloorRule6ReplayedRecordIsNoPrecondition(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.storeDeletedBlob()
		s.passRetention()
		replayed, rank := s.listSentRecords(b)[0], s.getLatestCommittee().Era.GetBase()
		member, _ := s.getLatestCommittee().GetMember("A")
		part, err := s.writer.process.Load().endpoint.Call(t.Context(), wire.GetTarget(member), rpc.Request{
			Method: wire.MethodLookup, Class: rpc.ClassControl, Header: codec.Marshal(wire.LookupRequest{
				ID: b.id, Reference: blob.Reference{Owner: alice}, Lock: &wire.CommitLock{ID: 1, Rank: rank}, Precondition: &replayed,
			}),
		})
		require.NoError(t, err)
		vote, _ := decodeIf[wire.Vote](true, part.Header)
		require.True(t, vote.HasPreconditionEnded)
	})
}

func TestFloorRule7ImportOfAnOldDiskRestoresNoReference(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		kept, deleted := s.storeBlob(0), s.storeBlob(0)
		s.advanceTime(time.Second)
		oldDisk, oldCommittee := s.getNode('A').disk.cloneSyncedFiles(), s.getLatestCommittee()
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(deleted))
		s.passRetention()
		require.Equal(t, outcomeCounts{importer.Present: 1, importer.Unknown: 1}, s.importFiles(oldDisk, oldCommittee, true, storeDirectory))
		s.requireNoRecords("ABCD", deleted)
		s.finishScript(kept)
	})
}

func TestFloorRule7ImportRestoresOldReferencesOnlyToEveryOwner(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.passRetention()
		backups := s.snapshotDisks("AB")
		s.forgetHistory(b)
		s.swapDisks(newEmptyDisks("ABCD"))
		s.applyChange(control.Change{DeclareLost: getNodeIDs("ABCD")})
		s.requireSettled()
		s.getNode('C').stop()
		require.Contains(t, s.importFiles(backups['A'], s.getLatestCommittee(), true, storeDirectory), importer.Failed)
		s.requireNoRecords("ABD", b)
		s.getNode('C').start()
		s.requireSettled()
		for _, backup := range backups {
			require.NotContains(t, s.importFiles(backup, s.getLatestCommittee(), true, storeDirectory), importer.Failed)
		}
		s.advanceTime(time.Minute)
		status, _ := s.reader.sendRequest(http.MethodGet, "/v1/blobs/"+b.id.String(), nil, nil)
		require.Equal(t, http.StatusOK, status)
	})
}

func TestFloorRule8DelayedAdditionNeedsAReservation(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		sendAddition := func(reference, era string) (int, *httptest.ResponseRecorder) {
			return s.writer.sendRequest(http.MethodPost, "/v1/blobs/"+b.id.String()+"/references?reference="+reference, nil,
				http.Header{"X-Reservation": {"none"}, "X-Era": {era}})
		}
		s.waitForEras(1)
		_, response := sendAddition("first", "0")
		earlyEra := response.Header().Get("X-Era")
		require.Equal(t, "1", earlyEra)
		require.Equal(t, http.StatusNotFound, s.writer.sendOperation(b, newOperation(history.Delete, admin+"/grant")))
		s.passRetention()
		status, response := sendAddition("grant", earlyEra)
		require.Equal(t, http.StatusPreconditionRequired, status)
		status, _ = sendAddition("other", response.Header().Get("X-Era"))
		require.Equal(t, http.StatusCreated, status)
		status, _ = sendAddition("other", "-1")
		require.Equal(t, http.StatusBadRequest, status)
	})
}

func TestFloorEndsTheLeasesOfDroppedTombstones(t *testing.T) {
	runFloorScriptWith(t, func(config *worldConfig) { config.usesCopies = true }, func(_ *testing.T, s script) {
		b, saved := s.newBlobHeldBy('D'), s.newBlobHeldBy('A')
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.requireSuccess(saved, newOperation(history.Put, alice))
		s.requireCopyRead("", b)
		s.getNode('D').lies.Store(lieReplay)
		s.requireSuccess(b, newOperation(history.Delete, alice))
		s.passRetention()
		// The revocation lists are then loaded from indexes without the tombstone.
		for _, name := range "ABC" {
			s.getNode(name).stop()
			s.getNode(name).start()
		}
		for _, g := range s.gateways {
			g.stop()
		}
		for _, g := range s.gateways {
			g.start()
		}
		s.requireSettled()
		s.requireCopyRead("", saved)
		s.requireStatus(b, http.StatusNotFound, 20*time.Second)
	})
}

func TestFloorFailedFirstUploadGetsNoLeaseDuringAnother(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.failOnLiar(b, newOperation(history.Put, admin))
		s.waitForEras(1)
		s.getNode('D').lies.Store(lieAbsent)
		failed := s.listSentRecords(b)[0]
		s.setFilter(func(m message, replaced <-chan struct{}) bool {
			if request, _ := decodeIf[wire.CommitRequest](m.method == wire.MethodCommit, m.header); request.Record.GetRank() > 0 {
				<-replaced
			}
			return true
		})
		s.tasks.Go(func() { s.writer.putBlob(b, time.Minute) })
		s.advanceTime(2 * time.Second)
		require.True(t, s.listSentRecords(b)[0].GetRank().IsFirst())
		for _, name := range "ABC" {
			s.sendCommit(name, failed)
			s.advanceTime(time.Second)
			require.Contains(t, s.getRecords(name, b), failed)
		}
		require.Empty(t, s.obtainLeases(failed))
		s.clearFilter()
		s.tasks.Wait()
	})
}

func TestFloorKeepsTheBlobsOfEveryFixture(t *testing.T) {
	for _, name := range []string{"format-1", "format-2", "format-3"} {
		t.Run(name, func(t *testing.T) {
			content, err := fixtures.ReadFile("testdata/" + name + ".zip")
			require.NoError(t, err)
			archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
			require.NoError(t, err)
			var manifest []fixtureBlob
			runFloorScriptWith(t, func(config *worldConfig) {
				config.params, config.prepare = newFixtureConfig().params, func(w *world) { manifest = w.loadFixture(archive) }
			}, func(t *testing.T, s script) {
				s.advanceEpoch() // The fixture of format 3 has no era yet.
				s.passRetention()
				s.applyChange(control.Change{Drain: getNodeIDs("BC"), Activate: getNodeIDs("FG")})
				s.requireConverged(settlingDuration)
				for _, entry := range manifest {
					b := s.addBlob(entry.getContent())
					if entry.IsReadable {
						require.Equal(t, http.StatusOK, s.reader.readBlobAs(entry.Owner, b), entry.Text)
					} else {
						s.requireNoRecords("DEFG", b)
					}
				}
			})
		})
	}
}

// With f shards paused, a 404 needs the new owner's vote, and so waits for the verification of its old records.
func TestFloorRule5VerificationWaitsForNoPausedPeer(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		s.storeBlobs(80)
		s.passRetention()
		s.network.SetDelay(30*time.Millisecond, 30*time.Millisecond)
		s.getNode('A').pause()
		s.applyChange(control.Change{Drain: getNodeIDs("C"), Activate: getNodeIDs("E"), IsForced: true})
		s.waitUntil(time.Second, func() error {
			if s.reader.getEpoch() != s.getLatestCommittee().Epoch {
				return errors.New("the gateway lacks the latest committee")
			}
			return nil
		})
		startTime := time.Now()
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(s.newBlob(1)))
		require.Less(t, time.Since(startTime), 540*time.Millisecond, "in virtual time")
		s.getNode('A').resume()
	})
}
