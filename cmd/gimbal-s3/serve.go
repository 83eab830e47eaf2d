package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/vanterra/gimbal/internal/base/logwriter"
	"github.com/vanterra/gimbal/internal/base/memorysize"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/daemon/config"
	"github.com/vanterra/gimbal/internal/s3"
	"github.com/vanterra/gimbal/internal/s3/restore"
	"github.com/vanterra/gimbal/internal/transport/https"
)

type serveCommand struct {
	serviceFlags
	backupFlags

	Listen          string           `default:"127.0.0.1:8180" placeholder:"HOST:PORT" help:"Address of the S3 API (default: ${default})."`
	Domains         []string         `name:"domain" env:"GIMBAL_S3_DOMAIN" placeholder:"NAME" help:"Host name of the S3 API, below which BUCKET.NAME addresses a bucket; repeatable (default: only IP addresses and names without a dot)."`
	MetricsListen   string           `placeholder:"HOST:PORT" help:"Address for metrics, profiles and /readyz (default: 127.0.0.1 and the --listen port plus 1000)."`
	CertificateFile string           `name:"tls-cert" and:"tls" placeholder:"FILE" help:"PEM certificate chain for HTTPS. It is reloaded when it changes."`
	KeyFile         string           `name:"tls-key" and:"tls" placeholder:"FILE" help:"PEM key of --tls-cert."`
	MaxObjectSize   config.ByteCount `default:"4GiB" placeholder:"BYTES" help:"Largest object; keep it equal to the gateways' --max-blob-size (default: ${default})."`
	UploadExpiry    time.Duration    `default:"168h" help:"Time after which an unfinished multipart upload and its parts expire."`
	Retention       time.Duration    `default:"48h" help:"How long the content of a deleted or replaced object is kept, privately, so that a restore can bring it back."`
	AccessLog       bool             `help:"Log reads too, not only writes and failures."`
	LogFormat       string           `default:"text" enum:"text,json" help:"Format of the log on standard error: text or json."`
}

func (c *serveCommand) Validate() error {
	switch {
	case c.MaxObjectSize < 1 || c.MaxObjectSize > blob.MaxSize:
		return fmt.Errorf("--max-object-size is %d, expected 1 to %d", c.MaxObjectSize, int64(blob.MaxSize))
	case c.UploadExpiry < blob.MinTTL:
		return fmt.Errorf("--upload-expiry is %v, expected at least %v", c.UploadExpiry, blob.MinTTL)
	case c.Retention < 0:
		return fmt.Errorf("--retention is %v, expected 0 or more", c.Retention)
	}
	for _, domain := range c.Domains {
		if err := s3.CheckDomain(domain); err != nil {
			return fmt.Errorf("--domain is %q: %w", domain, err)
		}
	}
	return nil
}

// limitHeap sets the runtime's soft limit, unless GOMEMLIMIT has set a lower one, and returns it. The remaining third of
// the memory is for peaks, sockets and the program.
func limitHeap() int64 {
	size := min(debug.SetMemoryLimit(-1), memorysize.GetAvailable()/3*2)
	debug.SetMemoryLimit(size)
	return size
}

func (c *serveCommand) Run(ctx context.Context, g *globals) (err error) {
	logger := slog.New(slog.NewTextHandler(logwriter.New(os.Stderr), nil))
	if c.LogFormat == "json" {
		logger = slog.New(slog.NewJSONHandler(logwriter.New(os.Stderr), nil))
	}
	// Like the other servers, it outlives its terminal and a reload by a service manager.
	signal.Ignore(syscall.SIGHUP)
	var isReady atomic.Bool
	server := s3.Config{
		Listen: c.Listen, SpoolDirectory: filepath.Join(g.getDirectory(), "spool"), MaxObjectSize: int64(c.MaxObjectSize),
		Domains: c.Domains, HeapSize: limitHeap(), UploadExpiry: c.UploadExpiry, Retention: c.Retention,
		Logger: logger, LogsReads: c.AccessLog, Registerer: prometheus.DefaultRegisterer,
		OnListen: func(address net.Addr) {
			isReady.Store(true)
			logger.Info("listening", "address", address.String())
		},
	}
	local, err := g.findLocalCluster()
	if err != nil {
		return err
	}
	defer local.close()
	if server.Gateway, err = c.getServiceConfig(local); err != nil {
		return err
	}
	if c.CertificateFile != "" || c.KeyFile != "" {
		loader, err := https.NewCertificateLoader(c.CertificateFile, c.KeyFile, logger)
		if err != nil {
			return err
		}
		server.TLS = &tls.Config{GetCertificate: loader.GetCertificate}
	}
	backupConfig, err := c.getBackupConfig(g, local)
	if err != nil {
		return err
	}
	// An instance listens while the cluster is down, unless it would have to migrate the catalog with an unchecked token.
	tokenErr := s3.CheckServiceToken(ctx, server.Gateway)
	if server.Catalog, err = g.openCatalog(ctx, tokenErr == nil); err != nil {
		return errors.Join(err, tokenErr)
	}
	defer server.Catalog.Close()
	if errors.Is(tokenErr, s3.ErrNoServiceToken) {
		return tokenErr
	}
	if err := os.MkdirAll(server.SpoolDirectory, 0o700); err != nil {
		return err
	}
	verifier, err := newCatalogVerifier(server.Catalog, server.Gateway)
	if err != nil {
		return err
	}
	if server.CatalogVerified = verifier.verified; tokenErr == nil && errors.Is(verifier.verifyCatalog(ctx), restore.ErrOutdated) && local == nil {
		return restore.ErrOutdated
	}
	if local != nil {
		if server.Gateway, err = c.prepareLocalCatalog(ctx, g, server.Catalog, local); err != nil {
			return err
		}
		if err := verifier.setGateway(server.Gateway); err != nil {
			return err
		}
	}
	ctx, stopServer := context.WithCancelCause(ctx)
	defer stopServer(nil)
	stopBackups, err := startBackupTasks(ctx, verifier, server.Gateway, backupConfig, logger, stopServer)
	if err != nil {
		return err
	}
	defer stopBackups()

	listener, err := net.Listen("tcp", cmp.Or(c.MetricsListen, config.GetDefaultMetricsAddress(c.Listen)))
	if err != nil {
		return fmt.Errorf("--metrics-listen: %w", err)
	}
	metrics := &http.Server{Handler: newMetricsHandler(func() bool { return isReady.Load() && verifier.isVerified() }), ReadHeaderTimeout: 10 * time.Second}
	go metrics.Serve(listener) //nolint:errcheck // It ends at Close.
	defer metrics.Close()
	context.AfterFunc(ctx, func() { isReady.Store(false) })
	if err = s3.Serve(ctx, server); errors.Is(context.Cause(ctx), restore.ErrOutdated) {
		return restore.ErrOutdated
	}
	return err
}

func newMetricsHandler(isReady func() bool) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !isReady() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	return mux
}
