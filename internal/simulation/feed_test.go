package simulation

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// runFeedScript runs test with an edge behind the reader g1, which copies its tables from the writer g0.
func runFeedScript(t *testing.T, test func(*testing.T, script, *edgeHost)) {
	runScript(t, func(t *testing.T, s script) { test(t, s, s.addEdge(1)) })
}

func (s script) storeReference(operation history.Operation) *blobHistory {
	b := s.newBlob(3000)
	s.requireSuccess(b, operation)
	s.advanceTime(time.Second)
	return b
}

func (s script) storePublicBlob() *blobHistory {
	return s.storeReference(newOperation(history.Put, alice))
}

func (m message) isFeedCall() bool { return m.method == wire.MethodListRevocations }

func TestFeedLetsAHitCrossTheLinkNeverAndAMissOnce(t *testing.T) {
	t.Parallel()
	for _, usesCopies := range []bool{false, true} {
		config := newScriptConfig(blob.MinStripeSize)
		config.usesCopies = usesCopies
		runWorld(t, config, func(w *world) {
			s, e := newScript(w), w.addEdge(0, 1)
			public, private := s.storePublicBlob(), s.storeReference(newPrivateOperation(history.Put, alice))
			s.advanceTime(10 * time.Second)
			e.requireLease("", public)
			e.requireLease(alice, private)
			s.requireSuccess(s.storePublicBlob(), newOperation(history.Delete, alice))
			s.moveSlots("AB", "EF")
			s.requireConverged(time.Minute)
			for _, g := range s.gateways {
				g.stop()
				g.start()
				s.advanceTime(time.Minute)
			}
			s.stopController()
			s.advanceTime(5 * time.Minute)
			e.requireRead("", public, http.StatusOK, 0)
			e.requireRead(alice, private, http.StatusOK, 0)
			e.requireRead(bob, private, http.StatusNotFound, 1)
			e.requireRead("", private, http.StatusNotFound, 1)
		})
	}
}

func TestFeedEndsALeaseAtTheEdge(t *testing.T) {
	for name, operations := range map[string][]history.Operation{
		"deleted":      {newOperation(history.Delete, alice)},
		"all deleted":  {newOperation(history.DeleteAll, admin)},
		"made private": {newOperation(history.Delete, alice), newPrivateOperation(history.Put, alice)},
	} {
		t.Run(name, func(t *testing.T) {
			runFeedScript(t, func(t *testing.T, s script, e *edgeHost) {
				s.stopController()
				for _, liar := range "ABCD" { // Only some shards are polled.
					b := s.storePublicBlob()
					e.requireLease("", b)
					s.getNode(liar).lies.Store(lieReplay)
					s.requireSuccess(b, operations...)
					e.requireEnd("", b, http.StatusNotFound)
					require.Equal(t, lieReplay, s.getNode(liar).lies.Swap(0))
					s.startController()
					s.finishScript()
					s.stopController()
				}
			})
		})
	}
}

// Another owner keeps the content.
func TestFeedEndsAPrivateLeaseAtTheEdge(t *testing.T) {
	runFeedScript(t, func(_ *testing.T, s script, e *edgeHost) {
		b := s.storeReference(newPrivateOperation(history.Put, alice))
		s.requireSuccess(b, newPrivateOperation(history.Put, bob))
		e.requireLease(alice, b)
		s.requireSuccess(b, newOperation(history.Delete, alice))
		e.requireEnd(alice, b, http.StatusNotFound)
		e.requireRead(bob, b, http.StatusOK, 1)
	})
}

func TestFeedExtendsNoExpiry(t *testing.T) {
	runFeedScript(t, func(_ *testing.T, s script, e *edgeHost) {
		expiring := newOperation(history.Put, alice)
		expiring.TTL = 2 * time.Minute
		b, storeTime := s.storeReference(expiring), time.Now()
		e.requireLease("", b)
		s.advanceTime(time.Until(storeTime.Add(expiring.TTL)))
		e.requireRead("", b, http.StatusNotFound, 1)
	})
}

