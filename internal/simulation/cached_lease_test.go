package simulation

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

func runCachedCopyScript(t *testing.T, test func(*testing.T, script)) {
	config := newScriptConfig(blob.MinStripeSize)
	config.usesCopies, config.cacheBytes = true, 1<<20
	runWorld(t, config, func(w *world) { test(t, newScript(w)) })
}

// cacheResultWithLease reads b from its copy, and requires that further reads request nothing about b for a minute.
func (s script) cacheResultWithLease(owner string, b *blobHistory) {
	for range 3 { // These reads make the tables current, and take the sample of the slivers.
		require.Equal(s.t, http.StatusOK, s.reader.readBlob(s.storeBlob(0)))
		s.advanceTime(2 * time.Second)
	}
	var requestCount atomic.Int32
	s.refuseMessages(func(m message) bool {
		if m.method == wire.MethodRead {
			requestCount.Add(1)
		}
		return false
	})
	defer s.clearFilter()
	for range 20 {
		require.Equal(s.t, http.StatusOK, s.reader.readBlobAs(owner, b))
		s.advanceTime(3 * time.Second)
	}
	require.Zero(s.t, requestCount.Load(), "requests for slivers or statuses")
}

func TestCachedResultEndsWithItsLease(t *testing.T) {
	t.Parallel()
	deleteBlob := func(s script, b *blobHistory) { s.requireSuccess(b, newOperation(history.Delete, alice)) }
	for name, end := range map[string]func(script, *blobHistory){
		"deleted":     deleteBlob,
		"all deleted": func(s script, b *blobHistory) { s.requireSuccess(b, newOperation(history.DeleteAll, admin)) },
		"made private": func(s script, b *blobHistory) {
			s.requireSuccess(b, newOperation(history.Delete, alice), newPrivateOperation(history.Put, alice))
		},
		"deleted before the tables' first epoch": func(s script, b *blobHistory) { deleteBlob(s, b); s.passLeaseWindow() },
		"deleted while a list overflows":         func(s script, b *blobHistory) { s.getNode('D').lies.Store(lieInflatedList); deleteBlob(s, b) },
		"deleted during the handover of a lying holder": func(s script, b *blobHistory) {
			s.getNode('C').lies.Store(lieReplay)
			s.moveSlots("C", "E")
			deleteBlob(s, b)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCachedCopyScript(t, func(t *testing.T, s script) {
				b := s.newBlobHeldBy('C')
				s.requireSuccess(b, newOperation(history.Put, alice))
				s.cacheResultWithLease("", b)
				end(s, b)
				require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, staleReadLimit))
			})
		})
	}
}

func TestCachedResultOfAPrivateCopyServesOnlyItsOwner(t *testing.T) {
	t.Parallel()
	runCachedCopyScript(t, func(t *testing.T, s script) {
		b := s.newBlob(3000)
		s.requireSuccess(b, newPrivateOperation(history.Put, alice))
		s.cacheResultWithLease(alice, b)
		require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
		require.Equal(t, http.StatusNotFound, s.reader.readBlobAs(bob, b))
		s.requireSuccess(b, newPrivateOperation(history.Put, bob), newOperation(history.Delete, alice))
		for range staleReadLimit / time.Second {
			s.reader.readBlobAs(alice, b)
			s.advanceTime(time.Second)
		}
		require.Equal(t, http.StatusNotFound, s.reader.readBlobAs(alice, b))
	})
}

// A compromised gateway seals a lease for a future epoch, which neither its revocation nor a deletion would reach.
func TestCachedResultEndsAlthoughItsLeaseNamesAFutureEpoch(t *testing.T) {
	t.Parallel()
	runCachedCopyScript(t, func(t *testing.T, s script) {
		b := s.storePublicBlob()
		s.advanceTime(10 * time.Second)
		p := s.writer.process.Load()
		client := wire.NewClient(p.endpoint, p.agent)
		defer client.Close()
		holder, _ := s.getLatestCommittee().GetMember(committee.NodeID(s.getCopyHolder(b)))
		sealed := (*lease.Key)(p.agent.GetLeaseKey()).Seal(lease.Lease{Record: b.certificates[0].Record, Epoch: 1 << 40})
		_, part, err := wire.Call[wire.Stamp](context.Background(), client, holder, wire.Request{
			Method: wire.MethodStoreCopy, Class: rpc.ClassWrite,
			Header: wire.StoreCopyRequest{ID: b.id, Lease: sealed}, Payload: [][]byte{b.content},
		})
		part.Release()
		require.NoError(t, err)
		s.cacheResultWithLease("", b)

		s.requireSuccess(b, newOperation(history.Delete, alice))
		s.applyChange(control.Change{Revoke: []identity.Peer{s.writer.peer}})
		require.Equal(t, http.StatusNotFound, s.readRepeatedly(b, 2*staleReadLimit))
	})
}
