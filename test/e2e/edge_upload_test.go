package e2e_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway"
	"github.com/vanterra/gimbal/internal/gateway/upload"
	"github.com/vanterra/gimbal/internal/membership"
)

const mockToken = "secret"

// mockUploader accepts mockToken. It calls onBody after the body of an upload, which it then refuses with 409.
type mockUploader struct {
	gateway.Uploader
	onBody func()
}

func (mockUploader) FindToken(secret string) (membership.Token, error) {
	if secret != mockToken {
		return membership.Token{}, membership.ErrUnknownToken
	}
	return membership.Token{Owner: "owner"}, nil
}

func (u mockUploader) Put(_ context.Context, request upload.PutRequest) (*committee.Certificate, error) {
	_, _ = io.Copy(io.Discard, request.Body)
	u.onBody()
	return nil, upload.ErrVisibility
}

// uploadEdge is an edge whose upstreams each run the handler of a gateway with a mockUploader.
type uploadEdge struct {
	*edge
	pausedUpstream atomic.Pointer[httptest.Server]
	// storingIndexes receives the upstream index of each upload, which then runs until finishUploads is called.
	storingIndexes chan int
	finishUploads  func()
}

func startUploadEdge(t *testing.T) *uploadEdge {
	ctx, cancel := context.WithCancel(t.Context())
	e := &uploadEdge{edge: startEdge(t, http.HandlerFunc(refuseRequest)), storingIndexes: make(chan int, 1), finishUploads: cancel}
	handlers := map[string]http.HandlerFunc{}
	for index, upstream := range e.upstreams {
		uploader := mockUploader{onBody: func() {
			e.storingIndexes <- index
			<-ctx.Done()
		}}
		handler := gateway.New(gateway.Config{
			Uploader: uploader, Authorizer: uploader, GetCommittee: func() *committee.Committee { return &committee.Committee{} },
		})
		t.Cleanup(handler.Close)
		handlers[upstream.Listener.Addr().String()] = func(w http.ResponseWriter, r *http.Request) {
			if e.pausedUpstream.Load() == upstream {
				<-r.Context().Done()
				return
			}
			handler.ServeHTTP(w, r)
		}
	}
	e.setHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handlers[r.Context().Value(http.LocalAddrContextKey).(net.Addr).String()](w, r)
	}))
	return e
}

// startUpload returns once a gateway has the body. The client allows it 64 s to store that, and 6 s of silence.
func (e *uploadEdge) startUpload(t *testing.T) (upstreamIndex int, result <-chan error) {
	c, err := client.New(client.Config{URL: e.url, Token: mockToken, StallTimeout: 6 * time.Second, RetryBudget: -1})
	require.NoError(t, err)
	errs := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Second)
		defer cancel()
		_, err := c.PutBytes(ctx, make([]byte, 8<<20))
		errs <- err
	}()
	select {
	case upstreamIndex = <-e.storingIndexes:
	case err := <-errs:
		require.FailNow(t, "the upload ended before it reached an uploader", "%v", err)
	}
	return upstreamIndex, errs
}

func TestUploadThroughTheEdgeLeavesAGatewayThatPausesAfterTheBody(t *testing.T) {
	t.Parallel()
	e := startUploadEdge(t)
	index, result := e.startUpload(t)
	e.pausedUpstream.Store(e.upstreams[index])
	require.ErrorContains(t, <-result, "no progress for 6s")
}

func TestUploadThroughTheEdgeWaitsForItsGatewayWhileAnotherIsPaused(t *testing.T) {
	t.Parallel()
	e := startUploadEdge(t)
	index, result := e.startUpload(t)
	e.pausedUpstream.Store(e.upstreams[(index+1)%len(e.upstreams)])
	time.AfterFunc(9*time.Second, e.finishUploads)
	require.ErrorIs(t, <-result, client.ErrVisibilityConflict)
}

func TestUploadThroughTheEdgeWaitsForAGatewayThatIsShuttingDown(t *testing.T) {
	t.Parallel()
	e := startUploadEdge(t)
	index, result := e.startUpload(t)
	time.AfterFunc(9*time.Second, e.finishUploads)
	require.NoError(t, e.upstreams[index].Config.Shutdown(t.Context()))
	require.ErrorIs(t, <-result, client.ErrVisibilityConflict)
}

func TestEdgeAsksEveryGatewayForAnUploadOnlyWithAToken(t *testing.T) {
	t.Parallel()
	e := startUploadEdge(t)
	e.finishUploads()
	headers := []string{"X-Upload-Id", "finished", "Authorization", "Bearer " + mockToken}
	e.sendRequest(t, http.MethodPut, "/v1/blobs", nil, headers...).requireStatus(t, http.StatusConflict)
	e.takeRequests()
	require.Contains(t, string(e.sendGet(t, "/healthz", headers...).requireStatus(t, http.StatusNotFound).body), "unknown_upload")
	_, upstreamIndexes := e.takeRequests()
	require.Len(t, upstreamIndexes, len(e.upstreams))
	e.sendGet(t, "/healthz", headers[:2]...).requireStatus(t, http.StatusUnauthorized)
	e.requireRequests(t, "GET")
}

func TestEdgeRefusesADeclaredDigestTrailer(t *testing.T) {
	t.Parallel()
	e := startUploadEdge(t)
	e.finishUploads()
	requireDigestTrailerRefusal(t, e.url, mockToken, "Trailer: Content-MD5\r\n")
}

func TestEdgeRefusesAnUndeclaredDigestTrailer(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 475)
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	requireDigestTrailerRefusal(t, startEdge(t, newGatewayProxy(t, c)).url, c.Token, "")
}

// requireDigestTrailerRefusal sends a chunked upload in one write, so that nginx forwards it with Content-Length.
func requireDigestTrailerRefusal(t *testing.T, edgeURL, token, headerLines string) {
	connection, err := net.Dial("tcp", strings.TrimPrefix(edgeURL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "PUT /v1/blobs HTTP/1.1\r\nHost: edge\r\nAuthorization: Bearer "+token+"\r\n"+headerLines+
		"Connection: close\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nhello\r\n0\r\nContent-MD5: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
	require.NoError(t, err)
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(response), "Content-Md5 is a trailer")
}
