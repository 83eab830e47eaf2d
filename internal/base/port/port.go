// Package port reserves free TCP ports for listeners that start later, or that restart.
package port

import (
	"errors"
	"net"
	"strconv"
	"syscall"
)

// Reservation holds an accepted connection on a port that has no listener. The kernel then gives the port neither to a
// listener on port 0 nor to an outgoing connection, but a listener that names it and sets SO_REUSEADDR can bind it.
type Reservation struct {
	Address        string
	client, server net.Conn
}

// Reserve selects a free port on host. The caller must call Close.
func Reserve(host string) (*Reservation, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		return nil, err
	}
	defer closeListener(listener.(*net.TCPListener))
	r := &Reservation{Address: net.JoinHostPort(host, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))}
	if r.client, err = net.Dial("tcp", r.Address); err != nil {
		return nil, err
	}
	if r.server, err = listener.Accept(); err != nil {
		return nil, errors.Join(err, r.client.Close())
	}
	return r, nil
}

// closeListener shuts the socket down first. A child process that was just forked would keep it listening until its exec.
func closeListener(listener *net.TCPListener) {
	if raw, err := listener.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RD) })
	}
	listener.Close()
}

// Close releases the port. It does not affect a listener on it.
func (r *Reservation) Close() error { return errors.Join(r.client.Close(), r.server.Close()) }