// Each fault begins just before the deletion, and lasts.
func TestFeedFaultsServeNoDeletedBlob(t *testing.T) {
	cutOffGateway := func(s script, g *gatewayHost) {
		for _, n := range s.nodes {
			s.network.Partition(g.peer.ID, n.peer.ID)
		}
	}
	for name, test := range map[string]struct {
		beforeDeletion, afterDeletion func(script, *edgeHost)
		// isFeedCurrent means that another blob stays a hit.
		isFeedCurrent  bool
		expectedStatus int
	}{
		"no node sends its list": {beforeDeletion: func(s script, _ *edgeHost) {
			s.refuseMessages(func(m message) bool { return m.isFeedCall() && m.isTo("ABCD") })
		}, expectedStatus: http.StatusNotFound},
		"the gateway refuses the edge": {beforeDeletion: func(s script, _ *edgeHost) {
			s.refuseMessages(func(m message) bool { return m.isFeedCall() && m.isFrom("e0") })
		}, expectedStatus: http.StatusNotFound},
		"the collector is of an earlier release": {beforeDeletion: func(s script, _ *edgeHost) {
			s.refuseMessages(func(m message) bool { return m.isFeedCall() && m.isTo("g0") })
		}, isFeedCurrent: true, expectedStatus: http.StatusNotFound},
		"the collector is cut off": {afterDeletion: func(s script, _ *edgeHost) {
			cutOffGateway(s, s.writer)
		}, isFeedCurrent: true, expectedStatus: http.StatusNotFound},
		"the collector is paused": {afterDeletion: func(s script, _ *edgeHost) {
			s.writer.pause()
		}, isFeedCurrent: true, expectedStatus: http.StatusNotFound},
		"both gateways are cut off": {afterDeletion: func(s script, _ *edgeHost) {
			cutOffGateway(s, s.writer)
			cutOffGateway(s, s.reader)
		}, expectedStatus: http.StatusServiceUnavailable},
		"the edge restarts behind cut-off gateways": {afterDeletion: func(s script, e *edgeHost) {
			cutOffGateway(s, s.writer)
			cutOffGateway(s, s.reader)
			e.stop()
			e.start()
		}, expectedStatus: http.StatusServiceUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			runFeedScript(t, func(_ *testing.T, s script, e *edgeHost) {
				deleted, kept := s.storePublicBlob(), s.storePublicBlob()
				e.requireLease("", deleted)
				e.requireLease("", kept)
				if test.beforeDeletion != nil {
					test.beforeDeletion(s, e)
				}
				if s.requireSuccess(deleted, newOperation(history.Delete, alice)); test.afterDeletion != nil {
					test.afterDeletion(s, e)
				}
				e.requireEnd("", deleted, test.expectedStatus)
				if test.isFeedCurrent {
					e.requireRead("", kept, http.StatusOK, 0)
				} else if test.expectedStatus == http.StatusNotFound {
					e.requireRead("", kept, http.StatusOK, 1)
				}
			})
		})
	}
}

// The restarted collector lists the deletion at an index that is before the other gateway's cursor.
func TestFeedStartsAgainAfterTheRestartOfAGateway(t *testing.T) {
	runFeedScript(t, func(_ *testing.T, s script, e *edgeHost) {
		for range 3 {
			s.requireSuccess(s.storePublicBlob(), newOperation(history.Delete, alice))
		}
		s.advanceTime(15 * time.Second)
		s.passLeaseWindow()
		s.advanceTime(15 * time.Second)
		b := s.storePublicBlob()
		e.requireLease("", b)
		s.refuseMessages(func(m message) bool { return m.isFeedCall() && m.from == s.reader.peer.ID })
		s.requireSuccess(b, newOperation(history.Delete, alice))
		s.writer.stop()
		s.writer.start()
		s.advanceTime(5 * time.Second)
		s.writer.process.Load().revocations.MarkNeeded()
		s.advanceTime(time.Second)
		s.refuseMessages(func(m message) bool { return m.isFeedCall() && m.from == s.reader.peer.ID && m.isTo("ABCD") })
		e.requireEnd("", b, http.StatusNotFound)
	})
}

