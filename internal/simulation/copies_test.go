package simulation

import (
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

func runCopyScript(t *testing.T, test func(*testing.T, script)) {
	config := newScriptConfig(blob.MinStripeSize)
	config.usesCopies = true
	runWorld(t, config, func(w *world) { test(t, newScript(w)) })
}

func (s script) getCopyHolder(b *blobHistory) string {
	return string(s.getLatestCommittee().GetSlot(0, wire.GetCopyShard(s.params, b.id)).Owner)
}

// requireCopyRead reads b until a read needs no sliver.
func (s script) requireCopyRead(owner string, b *blobHistory) {
	var sliverRequestCount atomic.Int32
	s.refuseMessages(func(m message) bool {
		if m.method == wire.MethodRead {
			sliverRequestCount.Add(1)
		}
		return false
	})
	defer s.clearFilter()
	for range 20 {
		sliverRequestCount.Store(0)
		require.Equal(s.t, http.StatusOK, s.reader.readBlobAs(owner, b))
		if sliverRequestCount.Load() == 0 {
			return
		}
		s.advanceTime(time.Second)
	}
	s.t.Fatal("no read was served from the copy")
}

func (s script) listCopyFiles(holder string) (paths []string) {
	return listAllFiles(s.getNode(rune(holder[0])).disk.memory, "/store/copies")
}

// The holder learns of nothing, so it keeps offering the copy with its lease, as a liar could.
func TestStaleHolderCannotServeAnEndedReference(t *testing.T) {
	for name, operations := range map[string][]history.Operation{
		"deleted":      {newOperation(history.Delete, alice)},
		"all deleted":  {newOperation(history.DeleteAll, admin)},
		"made private": {newOperation(history.Delete, alice), {Kind: history.Put, Owner: alice, IsPrivate: true}},
	} {
		t.Run(name, func(t *testing.T) {
			runCopyScript(t, func(t *testing.T, s script) {
				b := s.newBlob(3000)
				s.requireSuccess(b, newOperation(history.Put, alice))
				s.requireCopyRead("", b)
				holder := s.getCopyHolder(b)
				s.refuseMessages(func(m message) bool {
					return m.isTo(holder) && m.method != wire.MethodReadCopy && m.method != wire.MethodListRevocations || m.isFrom(holder)
				})
				for _, operation := range operations {
					s.requireSuccess(b, operation)
				}
				require.Equal(t, http.StatusOK, s.reader.readBlob(b), "the holder still serves the copy")
				require.Equal(t, http.StatusNotFound, s.writer.readBlob(b))
				require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 55*time.Second))
				require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, time.Minute))
			})
		})
	}
}

// Bug 6340.
func TestFilledResultKeepsItsLeaseUntilADeletion(t *testing.T) {
	config := newScriptConfig(blob.MinStripeSize)
	config.usesCopies, config.usesFills, config.cacheBytes = true, true, 1<<20
	runWorld(t, config, func(w *world) {
		s := newScript(w)
		peers := fetch.NewPeers(fetch.PeerConfig{GetView: s.reader.process.Load().agent.GetView}, time.Now)
		first, b := s.newBlob(3000), s.newBlob(3000)
		s.requireSuccess(first, newOperation(history.Put, alice))
		s.requireSuccess(b, newOperation(history.Put, alice))
		for peers.FindOwner(b.id, 0) != s.writer.peer.ID {
			b = s.newBlob(3000)
			s.requireSuccess(b, newOperation(history.Put, alice))
		}
		s.advanceTime(fetch.MaxResultAge)
		for _, g := range s.gateways { // Each takes its sample of the slivers, and obtains the revocations.
			require.Equal(t, http.StatusOK, g.readBlob(first))
			g.process.Load().revocations.MarkNeeded()
		}
		s.advanceTime(5 * time.Second)
		require.Equal(t, http.StatusOK, s.writer.readBlob(b))
		var requestCount atomic.Int32
		s.refuseMessages(func(m message) bool {
			if m.from == s.reader.peer.ID && (m.method == wire.MethodRead || m.getLookup().ID == b.id) {
				requestCount.Add(1)
			}
			return m.from == s.reader.peer.ID && m.method == wire.MethodReadCopy
		})
		require.Equal(t, http.StatusOK, s.readRepeatedly(b, 40*time.Second))
		require.Positive(t, s.fillCount.Load())
		require.Zero(t, requestCount.Load())
		s.requireSuccess(b, newOperation(history.Delete, alice))
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 55*time.Second))
	})
}

func TestPausedHolderDelaysAReadOnlyByTheHedge(t *testing.T) {
	runCopyScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newOperation(history.Put, alice))
		s.requireCopyRead("", b)
		holder := s.getNode(rune(s.getCopyHolder(b)[0]))
		holder.pause()
		defer holder.resume()
		for range 5 {
			startTime := time.Now()
			require.Equal(t, http.StatusOK, s.reader.readBlob(b))
			require.Less(t, time.Since(startTime), 200*time.Millisecond)
		}
	})
}

