package s3

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"time"

	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/transport/presence"
	"github.com/vanterra/gimbal/internal/transport/tcp"
)

const (
	// clientTimeout is how long one read or write of a client's connection may make no progress.
	clientTimeout    = time.Minute
	acceptRetryDelay = 100 * time.Millisecond
	// writeRetryInterval is needed because Linux wakes a blocked writer only once a third of the send buffer is free.
	writeRetryInterval = 5 * time.Second
	// maxDrainSize exceeds the largest upload that S3 allows, which has 5 GiB before its encoding.
	maxDrainSize = 6 << 30
)

func (b *backend) wrapListener(listener net.Listener) net.Listener {
	listener = timeoutListener{limitedListener{listener, b.connections}}
	if b.TLS != nil {
		listener = newTLSListener(listener, b.TLS, &handshakeSlots{freeCount: runtime.GOMAXPROCS(0)})
	}
	return presenceListener{listener}
}

// limitedListener yields the connections for which limit has room.
type limitedListener struct {
	net.Listener
	limit *httpserver.ConnectionLimit
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		socket, isTCP := connection.(*net.TCPConn)
		if !isTCP {
			return connection, err
		} else if limited := l.limit.AddConnection(socket); limited != nil {
			return limited, nil
		}
	}
}

// getLimitedConnection returns the layer of an accepted connection that limitedListener has added.
func getLimitedConnection(connection net.Conn) *httpserver.LimitedConn {
	if limited, isLimited := connection.(*httpserver.LimitedConn); isLimited {
		return limited
	}
	return getLimitedConnection(connection.(interface{ NetConn() net.Conn }).NetConn())
}

// presenceListener gives its connections the method that confirmCaller needs.
type presenceListener struct{ net.Listener }

// tlsSession has the methods by which fasthttp recognises HTTPS.
type tlsSession interface {
	Handshake() error
	ConnectionState() tls.ConnectionState
}

func (l presenceListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if session, isTLS := connection.(tlsSession); isTLS {
		return struct {
			*presence.Conn
			tlsSession
		}{presence.NewConn(connection), session}, nil
	}
	return presence.NewConn(connection), nil
}

// timeoutListener adds the timeouts that versitygw's server lacks.
type timeoutListener struct{ net.Listener }

// Accept outlasts a lack of descriptors, because versitygw stops serving at its first error.
func (l timeoutListener) Accept() (net.Conn, error) {
	for ; ; time.Sleep(acceptRetryDelay) {
		if connection, err := l.Listener.Accept(); err == nil {
			return &timeoutConnection{Conn: connection}, nil
		} else if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
	}
}

type timeoutConnection struct {
	net.Conn
	// hasReadDeadline is set while the server has a deadline of its own, as it does to discard a body.
	hasReadDeadline bool
}

func (c *timeoutConnection) SetReadDeadline(deadline time.Time) error {
	c.hasReadDeadline = !deadline.IsZero()
	return c.Conn.SetReadDeadline(deadline)
}

func (c *timeoutConnection) Read(buffer []byte) (int, error) {
	if !c.hasReadDeadline {
		_ = c.Conn.SetReadDeadline(time.Now().Add(clientTimeout)) // Read reports a closed connection.
	}
	return c.Conn.Read(buffer)
}

func (c *timeoutConnection) Write(content []byte) (writtenBytes int, _ error) {
	for progressTime := time.Now(); ; {
		_ = c.SetWriteDeadline(time.Now().Add(writeRetryInterval)) // Write reports a closed connection.
		byteCount, err := c.Conn.Write(content[writtenBytes:])
		if writtenBytes += byteCount; byteCount > 0 {
			progressTime = time.Now()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(progressTime) >= clientTimeout {
			return writtenBytes, err
		}
	}
}

// NetConn returns the wrapped connection.
func (c *timeoutConnection) NetConn() net.Conn { return c.Conn }

// drainConnection ends the output of a connection, and discards its input. A close with unread input is a reset, which
// hides the response from a client that sends its whole body before it reads.
func drainConnection(connection net.Conn) {
	closeOutput(connection)
	// Only the limit on connections bounds these calls, so the buffer is the small one of io.Discard.
	_, _ = io.CopyN(io.Discard, connection, maxDrainSize) // The server closes the connection in any case.
}

func closeOutput(connection net.Conn) {
	switch connection := connection.(type) {
	case interface{ CloseWrite() error }:
		_ = connection.CloseWrite() // The next read also fails.
	case interface{ NetConn() net.Conn }:
		closeOutput(connection.NetConn())
	}
}

// getSocket returns the socket of an accepted connection.
func getSocket(connection net.Conn) net.Conn {
	if wrapper, isWrapper := connection.(interface{ NetConn() net.Conn }); isWrapper {
		return getSocket(wrapper.NetConn())
	}
	return connection
}

// waitUntilSent returns once the kernel has sent all output of an accepted connection, or that has failed. It resets one that stalls.
func waitUntilSent(connection net.Conn) {
	if socket, isTCP := getSocket(connection).(*net.TCPConn); isTCP && tcp.WaitUntilDrained(socket, clientTimeout) {
		resetConnection(connection)
	}
}

// setResetOnClose selects whether closing an accepted connection, also by the end of the process, discards its unsent bytes.
func setResetOnClose(connection net.Conn, isReset bool) {
	lingerSeconds := -1
	if isReset {
		lingerSeconds = 0
	}
	if socket, isTCP := getSocket(connection).(*net.TCPConn); isTCP {
		_ = socket.SetLinger(lingerSeconds) // It fails only for a closed socket.
	}
}

// resetConnection closes the socket of an accepted connection, and discards its unsent bytes.
func resetConnection(connection net.Conn) {
	setResetOnClose(connection, true)
	_ = getSocket(connection).Close()
}
