package httpserver

import (
	"errors"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	// tlsBatchSize is the content of one system call. Its ciphertext stays in memory while the client is slow.
	tlsBatchSize = 127 << 10
	// minSharedSize is the smallest write for which the kernel's references cost less than a copy.
	minSharedSize = 32 << 10
	unknownLength = -1

	statusLinePrefix = "HTTP/1.1 "
)

// PageOwner is the owner of memory that a response sends.
type PageOwner interface {
	// SharePages reports whether the kernel may keep referring to the pages. They are then never written again.
	SharePages() bool
}

// WriteShared is w.Write, but without copying data if the connection and owner allow that. owner may be nil.
func WriteShared(w http.ResponseWriter, data []byte, owner PageOwner) (int, error) {
	direct, isDirect := w.(*response)
	if !isDirect || owner == nil {
		return w.Write(data)
	}
	return direct.writeBody(data, !direct.isEncrypted() && len(data) >= minSharedSize && owner.SharePages())
}

// response is the http.ResponseWriter of serveReads. It sends the header together with the first bytes of the body. A
// body without a Content-Length ends with the connection. Header names must be constants, and a value with a
// line break is omitted.
type response struct {
	server *Server
	conn   *Conn
	stream net.Conn // conn, or TLS on top of it
	header http.Header

	head          []byte // until it is sent
	hasSentPrefix bool   // statusLinePrefix of the next head
	hasStatus     bool
	hasBody       bool
	hasDeadline   bool
	isLast        bool // of the connection
	remainingSize int64
}

func (w *response) isEncrypted() bool { return w.server.tlsConfig != nil }

func (w *response) beginResponse(request *http.Request) {
	clear(w.header)
	w.hasStatus, w.hasDeadline, w.hasBody = false, false, request.Method != http.MethodHead
}

func (w *response) Header() http.Header { return w.header }

// SetWriteDeadline serves http.ResponseController.
func (w *response) SetWriteDeadline(deadline time.Time) error {
	w.hasDeadline = true
	return w.conn.SetWriteDeadline(deadline)
}

func (w *response) WriteHeader(status int) {
	if w.hasStatus || status < http.StatusOK {
		return
	}
	now := time.Now()
	if w.hasStatus = true; !w.hasDeadline {
		_ = w.conn.SetWriteDeadline(now.Add(writeTimeout)) // An error recurs in the write.
	}
	w.hasBody = w.hasBody && status != http.StatusNoContent && status != http.StatusNotModified
	if w.remainingSize = 0; w.hasBody {
		length, err := strconv.ParseUint(w.header.Get("Content-Length"), 10, 63)
		if w.remainingSize = int64(length); err != nil {
			w.remainingSize = unknownLength
		}
	}
	w.isLast = w.remainingSize == unknownLength || w.server.isDraining.Load() || w.header.Get("Connection") == "close"
	if w.isLast {
		w.header.Set("Connection", "close")
	}
	head := w.head[:0]
	if !w.hasSentPrefix {
		head = append(head, statusLinePrefix...)
	}
	w.hasSentPrefix = false
	head = strconv.AppendInt(head, int64(status), 10)
	head = append(append(head, ' '), http.StatusText(status)...)
	head = now.UTC().AppendFormat(append(head, "\r\nDate: "...), http.TimeFormat)
	for name, values := range w.header {
		for _, value := range values {
			if strings.IndexByte(value, '\n') < 0 && strings.IndexByte(value, '\r') < 0 {
				head = append(append(append(append(head, "\r\n"...), name...), ": "...), value...)
			}
		}
	}
	head = append(head, "\r\n\r\n"...)
	w.head = head
}

func (w *response) Write(data []byte) (int, error) { return w.writeBody(data, false) }

func (w *response) writeBody(data []byte, isShared bool) (int, error) {
	w.WriteHeader(http.StatusOK)
	switch {
	case !w.hasBody || len(data) == 0:
		return len(data), nil
	case w.remainingSize == unknownLength:
	case int64(len(data)) > w.remainingSize:
		w.isLast = true
		return 0, http.ErrContentLength
	default:
		w.remainingSize -= int64(len(data))
	}
	if err := w.sendBytes(data, isShared); err != nil {
		w.isLast = true
		return 0, err
	}
	return len(data), nil
}

// sendBytes sends what is left of the header, and data.
func (w *response) sendBytes(data []byte, isShared bool) (err error) {
	head := w.head
	w.head = w.head[:0]
	if !w.isEncrypted() {
		if len(head) > 0 {
			w.conn.BeginBatch(len(head))
			_, _ = w.conn.Write(head) // It only copies.
		}
		return w.conn.WriteBody(data, isShared, w.remainingSize > 0)
	}
	for err == nil && len(head)+len(data) > 0 {
		size := min(len(data), tlsBatchSize)
		w.conn.BeginBatch(len(head) + size + size/256)
		_, headErr := w.stream.Write(head)
		_, bodyErr := w.stream.Write(data[:size])
		head, data, err = nil, data[size:], errors.Join(headErr, bodyErr, w.conn.Flush())
	}
	return err
}

// finishResponse reports whether the connection can take another request.
func (w *response) finishResponse() bool {
	w.WriteHeader(http.StatusOK)
	if len(w.head) > 0 && w.sendBytes(nil, false) != nil {
		return false
	}
	return !w.isLast && w.remainingSize == 0
}
