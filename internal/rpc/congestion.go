package rpc

import (
	"context"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"
)

// BBR paces with a high-resolution timer per packet, which is expensive in a virtual machine; see journal/read-cpu.md.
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
func restorePacing(tcp net.Conn, maxRoundTrip time.Duration) {
	if !isPacedByDefault() {
		return
	}
	// Both calls fail only after Close.
	if raw, err := tcp.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if roundTrip := getSocketRoundTrip(int(descriptor)); roundTrip == 0 || roundTrip > maxRoundTrip {
				setCongestionControl(int(descriptor), pacedAlgorithm)
			}
		})
	}
}

// ListenTCP is config.Listen, except that connections over a short path are not paced. It replaces config.Control.
func ListenTCP(config net.ListenConfig, address string) (net.Listener, error) {
	config.Control = disablePacing
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return &tcpListener{listener, maxUnpacedRoundTrip}, nil
}

type tcpListener struct {
	net.Listener
	maxUnpacedRoundTrip time.Duration
}

func (l *tcpListener) Accept() (net.Conn, error) {
	tcp, err := l.Listener.Accept()
	if err == nil {
		restorePacing(tcp, l.maxUnpacedRoundTrip)
	}
	return tcp, err
}
