package simulation

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// Bug 7731.
func TestGatewayWhoseClockIsBehindStarvesNoOtherGateway(t *testing.T) {
	t.Parallel()
	runWorld(t, newScriptConfig(blob.DefaultStripeSize), func(w *world) {
		const clockOffset, linkRate, concurrency = -2 * time.Second, 2_000_000, 12
		s := newScript(w)
		blobs := s.storeLargeBlobs(2, 200_000)
		for _, n := range s.nodes {
			s.network.SetUplinkRate(n.peer.ID, linkRate)
		}
		// A gateway takes StartTime from time.Now, which has no offset here, so this load calls the downloader itself.
		p, getTime := s.writer.process.Load(), func() time.Time { return time.Now().Add(clockOffset) }
		endpoint := rpc.NewEndpoint(rpc.Config{Network: s.network.NewHost(identity.Peer{Role: identity.RoleGateway, ID: "behind"}), Now: getTime})
		defer endpoint.Close()
		client := wire.NewClient(endpoint, p.agent)
		defer client.Close()
		downloader := download.New(download.Config{Client: client, Agent: p.agent, Now: getTime, Logger: slog.New(slog.DiscardHandler)})
		defer startGoroutine(func(ctx context.Context) {
			var readers sync.WaitGroup
			for range concurrency {
				readers.Go(func() {
					for wait.Sleep(ctx, time.Millisecond) {
						request := download.Request{ID: blobs[0].id, StripeCount: 1, Class: rpc.ClassRead, StartTime: getTime()}
						_, _ = downloader.Fetch(ctx, request, discardingSink{})
					}
				})
			}
			readers.Wait()
		})()
		time.Sleep(5 * time.Second)
		for index := range 5 {
			status, _ := s.reader.sendRequest(http.MethodGet, getBlobPath(blobs[1]), nil, nil)
			require.Equal(s.t, http.StatusOK, status, "read %d", index)
		}
	})
}
