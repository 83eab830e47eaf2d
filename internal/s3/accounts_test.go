package s3

import (
	"context"
	"net"
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

func TestUnusedWriteClientRetriesRefusedConnectionsForItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}}
		g := &gateways{config: client.Config{URL: "http://gateway.invalid", HTTPClient: &http.Client{Transport: transport}}}
		startTime := time.Now()
		_, err := g.getClient("").Stat(t.Context(), client.ID{})
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		require.Greater(t, time.Since(startTime), 25*time.Second)
	})
}
