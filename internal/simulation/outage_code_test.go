package simulation

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleGatewayCallsAnOutageUnavailable(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		path := getBlobPath(s.storeBlob(0))
		for _, n := range s.nodes[:3] {
			n.stop()
		}
		for readIndex := range 9 {
			_, response := s.reader.serveRequest(httptest.NewRequest(http.MethodGet, path, nil))
			require.Contains(t, response.Body.String(), `"unavailable"`, "read %d", readIndex)
			time.Sleep(2 * time.Second)
		}
	})
}
