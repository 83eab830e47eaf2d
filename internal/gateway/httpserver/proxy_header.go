package httpserver

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/pires/go-proxyproto"
)

// acceptProxyHeader consumes the header of the PROXY protocol, if c is from a trusted proxy and starts with one. The
// connection then has the address of the proxy's client.
func (s *Server) acceptProxyHeader(c *Conn) error {
	peer := c.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone("")
	if !slices.ContainsFunc(s.config.TrustedProxies, func(proxy netip.Prefix) bool { return proxy.Contains(peer) }) {
		return nil
	}
	_ = c.SetReadDeadline(time.Now().Add(headerTimeout)) // An error recurs in Read.
	input := bufio.NewReader(c.Conn)
	header, err := proxyproto.Read(input)
	if err != nil && !errors.Is(err, proxyproto.ErrNoProxyProtocol) {
		return err
	}
	if header != nil && header.Command.IsProxy() {
		c.clientAddress, _ = header.SourceAddr.(*net.TCPAddr)
	}
	buffered, err := input.Peek(input.Buffered())
	c.unread = bytes.Clone(buffered)
	return err
}

// HasProxyHeader reports whether a trusted proxy has named its client by the PROXY protocol.
func (c *Conn) HasProxyHeader() bool { return c.clientAddress != nil }

// RemoteAddr returns the address of the client, which a trusted proxy may have named.
func (c *Conn) RemoteAddr() net.Addr {
	if c.clientAddress != nil {
		return c.clientAddress
	}
	return c.Conn.RemoteAddr()
}