// The deletion leaves the lists while the edge gets no tables.
func TestFeedEndsTheLeasesThatItNoLongerCovers(t *testing.T) {
	runFeedScript(t, func(_ *testing.T, s script, e *edgeHost) {
		b := s.storePublicBlob()
		e.requireLease("", b)
		s.refuseMessages(func(m message) bool { return m.isFeedCall() && m.isFrom("e0") })
		s.requireSuccess(b, newOperation(history.Delete, alice))
		s.passLeaseWindow()
		s.advanceTime(15 * time.Second)
		s.clearFilter()
		e.requireEnd("", b, http.StatusNotFound)
	})
}

func sendInflatedList(call *rpc.Call, epoch uint64) error {
	var page lease.Page
	for key := range uint64(lease.MaxRevocationCount + 1) {
		page.Revocations = append(page.Revocations, lease.Revocation{BlobKey: key, Epoch: epoch})
	}
	return call.Send(codec.Marshal(wire.RevocationsReply{Pages: map[int]lease.Page{0: page}}))
}

// The collector has dropped the epoch of the deletion, so no table lists that.
func TestFeedEndsTheLeasesOfAnOverflowedTable(t *testing.T) {
	runFeedScript(t, func(_ *testing.T, s script, e *edgeHost) {
		b := s.storePublicBlob()
		e.requireLease("", b)
		s.getNode('A').lies.Store(lieInflatedList)
		s.refuseMessages(func(m message) bool { return m.isFeedCall() && m.isTo("CD") })
		s.advanceTime(15 * time.Second)
		s.getNode('A').lies.Store(0)
		s.clearFilter()
		s.advanceTime(15 * time.Second)
		s.requireSuccess(b, newOperation(history.Delete, alice))
		e.requireEnd("", b, http.StatusNotFound)
	})
}

// A deletion keeps the epoch of its reservation, which is before that of the read in between.
func TestFeedGrantsNoLeaseOnceADeletionHasBegun(t *testing.T) {
	runFeedScript(t, func(t *testing.T, s script, e *edgeHost) {
		b := s.storePublicBlob()
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit })
		require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(history.Delete, alice)))
		s.advanceEpoch()
		s.advanceTime(5 * time.Second)
		e.requireRead("", b, http.StatusOK, 1)
		s.advanceTime(30 * time.Second)
		e.requireRead("", b, http.StatusOK, 1)
		s.clearFilter()
		s.requireSuccess(b, newOperation(history.Delete, alice))
		e.requireEnd("", b, http.StatusNotFound)
	})
}

func TestFeedEndsTheLeasesOfARevokedGateway(t *testing.T) {
	runScript(t, func(_ *testing.T, s script) {
		e, b := s.addEdge(0), s.storePublicBlob()
		e.requireLease("", b)
		s.applyChange(control.Change{Revoke: []identity.Peer{s.reader.peer}})
		s.advanceTime(10 * time.Second)
		e.requireLease("", b)
	})
}

func TestFeedIsCollectedByOneGateway(t *testing.T) {
	runFeedScript(t, func(t *testing.T, s script, _ *edgeHost) {
		s.advanceTime(20 * time.Second)
		var mutex sync.Mutex
		callCounts := map[string]int{}
		s.refuseMessages(func(m message) bool {
			mutex.Lock()
			defer mutex.Unlock()
			if m.isFeedCall() && m.isTo("ABCD") {
				callCounts[m.from+" to nodes"]++
			} else if m.isFeedCall() {
				callCounts[m.from+" to "+m.to]++
			}
			return false
		})
		s.advanceTime(time.Minute)
		mutex.Lock()
		defer mutex.Unlock()
		require.InDeltaMapValues(t, map[string]int{"g0 to nodes": 30, "g1 to g0": 30, "e0 to g1": 30}, callCounts, 6)
	})
}

