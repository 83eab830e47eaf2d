package tcp

import (
	"context"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"
)

// BBR paces with a high-resolution timer per packet, which is expensive in a virtual machine; see journal/design/read-cpu.md.
// Where BBR is the default, a connection therefore starts with Reno, which every kernel has and allows, and changes to
// BBR unless its path is short. The opposite order would not work: Linux keeps pacing a socket that has once used BBR.
const (
	pacedAlgorithm, unpacedAlgorithm = "bbr", "reno"
	// maxUnpacedRoundTrip covers a host or a rack. Such a path holds only a few offloaded packets.
	maxUnpacedRoundTrip = 200 * time.Microsecond
)

var isPacedByDefault = sync.OnceValue(func() bool {
	name, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control") // Only Linux has it.
	return strings.TrimSpace(string(name)) == pacedAlgorithm
})

// disablePacing is the Control function of a dialer or a listener.
func disablePacing(_, _ string, raw syscall.RawConn) error {
	if !isPacedByDefault() {
		return nil
	}
	return raw.Control(func(descriptor uintptr) { setCongestionControl(int(descriptor), unpacedAlgorithm) })
}

// restorePacing undoes disablePacing on a new connection whose handshake took longer than maxRoundTrip.
func (c *Conn) restorePacing(maxRoundTrip time.Duration) {
	if !isPacedByDefault() {
		return
	}
	if roundTrip := c.GetRoundTrip(); roundTrip == 0 || roundTrip > maxRoundTrip {
		c.controlSocket(func(descriptor int) { setCongestionControl(descriptor, pacedAlgorithm) })
	}
}

// Dial connects to address, without TCP keepalives.
func Dial(ctx context.Context, address string) (*Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: disablePacing}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return newConn(connection.(*net.TCPConn), maxUnpacedRoundTrip)
}

// Listener accepts connections without TCP keepalives.
type Listener struct {
	*net.TCPListener
	maxUnpacedRoundTrip time.Duration
}

// Listen listens on address.
func Listen(address string) (*Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: disablePacing}
	config.SetMultipathTCP(false) // Its sockets lack the options that Conn uses.
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return &Listener{listener.(*net.TCPListener), maxUnpacedRoundTrip}, nil
}

// AcceptConn waits for the next connection.
func (l *Listener) AcceptConn() (*Conn, error) {
	connection, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return newConn(connection, l.maxUnpacedRoundTrip)
}
