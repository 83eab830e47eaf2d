package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// The commit of an upload reaches only D, which is down until the others have collected their pairs.
func TestUncertifiedRecordWithoutPairsHarmsNothing(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		saved, failed := s.storeBlob(0), s.failUpload()
		s.finishScript(saved)
		require.Contains(t, []int{http.StatusOK, http.StatusNotFound}, s.readRepeatedly(failed, time.Minute))
		s.moveSlots("A", "E")
		s.finishScript(saved)
		s.advanceTime(time.Minute)
		s.getNode('D').stop()
		for range 3 {
			s.advanceEpoch()
			s.advanceTime(20 * time.Millisecond)
			require.Equal(t, http.StatusNotFound, s.reader.readBlob(failed))
		}
		s.finishScript(saved)
		require.Equal(t, http.StatusCreated, s.writer.putBlob(failed, 0))
		s.finishScript(saved, failed)
	})
}

// failUpload leaves the record and the pairs of a new blob only on D, which is down.
func (s script) failUpload() *blobHistory {
	failed := s.newBlob(3000)
	s.failOnlyOnD(func() int { return s.writer.putBlob(failed, 0) })
	s.advanceTime(3 * pendingTimeout)
	return failed
}

// requireAbandoned requires convergence, so that no blob is reported as lost, and 404 for failed.
func (s script) requireAbandoned(failed *blobHistory) {
	s.finishScript()
	s.advanceTime(time.Minute)
	s.finishScript()
	require.Equal(s.t, http.StatusNotFound, s.reader.readBlob(failed))
	require.Equal(s.t, http.StatusNotFound, s.reader.sendOperation(failed, history.Operation{Kind: history.Head}))
	require.Equal(s.t, http.StatusNotFound, s.reader.extendBlob(failed, time.Hour))
}

// The pairs of D move to nodes with several shards, until fewer than f + 1 shards belong to a node without a pair.
func TestFailedUploadIsAbsentAfterItsPairsAreHandedOver(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.params.ShardCount = 16
	runWorld(t, config, func(w *world) {
		s := newScript(w)
		failed := s.failUpload()
		s.applyChange(control.Change{Drain: getNodeIDs("D"), IsForced: true})
		s.advanceTime(5 * time.Second)
		s.requireAbandoned(failed)
		s.applyChange(control.Change{Drain: getNodeIDs("ABC"), Activate: getNodeIDs("EFG")})
		s.requireAbandoned(failed)
		require.Equal(s.t, http.StatusCreated, s.writer.putBlob(failed, 0))
		require.Equal(s.t, http.StatusOK, s.reader.readBlob(failed))
		s.finishScript(failed)
	})
}

// Twelve nodes leave and release their pending pairs. The record then reaches nodes with one pair for four shards.
func TestFailedUploadIsAbsentIfItsRecordMeetsTooFewPendingPairs(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.params.ShardCount, config.nodeCount = 16, 16
	runWorld(t, config, func(w *world) {
		s, failed := newScript(w), w.newBlob(3000)
		isolateD := func(m message) bool {
			return m.method == wire.MethodCommit && !m.isTo("D") || m.isFrom("D") || m.isTo("D") && m.from != s.writer.peer.ID
		}
		s.refuseMessages(isolateD)
		require.Equal(s.t, http.StatusServiceUnavailable, s.writer.putBlob(failed, 0))
		s.applyChange(control.Change{Drain: getNodeIDs("DFGHIJKLMNOP"), IsForced: true})
		s.advanceTime(pendingTimeout / 2)
		require.True(s.t, s.holdsPair('A', failed))
		s.requireAbandoned(failed)
	})
}

// The new owners get the record from D before their acceptance. Each can ask only its own source for a pair, with a
// delay of many epochs, until the sources have dropped their indexes.
func TestFailedUploadIsAbsentIfItsRecordSpreadsDuringAHandover(t *testing.T) {
	for name, uninformed := range map[string]string{"sources with the record": "", "sources without it": "ABC"} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(_ *testing.T, s script) {
				failed := s.failUpload()
				syncTime := time.Now().Add(2 * time.Second)
				s.setFilter(func(m message, _ <-chan struct{}) bool {
					if m.method == wire.MethodGetDigests && m.isFrom("EFG") && !m.isTo("D") {
						return time.Now().After(syncTime)
					}
					if !m.isTransfer() {
						return m.method != wire.MethodGetDigests || !m.isFrom(uninformed)
					}
					current := s.getLatestCommittee()
					sourced := getRoleShards(current, committee.NodeID(m.to), 0)
					if sourced.Intersect(current.GetOwnedShards(committee.NodeID(m.from), 0)).IsEmpty() {
						return false
					}
					time.Sleep(2 * time.Second)
					return true
				})
				s.getNode('D').start()
				s.advanceTime(time.Second)
				s.moveSlots("ABC", "EFG")
				for range 20 {
					s.advanceTime(100 * time.Millisecond)
					s.advanceEpoch()
				}
				s.advanceTime(time.Minute)
				s.requireAbandoned(failed)
			})
		})
	}
}

