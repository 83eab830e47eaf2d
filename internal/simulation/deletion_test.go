package simulation

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// failOnlyOnD runs a request whose commit reaches only D, and then stops D before the record spreads.
func (s script) failOnlyOnD(sendRequest func() int) {
	s.refuseMessages(func(m message) bool {
		return m.method == wire.MethodCommit && !m.isTo("D") || m.isTo("D") && m.isFrom("ABCEFG")
	})
	require.Equal(s.t, http.StatusServiceUnavailable, sendRequest())
	s.getNode('D').stop()
	s.clearFilter()
}

func TestFailedDeletionDoesNotRemoveALaterCertificate(t *testing.T) {
	for name, certify := range map[string]func(script, *blobHistory) int{
		"upload":    func(s script, b *blobHistory) int { return s.reader.putBlob(b, time.Second) },
		"extension": func(s script, b *blobHistory) int { return s.reader.extendBlob(b, time.Second) },
		"certificate": func(s script, b *blobHistory) int {
			return s.reader.sendOperation(b, history.Operation{Kind: history.Certify, Owner: admin})
		},
		"upload after a handover": func(s script, b *blobHistory) int {
			for _, move := range []string{"AE", "BF", "CG"} {
				s.moveSlots(move[:1], move[1:])
				s.waitForState(rune(move[0]), control.NodeStandby)
			}
			return s.reader.putBlob(b, time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(0)
				s.requireConverged(time.Minute)
				s.failOnlyOnD(func() int { return s.writer.deleteBlob(b) })
				require.Less(t, certify(s, b), http.StatusMultipleChoices)
				s.getNode('D').start()
				require.Equal(t, http.StatusOK, s.readRepeatedly(b, 2*staleReadLimit), "the short ttl must not shorten its life")
				s.finishScript(b)
			})
		})
	}
}

// Without a reservation, the second deletion would repeat the tombstone of generation 1.
func TestFailedUploadDoesNotUndoALaterDeletion(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		s.failOnlyOnD(func() int { return s.writer.putBlob(b, 0) })
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		s.getNode('D').start()
		s.finishScript()
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 2*staleReadLimit))
	})
}

// A deletion reserves generation 1 only on D. An extension is certified without D. The upload that
// then meets the reservation must carry the extension into generation 2.
func TestNewGenerationKeepsTheCertifiedExpiry(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Minute)
		s.refuseMessages(func(m message) bool {
			request, _ := decodeIf[wire.LookupRequest](m.method == wire.MethodLookup, m.header)
			return request.Reservation != nil && !m.isTo("D") || m.isTo("D") && m.isFrom("ABC")
		})
		require.Equal(t, http.StatusServiceUnavailable, s.writer.deleteBlob(b))
		s.getNode('D').stop()
		s.clearFilter()
		require.Equal(t, http.StatusOK, s.writer.extendBlob(b, time.Hour))
		s.getNode('D').start()
		s.advanceTime(20 * time.Second)
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, time.Second))
		extension, upload := b.certificates[1].Record, b.certificates[2].Record
		require.Equal(t, []blob.Rank{0, 3}, []blob.Rank{extension.GetRank(), upload.GetRank()})
		require.Equal(t, extension.ExpiresAt, upload.ExpiresAt)
		s.finishScript(b)
	})
}

// Whichever request wins, the history checker accepts the answers and every node ends with one result.
func TestConcurrentDeletionsUploadsAndExtensionsAllFinish(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.delayRandomMessages(50, 50*time.Millisecond)
		for range 30 {
			var deleteStatus, putStatus, extendStatus int
			s.tasks.Go(func() { deleteStatus = s.writer.deleteBlob(b) })
			s.tasks.Go(func() { putStatus = s.reader.putBlob(b, time.Hour) })
			s.tasks.Go(func() { extendStatus = s.writer.extendBlob(b, 2*time.Hour) })
			s.tasks.Wait()
			require.Equal(t, []int{http.StatusNoContent, http.StatusCreated}, []int{deleteStatus, putStatus})
			require.Contains(t, []int{http.StatusOK, http.StatusNotFound}, extendStatus)
			require.Equal(t, s.reader.readBlob(b), s.writer.readBlob(b))
		}
		require.Equal(t, http.StatusCreated, s.writer.putBlob(b, 0))
		s.finishScript(b)
	})
}

