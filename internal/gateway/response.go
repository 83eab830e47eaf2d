package gateway

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"
)

// errClientGone marks a failure to write to the client, as opposed to one of the cluster.
var errClientGone = errors.New("client stopped reading")

// responseWriter records what was sent, and times out a client that stops reading.
type responseWriter struct {
	http.ResponseWriter
	startTime time.Time

	status     int // 0 before the status line
	statusTime time.Time
	sentBytes  int64
	// deadlineTime is when the write deadline was last moved.
	deadlineTime time.Time
}

func (w *responseWriter) WriteHeader(status int) {
	w.status, w.statusTime = status, time.Now()
	w.extendWriteDeadline(w.statusTime)
	w.ResponseWriter.WriteHeader(status)
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.extendWriteDeadline(time.Now())
	count, err := w.ResponseWriter.Write(data)
	w.sentBytes += int64(count)
	if err != nil {
		return count, fmt.Errorf("%w: %w", errClientGone, err)
	}
	return count, nil
}

// Errors from the deadline methods are ignored: a writer that has no deadlines has no socket.

func (w *responseWriter) extendWriteDeadline(now time.Time) {
	if now.Sub(w.deadlineTime) > time.Second {
		w.deadlineTime = now
		w.setWriteDeadline(now.Add(clientTimeout))
	}
}

// setWriteDeadline may be called during a Write.
func (w *responseWriter) setWriteDeadline(deadline time.Time) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline)
}

func (w *responseWriter) setReadDeadline(deadline time.Time) {
	_ = http.NewResponseController(w.ResponseWriter).SetReadDeadline(deadline)
}

func (w *responseWriter) writeJSON(status int, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode response of type %T: %v", value, err))
	}
	body = append(body, '\n')
	header := w.Header()
	header.Set("Content-Type", "application/json")
	header.Set("Content-Length", strconv.Itoa(len(body)))
	header.Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_, _ = w.Write(body) // There is no way to report the failure to the client.
}

// abortResponse ends a response that failed after its status line. It resets the connection,
// because some clients take an orderly close for the end of the body. It does not return.
func (g *Gateway) abortResponse(w *responseWriter, r *http.Request, cause error) {
	if !errors.Is(cause, errClientGone) && r.Context().Err() == nil {
		g.metrics.streamErrors.Inc()
		g.config.Logger.Warn("response reset", "path", r.URL.Path, "sent_bytes", w.sentBytes, "error", cause)
	}
	// HTTP/2 cannot be hijacked. There, the panic resets the stream.
	if connection, _, err := http.NewResponseController(w.ResponseWriter).Hijack(); err == nil {
		resetConnection(connection)
	}
	panic(http.ErrAbortHandler)
}

// connectionKey is the key of a request's net.Conn in its context.
type connectionKey struct{}

// resetConnection closes connection without blocking, and discards the data that it has not sent.
func resetConnection(connection net.Conn) {
	if tlsConnection, isTLS := connection.(*tls.Conn); isTLS {
		connection = tlsConnection.NetConn()
	}
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		_ = tcpConnection.SetLinger(0) // Otherwise the short body still shows the failure.
	}
	_ = connection.Close()
}
