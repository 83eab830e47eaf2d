package tcp

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyLongPathsKeepBBR(t *testing.T) {
	if !isPacedByDefault() {
		t.Skip("net.ipv4.tcp_congestion_control is not bbr")
	}
	for maxRoundTrip, expected := range map[time.Duration]string{time.Hour: unpacedAlgorithm, 0: pacedAlgorithm} {
		listener, err := Listen("127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		listener.maxUnpacedRoundTrip = maxRoundTrip
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer client.Close()
		accepted, err := listener.AcceptConn()
		require.NoError(t, err)
		defer accepted.Close()
		file, err := accepted.connection.File()
		require.NoError(t, err)
		defer file.Close()
		name, err := unix.GetsockoptString(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		require.NoError(t, err)
		require.Equal(t, expected, name)
	}
}
