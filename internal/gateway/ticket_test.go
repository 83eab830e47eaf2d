package gateway

import (
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/signedtoken"
	"github.com/vanterra/gimbal/internal/wire"
)

// Bug 6082: a multipart response takes several writes, between which it may have to renew its result.
func TestResponseOfOneStripeGetsATicketIfItWaitsForItsClient(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("it waits for a token to expire, and the unsent bytes of a socket are known only on Linux")
	}
	t.Parallel()
	g := startEdgeGroup(t, 1, 0)
	g.addIssuer()
	b := g.addPrivateBlob(testStripeSize)
	getPath := func(lifetime time.Duration) string {
		return getSignedPath(signToken(t, signedtoken.Claims{Scope: scopeRead, BlobID: &b.id, ExpiresAt: time.Now().Add(lifetime)}), b.path)
	}
	require.Eventually(t, func() bool { return g.edge.sendGet(getPath(time.Hour)).Code == http.StatusOK }, time.Minute, 10*time.Millisecond)
	var hasTicket atomic.Bool
	g.rewritePart.Store(new(func(_ string, header, payload []byte) ([]byte, []byte) {
		var reply wire.TicketReply
		if codec.Unmarshal(header, &reply) == nil && len(reply.Ticket) > writerKeyIDSize {
			hasTicket.Store(true)
		}
		return header, payload
	}))
	var ranges []string
	for index := range maxRangeCount {
		ranges = append(ranges, fmt.Sprintf("%d-%d", index*testStripeSize/maxRangeCount, (index+1)*testStripeSize/maxRangeCount-1000))
	}
	connection, err := net.DialTCP("tcp", nil, g.edge.startServer())
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetReadBuffer(4<<10))
	_, err = fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: edge\r\nRange: bytes=%s\r\n\r\n", getPath(4*time.Second), strings.Join(ranges, ","))
	require.NoError(t, err)
	require.Eventually(t, hasTicket.Load, 30*time.Second, 10*time.Millisecond)
}
