package bench

import (
	"context"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
)

func TestStartBarrierSendsOneTimeToAllHosts(t *testing.T) {
	address := netip.MustParseAddrPort(porttest.ReserveAddress(t, "127.0.0.1"))
	barrier := startBarrier{hostCount: 3, logger: slog.New(slog.DiscardHandler)}
	defer barrier.closeConnections()
	var hosts errgroup.Group
	received := make([]time.Time, 2)
	for index := range received {
		hosts.Go(func() (err error) {
			received[index], err = receiveStartTime(t.Context(), address, 1+index)
			return err
		})
	}
	require.NoError(t, barrier.waitForHosts(t.Context(), address))
	expected := time.Unix(1_800_000_000, 1)
	require.NoError(t, barrier.sendStartTime(expected))
	require.NoError(t, hosts.Wait())
	require.Equal(t, []time.Time{expected, expected}, received)
}

func TestStartBarrierNamesMissingHosts(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	barrier := startBarrier{hostCount: 3, logger: slog.New(slog.DiscardHandler)}
	require.ErrorContains(t, barrier.waitForHosts(ctx, netip.MustParseAddrPort("127.0.0.1:0")), "hosts [1 2]")
}

func TestFailureOfTheFirstHostFailsWaitingHosts(t *testing.T) {
	address := netip.MustParseAddrPort(porttest.ReserveAddress(t, "127.0.0.1"))
	barrier := startBarrier{hostCount: 2, logger: slog.New(slog.DiscardHandler)}
	var firstHost errgroup.Group
	firstHost.Go(func() error {
		defer barrier.closeConnections()
		return barrier.waitForHosts(t.Context(), address)
	})
	_, err := receiveStartTime(t.Context(), address, 1)
	require.ErrorContains(t, err, "receive the start time")
	require.NoError(t, firstHost.Wait())
}
