package simulation

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/wire"
)

func (m message) isRound() bool {
	var header wire.CommitteeExchange
	return m.method == wire.MethodExchangeCommittee && codec.Unmarshal(m.header, &header) == nil && header.PolicyVersion != nil
}

// stallReadConnections imitates a path that loses large packets. It stalls every connection from gatewayIDs to three nodes but
// that of the rounds, which carries only small messages (bug 8336).
func (s script) stallReadConnections(gatewayIDs ...string) {
	s.waitForStatus("/readyz", http.StatusOK)
	s.setFilter(func(m message, replaced <-chan struct{}) bool {
		if slices.Contains(gatewayIDs, m.from) && m.isTo("ABC") && !m.isRound() {
			<-replaced
		}
		return true
	})
}

func TestGatewayWhoseReadConnectionsStallIsNotReady(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.stallReadConnections("g1")
		require.Equal(t, []int{http.StatusOK, http.StatusServiceUnavailable}, s.sampleStatuses("/readyz", "", time.Minute))
		s.clearFilter()
		s.waitForStatus("/readyz", http.StatusOK)
	})
}

func TestGatewaysWhoseReadConnectionsAllStallStayReady(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.stallReadConnections("g0", "g1")
		require.Equal(t, []int{http.StatusOK}, s.sampleStatuses("/readyz", "", time.Minute))
		s.clearFilter()
	})
}

// A handshake needs large packets, so the gateway reaches the other one only on a connection from before the fault. It loses the
// controller too, whose replies can be large.
func TestGatewayThatAlsoLacksItsPeersIsNotReady(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		var hasConnection atomic.Bool
		s.refuseMessages(func(m message) bool {
			if m.from == "g1" && m.to == "g0" && m.isRound() {
				hasConnection.Store(true)
			}
			return false
		})
		s.advanceTime(10 * time.Second)
		s.stallReadConnections("g1")
		stallNodes, wasConnected := s.filter.Load().apply, hasConnection.Load()
		s.setFilter(func(m message, replaced <-chan struct{}) bool {
			return (m.from != "g1" || m.to != "g0" || wasConnected && m.isRound()) && stallNodes(m, replaced)
		})
		s.reader.isControllerUnreachable.Store(true)
		statuses := s.sampleStatuses("/readyz", "", time.Minute)
		s.reader.isControllerUnreachable.Store(false)
		s.clearFilter()
		require.Equal(t, []int{http.StatusOK, http.StatusServiceUnavailable}, statuses)
	})
}
