package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/cluster/importer"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestImportReadsEverythingBesideAStore(t *testing.T) {
	for _, sibling := range []string{"/input/data.old/store", "/input/data/store.old", "/input/data/store/segments.old"} {
		t.Run(sibling, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				s.storeBlob(0)
				s.advanceTime(time.Second)
				input := vfs.NewMem()
				for name, path := range map[rune]string{'A': "/input/data/store", 'B': sibling} {
					_, err := vfs.Clone(s.getNode(name).disk.cloneSyncedFiles(), input, storeDirectory, path)
					require.NoError(t, err)
				}
				require.NoError(t, durable.WriteFile(input, "/input/config.yaml", []byte("role: node")))
				require.Equal(t, outcomeCounts{importer.Present: 2}, s.importFiles(input, s.getLatestCommittee(), false, "/input"))
			})
		})
	}
}

// Another owner's recent tombstone lies beside the old live record.
func TestImportOfADiskThatWasFoundOldLosesNoOldReference(t *testing.T) {
	for name, isImportLate := range map[string]bool{"within the retention": false, "after the retention": true} {
		t.Run(name, func(t *testing.T) {
			runFloorScript(t, func(t *testing.T, s script) {
				s.waitForEras(1)
				b := s.storeBlob(0)
				s.passRetention()
				realDisks := s.loseEveryIndex(b)
				currentDisks := s.swapDisks(realDisks)
				s.advanceTime(10 * time.Second)
				realDisks = s.swapDisks(currentDisks)
				s.requireSettled()
				expectedOutcome, expectedStatus := importer.Stored, http.StatusOK
				if isImportLate {
					s.passRetention()
					expectedOutcome, expectedStatus = importer.Unknown, http.StatusNotFound
				}
				require.Equal(t, http.StatusNotFound, s.writer.sendOperation(b, newOperation(history.Delete, alice)))
				for _, name := range "AB" {
					require.Equal(t, outcomeCounts{expectedOutcome: 1}, s.importFiles(realDisks[name], s.getLatestCommittee(), true, storeDirectory))
				}
				s.advanceTime(time.Minute)
				s.requireUncheckedStatus(b, expectedStatus)
			})
		})
	}
}

func TestImportReportsAReferenceThatWasWrittenAgainWithAnEarlierExpiry(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		input := s.loseEveryIndex(b)['A']
		importInput := func() outcomeCounts { return s.importFiles(input, s.getLatestCommittee(), true, storeDirectory) }
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, time.Minute))
		require.Equal(t, outcomeCounts{importer.Failed: 1, importer.Present: 1}, importInput())
		s.advanceTime(5 * time.Minute)
		s.advanceEpoch() // An expiry needs the clock of the committee too.
		require.Equal(t, outcomeCounts{importer.Failed: 1, importer.Unknown: 1}, importInput())
		s.requireSuccess(b, newOperation(history.Put, admin))
		require.Equal(t, outcomeCounts{importer.Present: 1}, importInput())
	})
}

// A source of d74b435e names no epoch, and ignores ConfirmReply.UnknownItems.
func TestOwnerConfirmsALostPairOnlyToASourceThatArchivesIt(t *testing.T) {
	runFloorScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		record := getLastCertified(b)
		s.passRetention()
		s.forgetHistory(b)
		s.swapDisks(newEmptyDisks("ABCD"))
		s.applyChange(control.Change{DeclareLost: getNodeIDs("ABCD")})
		s.requireSettled()
		current := s.getLatestCommittee()
		owner, _ := current.GetMember(current.GetSlot(0, 0).Owner)
		for epoch, expected := range map[uint64]bool{0: false, current.Epoch: true} {
			request := wire.ConfirmRequest{Epoch: epoch, Items: []wire.ConfirmItem{{ID: b.id, Record: &record}}}
			part, err := s.getNode('E').process.Load().endpoint.Call(t.Context(), wire.GetTarget(owner), rpc.Request{
				Method: wire.MethodConfirm, Class: rpc.ClassControl, Header: codec.Marshal(request),
			})
			require.NoError(t, err)
			var reply wire.ConfirmReply
			require.NoError(t, codec.Unmarshal(part.Header, &reply))
			require.Equal(t, []bool{expected}, reply.IsReleasable, "epoch %d", epoch)
		}
	})
}
