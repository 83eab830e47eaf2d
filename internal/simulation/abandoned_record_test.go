package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster/inventory"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// abandonUpload fails a public upload of alice, whose record spreads from D after the others have collected their pairs.
// Reads must get 404 throughout.
func (s script) abandonUpload(size int) *blobHistory {
	failed := s.newBlob(size)
	s.failOperationOnlyOnD(failed, newOperation(history.Put, alice))
	s.advanceTime(3 * pendingTimeout)
	s.getNode('D').start()
	for range 60 {
		require.Equal(s.t, http.StatusNotFound, s.reader.readBlob(failed))
		s.advanceTime(500 * time.Millisecond)
	}
	return failed
}

func TestPrivateUploadDoesNotReviveAnAbandonedPublicRecord(t *testing.T) {
	for name, test := range map[string]struct {
		owner string
		size  int
	}{"same reference": {alice, 3000}, "other owner": {bob, 3000}, "other owner, with a lookup": {bob, 1<<20 + 1}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(_ *testing.T, s script) {
				b := s.abandonUpload(test.size)
				s.requireSuccess(b, newPrivateOperation(history.Put, test.owner))
				s.requireFinalAudience(b, test.owner)
			})
		})
	}
}

// D has kept its pair and C is silent, so only f + 1 shards call the blob abandoned.
func TestPrivateUploadBesideASilentShardDoesNotReviveAPublicRecord(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.abandonUpload(3000)
		s.refuseMessages(func(m message) bool { return m.isTo("C") })
		require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newPrivateOperation(history.Put, bob)))
		s.refuseMessages(func(message) bool { return false })
		s.requireSuccess(b, newPrivateOperation(history.Put, bob))
		s.requireFinalAudience(b, bob)
	})
}

func TestAbandonedUploadCanBeRepeatedBesideASilentShard(t *testing.T) {
	for name, operation := range map[string]history.Operation{
		"public": newOperation(history.Put, alice), "private": newPrivateOperation(history.Put, alice),
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(_ *testing.T, s script) {
				b := s.newBlob(3000)
				s.failOperationOnlyOnD(b, operation)
				s.advanceTime(3 * pendingTimeout)
				s.getNode('D').start()
				s.advanceTime(30 * time.Second)
				s.refuseMessages(func(m message) bool { return m.isTo("C") })
				s.requireSuccess(b, operation)
			})
		})
	}
}

func TestListingOmitsAnAbandonedBlob(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		saved := s.storeBlob(0)
		s.abandonUpload(3000)
		endpoint := rpc.NewEndpoint(rpc.Config{Network: s.network.NewHost(identity.Peer{Role: identity.RoleAdmin, ID: "operator"})})
		defer endpoint.Close()
		var listed []blob.ID
		isLive := func(record blob.Record) bool { return record.IsLive(time.Now()) }
		require.NoError(t, inventory.VisitBlobs(t.Context(), endpoint, s.getLatestCommittee(), nil, isLive, func(records []blob.Record) error {
			listed = append(listed, records[0].ID)
			return nil
		}))
		require.Equal(t, []blob.ID{saved.id}, listed)
	})
}

// D answers the gateways, but its record does not spread.
func TestRecordOfAFailedWriteOnOneNodeCausesNoConflict(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(1<<20 + 1) // It needs a lookup.
		isolateD := func(m message) bool { return m.isTo("D") && m.isFrom("ABCEFG") || m.isFrom("D") }
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit && !m.isTo("D") || isolateD(m) })
		require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(history.Put, alice)))
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if m.method == wire.MethodLookup && m.isTo("A") {
				time.Sleep(50 * time.Millisecond)
			}
			return !isolateD(m)
		})
		require.Equal(t, http.StatusCreated, s.writer.sendOperation(b, newPrivateOperation(history.Put, alice)))
		s.requireFinalAudience(b, alice)
	})
}

// A has missed the upload, and calls the blob absent.
func TestUploadKeepsTheReferencesOfABlobThatFewShardsDeny(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) {
		b := s.newBlob(3000)
		s.refuseMessages(func(m message) bool { return m.isTransfer() || m.method == wire.MethodStore && m.isTo("A") })
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.advanceTime(5 * time.Second)
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if !m.isTo("A") {
				time.Sleep(10 * time.Millisecond)
			}
			return !m.isTransfer()
		})
		s.requireSuccess(b, newPrivateOperation(history.Put, bob), newOperation(history.Certify, alice))
		s.requireFinalAudience(b, "")
	})
}

