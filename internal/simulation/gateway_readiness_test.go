package simulation

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/wire"
)

// stallReadConnections imitates a path that loses large packets. It stalls every connection from gatewayIDs to three nodes but
// that of the rounds, which carries only small messages (bug 8336).
func (s script) stallReadConnections(gatewayIDs ...string) {
	s.waitForStatus("/readyz", http.StatusOK)
	s.setFilter(func(m message, replaced <-chan struct{}) bool {
		var header wire.CommitteeExchange
		isRound := m.method == wire.MethodExchangeCommittee && codec.Unmarshal(m.header, &header) == nil && header.PolicyVersion != nil
		if slices.Contains(gatewayIDs, m.from) && m.isTo("ABC") && !isRound {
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

// A handshake needs large packets, so the gateway cannot open a connection to the other one.
func TestGatewayThatAlsoLacksItsPeersIsNotReady(t *testing.T) {
	knownbug.ExpectFailure(t, 8336)
	runScript(t, func(t *testing.T, s script) {
		s.stallReadConnections("g1")
		stallNodes := s.filter.Load().apply
		s.setFilter(func(m message, replaced <-chan struct{}) bool {
			return (m.from != "g1" || m.to != "g0") && stallNodes(m, replaced)
		})
		statuses := s.sampleStatuses("/readyz", "", time.Minute)
		s.clearFilter()
		require.Equal(t, []int{http.StatusOK, http.StatusServiceUnavailable}, statuses)
	})
}
