package s3

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/gateway/httpserver"
)

func TestNewestHandshakeGetsTheSlotAndOthersTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := &handshakeSlots{freeCount: 1}
		require.True(t, slots.acquireSlot())
		results := make([]bool, 3)
		var waiters sync.WaitGroup
		for index := range results {
			waiters.Go(func() { results[index] = slots.acquireSlot() })
			synctest.Wait()
		}
		slots.releaseSlot()
		waiters.Wait()
		require.Equal(t, []bool{false, false, true}, results)
		slots.releaseSlot()
		require.Equal(t, 1, slots.freeCount)
	})
}

// closingConnection closes its socket after the ClientHello.
type closingConnection struct{ net.Conn }

func (c closingConnection) Read([]byte) (int, error) { return 0, errors.Join(c.Close(), net.ErrClosed) }

func TestHandshakeIsNotComputedForAClientThatHasLeft(t *testing.T) {
	var signatureCount atomic.Int32
	b := &backend{connections: httpserver.NewConnectionLimit(1024)}
	b.TLS = &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		signatureCount.Add(1)
		return nil, errors.ErrUnsupported
	}}
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := b.wrapListener(socket)
	defer listener.Close()
	const clientCount = 200
	for index := range clientCount {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		var clientHandshake sync.WaitGroup
		config := &tls.Config{ServerName: "localhost"}
		if hasLeft := index%2 == 0; hasLeft {
			require.Error(t, tls.Client(closingConnection{client}, config).HandshakeContext(t.Context()))
			require.Eventually(t, getLimitedConnection(server).HasReceivedClose, time.Minute, time.Millisecond)
		} else {
			clientHandshake.Go(func() { assert.Error(t, tls.Client(client, config).HandshakeContext(t.Context())) })
		}
		require.Error(t, server.(tlsSession).Handshake())
		clientHandshake.Wait()
		_, _ = client.Close(), server.Close()
	}
	require.EqualValues(t, clientCount/2, signatureCount.Load(), "a failed handshake must also release its slot")
}
