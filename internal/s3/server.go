// Package s3 serves the S3 API over a cluster's gateways. versitygw parses and authenticates requests; this package
// is its backend. An object is a row of the catalog and its own reference to a blob.
package s3

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	versity "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/middlewares"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	region               = "us-east-1"
	shutdownPollInterval = 100 * time.Millisecond
)

// Config configures Serve.
type Config struct {
	Catalog *catalog.Catalog
	// Gateway is the configuration of the cluster's clients, without a token.
	Gateway client.Config
	Listen  string
	// Domains are the server's host names. A host below one names a bucket.
	Domains []string
	// HeapSize is the runtime's soft memory limit, from which the limits on connections and requests follow.
	HeapSize int64
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// SpoolDirectory holds unlinked files with the content of requests in progress.
	SpoolDirectory string
	MaxObjectSize  int64
	// UploadExpiry is the life of a multipart upload.
	UploadExpiry time.Duration
	// CommitTimeout is how long the reference of an object may exist before the catalog has committed the object.
	CommitTimeout time.Duration
	// Logger receives writes and failures, and also reads if LogsReads is set.
	Logger     *slog.Logger
	LogsReads  bool
	Registerer prometheus.Registerer
	// OnListen is called once the server accepts connections.
	OnListen func(net.Addr)
}

// backend implements the operations of S3. Each method checks the caller's rights itself.
type backend struct {
	versity.BackendUnsupported
	Config

	// ctx outlives requests, whose contexts fasthttp reuses. It ends after the server has stopped.
	ctx      context.Context
	accounts *accounts
	observer *observer
	// handlers limits the requests in their handler. activeRequestCount also includes those that send their response.
	relays, handlers   *semaphore.Weighted
	activeRequestCount atomic.Int64
	publicListings     *semaphore.Weighted
	responseMemory     responseMemory
	isStopping         atomic.Bool
	readSilence        *silenceDetector
	// chunkWorkers limits the goroutines of visitTargets beyond the first of each request.
	chunkWorkers *semaphore.Weighted
	// retryingOwners has the owners for whom startPersistentDeletion is running.
	retryingOwners sync.Map
	// isRestoreChecked is set while runRestoreCheck finds no unchecked bucket. repairs is keyed by an object's reference.
	isRestoreChecked atomic.Bool
	repairs          singleflight.Group
	// completions maps a completionKey to the *completion in progress.
	completions sync.Map
	// publications maps the reference of each public write in commitObject to the time.Time at which that began.
	publications sync.Map
	tasks        sync.WaitGroup
}

// gatewayTransport closes its idle connections when a request fails, since a firewall may have forgotten all of them.
type gatewayTransport struct{ *http.Transport }

func (t gatewayTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err != nil {
		t.CloseIdleConnections()
	}
	return response, err
}

// Serve answers requests and deletes unused references until ctx ends, and then finishes the requests in progress.
func Serve(ctx context.Context, config Config) error {
	config.Gateway.HTTPClient = &http.Client{Transport: gatewayTransport{client.NewTransport()}}
	defer config.Gateway.HTTPClient.CloseIdleConnections()
	taskContext, stopTasks := context.WithCancel(context.WithoutCancel(ctx))
	readSilence := newSilenceDetector(config.Gateway, readProbeTimeout)
	limits := divideMemory(config.HeapSize)
	b := &backend{
		Config: config, ctx: taskContext, relays: semaphore.NewWeighted(limits.relayCount), responseMemory: responseMemory{limit: limits.responseSize},
		handlers: semaphore.NewWeighted(limits.handlerCount), readSilence: readSilence,
		chunkWorkers: semaphore.NewWeighted(maxChunkWorkerCount), publicListings: newPublicListingLimit(),
		accounts: &accounts{
			ctx: taskContext, catalog: config.Catalog, gateway: config.Gateway,
			silence: newSilenceDetector(config.Gateway, keyCheckProbeTimeout), readSilence: readSilence,
		},
	}
	defer b.tasks.Wait()
	defer stopTasks()
	if _, err := client.New(config.Gateway); err != nil {
		return err
	}

	// versitygw requires a root account. Nobody learns this one.
	root := middlewares.RootUserConfig{Access: rand.Text(), Secret: rand.Text()}
	isListening := make(chan struct{})
	b.observer = b.newObserver()
	server, err := s3api.New(b, root, region, b.accounts, b.observer, nil, nil, nil,
		s3api.WithQuiet(), s3api.WithKeepAlive(), s3api.WithDisableACL(), s3api.WithAllowAnyRegion(),
		s3api.WithConcurrencyLimiter(int(limits.connectionCount), maxConnectionCount),
		s3api.WithMiddleware("/", b.handleRequest), s3api.WithWrapListener(b.wrapListener),
		s3api.WithOnListenAddrs(func(addresses []net.Addr) {
			close(isListening)
			config.OnListen(addresses[0])
		}))
	if err != nil {
		return err
	}
	served := make(chan error, 1)
	go func() { served <- server.ServeMultiPort([]string{config.Listen}) }()
	select {
	case err := <-served:
		return err
	case <-isListening:
	}
	b.tasks.Go(b.runCollector)
	b.tasks.Go(b.runPublicationLeases)
	b.tasks.Go(b.runRestoreCheck)
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
	}
	b.isStopping.Store(true)
	// ShutDown waits for 10 s, and leaves the remaining connections open. clientTimeout ends those that stall.
	if err := errors.Join(server.ShutDown(), <-served); errors.Is(err, context.DeadlineExceeded) {
		config.Logger.Info("waiting for requests in progress", "request_count", b.activeRequestCount.Load())
	}
	for b.activeRequestCount.Load() > 0 {
		time.Sleep(shutdownPollInterval)
	}
	return nil
}

func (*backend) String() string { return "Gimbal" }

// StoresDotSegmentKeys is true because a key is never used as a path.
func (*backend) StoresDotSegmentKeys() bool { return true }
