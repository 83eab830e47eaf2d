package gateway

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/membership"
)

func decodeBlobResponse(t *testing.T, h *harness, response *httptest.ResponseRecorder, status int) blobResponse {
	t.Helper()
	require.Equal(t, status, response.Code, response.Body.String())
	var decoded blobResponse
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &decoded))
	certificate, err := base64.StdEncoding.DecodeString(decoded.Certificate)
	require.NoError(t, err)
	verified, err := committee.ParseCertificate(certificate, h.keys.ClusterPublicKey)
	require.NoError(t, err)
	record := verified.Record
	require.Equal(t, record.ID, decoded.BlobID)
	return decoded
}

func TestWritesTakeEffectAtOnceOnTheSameGateway(t *testing.T) {
	runInBubble(t, Config{CacheBytes: 1 << 20}, func(t *testing.T, h *harness) {
		content := []byte("content")
		path := "/v1/blobs/" + blob.ID(blob.Sum(content)).String()
		requireError(t, h.sendAuthorized(http.MethodPut, path, []byte("other")), 400, "malformed")
		requireError(t, h.sendGet(path), 404, "not_found")
		stored := decodeBlobResponse(t, h, h.sendAuthorized(http.MethodPut, path+"?ttl=1h", content), 201)
		require.EqualValues(t, len(content), stored.Size)
		require.True(t, time.Now().Add(time.Hour).Equal(*stored.ExpiresAt))
		require.Equal(t, "content", h.sendGet(path).Body.String())

		require.Nil(t, decodeBlobResponse(t, h, h.sendAuthorized(http.MethodPost, path+"/extend?ttl=none", nil), 200).ExpiresAt)
		require.Empty(t, h.sendGet(path).Header().Get("X-Expires-At"))
		decodeBlobResponse(t, h, h.sendAuthorized(http.MethodGet, path+"/certificate", nil), 200)
		require.Equal(t, 204, h.sendAuthorized(http.MethodDelete, path, nil).Code)
		requireError(t, h.sendGet(path), 404, "not_found")
	})
}

func TestBadRequestsGetJSONErrors(t *testing.T) {
	h := newHarness(t, Config{MaxBlobSize: 4})
	absent, blocked := "/v1/blobs/"+blob.ID{}.String(), h.addBlob(1)
	h.blocked[blocked.id], h.blocked[blob.ID(blob.Sum([]byte("body")))] = true, true
	for _, test := range []struct {
		method, path string
		status       int
		code         string
	}{
		{"GET", "/v1/blobs/123", 400, "malformed"},
		{"DELETE", "/v1/blobs/123", 400, "malformed"},
		{"PUT", "/v1/blobs?ttl=999ms", 400, "malformed"},
		{"PUT", "/v1/blobs?ttl=-1h", 400, "malformed"},
		{"PUT", "/v1/blobs?ttl=", 400, "malformed"},
		{"PUT", "/v1/blobs?ttl=1h&ttl=2h", 400, "malformed"},
		{"PUT", "/v1/blobs?ttl=1h;x", 400, "malformed"},
		{"POST", absent + "/extend", 400, "malformed"},
		{"POST", absent + "/extend?ttl=1h", 404, "not_found"},
		{"GET", absent + "/certificate", 404, "not_found"},
		{"DELETE", absent, 404, "not_found"},
		{"GET", "/metrics", 404, "unknown_route"},
		{"GET", absent + "/a/b", 404, "unknown_route"},
		{"GET", "/v1/blobs", 405, "method_not_allowed"},
		{"PATCH", absent, 405, "method_not_allowed"},
		{"GET", blocked.path, 451, "blocked"},
		{"GET", blocked.path + "/certificate", 451, "blocked"},
		{"PUT", "/v1/blobs", 451, "blocked"},
	} {
		requireError(t, h.sendAuthorized(test.method, test.path, []byte("body")), test.status, test.code)
	}
	requireError(t, h.sendAuthorized("PUT", "/v1/blobs", []byte("large")), 413, "too_large")
	require.Equal(t, 204, h.sendAuthorized("DELETE", blocked.path, nil).Code)
}

type writeOnlyToken struct{ staticToken }

func (w writeOnlyToken) FindToken(secret string) (membership.Token, error) {
	token, err := w.staticToken.FindToken(secret)
	token.CanDelete, token.CanDeleteAll = false, false
	return token, err
}

func TestTokensAndRights(t *testing.T) {
	h := newHarness(t, Config{Authorizer: writeOnlyToken{testToken}})
	b := h.addBlob(1)
	for _, authorization := range []string{"", "Bearer", "Bearer wrong", "Basic " + testToken, testToken} {
		for method, path := range map[string]string{"PUT": "/v1/blobs", "POST": b.path + "/extend?ttl=1h", "GET": b.path + "/certificate", "DELETE": b.path} {
			response := h.sendRequest(method, path, nil, "Authorization", authorization)
			requireError(t, response, 401, "unauthorized")
			require.Contains(t, response.Header().Get("WWW-Authenticate"), "Bearer")
		}
	}
	require.Equal(t, 201, h.sendRequest("PUT", "/v1/blobs", nil, "Authorization", "bearer  "+testToken).Code)
	requireError(t, h.sendAuthorized("DELETE", b.path, nil), 403, "forbidden")
}

func TestPreflightNeedsNoToken(t *testing.T) {
	h := newHarness(t, Config{})
	response := h.sendRequest("OPTIONS", h.addBlob(1).path, nil, "Origin", "https://site.example", "Access-Control-Request-Method", "GET")
	require.Equal(t, 204, response.Code)
	require.Equal(t, "DELETE, GET, HEAD, PUT, OPTIONS", response.Header().Get("Access-Control-Allow-Methods"))
	require.Contains(t, response.Header().Get("Access-Control-Allow-Headers"), "Authorization")
}

