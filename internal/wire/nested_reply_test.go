package wire

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
)

// Bug 8343: each byte of this reply became a CheckReply.
func TestCallRefusesAReplyWithTooManyNestedElements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchedRepliesKey = 7
		inner := map[int]any{batchedRepliesKey: make([]struct{}, codec.MaxElementCount)}
		encoded := codec.Marshal(map[int]any{batchedRepliesKey: slices.Repeat([]any{inner}, 3)})

		network := rpctest.NewNetwork(1)
		host := network.NewHost(identity.Peer{Role: identity.RoleNode, ID: "n1"})
		listener, err := host.Listen("n1")
		require.NoError(t, err)
		server := rpc.NewEndpoint(rpc.Config{Network: host})
		defer server.Close()
		go func() {
			_ = server.Serve(listener, func(_ context.Context, call *rpc.Call) error { return call.Send(encoded) })
		}()
		caller := rpc.NewEndpoint(rpc.Config{Network: network.NewHost(identity.Peer{Role: identity.RoleNode, ID: "n0"})})
		defer caller.Close()

		request := Request{Method: MethodCheckRecords, Class: rpc.ClassRepair, Header: CheckRequest{}}
		_, _, err = Call[CheckReply](t.Context(), &Client{Endpoint: caller}, committee.Member{ID: "n1", Address: "n1"}, request)
		require.ErrorContains(t, err, "the arrays and maps have over")
	})
}
