package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSocketReportsTheArrivalAndNotTheRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	s, err := newSocket(accepted)
	require.NoError(t, err)
	defer s.Close()
	receiver := &tlsConn{socket: s}
	require.Zero(t, receiver.GetReadDelay())

	// The kernel turns timestamps on in the background, so the first packets may lack one.
	const pause = 20 * time.Millisecond
	for attempt := 0; receiver.GetReadDelay() < pause/2; attempt++ {
		require.Less(t, attempt, 500, "no packet had its arrival time")
		sentAt := time.Now()
		_, err = sender.Write([]byte{23, 3, 3, 0, 1, 0})
		require.NoError(t, err)
		time.Sleep(pause)
		_, err = s.readRecord()
		require.NoError(t, err)
		require.LessOrEqual(t, receiver.GetReadDelay(), time.Since(sentAt)+pause)
	}
}
