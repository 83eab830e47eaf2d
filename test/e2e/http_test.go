package e2e_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (r httpResponse) requireError(t require.TestingT, expectedStatus int) (code string) {
	var body struct{ Code, Message string }
	require.NoError(t, json.Unmarshal(r.requireStatus(t, expectedStatus).body, &body))
	require.NotEmpty(t, body.Code)
	require.NotEmpty(t, body.Message)
	return body.Code
}

func TestHTTPInterface(t *testing.T) {
	t.Parallel()
	c := startCluster(t, t.TempDir(), append(smallClusterFlags, "--cache-bytes=0")...)
	gateway, anonymous := c.getGateway(0), newGatewayClient(c.Gateways[0].URL, "")
	t.Run("writes", func(t *testing.T) { checkWrites(t, gateway, anonymous) })
	t.Run("reads", func(t *testing.T) { checkReads(t, gateway, anonymous) })
	t.Run("expiry and deletion", func(t *testing.T) { checkExpiryAndDeletion(t, gateway) })
	for _, path := range []string{"/healthz", "/readyz", "/v1/committee"} {
		anonymous.sendRequest(t, http.MethodGet, path, nil).requireStatus(t, http.StatusOK)
	}

	saved := gateway.putBlobs(t, 1)[0]
	for _, node := range c.Nodes[:3] {
		killProcess(t, node)
	}
	for _, response := range []httpResponse{
		anonymous.sendRequest(t, http.MethodGet, "/v1/blobs/"+saved.getID(), nil),
		anonymous.sendRequest(t, http.MethodGet, "/v1/blobs/"+computeID([]byte("absent")), nil),
		gateway.sendRequest(t, http.MethodPut, "/v1/blobs", strings.NewReader("no quorum")),
	} {
		require.Equal(t, "unavailable", response.requireError(t, http.StatusServiceUnavailable))
		require.NotEmpty(t, response.header.Get("Retry-After"))
	}
}

func checkWrites(t *testing.T, gateway, anonymous gatewayClient) {
	blob := testBlob{seed: 1, size: 1000}
	path := "/v1/blobs/" + blob.getID()
	anonymous.sendRequest(t, http.MethodPut, "/v1/blobs", blob.newReader()).requireError(t, http.StatusUnauthorized)
	gateway.sendRequest(t, http.MethodPut, path, strings.NewReader("other")).requireError(t, http.StatusBadRequest)
	gateway.sendRequest(t, http.MethodPut, "/v1/blobs?ttl=10ms", blob.newReader()).requireError(t, http.StatusBadRequest)
	absent := anonymous.sendRequest(t, http.MethodGet, path, nil)
	absent.requireError(t, http.StatusNotFound)
	require.Equal(t, "no-store", absent.header.Get("Cache-Control"))

	first := gateway.sendRequest(t, http.MethodPut, path+"?ttl=2h", blob.newReader()).parseWriteReply(t, http.StatusCreated)
	repeated := gateway.sendRequest(t, http.MethodPut, path+"?ttl=1h", blob.newReader()).parseWriteReply(t, http.StatusCreated)
	require.Equal(t, first.ExpiresAt, repeated.ExpiresAt)
	extended := gateway.sendRequest(t, http.MethodPost, path+"/extend?ttl=720h", nil).parseWriteReply(t, http.StatusOK)
	require.True(t, extended.ExpiresAt.After(*first.ExpiresAt))
	certified := gateway.sendRequest(t, http.MethodGet, path+"/certificate", nil).parseWriteReply(t, http.StatusOK)
	require.Equal(t, extended.ExpiresAt, certified.ExpiresAt)
	anonymous.sendRequest(t, http.MethodGet, path+"/certificate", nil).requireError(t, http.StatusUnauthorized)
	anonymous.sendRequest(t, http.MethodDelete, path, nil).requireError(t, http.StatusUnauthorized)
}

func checkReads(t *testing.T, gateway, anonymous gatewayClient) {
	const page = "<html><script>alert(1)</script></html>"
	id := gateway.sendRequest(t, http.MethodPut, "/v1/blobs", strings.NewReader(page)).parseWriteReply(t, http.StatusCreated).BlobID
	path, entityTag := "/v1/blobs/"+id, `"`+id+`"`
	for method, expectedBody := range map[string]string{http.MethodGet: page, http.MethodHead: ""} {
		response := anonymous.sendRequest(t, method, "/v1/blobs/"+strings.ToUpper(id)+"/index.html", nil, "Origin", "https://example.com")
		require.Equal(t, expectedBody, string(response.requireStatus(t, http.StatusOK).body))
		for name, expected := range map[string]string{
			"Content-Length": "38", "Accept-Ranges": "bytes", "ETag": entityTag, "X-Cache": "MISS",
			"X-Content-Type-Options": "nosniff", "Access-Control-Allow-Origin": "*",
		} {
			require.Equal(t, expected, response.header.Get(name), name)
		}
		require.Contains(t, response.header.Get("Cache-Control"), "immutable")
		require.NotContains(t, response.header.Get("Content-Type"), "html")
	}
	suffix := anonymous.sendRequest(t, http.MethodGet, path, nil, "Range", "bytes=-7", "If-Range", entityTag)
	require.Equal(t, "</html>", string(suffix.requireStatus(t, http.StatusPartialContent).body))
	require.Equal(t, "bytes 31-37/38", suffix.header.Get("Content-Range"))
	anonymous.sendRequest(t, http.MethodGet, path, nil, "Range", "bytes=-7", "If-Range", `"other"`).requireStatus(t, http.StatusOK)
	anonymous.sendRequest(t, http.MethodGet, path, nil, "If-None-Match", entityTag).requireStatus(t, http.StatusNotModified)
	unsatisfiable := anonymous.sendRequest(t, http.MethodGet, path, nil, "Range", "bytes=38-")
	unsatisfiable.requireError(t, http.StatusRequestedRangeNotSatisfiable)
	require.Equal(t, "bytes */38", unsatisfiable.header.Get("Content-Range"))
	anonymous.sendRequest(t, http.MethodGet, "/v1/blobs/1234", nil).requireError(t, http.StatusBadRequest)
}

func checkExpiryAndDeletion(t *testing.T, gateway gatewayClient) {
	expiring, deleted := testBlob{seed: 2, size: 1000}, testBlob{seed: 3, size: 1000}
	gateway.sendRequest(t, http.MethodPut, "/v1/blobs?ttl=2s", expiring.newReader()).parseWriteReply(t, http.StatusCreated)
	gateway.putBlob(t, deleted)
	gateway.sendRequest(t, http.MethodDelete, "/v1/blobs/"+deleted.getID(), nil).requireStatus(t, http.StatusNoContent)
	for _, blob := range []testBlob{expiring, deleted} {
		waitUntil(t, func(c *assert.CollectT) {
			gateway.sendRequest(c, http.MethodGet, "/v1/blobs/"+blob.getID(), nil).requireError(c, http.StatusNotFound)
		})
		gateway.putBlob(t, blob)
		gateway.checkBlob(t, blob)
	}
}
