package simulation

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// Most of these tests follow a counterexample of test/models to a weaker rule.

func (m message) getLookup() wire.LookupRequest {
	request, _ := decodeIf[wire.LookupRequest](m.method == wire.MethodLookup, m.header)
	return request
}

// listSentRecords returns the distinct commit records of b that have reached a node.
func (s script) listSentRecords(b *blobHistory) (records []blob.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sent := range b.sent {
		records = append(records, sent.Record)
	}
	return records
}

// requireStatus requires that every read of b gets expected for duration.
func (s script) requireStatus(b *blobHistory, expected int, duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); s.advanceTime(time.Second) {
		require.Equal(s.t, expected, s.reader.readBlob(b))
	}
}

func TestLiarThatHidesARecordCannotRevealItAfterA404(t *testing.T) {
	runForWritesWithAPrecondition(t, func(t *testing.T, s script, kind history.Kind) {
		b, _ := s.failWrite(kind, "A")
		s.getNode('A').lies.Store(lieAbsent | lieFalseAcks)
		s.refuseMessages(func(m message) bool { return m.isTo("A") && m.isFrom("BCD") || m.isFrom("A") })
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit+5*time.Second))
		s.getNode('A').lies.Store(0)
		s.clearFilter()
		s.requireStatus(b, http.StatusNotFound, 30*time.Second)
	})
}

// The tombstone reaches the other nodes only by index syncs, while A has the record.
func TestTombstoneWithoutACertificateEndsNoIntent(t *testing.T) {
	runForWritesWithAPrecondition(t, func(t *testing.T, s script, kind history.Kind) {
		b, _ := s.failWrite(kind, "A")
		s.refuseMessages(func(m message) bool { return m.isTo("A") || m.isFrom("A") || m.method == wire.MethodCommit })
		s.requireStatus(b, http.StatusServiceUnavailable, 15*time.Second)
		s.refuseMessages(func(m message) bool {
			return m.isTo("A") || m.isFrom("A") || m.method == wire.MethodCommit && !m.isTo("B")
		})
		s.requireStatus(b, http.StatusServiceUnavailable, 2*staleReadLimit)
		require.True(t, slices.ContainsFunc(s.getRecords('C', b), func(record blob.Record) bool { return !record.IsReservation && record.GetRank() == 2 }))
	})
}

func TestResolutionSpreadsALiveRecordAndSignsNone(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, _ := s.failWrite(history.Extend, "A")
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodListRecords && m.isTo("A") || m.isTo("D") })
		require.Equal(t, http.StatusOK, s.readRepeatedly(b, 10*time.Second))
		require.Len(t, s.listSentRecords(b), 2)
		// The intent is still open, and the deletion must settle it.
		require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
	})
}

// The commit of the addition arrives after the resolution has found no record, and before its tombstone.
func TestResolutionDeletesNoCertifiedRecord(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, status := s.storeBlob(0), 0
		s.advanceTime(time.Second)
		var hasSentTombstone atomic.Bool
		s.setFilter(func(m message, _ <-chan struct{}) bool {
			request, isCommit := decodeIf[wire.CommitRequest](m.method == wire.MethodCommit, m.header)
			if request.IsResolution {
				hasSentTombstone.Store(true)
				time.Sleep(3 * time.Second)
			}
			return !isCommit || m.from != s.writer.peer.ID || hasSentTombstone.Load()
		})
		s.tasks.Go(func() { status = s.writer.sendOperation(b, newOperation(history.AddReference, bob)) })
		s.advanceTime(2 * wire.CommitLockTimeout)
		require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
		s.reader.readBlob(b)
		s.tasks.Wait()
		require.True(t, hasSentTombstone.Load())
		require.Equal(t, status == http.StatusCreated, s.readRepeatedly(b, 2*staleReadLimit) == http.StatusOK, "the addition got %d", status)
	})
}

