package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/wire"
)

// A path that loses large packets stalls every connection but that of the rounds, which carries only small messages (bug 8336).
func TestGatewayWhoseReadConnectionsStallIsNotReady(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		s.waitForStatus("/readyz", http.StatusOK)
		s.setFilter(func(m message, replaced <-chan struct{}) bool {
			var header wire.CommitteeExchange
			isRound := m.method == wire.MethodExchangeCommittee && codec.Unmarshal(m.header, &header) == nil && header.PolicyVersion != nil
			if m.from == "g1" && m.isTo("ABC") && !isRound {
				<-replaced
			}
			return true
		})
		require.Equal(t, []int{http.StatusOK, http.StatusServiceUnavailable}, s.sampleStatuses("/readyz", "", time.Minute))
		s.clearFilter()
		s.waitForStatus("/readyz", http.StatusOK)
	})
}
