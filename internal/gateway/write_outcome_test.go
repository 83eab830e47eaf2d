package gateway

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/upload"
	"github.com/vanterra/gimbal/internal/membership"
)

func TestHTTP2PutThatEndsBeforeItsContentLengthIsRefused(t *testing.T) {
	server := httptest.NewUnstartedServer(newHarness(t, Config{}).gateway)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	sendHeaders := func(contentLength string) (status string) {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		for _, field := range [][2]string{
			{":method", "PUT"}, {":scheme", "http"}, {":authority", "gateway"}, {":path", "/v1/blobs"},
			{"authorization", "Bearer " + testToken}, {"content-length", contentLength},
		} {
			require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		_, err = io.WriteString(connection, http2.ClientPreface)
		require.NoError(t, err)
		framer := http2.NewFramer(connection, connection)
		framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
		require.NoError(t, framer.WriteSettings())
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID: 1, BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true,
		}))
		for {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			if headers, isHeaders := frame.(*http2.MetaHeadersFrame); isHeaders {
				return headers.PseudoValue("status")
			}
		}
	}
	require.Equal(t, "400", sendHeaders("300000"))
	require.Equal(t, "201", sendHeaders("0"))
}

// interruptedUploader fails each deletion after it has sent the tombstone.
type interruptedUploader struct{ Uploader }

func (interruptedUploader) Delete(_ context.Context, target upload.Target) (*committee.Certificate, error) {
	target.OnSigned(blob.Record{ID: target.ID, Reference: target.Reference}.WithRank(blob.Rank(blob.KindTombstone)))
	return nil, upload.ErrUnavailable
}

func TestWriteWithAnUnknownOutcomeIsLogged(t *testing.T) {
	var output bytes.Buffer
	h := newHarness(t, Config{Logger: slog.New(slog.NewTextHandler(&output, nil))})
	h.gateway.config.Uploader = interruptedUploader{h.fakeCluster}
	b := h.addBlob(1)
	require.Equal(t, http.StatusServiceUnavailable, h.sendAuthorized(http.MethodDelete, b.path, nil).Code)
	require.Regexp(t, "msg=audit method=DELETE .*owner="+testToken+" blob_id="+b.id.String()+" .*outcome=unknown", output.String())
}

// revokingBody revokes the token with the first read of the body.
type revokingBody struct{ isRevoked atomic.Bool }

func (r *revokingBody) Read([]byte) (int, error) {
	r.isRevoked.Store(true)
	return 1, nil
}

func (r *revokingBody) FindToken(secret string) (membership.Token, error) {
	if r.isRevoked.Load() {
		return membership.Token{}, membership.ErrUnknownToken
	}
	return staticToken(testToken).FindToken(secret)
}

func TestRevocationEndsAnUploadDuringItsBody(t *testing.T) {
	body := &revokingBody{}
	h := newHarness(t, Config{Authorizer: body})
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/v1/blobs",
		io.MultiReader(io.LimitReader(body, 10), iotest.ErrReader(io.ErrUnexpectedEOF)))
	request.Header.Set("Authorization", "Bearer "+testToken)
	response := httptest.NewRecorder()
	h.gateway.ServeHTTP(response, request)
	requireError(t, response, http.StatusUnauthorized, "unauthorized")
}