func TestHealthAndCommittee(t *testing.T) {
	h := newHarness(t, Config{})
	var decoded committeeResponse
	require.NoError(t, json.Unmarshal(h.sendGet("/v1/committee").Body.Bytes(), &decoded))
	parsed, err := committee.Parse(decoded.Committee, h.keys.ClusterPublicKey)
	require.NoError(t, err)
	require.Equal(t, parsed.Epoch, decoded.Epoch)
	require.Equal(t, 200, h.sendGet("/readyz").Code)
	h.gateway.Drain()
	requireError(t, h.sendGet("/readyz"), 503, "unavailable")

	h = newHarness(t, Config{GetCommittee: func() *committee.Committee { return nil }})
	require.Equal(t, 200, h.sendGet("/healthz").Code)
	for _, path := range []string{"/readyz", "/v1/committee", h.addBlob(1).path} {
		requireError(t, h.sendGet(path), 503, "unavailable")
	}
}

// readStatus returns the status of the first response on connection, which may be 100.
func readStatus(t *testing.T, connection net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

const putHead = "PUT %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\n"

func TestUploadsOnARealConnection(t *testing.T) {
	h := newHarness(t, Config{MaxBlobSize: 10})
	address := h.startServer()
	const expect, chunked = "Expect: 100-continue\r\nContent-Length: ", "Transfer-Encoding: chunked\r\n\r\n"
	for _, test := range []struct {
		path, token, rest string
		status            int
	}{
		{"/v1/blobs", testToken, expect + "10\r\n\r\n", 100},
		{"/v1/blobs", testToken, expect + "11\r\n\r\n", 413},
		{"/v1/blobs", "wrong", expect + "10\r\n\r\n", 401},
		{"/v1/blobs?ttl=0", testToken, expect + "10\r\n\r\n", 400},
		{"/v1/blobs", testToken, "Content-Length: 10\r\n\r\nshort", 400},
		{"/v1/blobs", testToken, "Content-Range: bytes 0-0/2\r\nContent-Length: 1\r\n\r\nx", 400},
		{"/v1/blobs", testToken, chunked + "5\r\nshort\r\n", 400},
		{"/v1/blobs", testToken, chunked + "b\r\nelevenbytes\r\n0\r\n\r\n", 413},
	} {
		connection, err := net.Dial("tcp", address.String())
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, putHead+"%s", test.path, test.token, test.rest)
		require.NoError(t, err)
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		require.Equal(t, test.status, readStatus(t, connection), "%+v", test)
		require.NoError(t, connection.Close())
	}
	h.editState(func() { require.Empty(t, h.records) })
}

// pipeListener accepts in-memory connections, whose deadlines follow virtual time.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error   { close(l.connections); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestSlowUploadSucceedsAndStalledUploadTimesOut(t *testing.T) {
	runInBubble(t, Config{}, func(t *testing.T, h *harness) {
		server, listener := httpserver.NewGeneralServer(h.gateway), pipeListener{connections: make(chan net.Conn)}
		defer server.Close()
		go func() { _ = server.Serve(listener) }()
		for sentCount, expected := range map[int]int{5: 201, 4: 408} {
			client, connection := net.Pipe()
			listener.connections <- connection
			_, err := fmt.Fprintf(client, putHead+"Content-Length: 5\r\n\r\n", "/v1/blobs", testToken)
			require.NoError(t, err)
			for range sentCount {
				time.Sleep(clientTimeout - time.Second)
				_, err = client.Write([]byte("x"))
				require.NoError(t, err)
			}
			require.Equal(t, expected, readStatus(t, client))
			require.NoError(t, client.Close())
		}
	})
}

func TestFailureResetsAStreamAndRefusesABufferedResponse(t *testing.T) {
	h := newHarness(t, Config{})
	h.beforeFetch = func(_ context.Context, request download.Request) error {
		if request.FirstStripe >= 8<<20/testStripeSize {
			return download.ErrUnavailable
		}
		return nil
	}
	requireError(t, h.sendGet(h.addBlob(fetch.MaxBufferedSize).path), 503, "unavailable")

	response, err := http.Get("http://" + h.startServer().String() + h.addBlob(fetch.MaxBufferedSize+1).path)
	require.NoError(t, err)
	defer response.Body.Close()
	require.EqualValues(t, fetch.MaxBufferedSize+1, response.ContentLength)
	_, err = io.Copy(io.Discard, response.Body)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.EqualValues(t, 1, h.getMetric("stream_errors_total"))
}

// A ttl that is present but read as absent would store a blob forever.
func FuzzParseWriteQuery(f *testing.F) {
	for _, query := range []string{
		"", "ttl=720h", "ttl=none&all=true", "ttl=0s", "ttl=1s&ttl=2s", "ttl=1h;x", "ttl=2562047h47m16s", "visibility=private",
	} {
		f.Add(query)
	}
	g := &Gateway{config: Config{Authorizer: staticToken(testToken), GetCommittee: func() *committee.Committee { return nil }}}
	f.Fuzz(func(t *testing.T, text string) {
		request := &http.Request{URL: &url.URL{RawQuery: text}, Header: http.Header{"Authorization": {"Bearer " + testToken}}}
		query, err := g.parseWriteQuery(&responseWriter{}, request, parameterTTL, parameterReference, parameterVisibility, parameterAll)
		if values := request.URL.Query(); err == nil {
			require.Equal(t, values.Has("ttl"), query.hasTTL)
			require.True(t, query.TTL >= blob.MinTTL || query.TTL == blob.NoTTL && (!query.hasTTL || values.Get("ttl") == "none"))
			require.Equal(t, values.Has("visibility"), query.Kind != nil)
		}
	})
}
