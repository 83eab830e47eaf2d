package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
)

const (
	barrierRedialDelay = 250 * time.Millisecond
	// barrierLogInterval separates the log lines that name the missing hosts.
	barrierLogInterval = 10 * time.Second
)

// startBarrier is the first host's side of the agreement on a start time. Each other host connects when its set-up
// has ended, sends its index as a uint32, and receives the time as an int64 of Unix nanoseconds.
type startBarrier struct {
	hostCount   int
	logger      *slog.Logger
	connections map[int]net.Conn // by host index
}

// waitForHosts returns once every other host has connected to address.
func (b *startBarrier) waitForHosts(ctx context.Context, address netip.AddrPort) error {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	defer closeOnCancel(ctx, listener)()
	b.connections = map[int]net.Conn{}
	for len(b.listMissingHosts()) > 0 {
		_ = listener.SetDeadline(time.Now().Add(barrierLogInterval)) // Accept reports a closed listener.
		connection, err := listener.Accept()
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			b.logger.Warn("some hosts have not ended their set-up", "host_indexes", b.listMissingHosts())
		case err != nil:
			return fmt.Errorf("hosts %v have not ended their set-up: %w", b.listMissingHosts(), errors.Join(ctx.Err(), err))
		default:
			b.addConnection(connection)
		}
	}
	return nil
}

// addConnection closes a connection that does not send the index of a missing host.
func (b *startBarrier) addConnection(connection net.Conn) {
	var hostIndex uint32
	err := errors.Join(connection.SetReadDeadline(time.Now().Add(barrierLogInterval)),
		binary.Read(connection, binary.BigEndian, &hostIndex))
	if index := int(hostIndex); err == nil && index < b.hostCount && b.connections[index] == nil {
		b.connections[index] = connection
	} else {
		_ = connection.Close() // The host stays missing.
	}
}

func (b *startBarrier) listMissingHosts() (hostIndexes []int) {
	for index := 1; index < b.hostCount; index++ {
		if b.connections[index] == nil {
			hostIndexes = append(hostIndexes, index)
		}
	}
	return hostIndexes
}

func (b *startBarrier) sendStartTime(startTime time.Time) (err error) {
	for _, connection := range b.connections {
		err = errors.Join(err, binary.Write(connection, binary.BigEndian, startTime.UnixNano()))
	}
	return err
}

// closeConnections fails the hosts that still wait for the start time.
func (b *startBarrier) closeConnections() {
	for _, connection := range b.connections {
		_ = connection.Close() // The kernel still sends what has been written.
	}
}

// receiveStartTime is the other hosts' side of the startBarrier at address.
func receiveStartTime(ctx context.Context, address netip.AddrPort, hostIndex int) (time.Time, error) {
	var dialer net.Dialer
	connection, err := dialer.DialContext(ctx, "tcp", address.String())
	for err != nil && wait.Sleep(ctx, barrierRedialDelay) {
		connection, err = dialer.DialContext(ctx, "tcp", address.String())
	}
	var nanoseconds int64
	if err == nil {
		defer closeOnCancel(ctx, connection)()
		err = errors.Join(binary.Write(connection, binary.BigEndian, uint32(hostIndex)),
			binary.Read(connection, binary.BigEndian, &nanoseconds))
	}
	if err != nil {
		return time.Time{}, fmt.Errorf("receive the start time from the first host at %s: %w", address, err)
	}
	return time.Unix(0, nanoseconds), nil
}

// closeOnCancel closes socket when ctx ends or the returned function is called.
func closeOnCancel(ctx context.Context, socket io.Closer) (closeNow func()) {
	closeSocket := func() { _ = socket.Close() } // Blocked calls return the error.
	stop := context.AfterFunc(ctx, closeSocket)
	return func() {
		stop()
		closeSocket()
	}
}
