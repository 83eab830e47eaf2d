package e2e_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

type acceptTimeKey struct{}

// faultyLink is a proxy in front of a gateway, whose handler a test replaces.
type faultyLink struct {
	// handlesCheckpoints also passes the periodic requests of isCheckpointRequest to handler.
	handlesCheckpoints atomic.Bool
	url                string
	gateway            http.Handler
	handler            atomic.Pointer[http.HandlerFunc]
}

func startFaultyLink(t *testing.T, c *localCluster) *faultyLink {
	link := &faultyLink{gateway: newGatewayProxy(t, c)}
	link.setHandler(link.gateway.ServeHTTP)
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isCheckpointRequest(r) && !link.handlesCheckpoints.Load() {
			link.gateway.ServeHTTP(w, r)
			return
		}
		(*link.handler.Load())(w, r)
	}))
	proxy.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, acceptTimeKey{}, time.Now())
	}
	proxy.Start()
	t.Cleanup(proxy.Close)
	link.url = proxy.URL
	return link
}

// startS3BehindLink returns a server that has the cluster's gateway behind a link, and a public bucket with content in
// its object "key". With hasFallback, the gateway's own address is its fallback.
func startS3BehindLink(t *testing.T, content []byte, hasFallback bool) (*faultyLink, *s3Server, s3Bucket) {
	c := startCluster(t, t.TempDir(), smallClusterFlags...)
	link := startFaultyLink(t, c)
	if hasFallback {
		link.url += "," + c.Gateways[0].URL
	}
	server := startS3Server(t, c, link.url, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, server.url, server.createKey(t, c.Token), "bucket", types.BucketCannedACLPublicRead)
	require.NoError(t, b.putObject("key", content))
	return link, server, b
}

func (l *faultyLink) setHandler(handler http.HandlerFunc) { l.handler.Store(&handler) }

func ignoreRequest(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

func writeUnavailable(w http.ResponseWriter) {
	w.Header().Set("Retry-After", "1")
	w.WriteHeader(http.StatusServiceUnavailable)
}

func TestS3LeavesASilentGatewayForItsFallback(t *testing.T) {
	t.Parallel()
	link, server, b := startS3BehindLink(t, []byte("content"), true)
	link.setHandler(ignoreRequest)
	// A new process has checked no key, and starts with the first gateway.
	server.process.stopWithSignal(t, syscall.SIGTERM)
	server.startProcess(t)
	require.Equal(t, computeID([]byte("content")), b.getContentID(t, "key"))
}

func TestS3PassesTheRefusalOfAReadOnWithoutRetries(t *testing.T) {
	t.Parallel()
	link, server, _ := startS3BehindLink(t, []byte("content"), false)
	var readCount atomic.Int32
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/blobs/") {
			readCount.Add(1)
		}
		writeUnavailable(w)
	})
	response := newGatewayClient(server.url, "").sendRequest(t, http.MethodGet, "/bucket/key", nil)
	require.NotEmpty(t, response.requireStatus(t, http.StatusServiceUnavailable).header.Get("Retry-After"))
	require.EqualValues(t, 1, readCount.Load())
}

func TestS3ResumesADownloadAfterARefusal(t *testing.T) {
	t.Parallel()
	content := testBlob{size: 1 << 20}.getContent()
	link, _, b := startS3BehindLink(t, content, false)
	var readCount atomic.Int32
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || !strings.HasPrefix(r.URL.Path, "/v1/blobs/") {
			link.gateway.ServeHTTP(w, r)
			return
		}
		switch readCount.Add(1) {
		case 1:
			link.relayEditedBody(w, r, func(body []byte) []byte { return body[:len(body)/2] })
		case 2, 3:
			writeUnavailable(w)
		default:
			link.gateway.ServeHTTP(w, r)
		}
	})
	require.Equal(t, computeID(content), b.getContentID(t, "key"))
}

func TestS3ReplacesAllGatewayConnectionsThatAFirewallHasDropped(t *testing.T) {
	t.Parallel()
	const connectionCount = 8
	link, server, _ := startS3BehindLink(t, []byte("content"), false)
	anonymous := newGatewayClient(server.url, "")
	var arrivals, reads sync.WaitGroup
	arrivals.Add(connectionCount)
	var arrivalCount atomic.Int32
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if arrivalCount.Add(1) <= connectionCount {
			arrivals.Done()
		}
		arrivals.Wait()
		link.gateway.ServeHTTP(w, r)
	})
	for range connectionCount {
		reads.Go(func() { anonymous.sendRequest(t, http.MethodGet, "/bucket/key", nil) })
	}
	reads.Wait()
	var droppedCount atomic.Int32
	dropTime := time.Now()
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if r.Context().Value(acceptTimeKey{}).(time.Time).Before(dropTime) {
			droppedCount.Add(1)
			ignoreRequest(w, r)
			return
		}
		link.gateway.ServeHTTP(w, r)
	})
	waitUntil(t, func(c *assert.CollectT) {
		anonymous.sendRequest(c, http.MethodGet, "/bucket/key", nil).requireStatus(c, http.StatusOK)
	})
	require.EqualValues(t, 1, droppedCount.Load())
}

func TestS3RefusesAReadPromptlyWhenItsOnlyGatewayIsSilent(t *testing.T) {
	t.Parallel()
	link, server, _ := startS3BehindLink(t, []byte("content"), false)
	link.setHandler(ignoreRequest)
	startTime := time.Now()
	newGatewayClient(server.url, "").sendRequest(t, http.MethodGet, "/bucket/key", nil).
		requireStatus(t, http.StatusServiceUnavailable)
	require.Less(t, time.Since(startTime), 3*time.Second)
}

func TestS3WaitsForASlowGatewayThatIsNotSilent(t *testing.T) {
	t.Parallel()
	link, _, b := startS3BehindLink(t, []byte("content"), false)
	link.setHandler(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/blobs/") {
			time.Sleep(2 * time.Second)
		}
		link.gateway.ServeHTTP(w, r)
	})
	require.Equal(t, computeID([]byte("content")), b.getContentID(t, "key"))
}

func TestS3RefusesASignedReadPromptlyWhenItsKeyCheckGetsNoAnswer(t *testing.T) {
	t.Parallel()
	link, server, b := startS3BehindLink(t, []byte("content"), false)
	link.setHandler(ignoreRequest)
	// A new process has checked no key.
	server.process.stopWithSignal(t, syscall.SIGTERM)
	server.startProcess(t)
	startTime := time.Now()
	_, err := b.HeadBucket(b.ctx, &s3.HeadBucketInput{Bucket: b.name})
	require.Error(t, err)
	require.Less(t, time.Since(startTime), 2*time.Second)
}
