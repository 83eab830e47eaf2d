package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/vanterra/gimbal/internal/transport/tcp"
)

// maxDirectHeaderSize is the largest request that serveReads answers.
const maxDirectHeaderSize = 4 << 10

var headerEnd = []byte("\r\n\r\n")

type parser struct {
	source bytes.Reader
	reader *bufio.Reader
	// shortened is the request with "/" for its path.
	shortened []byte
}

// isPlainPathByte holds for the slash and the unreserved characters of RFC 3986, which net/url leaves unchanged.
var isPlainPathByte = func() (table [256]bool) {
	for _, character := range "/-._~0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ" {
		table[character] = true
	}
	return table
}()

// readRequest is http.ReadRequest of header, whose target starts with "/". It keeps a target of only plain bytes from
// net/url, whose scans of a signed path take 4% of a cached read: see journal/design/sites.md.
func (p *parser) readRequest(header []byte) (*http.Request, error) {
	start := bytes.IndexByte(header, '/')
	end := start
	for end < len(header) && isPlainPathByte[header[end]] {
		end++
	}
	isPlain := end < len(header) && header[end] == ' '
	if p.source.Reset(header); isPlain {
		p.shortened = append(append(p.shortened[:0], header[:start+1]...), header[end:]...)
		p.source.Reset(p.shortened)
	}
	p.reader.Reset(&p.source)
	request, err := http.ReadRequest(p.reader)
	if err == nil && isPlain {
		request.RequestURI = string(header[start:end])
		request.URL.Path = request.RequestURI
	}
	return request, err
}

var parsers = sync.Pool{New: func() any { return &parser{reader: bufio.NewReaderSize(nil, maxDirectHeaderSize)} }}

// parseRead returns the request at the start of input and its size, if it is a complete and valid GET or HEAD of
// HTTP/1.1 that has no body and keeps its connection. Otherwise it returns nil, and net/http decides.
func parseRead(input []byte) (request *http.Request, size int) {
	size = bytes.Index(input, headerEnd) + len(headerEnd)
	if size < len(headerEnd) || !bytes.HasPrefix(input, []byte("GET /")) && !bytes.HasPrefix(input, []byte("HEAD /")) {
		return nil, 0
	}
	p := parsers.Get().(*parser)
	defer parsers.Put(p)
	request, err := p.readRequest(input[:size])
	if err != nil || p.reader.Buffered()+p.source.Len() > 0 || request.Proto != "HTTP/1.1" || request.Close ||
		request.Body != http.NoBody || request.Host == "" || !httpguts.ValidHostHeader(request.Host) {
		return nil, 0
	}
	for name := range request.Header {
		if name == "Expect" || !httpguts.ValidHeaderFieldName(name) {
			return nil, 0
		}
	}
	return request, size
}

// serveReads answers the requests that parseRead accepts, without the goroutine that net/http starts for each. At the
// first other request it returns the input from there on. It returns nil when the connection must be closed.
func (s *Server) serveReads(c *Conn, stream net.Conn) []byte {
	ctx, remoteAddress := context.WithValue(context.Background(), connKey{}, c), c.RemoteAddr().String()
	w := &response{server: s, conn: c, stream: stream, header: http.Header{}}
	buffer := make([]byte, maxDirectHeaderSize)
	var input []byte
	for timeout := headerTimeout; ; timeout = idleTimeout {
		if len(input) == 0 {
			_ = c.SetReadDeadline(time.Now().Add(timeout)) // An error recurs in Read.
			count, _ := stream.Read(buffer)
			if input = buffer[:count]; count == 0 {
				return nil
			}
		}
		request, size := parseRead(input)
		if request == nil {
			_ = c.SetDeadline(time.Time{})
			c.requestAge = 0
			return input
		}
		input, request.RemoteAddr = input[size:], remoteAddress
		if c.checkRequestAge(); c.requestAge > 0 {
			// Otherwise the nodes' replies wait behind all requests. Fetches then look slow, and are hedged or not admitted.
			tcp.RunReadyReaders()
		}
		if !c.beginRequest() || w.isAbandoned() || !s.serveRead(w, request.WithContext(ctx)) {
			return nil
		}
		c.endRequest()
	}
}

// serveRead reports whether the connection can take another request.
func (s *Server) serveRead(w *response, request *http.Request) bool {
	defer func() {
		if cause := recover(); cause != nil {
			w.conn.Reset()
			if cause != http.ErrAbortHandler { //nolint:errorlint // As in net/http, only this very value is silent.
				s.config.Logger.Error("a handler panicked", "cause", cause, "stack", string(debug.Stack()))
			}
		}
	}()
	w.beginResponse(request)
	s.handleRequest(w, request)
	return w.finishResponse()
}
