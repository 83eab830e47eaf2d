package e2e_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func TestEdgeAnswersAnHTTP2UploadWithATrailer(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 4005)
	e := startEdge(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, r.Body); err == nil {
			w.WriteHeader(http.StatusCreated)
		}
	}))
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	for _, trailer := range []http.Header{nil, {"Checksum": {"1234"}}} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://"+e.http2Address+"/v1/blobs", io.NopCloser(strings.NewReader("content")))
		require.NoError(t, err)
		request.Trailer = trailer
		response, err := transport.RoundTrip(request)
		require.NoError(t, err, "trailer %v", trailer)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusCreated, response.StatusCode)
	}
}