// A has missed a certified upload, whose pairs on B and C are then lost. Its evidence must stay that of one shard.
func TestLostBlobIsReportedAfterAnyNumberOfHandovers(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.refuseMessages(func(m message) bool { return m.isTransfer() || m.isWrite() && m.isTo("A") })
		b := s.storeBlob(0)
		s.advanceTime(time.Minute)
		s.mutex.Lock()
		b.certificates = nil // The schedule leaves the fault model.
		s.mutex.Unlock()
		for _, name := range "BC" {
			s.wipeNode(name)
			s.advanceTime(30 * time.Second)
			s.auditDisks()
			s.mutex.Lock()
			clear(s.failedShards)
			s.mutex.Unlock()
		}
		s.clearFilter()
		for _, move := range []string{"AE", "BA", "CB", "EC", "AF"} {
			s.applyChange(control.Change{Drain: getNodeIDs(move[:1]), Activate: getNodeIDs(move[1:]), IsForced: true})
			s.advanceTime(time.Minute)
			status, err := s.controller.GetStatus(t.Context())
			require.NoError(t, err)
			require.Equal(t, 1, status.LostBlobCount)
			require.Equal(t, http.StatusServiceUnavailable, s.reader.readBlob(b))
		}
	})
}

// B has missed a certified upload, and so has the source A. Together they are f + 1 shards, while the holders are unreachable.
func TestLostBlobIsReportedAfterAFailedRepairThatMetStaleShards(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.refuseMessages(func(m message) bool {
			return m.isFrom("A") || m.isWrite() && m.isTo("B") || m.isTransfer() && !m.isTo("A")
		})
		s.moveSlots("A", "E")
		b := s.storeBlob(0)
		s.advanceTime(time.Minute)
		s.mutex.Lock()
		b.certificates, s.failedShards[0] = nil, committee.NewFullSet(s.params.ShardCount) // beyond the fault model
		s.mutex.Unlock()
		for _, name := range "ACDEFG" {
			s.getNode(name).stop()
		}
		s.clearFilter()
		s.applyChange(control.Change{DeclareLost: getNodeIDs("ACDEFG"), IsForced: true})
		s.advanceTime(time.Minute)
		require.Equal(t, 1, s.readStatus().LostBlobCount)
	})
}

// requireLossReported gives up EFG, which alone hold three of the four shards of b, and requires a report of that loss.
func (s script) requireLossReported(b *blobHistory) {
	s.mutex.Lock()
	b.certificates, s.failedShards[0] = nil, committee.NewFullSet(s.params.ShardCount) // beyond the fault model
	s.mutex.Unlock()
	for _, name := range "EFG" {
		s.getNode(name).stop()
	}
	s.applyChange(control.Change{DeclareLost: getNodeIDs("EFG"), Activate: getNodeIDs("ABC"), IsForced: true})
	s.advanceTime(time.Minute)
	require.Equal(s.t, 1, s.readStatus().LostBlobCount)
	require.Equal(s.t, http.StatusServiceUnavailable, s.reader.readBlob(b))
}

// The sources ABC learn the record of an upload to their successors, without a pair.
func TestLostBlobThatWasUploadedDuringAHandoverIsReported(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) {
		s.refuseMessages(message.isRelease)
		s.moveSlots("ABC", "EFG")
		b := s.storeBlob(0)
		s.advanceEpoch()
		s.advanceTime(time.Minute)
		s.requireLossReported(b)
	})
}

