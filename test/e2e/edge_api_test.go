package e2e_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func startEdgeCluster(t *testing.T, flags ...string) *localCluster {
	return startCluster(t, t.TempDir(), append(append([]string{"--edges=1"}, smallClusterFlags...), flags...)...)
}

func (c *localCluster) getEdge() gatewayClient { return newGatewayClient(c.Edges[0].URL, c.Token) }

// restartEdge runs the edge with further flags.
func (c *localCluster) restartEdge(t *testing.T, flags ...string) {
	killProcess(t, c.Edges[0])
	process := startProcess(t, append(c.Edges[0].Command, flags...)...)
	c.Edges[0].PID = process.command.Process.Pid
	waitForStatusCode(t, newGatewayClient(strings.TrimSuffix(c.Edges[0].MetricsURL, "/metrics"), ""), http.MethodGet, "/readyz", http.StatusOK)
}

func dialURL(t *testing.T, url string) net.Conn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	return connection
}

// exchangeText sends input on a new connection, and returns all that the server sends before it closes that.
func exchangeText(t *testing.T, url, input string) string {
	connection := dialURL(t, url)
	_, err := io.WriteString(connection, input)
	require.NoError(t, err)
	output, _ := io.ReadAll(connection) // A server that has not read all input resets the connection.
	return string(output)
}

func TestEdgeServesTheAPIOfAGateway(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t, "--gateways=2", "--cache-bytes=0")
	e, anonymous := c.getEdge(), newGatewayClient(c.Edges[0].URL, "")
	t.Run("writes", func(t *testing.T) { checkWrites(t, e, anonymous) })
	t.Run("reads", func(t *testing.T) { checkReads(t, e, anonymous) })
	t.Run("expiry and deletion", func(t *testing.T) { checkExpiryAndDeletion(t, e) })
	for _, path := range []string{"/healthz", "/readyz", "/v1/committee", "/v1/format", "/v1/token"} {
		require.Equal(t, c.getGateway(0).sendRequest(t, http.MethodGet, path, nil).body, e.sendRequest(t, http.MethodGet, path, nil).requireStatus(t, http.StatusOK).body)
	}
	large := testBlob{seed: 9, size: 40 << 20}
	e.putBlob(t, large)
	e.checkBlob(t, large)

	head := "PUT /v1/blobs HTTP/1.1\r\nHost: edge\r\nConnection: close\r\nAuthorization: Bearer "
	for _, declaration := range []string{"", "Trailer: Content-MD5\r\n"} {
		require.Contains(t, exchangeText(t, e.url, head+c.Token+"\r\n"+declaration+
			"Transfer-Encoding: chunked\r\n\r\n5\r\nhello\r\n0\r\nContent-MD5: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"), "Content-Md5 is a trailer")
	}
	for input, expected := range map[string]string{
		"unknown\r\nExpect: 100-continue\r\nContent-Length: 5\r\n\r\n":             `^HTTP/1.1 401 `,
		c.Token + "\r\nExpect: 100-continue\r\nContent-Length: 9000000000\r\n\r\n": `^HTTP/1.1 413 `,
		c.Token + "\r\nExpect: 100-continue\r\nContent-Length: 5\r\n\r\nhello":     `^HTTP/1.1 100 Continue(?s:.*)HTTP/1.1 201 `,
		c.Token + "\r\nExpect: 100-continue\r\nContent-Length: 0\r\n\r\n":          `^HTTP/1.1 100 Continue(?s:.*)HTTP/1.1 201 `,
		c.Token + "\r\nX-Note: \xff\r\nContent-Length: 5\r\n\r\nhello":             `^HTTP/1.1 201 `,
		c.Token + "\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nhello\r\nzz\r\n":     `^HTTP/1.1 400 `,
	} {
		require.Regexp(t, expected, exchangeText(t, e.url, head+input))
	}
}

func TestEdgeReadsItsOwnWritesAndKeepsPrivateBlobsPrivate(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t, "--gateways=3")
	e, anonymous := c.getEdge(), newGatewayClient(c.Edges[0].URL, "")
	other := newGatewayClient(e.url, c.createOwner(t, "other").token)
	for seed := range 6 {
		content := testBlob{seed: seed, size: 300_000}
		path := "/v1/blobs/" + content.getID()
		e.sendRequest(t, http.MethodPut, "/v1/blobs?visibility=private&ttl=1h", content.newReader()).requireStatus(t, http.StatusCreated)
		e.checkBlob(t, content)
		response := e.sendRequest(t, http.MethodGet, path, nil)
		require.Equal(t, []string{"HIT", "private, no-store"}, []string{response.header.Get("X-Cache"), response.header.Get("Cache-Control")})
		for _, reader := range []gatewayClient{anonymous, other} {
			reader.sendRequest(t, http.MethodGet, path, nil).requireError(t, http.StatusNotFound)
		}
		e.sendRequest(t, http.MethodPost, path+"/publish", nil).requireStatus(t, http.StatusOK)
		anonymous.checkBlob(t, content)
		e.sendRequest(t, http.MethodPost, path+"/extend?ttl=none", nil).requireStatus(t, http.StatusOK)
		require.Empty(t, anonymous.sendRequest(t, http.MethodGet, path, nil).requireStatus(t, http.StatusOK).header.Get("X-Expires-At"))
		e.sendRequest(t, http.MethodDelete, path, nil).requireStatus(t, http.StatusNoContent)
		anonymous.sendRequest(t, http.MethodGet, path, nil).requireError(t, http.StatusNotFound)
	}
	blocked := e.putBlobs(t, 1)[0]
	e.checkBlob(t, blocked)
	c.runOperatorCommand(t, "block", blocked.getID())
	waitForStatusCode(t, anonymous, http.MethodGet, "/v1/blobs/"+blocked.getID(), http.StatusUnavailableForLegalReasons)
}

