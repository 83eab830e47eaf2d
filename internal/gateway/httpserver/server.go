// Package httpserver accepts a gateway's clients. It bounds their connections and handshakes, serves plain HTTP/1.1
// reads on the connection's own goroutine, and leaves everything else to net/http.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/transport/http2frame"
	"github.com/vanterra/gimbal/internal/transport/presence"
	"github.com/vanterra/gimbal/internal/transport/tcp"
)

const (
	// headerTimeout limits the TLS handshake, and then the header of a request.
	headerTimeout = 10 * time.Second
	// idleTimeout exceeds a proxy's usual keep-alive timeout, so that the proxy closes a connection first.
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 32 << 10
	// writeTimeout limits a write for which the handler has set no deadline.
	writeTimeout     = time.Minute
	acceptRetryDelay = 100 * time.Millisecond
	trailerDelay     = 100 * time.Millisecond
	// uploadWindowSize lets an HTTP/2 upload reach 160 MB/s over a round trip of 100 ms.
	uploadWindowSize = 16 << 20
	maxReadFrameSize = 64 << 10
)

// Config holds the handlers and limits of a Server.
type Config struct {
	// Handler has no deadline for a whole request or response, and must time out on lack of progress.
	Handler http.Handler
	// RefusalHandler answers the requests of the connections that arrive when nearly GetMaxConnections() are open.
	RefusalHandler    http.Handler
	GetMaxConnections func() int
	// TrustedProxies may start a connection with a header of the PROXY protocol.
	TrustedProxies []netip.Prefix
	// GetCertificate, unless nil, enables HTTPS with HTTP/2.
	GetCertificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)
	Logger         *slog.Logger
	Registerer     prometheus.Registerer // may be nil
}

// Server serves HTTP on one listener.
type Server struct {
	config       Config
	listener     *tcp.Listener
	connections  *connectionSet
	handshakes   *handshakeQueue
	tlsConfig    *tls.Config // nil without HTTPS
	http1, http2 protocolServer
	windows      windowBudget
	isDraining   atomic.Bool
	ctx          context.Context
	cancel       context.CancelFunc
}

// Listen returns a server that is bound to address. The caller must close it.
func Listen(address string, config Config) (*Server, error) {
	listener, err := tcp.Listen(address)
	if err != nil {
		return nil, err
	}
	s := &Server{
		config: config, listener: listener,
		handshakes:  newHandshakeQueue(runtime.GOMAXPROCS(0)),
		connections: newConnectionSet(config.GetMaxConnections, config.Registerer),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if config.GetCertificate != nil {
		s.tlsConfig = s.newTLSConfig()
	}
	s.http1, s.http2 = s.newProtocolServer(), s.newProtocolServer()
	// net/http does not see the TLS connection below a presence.HTTP2Conn.
	s.http2.Protocols = new(http.Protocols)
	s.http2.Protocols.SetUnencryptedHTTP2(true)
	return s, nil
}

// protocolServer is net/http's server for the connections of one HTTP version, which it receives from streams.
type protocolServer struct {
	*http.Server
	streams chan net.Conn
}

func (s *Server) newProtocolServer() protocolServer {
	general := NewGeneralServer(http.HandlerFunc(s.handleRequest))
	general.ErrorLog = slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelInfo)
	general.ConnContext = func(ctx context.Context, stream net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, findConn(stream))
	}
	general.ConnState = func(stream net.Conn, state http.ConnState) {
		switch c := findConn(stream); state {
		case http.StateActive:
			c.beginRequest()
		case http.StateIdle:
			c.mayHaveUnreadBody.Store(false)
			c.endRequest()
		}
	}
	return protocolServer{general, make(chan net.Conn)}
}

// NewGeneralServer returns net/http's server with the timeouts and limits of a Server, for any listener.
func NewGeneralServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2: &http.HTTP2Config{
			// A stream's write deadline only queues a reset, which a blocked connection never sends. Conn extends this.
			WriteByteTimeout:              writeTimeout,
			MaxReceiveBufferPerConnection: uploadWindowSize,
			MaxReceiveBufferPerStream:     uploadWindowSize,
			MaxReadFrameSize:              maxReadFrameSize,
		},
	}
}

// GetAddress returns the address that the server is bound to.
func (s *Server) GetAddress() net.Addr { return s.listener.Addr() }

// Serve accepts connections until Shutdown or Close.
func (s *Server) Serve() {
	for _, general := range []protocolServer{s.http1, s.http2} {
		go func() { _ = general.Serve(streamListener{s, general.streams}) }() // It fails only after Close.
	}
	for {
		socket, err := s.listener.AcceptConn()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.config.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		} else if c := s.connections.addConnection(socket); c != nil {
			go s.serveConnection(c)
		}
	}
}