// The history checker judges every answer of the edge.
func TestFeedUnderRandomFaults(t *testing.T) {
	for seed := range uint64(feedSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := newScriptConfig(blob.MinStripeSize)
			config.seed, config.usesCopies, config.cacheBytes = seed, seed%2 == 0, int64(seed/2%2)<<24
			runWorld(t, config, func(w *world) {
				s, e := newScript(w), w.addEdge(0, 1)
				var blobs []*blobHistory
				hitCount := 0
				s.getNode('A' + s.random.Int32N(4)).lies.Store(lieReplay)
				for range 12 {
					s.healNetwork()
					s.clearFilter()
					s.advanceTime(5 * time.Second)
					blobs = append(blobs, s.storePublicBlob(), s.storePublicBlob())
					for _, b := range blobs {
						e.readBlob(b)
					}
					s.injectFeedFault(e)
					b := blobs[s.random.IntN(len(blobs))]
					if s.writer.sendOperation(b, newOperation(history.Delete, alice)); s.random.IntN(2) == 0 {
						s.writer.sendOperation(b, newPrivateOperation(history.Put, alice))
					}
					s.injectFeedFault(e)
					s.advanceTime(staleReadLimit)
					for _, b := range blobs {
						if startCount := s.edgeReadCount.Load(); e.readBlob(b) == http.StatusOK && s.edgeReadCount.Load() == startCount {
							hitCount++
						}
					}
				}
				require.NotZero(t, hitCount)
			})
		})
	}
}

const feedSeedCount = 4

func (s script) injectFeedFault(e *edgeHost) {
	g, choice := s.gateways[s.random.IntN(len(s.gateways))], s.random.IntN(7)
	s.logf("feed fault %d, with %s", choice, g.peer.ID)
	switch choice {
	case 0:
		g.stop()
		g.start()
	case 1:
		s.network.Partition("g0", "g1")
	case 2:
		s.network.Partition(e.peer.ID, g.peer.ID)
	case 3:
		for _, n := range s.nodes {
			s.network.Partition(s.reader.peer.ID, n.peer.ID)
		}
	case 4:
		s.refuseMessages(func(m message) bool { return m.isFeedCall() && rand.IntN(2) == 0 })
	case 5:
		s.refuseMessages(func(m message) bool { return m.isFeedCall() && m.from == g.peer.ID })
	case 6:
		s.advanceEpoch()
	}
}

// The liar owns one shard at a time, and each handover completes, so at most f shards have failed.
func TestFeedCountsNoLiarTwiceAcrossEpochs(t *testing.T) {
	runFeedScript(t, func(_ *testing.T, s script, e *edgeHost) {
		b := s.storePublicBlob()
		e.requireLease("", b)
		s.getNode('A').lies.Store(lieReplay)
		s.refuseMessages(func(m message) bool { return m.isFeedCall() && m.isTo("BCDEFG") })
		s.requireSuccess(b, newOperation(history.Delete, alice))
		s.advanceTime(staleReadLimit)
		s.moveSlots("A", "E")
		for range 2 { // A is the voter and a source until the next epoch.
			s.requireConverged(10 * time.Second)
			s.advanceEpoch()
		}
		s.requireConverged(10 * time.Second)
		s.moveSlots("B", "A")
		s.advanceTime(10 * time.Second)
		require.Equal(s.t, lieReplay, s.getNode('A').lies.Load(), "the schedule exceeds f failed shards")
		e.requireRead("", b, http.StatusNotFound, 1)
	})
}

// The stripes arrive at the gateway just in time, and no node answers the lookup for the lease.
func TestFeedFailsNoReadByAwaitingALease(t *testing.T) {
	runFeedScript(t, func(t *testing.T, s script, e *edgeHost) {
		b := s.storePublicBlob()
		s.advanceTime(10 * time.Second)
		releaseTime := time.Now().Add(fetch.FirstByteTimeout - edgeRoundTrip/2)
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			if m.method == wire.MethodRead {
				time.Sleep(time.Until(releaseTime))
			}
			return m.method != wire.MethodLookup
		})
		require.Equal(t, http.StatusOK, e.readBlob(b))
	})
}

func TestFeedEndsTheLeaseOfAFormat1Reference(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.startsInFormat1 = true
	runWorld(t, config, func(w *world) {
		s := newScript(w)
		b := s.storePublicBlob()
		s.isActivationHeld.Store(false)
		s.advanceTime(time.Minute)
		e := s.addEdge(1)
		e.requireLease("", b)
		s.requireSuccess(b, newOperation(history.Delete, admin))
		e.requireEnd("", b, http.StatusNotFound)
	})
}
