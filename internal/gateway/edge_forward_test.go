package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

func TestEdgeForwardsTheQueryAfterANumberSign(t *testing.T) {
	runEdgeGroup(t, 1, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		for _, receiver := range []*harness{g.gateways[0], g.edge} {
			response := receiver.sendAuthorized(http.MethodPut, "/v1/blobs?reference=take#1&ttl=1h", []byte("content"))
			require.Equal(t, http.StatusCreated, response.Code)
			require.NotContains(t, response.Body.String(), `"expires_at":null`)
		}
	})
}

func TestEdgeForwardsAPageOfReferencesAboveTheSizeOfAMessage(t *testing.T) {
	if testing.Short() {
		t.Skip("it encodes 50 MB of JSON")
	}
	runEdgeGroup(t, 1, localRoundTrip, func(t *testing.T, g *edgeGroup) {
		record := blob.Record{Reference: blob.Reference{Owner: "alice", Name: "s3/" + strings.Repeat("k", 1000)}, ExpiresAt: blob.NoExpiry}
		const recordCount = rpc.MaxMessageSize / 1100
		g.gateways[0].gateway.config.ListReferences = func(_ context.Context, _ *committee.Committee, _ int, visit func(blob.Record, bool)) error {
			for range recordCount {
				visit(record, false)
			}
			return nil
		}
		response := httptest.NewRecorder()
		g.edge.gateway.ServeHTTP(response, newRequest(t.Context(), http.MethodGet, "/v1/references", nil, "Authorization", "Bearer "+serviceSecret))
		require.Equal(t, http.StatusOK, response.Code)
		require.Greater(t, response.Body.Len(), rpc.MaxMessageSize)
		var page struct{ References []struct{} }
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &page))
		require.Equal(t, recordCount, len(page.References))
	})
}

// fragmentedReader returns at most fragmentSize bytes per read.
type fragmentedReader struct {
	io.Reader
	fragmentSize int
}

func (r fragmentedReader) Read(buffer []byte) (int, error) {
	return r.Reader.Read(buffer[:min(len(buffer), r.fragmentSize)])
}

// measureUpload returns the duration of an upload of 4 MiB that arrive in fragments.
func (g *edgeGroup) measureUpload(fragmentSize int) time.Duration {
	content, startTime := getRandomBytes()[:4<<20], time.Now()
	request := newRequest(g.t.Context(), http.MethodPut, "/v1/blobs/"+blob.ID(blob.Sum(content)).String(), content, "Authorization", "Bearer "+testToken)
	request.Body = io.NopCloser(fragmentedReader{bytes.NewReader(content), fragmentSize})
	response := httptest.NewRecorder()
	g.edge.gateway.ServeHTTP(response, request)
	require.Equal(g.t, http.StatusCreated, response.Code)
	return time.Since(startTime)
}

func TestWaitingClientsDelayNoOtherUploadOfADistantEdge(t *testing.T) {
	runEdgeGroup(t, 1, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		const tlsRecordSize = 16 << 10
		aloneDuration := g.measureUpload(tlsRecordSize)
		var clients sync.WaitGroup
		for range 200 {
			clients.Go(func() {
				require.Equal(t, http.StatusCreated, g.edge.sendUpload([]byte("start"), func() { time.Sleep(50 * time.Second) }).Code)
			})
		}
		time.Sleep(time.Second)
		besideDuration := g.measureUpload(tlsRecordSize)
		clients.Wait()
		require.Less(t, besideDuration, 2*aloneDuration)
	})
}

func TestSmallFragmentsDoNotSlowAnUploadOfADistantEdge(t *testing.T) {
	runEdgeGroup(t, 1, remoteRoundTrip, func(t *testing.T, g *edgeGroup) {
		wholeDuration := g.measureUpload(1 << 20)
		require.Less(t, g.measureUpload(1000), 2*wholeDuration)
	})
}
