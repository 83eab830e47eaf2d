package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/wire"
)

// A write reserves a generation above a delayed deletion, whose tombstone reaches every node before that write's lock or commit.
func TestWriteAboveADelayedDeletionRevivesNothingAfterA404(t *testing.T) {
	for _, operation := range []history.Operation{{Kind: history.Extend, TTL: 2 * time.Hour}, {Kind: history.Certify}, {Kind: history.Publish}} {
		t.Run(string(operation.Kind), func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b, writeRequests := s.newBlob(3000), make(chan struct{}, 64)
				s.requireSuccess(b, history.Operation{Kind: history.Put, Owner: admin, TTL: time.Hour, IsPrivate: operation.Kind == history.Publish})
				s.advanceTime(time.Second)
				deletionRelease, writeRelease := make(chan struct{}), make(chan struct{})
				waitForRelease := func(release chan struct{}) {
					select {
					case <-release:
					case <-time.After(5 * time.Second):
					}
				}
				s.setFilter(func(m message, _ <-chan struct{}) bool {
					request, _ := decodeIf[wire.LookupRequest](m.method == wire.MethodLookup, m.header)
					switch {
					case m.from == s.writer.peer.ID && m.method == wire.MethodCommit:
						waitForRelease(deletionRelease)
					case m.from == s.writer.peer.ID && request.Reservation != nil:
						return request.Reservation.GetRank() == 2 // The deletion cannot start again.
					case m.from == s.reader.peer.ID && (request.Lock != nil || m.method == wire.MethodCommit):
						writeRequests <- struct{}{}
						waitForRelease(writeRelease)
					}
					return true
				})
				s.tasks.Go(func() { s.writer.deleteBlob(b) })
				s.advanceTime(100 * time.Millisecond)
				operation.Owner = admin
				s.tasks.Go(func() { s.reader.sendOperation(b, operation) })
				waitForRelease(writeRequests)
				close(deletionRelease)
				s.advanceTime(100 * time.Millisecond)
				firstStatus := s.reader.readBlobAs(admin, b)
				close(writeRelease)
				s.tasks.Wait()
				require.NotEqual(t, []int{http.StatusNotFound, http.StatusOK}, []int{firstStatus, s.reader.readBlobAs(admin, b)})
			})
		})
	}
}