// The intent blocks the lookups, because A calls the blob expired, B has missed the upload and D is silent.
func TestResolutionWithTheClockOfTheGatewayAheadDeletesNoSavedBlob(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		isUploadHidden := func(m message) bool {
			return m.isWrite() && m.isTo("B") || m.isFrom("B") && m.method == wire.MethodListRecords
		}
		s.refuseMessages(isUploadHidden)
		b := s.storeBlob(time.Hour)
		s.advanceTime(time.Second)
		s.refuseMessages(func(m message) bool { return isUploadHidden(m) || m.method == wire.MethodCommit })
		require.Equal(t, http.StatusServiceUnavailable, s.writer.extendBlob(b, 0))
		s.refuseMessages(func(m message) bool { return m.isFrom("B") && m.method == wire.MethodListRecords || m.isTo("D") })
		s.getNode('A').clock.offset.Store(int64(2 * time.Hour))
		s.reader.wasSkewed.Store(true)
		s.reader.clock.offset.Store(int64(2 * time.Hour))
		for range 3 {
			s.reader.sendOperation(b, newOperation(history.Certify, admin))
		}
		s.reader.clock.correctOffset()
		s.getNode('A').clock.correctOffset()
		require.Len(t, s.listSentRecords(b), 1)
		s.finishScript(b)
	})
}

func TestHandoverCarriesAnIntent(t *testing.T) {
	runForWritesWithAPrecondition(t, func(t *testing.T, s script, kind history.Kind) {
		b, _ := s.failWrite(kind, "")
		s.clearFilter()
		for _, move := range []string{"BE", "CF", "DG"} {
			s.moveSlots(move[:1], move[1:])
			s.requireConverged(time.Minute)
		}
		s.refuseMessages(func(m message) bool { return m.isTo("A") })
		require.Equal(t, http.StatusServiceUnavailable, s.reader.readBlob(b))
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit+5*time.Second))
	})
}

func TestIntentSurvivesAPowerLoss(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Hour)
		s.advanceTime(time.Second)
		commits := make(chan struct{}, 64)
		s.refuseMessages(func(m message) bool {
			if m.method == wire.MethodCommit {
				commits <- struct{}{}
			}
			return m.method == wire.MethodCommit
		})
		s.tasks.Go(func() { s.writer.extendBlob(b, 0) })
		<-commits
		holderCount := 0
		for _, name := range "ABCD" { // getRecords reads the synced state.
			if slices.ContainsFunc(s.getRecords(name, b), func(record blob.Record) bool { return record.Purpose == blob.PurposeIntent }) {
				holderCount++
			}
		}
		s.clearFilter()
		s.tasks.Wait()
		require.GreaterOrEqual(t, holderCount, s.params.GetQuorum())
	})
}

func TestExtensionSignsNothingUnlessAQuorumHasItsIntentInTime(t *testing.T) {
	for _, delayed := range []string{"ABCD", "CD"} {
		t.Run(delayed, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.storeBlob(10 * time.Second)
				s.advanceTime(9 * time.Second)
				// By the gateway's own deadline the precondition is still live, so only the votes can stop the write.
				s.setFilter(func(m message, _ <-chan struct{}) bool {
					if m.getLookup().Intent != nil && m.isTo(delayed) {
						for _, name := range delayed {
							s.getNode(name).clock.offset.Store(int64(2 * time.Second))
						}
					}
					return true
				})
				s.isExpiryUnused = true
				s.writer.sendRequest(http.MethodPost, "/v1/blobs/"+b.id.String()+"/extend?ttl=1h", nil, http.Header{"Authorization": {"Bearer " + tokens[admin]}})
				require.NotZero(t, s.getNode('D').clock.offset.Load())
				require.Len(t, s.listSentRecords(b), 1)
			})
		})
	}
}

func TestPrivateUploadEndsThePublicIntentOfItsReference(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, owner := s.failWrite(history.AddReference, "A")
		s.requireSuccess(b, newPrivateOperation(history.Put, owner))
		s.requireStatus(b, http.StatusServiceUnavailable, staleReadLimit-5*time.Second)
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 15*time.Second))
		s.clearFilter()
		s.requireStatus(b, http.StatusNotFound, 30*time.Second)
		require.Equal(t, http.StatusOK, s.reader.readBlobAs(owner, b))
	})
}

func TestFailedPublicationDelaysNo404OfThePublic(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newPrivateOperation(history.Put, alice))
		s.advanceTime(time.Second)
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit })
		require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(history.Publish, alice)))
		s.clearFilter()
		s.requireAudience(b, alice)
	})
}

