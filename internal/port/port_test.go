package port_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/port"
)

func reserveAddress(t *testing.T, host string) string {
	reservation, err := port.Reserve(host)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reservation.Close()) })
	return reservation.Address
}

func TestReservedPortAcceptsSuccessiveListeners(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "localhost", ""} {
		address := reserveAddress(t, host)
		for range 2 {
			listener, err := net.Listen("tcp", address)
			require.NoError(t, err, host)
			require.NoError(t, listener.Close())
		}
	}
}

// Without the reservations, dozens of these listeners get one of the 200 ports.
func TestListenersOnPortZeroAvoidReservedPorts(t *testing.T) {
	isReserved := map[string]bool{}
	for range 200 {
		isReserved[reserveAddress(t, "127.0.0.1")] = true
	}
	require.Len(t, isReserved, 200)
	for range 3000 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		require.False(t, isReserved[listener.Addr().String()], listener.Addr())
	}
}