func (s *Server) serveConnection(c *Conn) {
	c.SetMaxUnsentSize(maxUnsentSize)
	c.ReserveSendBuffer(2 * maxUnsentSize) // So that a response can pass on a whole stripe, beside the data in flight.
	if err := s.acceptProxyHeader(c); err != nil {
		s.config.Logger.Debug("invalid PROXY header", "proxy", c.RemoteAddr(), "error", err)
		c.Close()
		return
	}
	stream := net.Conn(c)
	if s.tlsConfig != nil {
		secure, isEstablished := s.performHandshake(c)
		if !isEstablished {
			c.Close()
			return
		}
		if stream = secure; secure.ConnectionState().NegotiatedProtocol == http2Protocol {
			c.enableHTTP2()
			pinged := presence.NewHTTP2Conn(secure, c.GetUnacknowledgedSize)
			c.confirmPeer = pinged.ConfirmPeer
			c.limitedInput = newInputLimitedConn(pinged, &s.windows)
			s.passToGeneralServer(s.http2, &filteredConn{c.limitedInput, http2frame.DeclareTrailers(c.limitedInput, maxReadFrameSize)})
			return
		}
	}
	if unread := s.serveReads(c, stream); unread != nil {
		probed := presence.NewConn(stream)
		c.confirmPeer = probed.ConfirmPeer
		s.passToGeneralServer(s.http1, &resumedConn{probed, unread})
	} else {
		stream.Close()
	}
}

func (s *Server) passToGeneralServer(general protocolServer, stream net.Conn) {
	select {
	case general.streams <- stream:
	case <-s.ctx.Done():
		stream.Close()
	}
}

func (s *Server) handleRequest(w http.ResponseWriter, r *http.Request) {
	c, handler := GetConn(r.Context()), s.config.Handler
	if r.ProtoMajor == 2 {
		w = streamResponse{w, c}
		defer func() { c.http2.Load().extendDeadline(time.Now().Add(writeTimeout)) }() // For a handler that sets none.
		if s.isDraining.Load() {
			w.Header().Set("Connection", "close") // Otherwise net/http sends GOAWAY only once no stream is open.
		}
		defer waitForTrailer(r)
		if r.Method != http.MethodPut {
			r.Body.Close() // Otherwise any client could keep uploadWindowSize bytes in memory.
		} else {
			defer r.Body.Close() // A deadline that is set during a reset retains the stream until it expires.
			r.Body = countedBody{r.Body, c.limitedInput, r.Context()}
		}
	}
	if r.ProtoMajor == 1 && r.ContentLength != 0 {
		c.mayHaveUnreadBody.Store(true)
	}
	if c.isRefused {
		handler = s.config.RefusalHandler
		w.Header().Set("Connection", "close")
	}
	handler.ServeHTTP(w, r)
}

// waitForTrailer delays the reset of a stream whose declared trailer is unread. inputLimitedConn handles a trailer after
// the reset, but cannot see a reset that net/http has not flushed yet.
func waitForTrailer(r *http.Request) {
	for name, values := range r.Trailer {
		if values == nil && name != http2frame.PlaceholderTrailer {
			wait.Sleep(r.Context(), trailerDelay)
			return
		}
	}
}

// Shutdown stops accepting, and waits until every client has its responses or ctx ends. A connection ends after its
// current response, or once it is idle.
func (s *Server) Shutdown(ctx context.Context) error {
	s.listener.Close()
	s.isDraining.Store(true)
	s.http1.SetKeepAlivesEnabled(false)
	s.http2.SetKeepAlivesEnabled(false)
	for s.connections.drainConnections() > 0 {
		if !wait.Sleep(ctx, evictionInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// Close closes the listener and every connection.
func (s *Server) Close() {
	s.cancel()
	s.listener.Close()
	s.connections.closeAll()
}

// streamListener gives net/http the connections that it must serve.
type streamListener struct {
	server  *Server
	streams <-chan net.Conn
}

func (l streamListener) Accept() (net.Conn, error) {
	select {
	case stream := <-l.streams:
		return stream, nil
	case <-l.server.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l streamListener) Addr() net.Addr { return l.server.GetAddress() }

func (streamListener) Close() error { return nil }

// filteredConn is a connection that is read through input.
type filteredConn struct {
	net.Conn
	input io.Reader
}

func (c *filteredConn) Read(data []byte) (int, error) { return c.input.Read(data) }

func (c *filteredConn) NetConn() net.Conn { return c.Conn }

// resumedConn is a plain or a TLS connection whose first input has already been read.
type resumedConn struct {
	*presence.Conn
	unread []byte
}

func (c *resumedConn) Read(data []byte) (int, error) {
	if len(c.unread) == 0 {
		c.unread = nil
		return c.Conn.Read(data)
	}
	count := copy(data, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// CloseWrite follows a response that precedes the end of its request. It then discards the input, because a close with
// unread input is a reset, which hides the response from a client that sends its whole body before it reads.
func (c *resumedConn) CloseWrite() error {
	err := c.NetConn().(interface{ CloseWrite() error }).CloseWrite()
	if socket := findConn(c); socket.mayHaveUnreadBody.Swap(false) && err == nil && !socket.isRefused {
		socket.discardInput()
	}
	return err
}

// Close includes CloseWrite, which net/http omits after a request with "Connection: close" or "Expect".
func (c *resumedConn) Close() error {
	if findConn(c).mayHaveUnreadBody.Load() {
		_ = c.CloseWrite() // The connection ends in any case.
	}
	return c.Conn.Close()
}
