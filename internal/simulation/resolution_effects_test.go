package simulation

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// failAddition leaves an open intent of reference, whose record no node gets.
func (s script) failAddition(b *blobHistory, reference string) {
	s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit })
	require.Equal(s.t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(history.AddReference, reference)))
	s.clearFilter()
}

func TestCancelledAdditionKeepsTheFallbackToTheLegacyReference(t *testing.T) {
	runFormat1Script(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Hour)
		s.activateLatestFormat()
		s.advanceTime(staleReadLimit)
		s.failAddition(b, admin)
		require.Equal(t, http.StatusOK, s.reader.extendBlob(b, 2*time.Hour))
		require.Equal(t, http.StatusOK, s.reader.sendOperation(b, newOperation(history.Certify, admin)))
		for range 2 {
			require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
			require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
		}
		require.Equal(t, http.StatusNotFound, s.reader.extendBlob(b, time.Hour))
	})
}

// The record spreads after the other owners have collected their pairs and handed their slots over.
func TestFailedWriteThatSpreadsAfterAHandoverIsNoLoss(t *testing.T) {
	runForWritesWithAPrecondition(t, func(t *testing.T, s script, kind history.Kind) {
		b, _ := s.failWrite(kind, "A")
		s.advanceTime(2 * time.Minute)
		s.applyChange(control.Change{Drain: getNodeIDs("BCD"), Activate: getNodeIDs("EFG"), IsForced: true})
		s.advanceTime(5 * time.Minute)
		s.advanceEpoch()
		s.advanceTime(5 * time.Minute)
		require.False(t, s.holdsPair('B', b) || s.holdsPair('E', b))
		s.clearFilter()
		s.advanceTime(30 * time.Second)
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit+5*time.Second))
		s.finishScript()
	})
}

func TestFailedAdditionsOfOneBlobAreCancelledConcurrently(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		for index := range 10 {
			s.failAddition(b, fmt.Sprint(bob, "/name", index))
		}
		s.refuseMessages(func(m message) bool { return m.isTo("A") || m.isFrom("A") })
		require.Equal(t, http.StatusNoContent, s.reader.deleteBlob(b))
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit+20*time.Second))
	})
}

func TestReadsDuringTheSettlementDelayRepeatNoResolution(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b, _ := s.failWrite(history.Extend, "")
		require.Equal(t, http.StatusServiceUnavailable, s.readRepeatedly(b, 20*time.Second))
		var writeCount atomic.Int64
		s.refuseMessages(func(m message) bool {
			if m.method == wire.MethodCommit || m.getLookup().Reservation != nil {
				writeCount.Add(1)
			}
			return m.isTo("A") || m.isFrom("A")
		})
		s.requireStatus(b, http.StatusServiceUnavailable, 20*time.Second)
		require.Zero(t, writeCount.Load())
	})
}

// The commit arrives after its lock and the expiry. The new owner E has no index yet, and so cannot know of that expiry.
func TestLateCommitRevivesNothingBeforeFormat3(t *testing.T) {
	runFormat1Script(t, func(t *testing.T, s script) {
		b, status := s.storeBlob(2*time.Second), 0
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit })
		s.tasks.Go(func() { status = s.writer.extendBlob(b, time.Hour) })
		s.advanceTime(3 * time.Second)
		s.refuseMessages(func(m message) bool { return m.isFrom("E") && m.method == wire.MethodListRecords || m.isRelease() })
		s.moveSlots("D", "E")
		s.tasks.Wait()
		require.Equal(t, http.StatusServiceUnavailable, status)
		s.clearFilter()
		s.advanceTime(10 * time.Minute)
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
	})
}

// requireIntentsResolved bounds the 503 that the checker accepts under an open intent. It follows the end of all faults.
func (c *chaos) requireIntentsResolved() {
	for _, b := range c.testBlobs {
		c.mutex.Lock()
		hasOnlyIntents := len(b.storedIntents) > 0 && !b.hasFailedWriteWithoutIntent()
		c.mutex.Unlock()
		if !hasOnlyIntents {
			continue
		}
		for _, owner := range append([]string{""}, c.clients.Owners...) {
			c.waitUntil(staleReadLimit+20*time.Second, func() error {
				if status := c.gateways[0].readBlobAs(owner, b); status != http.StatusOK && status != http.StatusNotFound {
					return fmt.Errorf("blob %s has an intent, and owner %q gets status %d", b.name, owner, status)
				}
				return nil
			})
		}
	}
}

func TestResolutionWithTheClocksOfTheNodesAheadDeletesNoSavedBlob(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(time.Hour)
		s.advanceTime(time.Second)
		s.refuseMessages(func(m message) bool { return m.method == wire.MethodCommit })
		require.Equal(t, http.StatusServiceUnavailable, s.writer.extendBlob(b, 0))
		s.clearFilter()
		s.isExpiryUnused = true // The simulation would otherwise correct all but f clocks.
		for _, name := range "ABCD" {
			s.getNode(name).clock.offset.Store(int64(2 * time.Hour))
		}
		for range 3 { // These faults exceed the model, so the requests bypass the history checker.
			s.reader.sendRequest(http.MethodGet, "/v1/blobs/"+b.id.String()+"/certificate", nil, nil)
			s.advanceTime(time.Second)
		}
		for _, name := range "ABCD" {
			s.getNode(name).clock.correctOffset()
		}
		require.Len(t, s.listSentRecords(b), 1)
		s.finishScript(b)
	})
}