func TestEdgeServesHTTP2AndRefusesOnlyADigestInATrailer(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t)
	certificatePath, keyPath := filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	e := newGatewayClient(strings.Replace(c.Edges[0].URL, "http:", "https:", 1), c.Token)
	e.client = writeServerCertificate(t, certificatePath, keyPath)
	c.restartEdge(t, "--tls-cert", certificatePath, "--tls-key", keyPath)
	for name, expected := range map[string]int{"Checksum": http.StatusCreated, "Content-Md5": http.StatusBadRequest} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, e.url+"/v1/blobs", io.NopCloser(strings.NewReader("content")))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+c.Token)
		request.Trailer = http.Header{name: {"1234"}}
		response, err := e.client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, []int{2, expected}, []int{response.ProtoMajor, response.StatusCode})
	}
	e.checkBlobs(t, e.putBlobs(t, 3))
}

func TestEdgeDropsAWriteThatItsClientHasAbandoned(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t)
	e := c.getEdge()
	saved := e.putBlobs(t, 1)[0]
	for index, paused := range []processInfo{c.Edges[0], c.Gateways[0]} {
		require.NoError(t, syscall.Kill(paused.PID, syscall.SIGSTOP))
		connection := dialURL(t, e.url)
		_, err := fmt.Fprintf(connection, "DELETE /v1/blobs/%s HTTP/1.1\r\nHost: edge\r\nAuthorization: Bearer %s\r\n\r\n", saved.getID(), c.Token)
		time.Sleep(200 * time.Millisecond)
		closeError := connection.Close()
		require.NoError(t, syscall.Kill(paused.PID, syscall.SIGCONT))
		require.NoError(t, err)
		require.NoError(t, closeError)
		metrics := newGatewayClient(c.Gateways[0].MetricsURL, "")
		waitUntil(t, func(collect *assert.CollectT) {
			assert.Regexp(collect, fmt.Sprintf(`operation="delete",status="499"} %d\n`, index+1), string(metrics.sendRequest(collect, http.MethodGet, "", nil).body))
		})
		e.sendRequest(t, http.MethodGet, "/v1/blobs/"+saved.getID()+"/certificate", nil).requireStatus(t, http.StatusOK)
	}
}

func TestOnlyATrustedProxyNamesTheClientToTheEdgeAndItsGateway(t *testing.T) {
	t.Parallel()
	c := startEdgeCluster(t)
	const proxyLine, request = "PROXY TCP4 203.0.113.7 192.0.2.1 5000 80\r\n", "GET /v1/token HTTP/1.1\r\nHost: edge\r\nConnection: close\r\n"
	headers := "X-Forwarded-For: 198.51.100.9\r\nX-Request-Id: named\r\nAuthorization: Bearer " + c.Token + "\r\n\r\n"
	require.Regexp(t, `^HTTP/1.1 400 `, exchangeText(t, c.Edges[0].URL, proxyLine+request+headers))
	require.NotContains(t, exchangeText(t, c.Edges[0].URL, request+headers), "named")

	killProcess(t, c.Gateways[0])
	gateway := startProcess(t, append(c.Gateways[0].Command, "--access-log")...)
	c.restartEdge(t, "--trusted-proxy=127.0.0.0/8")
	c.getEdge().waitUntilWritable(t)
	const version2Header = "\r\n\r\n\x00\r\nQUIT\n\x21\x11\x00\x0c" + "\xcb\x00\x71\x08" + "\xc0\x00\x02\x01" + "\x13\x88\x00\x50"
	for prefix, expected := range map[string]string{
		"": `"request_id":"named","client":"198.51.100.9"`, proxyLine: `"client":"203.0.113.7"`, version2Header: `"client":"203.0.113.8"`,
	} {
		response := exchangeText(t, c.Edges[0].URL, prefix+request+headers)
		require.Regexp(t, `^HTTP/1.1 200 `, response)
		require.Equal(t, prefix == "", strings.Contains(response, "named"))
		waitUntil(t, func(collect *assert.CollectT) { assert.Contains(collect, gateway.getOutput(), expected) })
	}
	require.Empty(t, exchangeText(t, c.Edges[0].URL, "PROXY TCP4 invalid\r\n"+request+headers))
}
