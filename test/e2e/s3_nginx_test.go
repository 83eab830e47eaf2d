package e2e_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// startS3Proxy returns the address of an nginx that keeps its connections to upstreamAddress open.
func startS3Proxy(t *testing.T, upstreamAddress string) string {
	address := porttest.ReserveAddress(t, "127.0.0.1")
	startNginx(t, t.TempDir(), fmt.Sprintf(`upstream s3 { server %s; keepalive 4; } server { listen %s; location / {
		proxy_http_version 1.1; proxy_set_header Connection ""; proxy_set_header Host $http_host; proxy_read_timeout 10m;
		keepalive_timeout 10m; client_max_body_size 0; proxy_pass http://s3; } }`, upstreamAddress, address))
	waitUntil(t, func(c *assert.CollectT) {
		newGatewayClient("http://"+address, "").sendRequest(c, http.MethodGet, "/_healthz", nil).requireStatus(c, http.StatusOK)
	})
	return address
}

func TestS3SlowUploadGetsItsResponsesThroughTwoNginxProxies(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "")
	connection, err := net.Dial("tcp", startS3Proxy(t, startS3Proxy(t, strings.TrimPrefix(s.server.url, "http://"))))
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute+testTimeout)))
	hasInterimResponse := make(chan struct{})
	resumeStore := sync.OnceFunc(func() { close(hasInterimResponse) })
	defer resumeStore()
	s.proxy.setHandler(func(_ *http.Request, forward func() int) {
		<-hasInterimResponse
		forward()
	})
	content := strings.Repeat("x", 16<<20) // gimbal-s3 waits over 2 minutes for a gateway that stores this size.
	request := s.signRequest(t, http.MethodPut, "/bucket/key", content)
	request.Header.Set("User-Agent", "Botocore/1.29.27")
	require.NoError(t, request.Write(connection))
	for reader := bufio.NewReader(connection); ; resumeStore() {
		response, err := http.ReadResponse(reader, request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != http.StatusContinue {
			require.Equal(t, http.StatusOK, response.StatusCode)
			break
		}
	}
	require.Equal(t, computeID([]byte(content)), b.getContentID(t, "key"))
}