func TestOnlyExpiredRecordsOfGenerationZeroAreCollected(t *testing.T) {
	t.Run("without eras", func(t *testing.T) { checkExpiredRecords(t, false) })
	t.Run("not before they are old", func(t *testing.T) { checkExpiredRecords(t, true) })
}

func checkExpiredRecords(t *testing.T, hasEras bool) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.startsInFormat1 = !hasEras
	config.isExpiryUnused = true // The clocks jump only after the expiries, so that is no failure.
	runWorld(t, config, func(w *world) {
		t, s := w.t, newScript(w)
		expired, storedAgain, saved := s.storeBlob(time.Minute), s.storeBlob(0), s.storeBlob(0)
		s.requireConverged(time.Minute)
		image := s.getNode('A').disk.cloneSynced()
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(storedAgain))
		require.Equal(t, http.StatusCreated, s.writer.putBlob(storedAgain, time.Minute))
		s.advanceTime(2 * time.Minute)
		// The checkers require every certified record, and use the real time.
		s.mutex.Lock()
		expired.certificates, expired.writes = nil, nil
		s.mutex.Unlock()
		hasRecord := func(name committee.NodeID, b *blobHistory) bool {
			return len(s.auditDisks()[name].entries[b.id].records) > 0
		}

		const offset = int64(8 * 24 * time.Hour)
		s.controllerClock.offset.Store(offset)
		s.advanceEpoch()
		s.advanceTime(2 * pendingTimeout)
		require.True(t, hasRecord("B", expired), "I4: the node's own clock has not passed the grace period")
		for _, n := range s.nodes {
			n.clock.offset.Store(offset)
		}
		s.advanceTime(2 * pendingTimeout)
		s.restartWithDisk('A', image)
		s.advanceTime(3 * pendingTimeout)
		for _, name := range getNodeIDs("ABCD") {
			require.Equal(t, hasEras, hasRecord(name, expired), "node %s", name)
			require.True(t, hasRecord(name, storedAgain), "node %s", name)
		}
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(expired))
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(storedAgain), "the old disk has generation 0, without expiry")
		require.Equal(t, http.StatusCreated, s.writer.putBlob(expired, time.Minute), "the gateway's clock is 8 days behind")
		require.Greater(t, expired.certificates[0].Record.ExpiresAt, s.controllerClock.getTime().UnixMilli())
		require.Equal(t, http.StatusCreated, s.writer.putBlob(expired, 0))
		s.finishScript(saved, expired)
	})
}

// The nodes' clocks decide on expiry, so a certificate by a slow gateway clock would expire early or at once.
func TestGatewayClockThatIsBehindDoesNotShortenATTL(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.writer.clock.offset.Store(int64(-72 * time.Hour))
		s.getNode('A').clock.offset.Store(int64(72 * time.Hour))
		b := s.storeBlob(time.Hour)
		require.WithinDuration(t, time.Now().Add(time.Hour), time.UnixMilli(b.certificates[0].Record.ExpiresAt), time.Second)
		s.finishScript(b)
	})
}

func TestGatewayClockThatIsBehindServesNoExpiredBlob(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.cacheBytes = 1 << 20
	runWorld(t, config, func(w *world) {
		t, s := w.t, newScript(w)
		s.writer.clock.offset.Store(int64(-72 * time.Hour))
		s.getNode('A').clock.offset.Store(int64(72 * time.Hour))
		s.advanceTime(10 * time.Second)
		cached, uncached := s.storeBlob(10*time.Second), s.storeBlob(10*time.Second)
		require.Equal(t, http.StatusOK, s.writer.readBlob(cached))
		s.advanceTime(11 * time.Second)
		require.Equal(t, http.StatusNotFound, s.writer.readBlob(cached))
		require.Equal(t, http.StatusNotFound, s.writer.readBlob(uncached))
	})
}

