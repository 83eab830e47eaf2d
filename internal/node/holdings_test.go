package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestHoldingsExpireByTheCallersClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startNode(t)
		f.storeBlob(t)
		for clock, expectedCount := range map[int64]int{0: 1, time.Now().UnixMilli(): 1, blob.NoExpiry: 0} {
			reply, err := f.sendRequest(identity.RoleAdmin, rpc.Request{
				Method: wire.MethodListHoldings, Class: rpc.ClassRepair, Header: codec.Marshal(wire.HoldingsRequest{Clock: clock}),
			})
			require.NoError(t, err)
			var page wire.HoldingsPage
			require.NoError(t, codec.Unmarshal(reply, &page))
			require.Len(t, page.Holdings, expectedCount, "clock %d", clock)
		}
	})
}