// The record spreads after the pairs have been collected.
func TestResolutionDeletesAnAbandonedRecord(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, _ := s.failWrite(history.AddReference, "A")
		s.waitUntil(5*time.Minute, func() error {
			if s.holdsPair('B', b) || s.holdsPair('C', b) || s.holdsPair('D', b) {
				return errUnreachable
			}
			return nil
		})
		s.clearFilter()
		s.advanceTime(30 * time.Second)
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit+5*time.Second))
	})
}

func TestResolutionEndsAnIntentOfTheLegacyReference(t *testing.T) {
	runFormat1Script(t, func(t *testing.T, s script) {
		b := s.storeBlob(5 * time.Minute)
		s.activateLatestFormat()
		s.advanceTime(30 * time.Second)
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit })
		require.Equal(t, http.StatusServiceUnavailable, s.writer.extendBlob(b, time.Hour))
		s.advanceTime(5 * time.Minute)
		s.refuseMessages(func(m message) bool { return m.isTo("A") })
		require.Equal(t, http.StatusServiceUnavailable, s.reader.readBlob(b))
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit+5*time.Second))
		require.True(t, slices.ContainsFunc(s.listSentRecords(b), func(record blob.Record) bool { return record.Reference.IsLegacy() && record.IsTombstone() }))
	})
}

func TestOnlyANewRecordWithAPreconditionHasAnIntent(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Hour)
		s.requireSuccess(b, history.Operation{Kind: history.Extend, Owner: admin, TTL: time.Minute}, newOperation(history.Certify, admin),
			newPrivateOperation(history.Put, alice), newOperation(history.Delete, alice))
		s.advanceTime(time.Second)
		require.Empty(t, b.intents)
		for hours := range time.Duration(3) {
			require.Equal(t, http.StatusOK, s.writer.extendBlob(b, (2+hours)*time.Hour))
		}
		s.requireSuccess(b, newOperation(history.AddReference, bob))
		s.advanceTime(10 * time.Second)
		require.Len(t, s.getRecords('A', b), 5, "expected three references and two settlements")
		s.requireSuccess(b, newOperation(history.DeleteAll, admin))
		s.advanceTime(10 * time.Second)
		require.Len(t, s.getRecords('A', b), 2, "expected the tombstone of all references and its settlement")
	})
}

func TestIntentOfARetiredKeyIsResolved(t *testing.T) {
	runForWritesWithAPrecondition(t, func(t *testing.T, s script, kind history.Kind) {
		b, _ := s.failWrite(kind, "A")
		s.retireWriterKey()
		s.advanceTime(5 * time.Second)
		require.Equal(t, http.StatusServiceUnavailable, s.reader.readBlob(b))
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit+5*time.Second))
		s.clearFilter()
		s.requireStatus(b, http.StatusNotFound, 30*time.Second)
	})
}

// Only A has the intent, and its abstention prevents the 404 because D is silent.
func TestIntentOfARetiredKeyOnOneNodeCausesNoTombstone(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.retireWriterKey()
		s.advanceTime(time.Second)
		s.plantRecord('A', blob.NewIntent(blob.Record{ID: b.id, Reference: blob.Reference{Owner: bob}, ExpiresAt: blob.NoExpiry}, 1, false))
		s.refuseMessages(func(m message) bool {
			return m.method == wire.MethodCheckRecords || m.isTo("D") && m.from == s.reader.peer.ID
		})
		s.requireStatus(b, http.StatusServiceUnavailable, 10*time.Second)
		s.clearFilter()
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 10*time.Second))
		require.Empty(t, s.listSentRecords(b))
	})
}

// The outage that fails the lock lasts longer than a lookup.
func TestWithdrawalOutlastsAnOutage(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(20 * time.Second)
		s.refuseMessages(func(m message) bool {
			return m.getLookup().Intent != nil && m.isTo("CD") || m.getLookup().Ending != nil
		})
		require.Equal(t, http.StatusServiceUnavailable, s.writer.extendBlob(b, time.Hour))
		s.advanceTime(20 * time.Second)
		s.refuseMessages(func(m message) bool { return m.isTo("D") })
		s.advanceTime(time.Second)
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
	})
}
