package rpc

import (
	"context"
	"errors"
	"net"
	"time"
)

const (
	// maxHandshakes limits the unauthenticated connections of one listener.
	maxHandshakes    = 1024
	acceptRetryDelay = 100 * time.Millisecond
)

// Serve runs handler for the calls that arrive through listener. It returns nil once the endpoint
// is closed, and net.ErrClosed if only the listener is.
func (e *Endpoint) Serve(listener Listener, handler Handler) error {
	defer listener.Close()
	e.mutex.Lock()
	if e.isClosed {
		e.mutex.Unlock()
		return nil
	}
	e.goroutines.Add(1)
	e.mutex.Unlock()
	defer e.goroutines.Done()
	defer context.AfterFunc(e.ctx, func() { listener.Close() })()

	handshakes := make(chan struct{}, maxHandshakes)
	for {
		conn, err := listener.Accept()
		if err == nil {
			handshakes <- struct{}{}
			e.goroutines.Go(func() { e.serveConn(conn, handler, handshakes) })
			continue
		}
		select {
		case <-e.ctx.Done():
			return nil
		default:
		}
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		e.logger.Warn("accept failed", "error", err)
		time.Sleep(acceptRetryDelay)
	}
}

// serveConn takes one element from handshakes when the handshake has ended.
func (e *Endpoint) serveConn(conn Conn, handler Handler, handshakes <-chan struct{}) {
	defer conn.Close()
	ctx, cancel := context.WithTimeout(e.ctx, handshakeTimeout)
	peer, err := conn.Authenticate(ctx)
	cancel()
	<-handshakes
	if err != nil {
		e.logger.Debug("handshake failed", "error", err)
		return
	}
	state := e.addPeerConnection(peer)
	if state == nil {
		e.logger.Warn("refused a connection: the connection limit is reached", "peer", peer)
		return
	}
	defer state.releaseUsage(usage{connectionCount: 1})

	server := newServerConnection(e, peer, state, handler)
	if err := server.run(conn); errors.Is(err, errProtocol) {
		e.logger.Warn("closed a connection", "peer", peer, "error", err)
	}
	server.cancelAllCalls()
}
