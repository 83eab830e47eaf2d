package network_test

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/gimbal/internal/lab/network"
)

// measureChargedSize fills the downlink of host from the router's namespace, and returns the bytes that
// the kernel charges to the sending socket.
func measureChargedSize(t *testing.T, host *network.Host) (size int) {
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(host.Address, 7000)))
	require.NoError(t, err)
	defer connection.Close()
	for range 40 {
		_, _ = connection.Write(make([]byte, 1000)) // The host answers that the port is closed.
	}
	raw, err := connection.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) { size, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) }))
	require.NoError(t, err)
	return size
}

func TestRouterHopSeparatesSendersFromDownlinks(t *testing.T) {
	created := createNetwork(t, 3)
	require.NoError(t, created.Hosts[0].SetRate(0.02))
	require.NoError(t, created.Hosts[1].SetRate(0.02))
	require.Positive(t, measureChargedSize(t, created.Hosts[0]))

	require.NoError(t, created.AddRouterHop())
	require.Zero(t, measureChargedSize(t, created.Hosts[1]))
	byteCount, err := downloadBytes(new(net.Dialer).DialContext, serveBytes(t, created.Hosts[2], 100_000), time.Minute)
	require.NoError(t, err)
	require.EqualValues(t, 100_000, byteCount)
}
