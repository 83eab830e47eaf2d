package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestNodeSendsNoSliverOfAnExpiredBlob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startNode(t)
		f.record.ExpiresAt = time.Now().Add(10 * time.Second).UnixMilli()
		f.requests[1].Header = codec.Marshal(wire.CommitRequest{Epoch: f.Committee.Epoch, Record: f.SignRecord(f.record)})
		f.storeBlob(t)
		time.Sleep(11 * time.Second)
		lastHeader, err := f.sendRequest(identity.RoleGateway, rpc.Request{
			Method: wire.MethodRead, Class: rpc.ClassRead,
			Header: codec.Marshal(wire.ReadRequest{
				ID: f.record.ID, StripeCount: 1, Masks: []wire.StripeMask{{Shard: 1, Stripes: 1}}, WithState: true,
			}),
		})
		require.NoError(t, err)
		var status wire.ReadStatus
		require.NoError(t, codec.Unmarshal(lastHeader, &status), "the status is the last part")
		require.Equal(t, []int{1}, status.Missing)
	})
}
