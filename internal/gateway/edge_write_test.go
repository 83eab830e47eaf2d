package gateway

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// callbackReader is an empty body that calls its function first.
type callbackReader func()

func (call callbackReader) Read([]byte) (int, error) {
	call()
	return 0, io.EOF
}

// sendUpload sends a chunked PUT, and calls beforeEnd between the last byte of content and the end of the body.
func (h *harness) sendUpload(content []byte, beforeEnd func(), headers ...string) *httptest.ResponseRecorder {
	request := newRequest(h.t.Context(), http.MethodPut, "/v1/blobs", nil, append(headers, "Authorization", "Bearer "+testToken)...)
	request.ContentLength, request.Body = -1, io.NopCloser(io.MultiReader(bytes.NewReader(content), callbackReader(beforeEnd)))
	response := httptest.NewRecorder()
	h.gateway.ServeHTTP(response, request)
	return response
}

func TestEdgeForwardsUploadsPastAGatewayThatIsDown(t *testing.T) {
	for _, name := range []string{"killed", "paused", "partitioned"} {
		runEdgeGroup(t, 2, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
			getGatewayFaults()[name](g)
			for _, size := range []int{0, 1, 2, 3, 4, 300_000, 20 << 20} {
				content := getRandomBytes()[:size]
				response := g.edge.sendUpload(content, func() {})
				require.Equal(t, http.StatusCreated, response.Code, name)
				require.Equal(t, "/v1/blobs/"+blob.ID(blob.Sum(content)).String(), response.Header().Get("Location"))
			}
		})
	}
}

func TestEdgeRefusesAnUploadWhoseGatewayFallsSilent(t *testing.T) {
	runEdgeGroup(t, 1, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		startTime := time.Now()
		requireError(t, g.edge.sendUpload(getRandomBytes()[:1000], func() { g.network.Pause("g0") }), http.StatusServiceUnavailable, "unavailable")
		require.Less(t, time.Since(startTime), 13*time.Second)
	})
}

func TestGatewayFinishesAForwardedUploadBeforeItStops(t *testing.T) {
	runEdgeGroup(t, 1, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		response := g.edge.sendUpload(getRandomBytes()[:1000], func() {
			go func() {
				g.gateways[0].gateway.FinishForwardedRequests(t.Context())
				g.network.Kill("g0")
			}()
			time.Sleep(30 * time.Second)
			requireError(t, g.edge.sendUpload(nil, func() {}), http.StatusServiceUnavailable, "unavailable")
		})
		require.Equal(t, http.StatusCreated, response.Code)
	})
}

func TestProbeFindsAnUploadAtTheEdgeAndAtItsGateway(t *testing.T) {
	runEdgeGroup(t, 1, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		probe := []string{uploadIDHeader, "first", "Authorization", "Bearer " + testToken}
		for _, receiver := range []*harness{g.edge, g.gateways[0]} {
			receiver.sendUpload(nil, func() { require.Equal(t, http.StatusOK, g.edge.sendGet("/healthz", probe...).Code) }, probe[:2]...)
			requireError(t, g.edge.sendGet("/healthz", probe...), http.StatusNotFound, "unknown_upload")
		}
		requireError(t, g.edge.sendGet("/healthz", probe[:2]...), http.StatusUnauthorized, "unauthorized")
	})
}

// A load balancer sends the probes of an upload to any gateway.
func TestProbeFindsAnUploadAtAnotherGateway(t *testing.T) {
	runFillGroup(t, 3, func(t *testing.T, g *fillGroup) {
		probe := []string{uploadIDHeader, "first", "Authorization", "Bearer " + testToken}
		g.members[1].sendUpload(nil, func() {
			require.Equal(t, http.StatusOK, g.members[0].sendGet("/healthz", probe...).Code)
			g.network.Pause("g2")
			require.Equal(t, http.StatusOK, g.members[0].sendGet("/healthz", probe...).Code)
			g.network.Pause("g1")
			requireError(t, g.members[0].sendGet("/healthz", probe...), http.StatusServiceUnavailable, "gateway_silent")
		}, probe[:2]...)
		g.network.Resume("g1")
		g.network.Resume("g2")
		requireError(t, g.members[0].sendGet("/healthz", probe...), http.StatusNotFound, "unknown_upload")
	})
}
