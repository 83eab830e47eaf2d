package port_test

import (
	"context"
	"net"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
)

func TestReservedPortAcceptsSuccessiveListeners(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "localhost", ""} {
		address := porttest.ReserveAddress(t, host)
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
		isReserved[porttest.ReserveAddress(t, "127.0.0.1")] = true
	}
	require.Len(t, isReserved, 200)
	for range 3000 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		require.False(t, isReserved[listener.Addr().String()], listener.Addr())
	}
}

func TestReservedPortIsFreeWhileProcessesStart(t *testing.T) {
	var group errgroup.Group
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 4 {
		group.Go(func() (err error) {
			for ctx.Err() == nil && err == nil {
				err = exec.Command("true").Run()
			}
			return err
		})
	}
	for range 300 {
		listener, err := net.Listen("tcp", porttest.ReserveAddress(t, "127.0.0.1"))
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}
	cancel()
	require.NoError(t, group.Wait())
}
