package control

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFillAddressIsOneThatOtherGatewaysReach(t *testing.T) {
	for _, test := range []struct{ announced, remote, expected string }{
		{"[::]:9", "192.0.2.1", "192.0.2.1:9"},
		{"[::ffff:192.0.2.2]:9", "192.0.2.1", "192.0.2.2:9"},
		{"127.0.0.2:9", "127.0.0.1", "127.0.0.2:9"},
		{"127.0.0.1:9", "192.0.2.1", ""},
		{"", "192.0.2.1", ""},
	} {
		announced, _ := netip.ParseAddrPort(test.announced)
		expected, _ := netip.ParseAddrPort(test.expected)
		require.Equal(t, expected, resolveFillAddress(announced, netip.MustParseAddr(test.remote)), test.announced)
	}
}
