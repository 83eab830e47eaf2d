package control

import (
	"context"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/membership"
)

// slowTransport answers every request with its bytes, one per second.
type slowTransport []byte

func (reply slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	go func() {
		for chunk := range slices.Chunk(reply, 1) {
			if !wait.Sleep(request.Context(), time.Second) {
				break
			}
			_, _ = writer.Write(chunk)
		}
		writer.CloseWithError(context.Cause(request.Context()))
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func TestHeartbeatDeliversAPolicyWhoseTransferExceedsTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy := membership.SignDocument(testClusterKey, membership.Policy{Version: 2, Blocklist: membership.Blocklist{{1}}})
		reply := codec.Marshal(membership.HeartbeatReply{Documents: membership.Documents{Policy: policy}, RoutingState: &membership.RoutingState{Version: 1}})
		client := &Client{addresses: []string{"127.0.0.1:1"}, client: &http.Client{Transport: slowTransport(reply)}}
		agent, err := membership.NewAgent(membership.Config{FS: vfs.NewMem(), Directory: "/m", ClusterKey: testPublicKey, Controller: client})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(len(reply)+2)*time.Second)
		defer cancel()
		require.NoError(t, agent.Run(ctx, nil))
		require.True(t, agent.IsBlocked(blob.ID{1}))
		require.False(t, agent.HasControllerContact(), "the routing state of the reply is outdated")
	})
}
