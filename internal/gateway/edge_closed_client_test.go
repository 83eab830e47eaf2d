package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/upload"
)

// pacedUploader stores an upload after delay. With hasStandingQueue, it first refuses one whose caller has closed.
type pacedUploader struct {
	Uploader
	delay            time.Duration
	hasStandingQueue bool
}

func (u pacedUploader) Put(ctx context.Context, request upload.PutRequest) (*committee.Certificate, error) {
	content, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	for endTime := time.Now().Add(u.delay); time.Now().Before(endTime) && wait.Sleep(ctx, 10*time.Millisecond); {
		if u.hasStandingQueue && request.HasCallerClosed() {
			return nil, upload.ErrOverloaded
		}
	}
	request.Body = bytes.NewReader(content)
	return u.Uploader.Put(ctx, request)
}

// Bug 8500.
func TestEdgeReportsAClosedHTTP1ClientToThePacedUpload(t *testing.T) {
	for name, test := range map[string]struct {
		hasClosed, hasStandingQueue bool
		expectedStatus              int
	}{
		"closed client in a queue":  {true, true, http.StatusServiceUnavailable},
		"closed client, no queue":   {true, false, http.StatusCreated},
		"waiting client in a queue": {false, true, http.StatusCreated},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := startEdgeGroup(t, 1, localRoundTrip)
				g.editState(func() {
					g.gateways[0].gateway.config.Uploader = pacedUploader{g.fakeCluster, time.Minute, test.hasStandingQueue}
				})
				time.Sleep(2 * time.Second)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				if test.hasClosed {
					time.AfterFunc(5*time.Second, cancel) // net/http does so at the client's FIN.
				}
				request := newRequest(context.WithoutCancel(ctx), http.MethodPut, "/v1/blobs", getRandomBytes()[:1<<20], "Authorization", "Bearer "+testToken)
				// As in serveOperation, only clientContext ends with the input of an HTTP/1 connection.
				recorder := httptest.NewRecorder()
				w := &responseWriter{ResponseWriter: recorder, startTime: time.Now(), clientContext: ctx}
				require.NoError(t, g.edge.gateway.forwardRequest(w, request))
				require.Equal(t, test.expectedStatus, recorder.Code)
			})
		})
	}
}
