package simulation

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// A silent node gives no error that would end a wait for it.
func TestNoRequestIsRefusedInAHandoverWithFShardsDown(t *testing.T) {
	for name, fail := range map[string]func(*host){"killed": (*host).stop, "paused": (*host).pause} {
		for _, shardCount := range []int{4, 7, 10} {
			t.Run(fmt.Sprint(name, shardCount), func(t *testing.T) {
				t.Parallel()
				config := newScriptConfig(blob.MinStripeSize)
				config.params.ShardCount, config.nodeCount = shardCount, shardCount
				runWorld(t, config, func(w *world) { newScript(w).requireServiceInAHandover(fail) })
			})
		}
	}
}

func (s script) requireServiceInAHandover(fail func(*host)) {
	var blobs []*blobHistory
	for range 40 {
		blobs = append(blobs, s.storeBlob(time.Hour))
	}
	s.requireConverged(time.Minute)
	failedNodes := s.nodes[s.nodeCount-s.params.GetMaxFaulty() : s.nodeCount]
	for _, n := range failedNodes {
		fail(n.host)
	}
	s.tasks.Go(func() {
		change := control.Change{Drain: getNodeIDs("A"), Activate: []committee.NodeID{s.nodes[s.nodeCount].id}}
		if _, err := s.controller.ApplyChange(context.Background(), change); err != nil {
			s.reportViolation("no epoch starts with f shards down: %v", err)
		}
	})
	expectStatus := func(b *blobHistory, o history.Operation, expected int) {
		s.tasks.Go(func() {
			if o.Status = s.reader.sendOperation(b, o); o.Status != expected {
				s.reportViolation("%s with f shards down, expected %d", describeOperation(b, &o), expected)
			}
		})
	}
	for _, b := range blobs {
		expectStatus(b, history.Operation{Kind: history.Get}, http.StatusOK)
		expectStatus(s.newBlob(100), history.Operation{Kind: history.Get}, http.StatusNotFound)
		expectStatus(s.newBlob(3000), history.Operation{Kind: history.Put, Owner: admin}, http.StatusCreated)
		expectStatus(b, history.Operation{Kind: history.Extend, Owner: admin, TTL: 2 * time.Hour}, http.StatusOK)
		s.advanceTime(400 * time.Millisecond)
	}
	s.tasks.Wait()
	require.Zero(s.t, s.getLatestCommittee().GetSlotCount("A"))
	for _, n := range failedNodes {
		n.resume()
	}
	s.finishScript(blobs...)
}

// raiseHedgeDelay makes the reader wait for a silent node as long as it ever does.
func (s script) raiseHedgeDelay() {
	b := s.storeBlob(0)
	s.readRepeatedly(b, 3*time.Second)
	s.delayRandomMessages(100, 400*time.Millisecond)
	s.readRepeatedly(b, time.Minute)
	s.clearFilter()
}

// The silent node has up to three shards. The others report their slivers missing, except one that answers after the upload.
func TestReadThatOverlapsAnUploadWaitsOnceForASilentNode(t *testing.T) {
	for _, silentName := range "ABCD" {
		for _, delayedName := range strings.ReplaceAll("ABCD", string(silentName), "") {
			t.Run(string([]rune{silentName, delayedName}), func(t *testing.T) {
				t.Parallel()
				config := newScriptConfig(blob.MinStripeSize)
				config.params.ShardCount = 10
				runWorld(t, config, func(w *world) {
					s, b, status := newScript(w), w.newBlob(100), 0
					s.raiseHedgeDelay()
					s.getNode(silentName).pause()
					s.setFilter(func(m message, replaced <-chan struct{}) bool {
						if m.from == s.reader.peer.ID && m.isTo(string(delayedName)) {
							<-replaced
						}
						return true
					})
					s.tasks.Go(func() { status = s.reader.readBlob(b) })
					s.advanceTime(30 * time.Millisecond)
					require.Equal(s.t, http.StatusCreated, s.writer.putBlob(b, 0))
					s.clearFilter()
					s.tasks.Wait()
					require.Equal(s.t, http.StatusOK, status)
				})
			})
		}
	}
}

// With exactly f shards silent, a 404 needs every new owner, which must vote before the read's deadline.
func TestAbsentBlobGets404WhileNewOwnersSyncWithFShardsSilent(t *testing.T) {
	for _, moveCount := range []int{1, 2, 4, 6} {
		t.Run(fmt.Sprint(moveCount), func(t *testing.T) {
			t.Parallel()
			config := newScriptConfig(blob.MinStripeSize)
			config.params.ShardCount, config.nodeCount, config.standbyCount = 19, 19, 6
			runWorld(t, config, func(w *world) {
				s := newScript(w)
				s.raiseHedgeDelay()
				s.network.SetDelay(time.Millisecond, 20*time.Millisecond)
				for _, name := range "NOPQRS" {
					s.getNode(name).pause()
				}
				s.moveSlots("ABCDEF"[:moveCount], "TUVWXY"[:moveCount])
				for range 20 {
					s.tasks.Go(func() {
						if status := s.reader.readBlob(s.newBlob(100)); status != http.StatusNotFound {
							s.reportViolation("an absent blob got status %d with f shards silent", status)
						}
					})
					s.advanceTime(50 * time.Millisecond)
				}
			})
		})
	}
}

// Two shards call the blob live: D lies, and A is a source that has missed the deletion. Only A has a sliver.
func TestDeletedBlobWithoutSliversGets404DespiteLiveClaims(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		s.refuseMessages(message.isRelease)
		s.moveSlots("A", "E")
		s.waitForState('E', control.NodeActive)
		s.getNode('D').lies.Store(lieReplay)
		s.answerFirst("ABCD", wire.MethodRead, func(m message) bool {
			return m.isFrom("A") || m.isTo("E") && m.method == wire.MethodRead
		})
		require.Equal(t, http.StatusNoContent, s.writer.deleteBlob(b))
		for range 10 {
			s.advanceTime(2 * time.Second)
			require.NotEqual(t, http.StatusServiceUnavailable, s.reader.readBlob(b))
		}
	})
}

// Partition 0 has no owner left, and partition 1 needs its new owner for a quorum.
func TestFailedPartitionDoesNotDelayTheHandoverOfAnother(t *testing.T) {
	t.Parallel()
	config := newScriptConfig(blob.MinStripeSize)
	config.params.PartitionCount, config.nodeCount = 2, 8
	runWorld(t, config, func(w *world) {
		s, first := newScript(w), w.getLatestCommittee()
		s.refuseMessages(func(m message) bool { return m.isFrom("I") })
		s.moveSlots(string(first.GetSlot(1, 0).Owner), "I")
		s.advanceTime(100 * time.Millisecond)
		s.hosts[string(first.GetSlot(1, 1).Owner)].pause()
		for shard := range s.params.ShardCount {
			s.hosts[string(first.GetSlot(0, shard).Owner)].pause()
		}
		s.clearFilter()
		b := s.newBlob(100)
		for s.params.GetPartition(b.id) != 1 {
			b = s.newBlob(100)
		}
		require.Equal(s.t, http.StatusCreated, s.writer.putBlob(b, 0))
		for _, n := range s.nodes {
			n.resume()
		}
		s.finishScript(b)
	})
}
