package network_test

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/lab/network"
)

func TestDelayLineHoldsOnlyItsPath(t *testing.T) {
	const delay = 50 * time.Millisecond
	created := createNetwork(t, 3)
	config := created.Config
	measureDownload := func(dial func(context.Context, string, string) (net.Conn, error), address string) time.Duration {
		startTime := time.Now()
		byteCount, err := downloadBytes(dial, address, time.Minute)
		require.NoError(t, err)
		require.EqualValues(t, 100_000, byteCount)
		return time.Since(startTime)
	}
	addresses := []string{serveBytes(t, created.Hosts[1], 100_000), serveBytes(t, created.Hosts[2], 100_000)}
	getPrefix := func(index int) netip.Prefix { return netip.PrefixFrom(created.Hosts[index].Address, 32) }

	// A download that passed this line would time out.
	require.NoError(t, created.AddDelayLine(network.Path{Source: getPrefix(1), Destination: getPrefix(2), Delay: 2 * time.Minute}))
	measureDownload(created.Hosts[0].DialContext, addresses[1])

	hosts := config.GetHostPrefix()
	require.NoError(t, created.AddDelayLine(network.Path{Source: hosts, Destination: hosts, Delay: delay}))
	require.Greater(t, measureDownload(created.Hosts[0].DialContext, addresses[0]), 4*delay, "two round trips")
	require.NoError(t, created.AddDelayLine(network.Path{Source: config.GetRouterPrefix(), Destination: hosts, Delay: delay}))
	require.Greater(t, measureDownload(new(net.Dialer).DialContext, addresses[0]), 2*delay, "two round trips")
}