// ABC have marked the abandoned first attempt for all shards. The second attempt starts another generation on EFG.
func TestLostBlobWhoseUploadBeganBeforeAHandoverIsReported(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) {
		b := s.failUpload()
		s.requireAbandoned(b)
		s.refuseMessages(message.isRelease)
		s.moveSlots("ABC", "EFG")
		s.advanceTime(time.Minute)
		require.Equal(s.t, http.StatusCreated, s.writer.putBlob(b, 0))
		s.advanceTime(time.Minute)
		s.requireLossReported(b)
	})
}

// certifyFailedUploadInHandover moves the slots of ABC, which have marked a failed upload, and certifies its record
// unchanged. G misses the lookups, so too few shards call the blob abandoned for its deletion.
func (s script) certifyFailedUploadInHandover() *blobHistory {
	b := s.failUpload()
	s.requireAbandoned(b)
	s.refuseMessages(func(m message) bool { return m.isRelease() || m.method == wire.MethodLookup && m.isTo("G") })
	s.moveSlots("ABC", "EFG")
	s.advanceTime(time.Minute)
	require.Equal(s.t, http.StatusCreated, s.writer.putBlob(b, 0))
	return b
}

func TestLostBlobWhoseRecordWasCertifiedUnchangedIsReported(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) {
		b := s.certifyFailedUploadInHandover()
		s.advanceTime(time.Minute)
		s.requireLossReported(b)
	})
}

// The gateway chooses the generation while ABC are the owners, and sends the pairs to EFG.
func TestLostBlobWhoseTransferSpannedAMoveIsReported(t *testing.T) {
	runScriptWithStripeSize(t, 256<<10, func(_ *testing.T, s script) {
		s.storeBlob(time.Second)
		s.refuseMessages(func(m message) bool { return m.isRelease() || m.isWrite() && m.isTo("ABC") })
		b, status := s.newBlob(1<<20+1), make(chan int, 1)
		go func() { status <- s.writer.putBlob(b, 0) }()
		s.advanceTime(time.Second)
		s.moveSlots("ABC", "EFG")
		require.Equal(s.t, http.StatusCreated, <-status)
		s.advanceTime(time.Minute)
		s.requireLossReported(b)
	})
}

// ABC still have their synced indexes, but learn the record only once they own the slots again.
func TestLostBlobThatReturningOwnersLearnLateIsReported(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) {
		s.storeBlob(time.Second)
		s.refuseMessages(func(m message) bool {
			return m.isRelease() ||
				m.method == wire.MethodGetDigests && m.isFrom("ABC") && s.getLatestCommittee().GetSlotCount("A") == 0
		})
		s.moveSlots("ABC", "EFG")
		b := s.storeBlob(0)
		s.advanceTime(time.Minute)
		s.requireLossReported(b)
	})
}

// A keeps some of its 16 slots, and learns the record one epoch after the upload.
func TestLostBlobThatAPartialSourceLearnsLateIsReported(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.params.ShardCount, config.nodeCount, config.standbyCount = 16, 1, 6
	runWorld(t, config, func(w *world) {
		s := newScript(w)
		s.storeBlob(time.Second)
		isRefused := func(m message) bool {
			return m.isRelease() || m.isWrite() && m.isTo("A") || m.isTransfer() && m.isTo("EFG")
		}
		s.refuseMessages(func(m message) bool { return isRefused(m) || m.method == wire.MethodGetDigests && m.isFrom("A") })
		s.applyChange(control.Change{Activate: getNodeIDs("EFG"), IsForced: true})
		require.Equal(s.t, 4, s.getLatestCommittee().GetSlotCount("A"))
		b := s.storeBlob(0)
		s.advanceEpoch()
		s.advanceTime(time.Second)
		s.refuseMessages(isRefused)
		s.advanceTime(time.Minute)
		s.requireLossReported(b)
	})
}

// The sources ABC give no evidence on the failed upload, and f of the shards that could then lose their disk or move.
func TestUploadThatFailsDuringAHandoverIsNotReportedAsLost(t *testing.T) {
	for name, injectFault := range map[string]func(script){
		"wiped owner": func(s script) { s.wipeNode('E') },
		"second move": func(s script) {
			s.applyChange(control.Change{Drain: getNodeIDs("EFG"), Activate: getNodeIDs("ABC"), IsForced: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(_ *testing.T, s script) {
				s.storeBlob(time.Second)
				s.moveSlots("ABC", "EFG")
				failed := s.failUpload()
				require.False(s.t, s.holdsPair('F', failed))
				s.getNode('D').start()
				injectFault(s)
				s.requireAbandoned(failed)
			})
		})
	}
}
