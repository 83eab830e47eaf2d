package simulation

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/wire"
)

// waitForBlockedListings blocks all record listings until the next filter, and refuses the messages that match isRefused. It returns
// when each of nodes waits for a listing that is at least a second from its timeout.
func (s script) waitForBlockedListings(nodes string, isRefused func(message) bool) {
	var deadlines sync.Map
	s.setFilter(func(m message, replaced <-chan struct{}) bool {
		if m.method == wire.MethodListRecords && !isRefused(m) {
			deadlines.Store(m.from, time.Now().Add(assignment.PageTimeout))
			<-replaced
		}
		return !isRefused(m)
	})
	s.waitUntil(2*time.Minute, func() error {
		for _, name := range nodes {
			if deadline, isBlocked := deadlines.Load(string(name)); !isBlocked || time.Until(deadline.(time.Time)) < time.Second {
				return fmt.Errorf("node %c waits for no listing", name)
			}
		}
		return nil
	})
}

// A deletion reaches only A. C and D merge its tombstone in an index sync, vote with it, and lose power at once.
func TestAbsenceIsFinalAfterAPowerLoss(t *testing.T) {
	for name, operation := range map[string]history.Operation{
		"read":      {Kind: history.Get},
		"extension": newOperation(history.Extend, alice),
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				b := s.newBlob(3000)
				s.advanceTime(5 * time.Second)
				s.requireSuccess(b, newOperation(history.Put, alice))
				s.advanceTime(5 * time.Second)
				s.refuseMessages(func(m message) bool { return m.isFrom("ABCD") || m.isWrite() && !m.isTo("A") })
				require.Equal(t, http.StatusServiceUnavailable, s.writer.sendOperation(b, newOperation(history.Delete, alice)))
				isCutOff := func(m message) bool { return m.isFrom("B") || m.isTo("B") }
				s.waitForBlockedListings("CD", isCutOff)
				s.refuseMessages(isCutOff)
				s.advanceTime(50 * time.Millisecond)
				require.Equal(t, http.StatusNotFound, s.reader.sendOperation(b, operation))

				s.refuseMessages(func(m message) bool { return m.isFrom("A") || m.isTo("A") })
				for _, name := range "CD" {
					s.getNode(name).process.Load().losePower(vfs.CrashCloneCfg{})
				}
				for _, name := range "CD" {
					s.restartDeadNode(s.getNode(name))
				}
				s.advanceTime(staleReadLimit + 5*time.Second)
				require.Equal(t, http.StatusNotFound, s.reader.readBlob(b))
				s.finishScript()
			})
		})
	}
}
