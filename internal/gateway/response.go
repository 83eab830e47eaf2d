package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
)

const (
	// minClientRate, in bytes per second, is the rate that a client must keep up in order not to be cut off.
	minClientRate = 4 << 10
	maxClientLead = time.Hour
	// minTimedSize is the least content whose time a write is allowed, however the response is split into writes.
	minTimedSize = 256 << 10
)

// errClientGone marks a failure to write to the client, as opposed to one of the cluster.
var errClientGone = errors.New("client stopped reading")

// responseWriter records what was sent, and times out a client that stops reading.
type responseWriter struct {
	http.ResponseWriter
	startTime     time.Time
	requestID     string
	clientAddress netip.Addr
	clientContext context.Context
	caller        caller
	siteID        blob.ID          // zero unless the request reads a site
	edgeID        string           // of the edge that has sent the request, if one has
	connection    *httpserver.Conn // nil unless the response has one to itself

	status        int // 0 before the status line
	statusTime    time.Time
	sentBytes     int64
	writeDeadline time.Time
	trace         *fetch.Trace // of a read
}

func (w *responseWriter) WriteHeader(status int) {
	w.status, w.statusTime = status, time.Now()
	w.extendWriteDeadline(w.statusTime, 0)
	w.ResponseWriter.WriteHeader(status)
}

func (w *responseWriter) Write(data []byte) (int, error) { return w.writeShared(data, nil) }

func (w *responseWriter) writeShared(data []byte, owner httpserver.PageOwner) (int, error) {
	w.extendWriteDeadline(time.Now(), len(data))
	count, err := httpserver.WriteShared(w.ResponseWriter, data, owner)
	w.sentBytes += int64(count)
	return count, markClientError(err)
}

// IsDrained implements fetch.Writer.
func (w *responseWriter) IsDrained() bool {
	return w.connection != nil && w.connection.GetUnsentSize() == 0
}

// WaitUntilDrained implements fetch.Writer. The streams of HTTP/2 have only their flow control.
func (w *responseWriter) WaitUntilDrained() (isDrained bool, err error) {
	if w.connection == nil {
		return false, nil
	}
	return true, markClientError(w.connection.WaitUntilDrained())
}

// hasClientLeft reports whether the client has closed at least its sending side.
func (w *responseWriter) hasClientLeft() bool {
	if session, isForwarded := w.ResponseWriter.(*forwardSession); isForwarded && session.hasClientClosed.Load() {
		return true
	}
	return w.clientContext.Err() != nil || w.connection != nil && w.connection.HasPeerClosed()
}

func markClientError(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", errClientGone, err)
	}
	return nil
}

// Errors from the deadline methods are ignored: a writer that has no deadlines has no socket.

// extendWriteDeadline allows for byteCount more bytes. A client that is ahead of minClientRate may pause for as long as
// it is ahead, as a player or a buffering proxy does.
func (w *responseWriter) extendWriteDeadline(now time.Time, byteCount int) {
	getDuration := func(size int64) time.Duration { return time.Duration(size/minClientRate) * time.Second }
	lead := min(max(getDuration(w.sentBytes)-now.Sub(w.statusTime), 0), maxClientLead)
	deadline := now.Add(lead + getDuration(int64(max(byteCount, minTimedSize))) + clientTimeout)
	if deadline.Sub(w.writeDeadline) > time.Second && !w.isStreamClosed() {
		w.writeDeadline = deadline
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline)
	}
}

func (w *responseWriter) setReadDeadline(deadline time.Time) {
	if !w.isStreamClosed() {
		_ = http.NewResponseController(w.ResponseWriter).SetReadDeadline(deadline)
	}
}

// isStreamClosed reports whether the HTTP/2 stream has ended. net/http would never stop the timer of a later deadline.
func (w *responseWriter) isStreamClosed() bool {
	return w.connection == nil && w.clientContext.Err() != nil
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
	// A status below 500 means that the client has left, or may no longer read the blob.
	if !errors.Is(cause, errClientGone) && classifyError(r, cause).status >= http.StatusInternalServerError {
		g.metrics.streamErrors.Inc()
		g.config.Logger.Warn("response reset", "path", getLoggedPath(r), "sent_bytes", w.sentBytes, "error", cause)
	}
	if w.connection != nil { // In HTTP/2, the panic resets the stream.
		w.connection.Reset()
	}
	panic(http.ErrAbortHandler)
}
