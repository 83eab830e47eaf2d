// Package s3 serves the S3 API over a cluster's gateways. versitygw parses and authenticates requests; this package
// is its backend. An object is a row of the catalog, a private reference to its blob and, if it is public, a grant.
package s3

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	versity "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/middlewares"
	"golang.org/x/sync/semaphore"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/gateway/httpserver"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
	"github.com/vanterra/gimbal/internal/s3/restore"
)

const (
	region                 = "us-east-1"
	cleanupInterval        = time.Second
	uploadCleanupBatchSize = 256
	shutdownPollInterval   = 100 * time.Millisecond
)

// Config configures Serve.
type Config struct {
	Catalog *catalog.Catalog
	// CatalogVerified is closed once Catalog is known to be the current copy. Until then, requests get 503 and no task runs.
	CatalogVerified <-chan struct{}
	// Gateway is the configuration of the cluster's clients, with the service token.
	Gateway client.Config
	Listen  string
	// Domains are the server's host names. A host below one names a bucket.
	Domains []string
	// HeapSize is the runtime's soft memory limit, from which the limits on connections and requests follow.
	HeapSize int64
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// SpoolDirectory holds unlinked files with the content of requests in progress, and of recent parts.
	SpoolDirectory string
	MaxObjectSize  int64
	// UploadExpiry is the life of a multipart upload.
	UploadExpiry time.Duration
	// Retention is how long the content of a deleted or replaced object is kept.
	Retention time.Duration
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
	ctx         context.Context
	gateways    *gateways
	accounts    *accounts
	spool       *spool
	downloader  *downloader
	committer   *committer
	completer   *completer
	migrator    *refsync.Migrator
	collector   *refsync.Collector
	observer    *observer
	budgets     *budgets
	connections *httpserver.ConnectionLimit
	// activeRequestCount includes the requests that send their response.
	activeRequestCount atomic.Int64
	publicListings     *semaphore.Weighted
	writeQueue         writeQueue
	isStopping         atomic.Bool
	// chunkWorkers limits the goroutines of visitTargets beyond the first of each request.
	chunkWorkers *semaphore.Weighted
	tasks        sync.WaitGroup
	// readLease is nil on SQLite.
	readLease *restore.ReadLease
}

// newBackend connects the parts of a backend, which work until ctx ends.
func newBackend(ctx context.Context, config Config, cluster *gateways, limits memoryLimits) *backend {
	b := &backend{
		Config: config, ctx: ctx, gateways: cluster, budgets: newBudgets(limits),
		connections: httpserver.NewConnectionLimit(int(limits.connectionCount)), chunkWorkers: semaphore.NewWeighted(maxChunkWorkerCount),
		accounts: &accounts{
			ctx: ctx, catalog: config.Catalog, gateways: cluster, silence: newSilenceDetector(config.Gateway, keyCheckProbeTimeout),
		},
		publicListings: newPublicListingLimit(),
		spool:          newSpool(ctx, config, cluster),
	}
	b.downloader = &downloader{ctx, config.Catalog, b.accounts, cluster, config.Logger, semaphore.NewWeighted(limits.relayCount)}
	service := cluster.getTokenClient(config.Gateway.Token, false)
	config.Catalog.SetEraSource(service.GetEra)
	references := refsync.NewCluster(service)
	b.migrator, b.collector = refsync.NewMigrator(config.Catalog, references), refsync.NewCollector(config.Catalog, references, config.Retention)
	copies := restore.NewCopyInvalidator(config.Catalog, service)
	b.committer = &committer{ctx, config.Catalog, b.accounts, cluster, refsync.NewOutbox(config.Catalog, references), b.collector, copies}
	b.committer.outbox.OutdateCopies = copies.OutdateCopies
	b.completer = &completer{committer: b.committer, spool: b.spool, logger: config.Logger, tasks: &b.tasks}
	b.observer = b.newObserver()
	return b
}

// startTasks starts the work that no request waits for.
func (b *backend) startTasks() {
	for _, runTask := range []func(context.Context, *slog.Logger){b.committer.outbox.Run, b.collector.Run, b.migrator.Run, b.repairDeletionRecords} {
		b.tasks.Go(func() { runTask(b.ctx, b.Logger) })
	}
	b.tasks.Go(func() {
		for delay := time.Duration(0); wait.Sleep(b.ctx, delay); delay = cleanupInterval {
			b.spool.parts.evictParts()
			if err := errors.Join(b.Catalog.UpdateClock(b.ctx), b.Catalog.DeleteExpiredUploads(b.ctx, uploadCleanupBatchSize),
				b.spool.parts.evictEndedUploads(b.ctx, b.Catalog),
				b.Catalog.DeleteExpiredWrites(b.ctx, b.Catalog.GetEarliestTime()), b.accounts.recordDeletedKeys()); err != nil && b.ctx.Err() == nil {
				b.Logger.Warn("cleaning up the catalog failed, and will be retried", "error", err)
			}
		}
	})
}

// Serve answers requests and deletes unused references until ctx ends, and then finishes the requests in progress,
// unless the cause is restore.ErrOutdated.
func Serve(ctx context.Context, config Config) error {
	if _, _, err := net.SplitHostPort(config.Listen); err != nil { // versitygw would take a path for a Unix socket.
		return fmt.Errorf("--listen: %w", err)
	}
	if isBackup, err := config.Catalog.IsBackup(ctx); isBackup {
		return errors.New(`the catalog is a backup: run "gimbal-s3 finish-restore" first`)
	} else if err != nil {
		return err
	}
	cluster, err := newGateways(config.Gateway, config.Logger, config.Catalog.RecordGatewayTime)
	if err != nil {
		return err
	}
	defer cluster.config.HTTPClient.CloseIdleConnections()
	defer cluster.readHTTPClient.CloseIdleConnections()
	taskContext, stopTasks := context.WithCancel(context.WithoutCancel(ctx))
	limits := divideMemory(config.HeapSize)
	b := newBackend(taskContext, config, cluster, limits)
	defer b.tasks.Wait()
	defer stopTasks()
	b.startReadLease(ctx)

	// versitygw requires a root account. Nobody learns this one.
	root := middlewares.RootUserConfig{Access: rand.Text(), Secret: rand.Text()}
	isListening := make(chan struct{})
	server, err := s3api.New(b, root, region, b.accounts, b.observer, nil, nil, nil,
		s3api.WithQuiet(), s3api.WithKeepAlive(), s3api.WithDisableACL(), s3api.WithAllowAnyRegion(),
		// These limits answer without Retry-After. b.connections keeps below them, also while evicted connections end.
		s3api.WithConcurrencyLimiter(2*maxConnectionCount, 2*maxConnectionCount),
		s3api.WithMiddleware("/", b.handleRequest), s3api.WithMiddleware("/", b.requireVerifiedCatalog),
		s3api.WithWrapListener(b.wrapListener),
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
	b.tasks.Go(b.startTasksOnceVerified)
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
	// An outdated catalog would keep confirming the downloads of deleted objects.
	for b.activeRequestCount.Load() > 0 && !errors.Is(context.Cause(ctx), restore.ErrOutdated) {
		time.Sleep(shutdownPollInterval)
	}
	return nil
}

func (*backend) String() string { return "Gimbal" }

// StoresDotSegmentKeys is true because a key is never used as a path.
func (*backend) StoresDotSegmentKeys() bool { return true }