func TestRestartedGatewayWithASlowClockServesOnlyLiveBlobs(t *testing.T) {
	for stopped, expiredStatus := range map[string]int{"": http.StatusNotFound, "A": http.StatusNotFound, "AB": http.StatusServiceUnavailable} {
		t.Run("stopped="+stopped, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				expired, live := s.storeBlob(10*time.Second), s.storeBlob(time.Hour)
				s.advanceTime(11 * time.Second)
				s.reader.stop()
				s.reader.clock.offset.Store(int64(-72 * time.Hour))
				for _, name := range "ABCD" {
					s.getNode(name).stop()
				}
				s.reader.start()
				s.advanceTime(1500 * time.Millisecond) // The first attempt to sample fails.
				for _, name := range "ABCD"[len(stopped):] {
					s.getNode(name).start()
				}
				for range 20 {
					require.NotEqual(t, http.StatusOK, s.reader.readBlob(expired))
					s.advanceTime(100 * time.Millisecond)
				}
				require.Equal(t, expiredStatus, s.reader.readBlob(expired))
				require.Equal(t, http.StatusOK, s.reader.readBlob(live))
			})
		})
	}
}

// Each gateway's cache could renew its record from the other's.
func TestFillsDoNotKeepADeletedBlobReadable(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.cacheBytes, config.usesFills = 1<<20, true
	runWorld(t, config, func(w *world) {
		t, s := w.t, newScript(w)
		s.advanceTime(10 * time.Second)
		blobs := []*blobHistory{s.storeBlob(0), s.storeBlob(0), s.storeBlob(0), s.storeBlob(0)}
		readAll := func() (statuses []int) {
			for _, b := range blobs {
				statuses = append(statuses, s.reader.readBlob(b), s.writer.readBlob(b))
			}
			return slices.Compact(statuses)
		}
		require.Equal(t, []int{http.StatusOK}, readAll())
		require.Positive(t, s.fillCount.Load())
		for _, b := range blobs {
			require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		}
		for range staleReadLimit / time.Second {
			readAll()
			s.advanceTime(time.Second)
		}
		require.Equal(t, []int{http.StatusNotFound}, readAll())
	})
}

// The new expiry reaches A and B, and a deletion overtakes it on C and D.
func TestAddReferenceThatADeletionOvertakesGets503AfterItsEffect(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, status := s.storeBlob(2*time.Second), 0
		s.refuseMessages(func(m message) bool {
			return m.from == s.writer.peer.ID && m.method == wire.MethodCommit && m.isTo("CD")
		})
		s.tasks.Go(func() { status = s.writer.sendOperation(b, newOperation(history.AddReference, admin)) })
		s.advanceTime(5 * time.Second)
		require.Equal(t, http.StatusOK, s.reader.readBlob(b))
		require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
		s.clearFilter()
		s.tasks.Wait()
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit))
	})
}

// Every quorum needs D, whose slow uplink makes the writes take turns. A turn is far longer than the shortest backoff.
func TestRacingWritesFinishBehindASlowNode(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.startsInFormat1 = true
	runWorld(t, config, func(w *world) {
		s := newScript(w)
		blobs := []*blobHistory{s.storeBlob(0), s.storeBlob(0), s.storeBlob(0)}
		s.activateLatestFormat()
		s.getNode('C').pause()
		s.network.SetUplinkRate("D", 1200)
		for _, b := range blobs {
			for _, kind := range []history.Kind{history.Delete, history.Extend, history.Delete, history.Certify} {
				s.tasks.Go(func() {
					status := s.writer.sendOperation(b, newOperation(kind, admin))
					if status == statusReset || status == http.StatusServiceUnavailable {
						s.reportViolation("%s of %s got status %d", kind, b.name, status)
					}
				})
				s.advanceTime(300 * time.Millisecond)
			}
			s.tasks.Wait()
		}
	})
}

func TestDeletionThatGets404CancelsAFailedUploadOfFormat1(t *testing.T) {
	runFormat1Script(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.failOperationOnlyOnD(b, newOperation(history.Put, alice))
		s.refuseMessages(func(m message) bool { return m.isTo("D") })
		s.getNode('D').start()
		s.activateLatestFormat()
		require.Equal(t, http.StatusNotFound, s.writer.sendOperation(b, newOperation(history.Delete, alice)))
		s.finishScript()
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 2*staleReadLimit))
	})
}
