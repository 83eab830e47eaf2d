package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/wire"
)

// Bug 6400: when a partition healed, a read of the nodes could overtake the exchange of the policy.
func TestReconnectedGatewayNeverUsesAnOutdatedPolicy(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(0)
		blocked, public := getBlobPath(b), getBlobPath(s.storeBlob(0))
		s.waitForStatus(blocked, http.StatusOK)
		s.refuseMessages(func(m message) bool { return m.from == "g1" || m.to == "g1" })
		s.reader.isControllerUnreachable.Store(true)
		_, err := s.controller.ChangePolicy(t.Context(), control.PolicyChange{Block: []blob.ID{b.id}, RevokeTokens: []string{"initial"}})
		require.NoError(t, err)
		s.advanceTime(30 * time.Second)

		s.refuseMessages(func(m message) bool { return m.from == "g1" && m.method == wire.MethodExchangeCommittee })
		require.Equal(t, []int{http.StatusServiceUnavailable}, s.sampleStatuses(blocked, "", 3*time.Second))
		require.Equal(t, []int{http.StatusServiceUnavailable}, s.sampleStatuses("/v1/token", token, time.Second))

		s.refuseMessages(func(message) bool { return false })
		s.waitForStatus(blocked, http.StatusUnavailableForLegalReasons)
		s.waitForStatus(public, http.StatusOK)
		require.Equal(t, http.StatusUnauthorized, s.reader.getStatus("/v1/token", token))
	})
}

func TestGatewayKeepsItsPolicyWithEitherAControllerOrTheNodes(t *testing.T) {
	for name, disconnect := range map[string]func(script){
		"controller down": func(s script) { s.stopController() },
		"nodes silent":    func(s script) { s.refuseMessages(func(m message) bool { return m.from == "g1" }) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, s script) {
				s.waitForStatus(getBlobPath(s.storeBlob(0)), http.StatusOK)
				disconnect(s)
				require.Equal(t, []int{http.StatusOK}, s.sampleStatuses("/v1/token", token, time.Minute))
			})
		})
	}
}
