package inventory

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestNodeClockIgnoresTheLocalClockAndOneWrongNode(t *testing.T) {
	const localError = 24 * time.Hour
	for _, nodeError := range []time.Duration{-time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			cluster := committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 1 << 10}, 4)
			network, clockErrors := rpctest.NewNetwork(1), map[committee.NodeID]time.Duration{"n0": nodeError}
			for _, member := range cluster.Committee.Members[:3] {
				host := network.NewHost(identity.Peer{Role: identity.RoleNode, ID: string(member.ID)})
				listener, err := host.Listen(member.Address)
				require.NoError(t, err)
				node := rpc.NewEndpoint(rpc.Config{Network: host})
				defer node.Close()
				go func() {
					_ = node.Serve(listener, func(_ context.Context, call *rpc.Call) error {
						return call.Send(codec.Marshal(&wire.Vote{Clock: time.Now().Add(clockErrors[member.ID] - localError).UnixMilli()}))
					})
				}()
			}
			endpoint := rpc.NewEndpoint(rpc.Config{Network: network.NewHost(identity.RootOperator)})
			defer endpoint.Close()
			getTime := SampleNodeClock(t.Context(), endpoint, cluster.Committee)
			time.Sleep(time.Minute)
			require.WithinDuration(t, time.Now().Add(-localError), getTime(), time.Second)
		})
	}
}
