package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/site"
)

type upCommand struct {
	cluster.UpFlags

	SiteDomain site.Domain `placeholder:"DOMAIN" help:"Serve each site at <its ID in base32>.DOMAIN too. Browsers resolve sites.localhost to this machine."`
	S3Listen   string      `name:"s3-listen" env:"GIMBAL_S3_LISTEN" placeholder:"HOST:PORT" help:"Address of gimbal-s3, which runs if it is beside gimbal or on PATH (default: that of --listen with the port plus 100, or else a free port)."`
}

func (u *upCommand) Run(ctx context.Context, g *globals) (err error) {
	s3Executable := cluster.FindS3Executable()
	if u.S3Listen != "" && s3Executable == "" {
		return errors.New("--s3-listen is set, but gimbal-s3 is neither beside gimbal nor on PATH")
	}
	if err := u.prepareDirectory(g.Directory); err != nil {
		return err
	}
	// Closing the terminal stops the cluster in order, unless nohup has disabled the signal.
	if !signal.Ignored(syscall.SIGHUP) {
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	local, err := cluster.Open(g.Directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Close()) }()
	if err := local.Start(cluster.StartOptions{
		EpochDuration: u.EpochDuration, CacheBytes: (*int64)(u.CacheBytes), GatewayListen: u.Listen,
		DiskCacheBytes: (*int64)(u.DiskCacheBytes), SiteDomain: string(u.SiteDomain), TombstoneRetention: u.TombstoneRetention,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}); err != nil {
		return err
	}
	if err = local.RemoveRevokedProcesses(ctx); err == nil {
		err = local.WaitUntilReady(ctx)
	}
	if err == nil && s3Executable != "" {
		err = local.StartS3(ctx, s3Executable, u.S3Listen, u.Listen)
	}
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if err := local.WriteManifest(); err != nil {
		return err
	}
	printInstructions(local)
	<-ctx.Done()
	return nil
}

// prepareDirectory creates the cluster, or checks that the flags agree with the existing one.
func (u *upCommand) prepareDirectory(directory string) error {
	size, params, isNew, err := u.Resolve(directory)
	if err != nil || !isNew {
		return err
	}
	spec, err := newLocalSpec(size, params)
	if err != nil {
		return err
	}
	spec.Layout = cmp.Or(u.Layout, membership.LayoutLean)
	return cluster.Create(directory, spec)
}

func newLocalSpec(size cluster.Size, params blob.Params) (cluster.Spec, error) {
	spec, err := cluster.NewSpec(size, params)
	if err != nil {
		return spec, err
	}
	return spec, spec.AssignLocalAddresses()
}

func printInstructions(local *cluster.Cluster) {
	const content = "Hello, Gimbal"
	manifest, size := local.GetManifest(), local.Spec.GetSize()
	blobsURL := manifest.Gateways[0].URL + "/v1/blobs"
	fmt.Printf("Gimbal is up in %s\n", local.Directory)
	fmt.Printf("  nodes        %d, and %d standby\n", size.NodeCount, size.StandbyCount)
	for _, gateway := range manifest.Gateways {
		fmt.Printf("  gateway      %s\n", gateway.URL)
	}
	for _, edge := range manifest.Edges {
		fmt.Printf("  edge         %s\n", edge.URL)
	}
	if manifest.S3 != nil {
		fmt.Printf("  S3           %s, with the key in %s\n", manifest.S3.URL, cluster.ManifestFile)
	}
	for _, controller := range manifest.Controllers {
		fmt.Printf("  status page  %s\n", strings.TrimSuffix(controller.MetricsURL, "metrics"))
	}
	// The command reads the token from its file, so that the output is safe to keep as a log.
	fmt.Printf("\nStore a blob:\n  curl -sS -X PUT -H \"Authorization: Bearer $(cat %s)\" --data-binary %s %s\n",
		quoteShellWord(filepath.Join(local.Directory, cluster.TokenFile)), quoteShellWord(content), quoteShellWord(blobsURL))
	fmt.Printf("Read it back:\n  curl -sS %s\n", quoteShellWord(blobsURL+"/"+blob.ID(blob.Sum([]byte(content))).String()))
	fmt.Println("\nPress Ctrl-C to stop. The same command resumes with the data.")
}

var plainShellWord = regexp.MustCompile(`^[\w/:.-]+$`)

func quoteShellWord(word string) string {
	if plainShellWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
