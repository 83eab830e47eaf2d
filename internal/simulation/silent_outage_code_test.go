package simulation

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func TestLightlyLoadedGatewayCallsASilentOutageUnavailable(t *testing.T) {
	knownbug.ExpectFailure(t, 8774)
	runScript(t, func(t *testing.T, s script) {
		var paths []string
		for range 16 {
			paths = append(paths, getBlobPath(s.storeBlob(0)))
		}
		for _, n := range s.nodes[:3] {
			n.pause()
			defer n.resume()
		}
		var reads sync.WaitGroup
		for _, path := range paths {
			reads.Go(func() {
				_, response := s.reader.serveRequest(httptest.NewRequest(http.MethodGet, path, nil))
				assert.Contains(t, response.Body.String(), `"unavailable"`)
			})
			time.Sleep(50 * time.Millisecond)
		}
		reads.Wait()
	})
}
