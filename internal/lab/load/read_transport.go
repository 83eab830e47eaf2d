package load

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// maxIdleTime is below the servers' keep-alive timeouts, so that no read meets a connection that they have closed.
const maxIdleTime = 30 * time.Second

// readTransport sends requests without a body over HTTP/1.1, on the caller's goroutine. http.Transport adds two
// goroutines per connection, and in a retry storm would take more cores than the gateways (journal/design/admission.md).
type readTransport struct {
	dial func(ctx context.Context, protocol, address string) (net.Conn, error)

	mutex sync.Mutex
	idle  map[string][]*readConnection // by address, most recently used last
}

func (c *Client) newReadTransport(d dialer) *readTransport {
	dial := func(ctx context.Context, protocol, address string) (net.Conn, error) {
		return c.dial(ctx, d, protocol, address)
	}
	return &readTransport{dial: dial, idle: map[string][]*readConnection{}}
}

type readConnection struct {
	net.Conn
	reader   *bufio.Reader
	writer   *bufio.Writer
	idleTime time.Time
}

// RoundTrip implements http.RoundTripper. The end of the request's context closes the connection.
func (t *readTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	address := net.JoinHostPort(request.URL.Hostname(), cmp.Or(request.URL.Port(), "80"))
	connection, err := t.getConnection(request.Context(), address)
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(request.Context(), func() { connection.Close() })
	response, err := connection.exchangeMessages(request)
	if err != nil {
		stopClosing()
		connection.Close()
		return nil, err
	}
	response.Body = &readBody{reader: response.Body, isComplete: response.Body == http.NoBody, release: func(isComplete bool) {
		if stopClosing() && isComplete && !response.Close {
			t.putConnection(address, connection)
		} else {
			connection.Close()
		}
	}}
	return response, nil
}

func (c *readConnection) exchangeMessages(request *http.Request) (*http.Response, error) {
	if err := request.Write(c.writer); err != nil {
		return nil, err
	}
	if err := c.writer.Flush(); err != nil {
		return nil, err
	}
	return http.ReadResponse(c.reader, request)
}

func (t *readTransport) getConnection(ctx context.Context, address string) (*readConnection, error) {
	for connection := t.takeIdleConnection(address); connection != nil; connection = t.takeIdleConnection(address) {
		if time.Since(connection.idleTime) < maxIdleTime {
			return connection, nil
		}
		connection.Close()
	}
	connection, err := t.dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &readConnection{Conn: connection, reader: bufio.NewReader(connection), writer: bufio.NewWriterSize(connection, 512)}, nil
}

func (t *readTransport) takeIdleConnection(address string) (connection *readConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if idle := t.idle[address]; len(idle) > 0 {
		connection, t.idle[address] = idle[len(idle)-1], idle[:len(idle)-1]
	}
	return connection
}

func (t *readTransport) putConnection(address string, connection *readConnection) {
	connection.idleTime = time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.idle[address] = append(t.idle[address], connection)
}

func (t *readTransport) closeIdleConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, idle := range t.idle {
		for _, connection := range idle {
			connection.Close()
		}
	}
	clear(t.idle)
}

// readBody releases its connection on Close, which must be called once.
type readBody struct {
	reader     io.Reader
	release    func(isComplete bool)
	isComplete bool
}

func (b *readBody) Read(buffer []byte) (int, error) {
	count, err := b.reader.Read(buffer)
	b.isComplete = err == io.EOF
	return count, err
}

func (b *readBody) Close() error {
	b.release(b.isComplete)
	return nil
}
