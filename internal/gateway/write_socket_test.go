package gateway

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/gateway/upload"
)

func TestHTTP10PutWithoutContentLengthIsRefused(t *testing.T) {
	connection, err := net.DialTCP("tcp", nil, newHarness(t, Config{}).startServer())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "PUT /v1/blobs HTTP/1.0\r\nAuthorization: Bearer "+testToken+"\r\n"+
		"Transfer-Encoding: chunked\r\n\r\n5\r\nhello\r\n0\r\n\r\n")
	require.NoError(t, err)
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(response), "HTTP/1.0 400 ")
}

func TestReservationHeaderNamesRankAndReference(t *testing.T) {
	var target upload.Target
	request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/", nil)
	request.Header.Set(reservationHeader, "none, legacy-2, 5")
	require.NoError(t, new(Gateway).setCallerChecks(&target, request))
	require.True(t, target.IsReservationNamed(upload.Reservation{IsLegacy: true, Rank: 2}))
	require.True(t, target.IsReservationNamed(upload.Reservation{Rank: 5}))
	require.False(t, target.IsReservationNamed(upload.Reservation{Rank: 2}))
}

func TestDigestInAnUndeclaredTrailerIsRefused(t *testing.T) {
	requireTrailerRefusal(t, "Transfer-Encoding: chunked\r\n\r\n5\r\nhello\r\n0\r\nContent-MD5: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
}

// nginx discards trailers, and sends a short chunked body with Content-Length.
func TestDeclaredDigestTrailerThatAProxyDiscardedIsRefused(t *testing.T) {
	requireTrailerRefusal(t, "Trailer: X-Other, content-md5\r\nContent-Length: 5\r\n\r\nhello")
}

func requireTrailerRefusal(t *testing.T, requestSuffix string) {
	connection, err := net.DialTCP("tcp", nil, newHarness(t, Config{}).startServer())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "PUT /v1/blobs HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer "+testToken+"\r\n"+
		"Connection: close\r\n"+requestSuffix)
	require.NoError(t, err)
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(response), "Content-Md5 is a trailer")
}

// putWithUndeclaredHTTP2Digest returns the status of an upload that declares trailers, and then adds a wrong digest to them.
func putWithUndeclaredHTTP2Digest(t *testing.T, trailers http.Header) int {
	credentials := httptest.NewUnstartedServer(nil) // It provides a certificate, and a client that trusts it.
	credentials.EnableHTTP2 = true
	credentials.StartTLS()
	defer credentials.Close()
	server, err := httpserver.Listen("127.0.0.1:0", httpserver.Config{
		Handler: newHarness(t, Config{}).gateway, GetMaxConnections: func() int { return 100 }, Logger: slog.New(slog.DiscardHandler),
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &credentials.TLS.Certificates[0], nil },
	})
	require.NoError(t, err)
	go server.Serve()
	defer server.Close()
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
		WroteHeaders: func() { trailers.Set("Content-MD5", "AAAAAAAAAAAAAAAAAAAAAA==") },
	})
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "https://"+server.GetAddress().String()+"/v1/blobs", strings.NewReader("hello"))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+testToken)
	request.Trailer = trailers
	response, err := credentials.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 2, response.ProtoMajor)
	return response.StatusCode
}

func TestUndeclaredHTTP2DigestAfterADeclaredTrailerIsRefused(t *testing.T) {
	require.Equal(t, http.StatusBadRequest, putWithUndeclaredHTTP2Digest(t, http.Header{"X-Other": {"1"}}))
}

func TestUndeclaredHTTP2DigestAsTheOnlyTrailerIsRefused(t *testing.T) {
	require.Equal(t, http.StatusBadRequest, putWithUndeclaredHTTP2Digest(t, http.Header{}))
}

type deadlineRecorder struct {
	http.ResponseWriter
	deadlineCount int
}

func (r *deadlineRecorder) SetReadDeadline(deadline time.Time) error {
	return r.SetWriteDeadline(deadline)
}

func (r *deadlineRecorder) SetWriteDeadline(time.Time) error {
	r.deadlineCount++
	return nil
}

func TestResetHTTP2StreamGetsNoDeadline(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	request := httptest.NewRequestWithContext(ctx, http.MethodPut, "/v1/blobs", strings.NewReader("hello"))
	request.ProtoMajor = 2
	recorder := &deadlineRecorder{ResponseWriter: httptest.NewRecorder()}
	newHarness(t, Config{}).gateway.ServeHTTP(recorder, request)
	require.Zero(t, recorder.deadlineCount)
}
