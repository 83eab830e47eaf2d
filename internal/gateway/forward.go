package gateway

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/textproto"

	"github.com/vanterra/gimbal/internal/gateway/edge"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/gateway/upload"
	"github.com/vanterra/gimbal/internal/wire"
)

// forwardRequest is an edge's handler of every operation that needs a right.
func (g *Gateway) forwardRequest(w *responseWriter, r *http.Request) error {
	declared := http.Header{}
	for name := range r.Trailer {
		declared[name] = []string{""}
	}
	registerDigestTrailers(r)
	if g.isProxied(r) {
		r.Header.Add("Forwarded", "for=unknown") // The gateway does not see the connection of r.
	}
	body := &bodyReader{ReadCloser: r.Body, w: w, checkAccess: func() error { return nil }}
	request := edge.ForwardedRequest{
		Head: wire.ForwardRequest{
			Method: r.Method, URI: []byte(r.URL.RequestURI()), Header: encodeFields(r.Header), DeclaredTrailer: encodeFields(declared),
			ProtoMajor: r.ProtoMajor, ProtoMinor: r.ProtoMinor, ContentLength: r.ContentLength,
			Client: w.clientAddress, RequestID: w.requestID,
		},
		ReadBody: func(buffer []byte) (count int, trailer []byte, err error) {
			if count, err = body.Read(buffer); err == io.EOF { //nolint:errorlint // A wrapped one is a truncation.
				trailer = encodeFields(r.Trailer)
			} else if err != nil {
				err = fmt.Errorf("%w: %w", upload.ErrBody, err)
			}
			return count, trailer, err
		},
		ConfirmCaller:   func(ctx context.Context) error { return httpserver.ConfirmRequest(ctx, r) },
		HasClientClosed: w.hasClientLeft,
		SendContinue:    func() { w.ResponseWriter.WriteHeader(http.StatusContinue) },
	}
	if id, err := parseBlobID(r); err == nil {
		request.BlobID = &id
	}
	response, content, err := g.config.Upstream.ForwardRequest(r.Context(), request)
	if response.ChangedID != nil {
		g.fetcher.Invalidate(*response.ChangedID)
	} else if err != nil && request.BlobID != nil && !isCertificateRequest(r) {
		g.fetcher.Invalidate(*request.BlobID)
	}
	if err != nil {
		return err
	}
	header, err := decodeFields(response.Header)
	if err != nil {
		return err
	}
	maps.Copy(w.Header(), header)
	w.WriteHeader(response.Status)
	_, _ = w.Write(content) // There is no way to report the failure to the client.
	return nil
}

func encodeFields(fields http.Header) []byte {
	var lines bytes.Buffer
	_ = fields.Write(&lines) // A Buffer returns no error.
	return lines.Bytes()
}

func decodeFields(lines []byte) (http.Header, error) {
	input := io.MultiReader(bytes.NewReader(lines), bytes.NewReader([]byte("\r\n")))
	fields, err := textproto.NewReader(bufio.NewReader(input)).ReadMIMEHeader()
	return http.Header(fields), err
}