func TestAbandonedBlobStaysAbsentAfterAllNodesRestart(t *testing.T) {
	t.Parallel()
	runWorld(t, newScriptConfig(blob.MinStripeSize), func(w *world) {
		s := newScript(w)
		failed, neverStored := s.abandonUpload(3000), s.newBlob(3000)
		for _, name := range "ABCD" {
			s.getNode(name).stop()
			s.getNode(name).start()
		}
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); s.advanceTime(100 * time.Millisecond) {
			if s.reader.readBlob(neverStored) == http.StatusNotFound {
				require.Equal(s.t, http.StatusNotFound, s.reader.readBlob(failed))
			}
		}
	})
}

// Each change ends once the cluster answers 404 for a blob that was never stored.
func TestAbandonedBlobStaysAbsentWhenItsOwnersChange(t *testing.T) {
	restartNodes := func(s script, names string) {
		for _, name := range names {
			s.getNode(name).stop()
			s.getNode(name).start()
		}
	}
	for name, changeOwners := range map[string]func(script){
		"restart":  func(s script) { restartNodes(s, "ABCD") },
		"handover": func(s script) { s.moveSlots("ABC", "EFG") },
		"restart after a handover": func(s script) {
			s.moveSlots("ABC", "EFG")
			s.advanceTime(2 * time.Minute)
			restartNodes(s, "DEFG")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				failed, neverStored := s.abandonUpload(3000), s.newBlob(3000)
				changeOwners(s)
				for deadline := time.Now().Add(time.Minute); s.reader.readBlob(neverStored) != http.StatusNotFound; {
					require.True(t, time.Now().Before(deadline))
					s.advanceTime(100 * time.Millisecond)
				}
				require.Equal(t, http.StatusNotFound, s.reader.readBlob(failed))
				s.requireSuccess(failed, newPrivateOperation(history.Put, bob))
				s.requireFinalAudience(failed, bob)
			})
		})
	}
}

// A, B and C learn of the upload as sources, without a pair. They then own their slots again, and cannot copy the pairs.
func TestReturningOwnersDoNotDenyAnUploadThatTheirSourcesCertified(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		earlier, b := s.storeBlob(0), s.newBlob(3000)
		s.refuseMessages(message.isRelease)
		s.moveSlots("ABC", "EFG")
		s.advanceTime(10 * time.Second)
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.advanceTime(time.Minute)
		s.refuseMessages(func(m message) bool {
			request, isPairRequest := decodeIf[wire.PairRequest](m.method == wire.MethodGetPair, m.header)
			return m.isRelease() || m.isTransfer() && (!isPairRequest || request.Parts != 0)
		})
		s.moveSlots("EFG", "ABC")
		require.Equal(t, http.StatusOK, s.readRepeatedly(b, 20*time.Second))
		s.requireSuccess(b, newPrivateOperation(history.Put, bob), newOperation(history.Certify, alice))
		s.finishScript(earlier, b)
	})
}

func TestPrivateUploadOfAnAbandonedBlobSucceedsBesideASilentShard(t *testing.T) {
	knownbug.ExpectFailure(t, 215)
	runScript(t, func(t *testing.T, s script) {
		b := s.abandonUpload(3000)
		s.refuseMessages(func(m message) bool { return m.isTo("C") })
		require.Equal(t, http.StatusCreated, s.writer.sendOperation(b, newPrivateOperation(history.Put, bob)))
		s.clearFilter()
		s.requireFinalAudience(b, bob)
	})
}

// D has kept its pair. C lacks the record, and stores its pair before A and B deny the blob.
func TestSmallPrivateUploadWithLateDenialsDoesNotReviveAPublicRecord(t *testing.T) {
	for name, method := range map[string]uint8{"transfer": wire.MethodStore, "lookup": wire.MethodLookup} {
		t.Run(name, func(t *testing.T) { checkLateDenials(t, method) })
	}
}

// checkLateDenials delays the writer's calls of MethodStore and of delayedMethod to A and B.
func checkLateDenials(t *testing.T, delayedMethod uint8) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.failOperationOnlyOnD(b, newOperation(history.Put, alice))
		s.advanceTime(3 * pendingTimeout)
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if (m.method == wire.MethodStore || m.method == delayedMethod) && m.from == s.writer.peer.ID && m.isTo("AB") {
				time.Sleep(150 * time.Millisecond)
			}
			isBlocked := m.isFrom("C") && m.isTo("ABD") || m.isTo("C") && m.isFrom("ABD")
			return !isBlocked
		})
		s.getNode('D').start()
		s.advanceTime(30 * time.Second)
		require.NotEqual(t, http.StatusOK, s.reader.readBlob(b))
		s.writer.sendOperation(b, newPrivateOperation(history.Put, bob))
		s.clearFilter()
		s.advanceTime(time.Minute)
		require.NotEqual(t, http.StatusOK, s.reader.readBlob(b), "a read without a token got the content")
	})
}