func TestPrivateCopyServesOnlyItsOwner(t *testing.T) {
	runCopyScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, history.Operation{Kind: history.Put, Owner: alice, IsPrivate: true})
		s.requireCopyRead(alice, b)
		require.Equal(t, http.StatusNotFound, s.reader.readBlobAs(bob, b))
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
	})
}

func TestCopyIsRebuiltAfterDamageAMoveAndTheEndOfItsLease(t *testing.T) {
	runCopyScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.requireCopyRead("", b)
		holder, random := s.getCopyHolder(b), rand.New(rand.NewPCG(1, 1))
		for range 10 {
			require.NotEmpty(t, s.getNode(rune(holder[0])).disk.damageFile(t, random, "copies"))
			s.requireCopyRead("", b)
		}
		s.moveSlots(holder, "E")
		s.requireConverged(time.Minute)
		s.requireCopyRead("", b)
		s.passLeaseWindow()
		s.advanceTime(15 * time.Second)
		s.requireCopyRead("", b)
		s.finishScript(b)
	})
}

func TestCopiesOfDeletedExpiredAndMovedBlobsLeaveTheDisk(t *testing.T) {
	for name, end := range map[string]func(s script, b *blobHistory){
		"deleted": func(s script, b *blobHistory) { s.writer.deleteBlob(b); s.advanceTime(time.Second) },
		"expired": func(s script, _ *blobHistory) { s.advanceTime(31 * time.Minute) },
		"moved":   func(s script, b *blobHistory) { s.moveSlots(s.getCopyHolder(b), "E"); s.advanceTime(11 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			runCopyScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(20 * time.Minute)
				holder := s.getCopyHolder(b)
				s.advanceTime(time.Second)
				require.Len(t, s.listCopyFiles(holder), 1)
				end(s, b)
				require.Empty(t, s.listCopyFiles(holder))
			})
		})
	}
}

// The gateway polls only some shards for revocations, so each node takes its turn as the liar.
func TestLyingHolderCannotServeAnEndedOrPrivateReference(t *testing.T) {
	for _, deletion := range []history.Operation{newOperation(history.Delete, alice), newOperation(history.DeleteAll, admin)} {
		t.Run(string(deletion.Kind), func(t *testing.T) {
			runCopyScript(t, func(t *testing.T, s script) {
				for _, liar := range "ABCD" {
					deleted, private := s.newBlobHeldBy(liar), s.newBlobHeldBy(liar)
					s.requireSuccess(deleted, newOperation(history.Put, alice))
					s.requireSuccess(private, newPrivateOperation(history.Put, alice))
					s.requireCopyRead("", deleted)
					s.requireCopyRead(alice, private)
					s.getNode(liar).lies.Store(lieReplay)
					s.requireSuccess(deleted, deletion, newPrivateOperation(history.Put, bob))
					require.Equal(t, http.StatusNotFound, s.readRepeatedly(private, 5*time.Second))
					require.Equal(t, http.StatusNotFound, s.readRepeatedly(deleted, 2*staleReadLimit))
					s.finishScript()
				}
			})
		})
	}
}

func (s script) newBlobHeldBy(holder rune) *blobHistory {
	for {
		if b := s.newBlob(3000); s.getCopyHolder(b) == string(holder) {
			return b
		}
	}
}

// Only D has the record of the failed extension, and shows it only to the lookup that renews its lease.
func TestLeaseOfAFailedExtensionEndsWithTheReference(t *testing.T) {
	runCopyScript(t, func(t *testing.T, s script) {
		b, expiring := s.newBlobHeldBy('D'), newOperation(history.Put, alice)
		expiring.TTL = 25 * time.Second
		s.requireSuccess(b, expiring)
		s.roundFilter.Store(new(func(m message) bool { return m.isTo("D") && m.method == wire.MethodListRecords }))
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit && !m.isTo("D") })
		require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(history.Extend, alice)))
		s.refuseMessages(func(m message) bool { // A resolution would spread the record.
			return m.method == wire.MethodLookup && m.isTo("A") || m.method == wire.MethodCommit
		})
		s.readRepeatedly(b, 20*time.Second)
		s.getNode('D').lies.Store(lieReplay)
		isFromWriterToD := func(m message) bool { return m.isTo("D") && m.from == s.writer.peer.ID }
		s.refuseMessages(func(m message) bool { // The reader's resolution is still retrying.
			return isFromWriterToD(m) || m.method == wire.MethodCommit && m.from == s.reader.peer.ID
		})
		s.requireSuccess(b, newPrivateOperation(history.Put, alice))
		s.refuseMessages(isFromWriterToD)
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 2*staleReadLimit))
	})
}

// A reservation above the public record would forbid a new lease for good.
func TestRefusedPrivateUploadBlocksNoLease(t *testing.T) {
	t.Parallel()
	runCopyScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.advanceTime(time.Second)
		require.Equal(t, http.StatusConflict, s.writer.sendOperation(b, newPrivateOperation(history.Put, admin)))
		s.moveSlots(s.getCopyHolder(b), "E")
		s.requireConverged(time.Minute)
		s.requireCopyRead("", b)
	})
}
