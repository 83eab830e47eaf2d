package httpserver

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bugs 8242 and 8246. The body exceeds the socket buffers, so its write succeeds only if the server reads it.
func TestClientThatSendsItsWholeBodyFirstReceivesAnEarlyRefusal(t *testing.T) {
	for _, headerLine := range []string{"Connection: keep-alive", "Connection: close", "Expect: 100-continue"} {
		t.Run(headerLine, func(t *testing.T) { requireEarlyRefusal(t, headerLine) })
	}
}

func requireEarlyRefusal(t *testing.T, headerLine string) {
	const chunkCount = 256
	for _, isEncrypted := range []bool{false, true} {
		config := Config{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })}
		var clientConfig *tls.Config
		if isEncrypted {
			config.GetCertificate, clientConfig = newCertificate(t)
		}
		c := dialAddress(t, startServer(t, config).GetAddress(), clientConfig)
		_, err := fmt.Fprintf(c, "PUT / HTTP/1.1\r\nHost: gateway\r\n%s\r\nContent-Length: %d\r\n\r\n", headerLine, chunkCount*len(zeros))
		for index := 0; index < chunkCount && err == nil; index++ {
			_, err = c.Write(zeros)
		}
		require.NoError(t, err)
		response, err := http.ReadResponse(c.reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	}
}
