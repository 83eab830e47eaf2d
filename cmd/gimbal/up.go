package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/config"
)

var defaultLocalSize = cluster.Size{NodeCount: 16, StandbyCount: 2, GatewayCount: 1, ControllerCount: 1}

// The fields that are fixed at creation are pointers, so that an omitted flag never conflicts
// with an existing cluster.
type upCommand struct {
	NodeCount       *int `name:"nodes" placeholder:"16" help:"Number of nodes that hold slots at first."`
	StandbyCount    *int `name:"standby" placeholder:"2" help:"Number of standby nodes, in addition to --nodes."`
	GatewayCount    *int `name:"gateways" placeholder:"1" help:"Number of gateways."`
	ControllerCount *int `name:"controllers" placeholder:"1" help:"Number of controllers: 1, 3 or 5."`
	ShardCount      *int `name:"shards" placeholder:"64" help:"Number of shards: 3f+1, from 4 to 256."`
	PartitionCount  *int `name:"partitions" placeholder:"256" help:"Number of partitions, from 1 to 256."`

	Listen        string            `default:"127.0.0.1:8080" help:"Address of the first gateway; the others use the following ports. Port 0 picks free ports."`
	EpochDuration *time.Duration    `name:"epoch" placeholder:"1h" help:"Time between scheduled rotations; 0 disables them."`
	CacheBytes    *config.ByteCount `placeholder:"1GiB" help:"Cache size of each gateway; 0 disables the cache."`
}

func (u *upCommand) Run(ctx context.Context, g *globals) (err error) {
	if u.EpochDuration != nil && *u.EpochDuration < 0 {
		return fmt.Errorf("--epoch is %s, expected 0 or more", *u.EpochDuration)
	}
	if _, err := cluster.OffsetPort(u.Listen, 0); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if err := u.prepareDirectory(g.Directory); err != nil {
		return err
	}
	local, err := cluster.Open(g.Directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.Close()) }()
	if err := local.Start(cluster.StartOptions{
		EpochDuration: u.EpochDuration, CacheBytes: (*int64)(u.CacheBytes), GatewayListen: u.Listen,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}); err != nil {
		return err
	}
	if err := local.WaitUntilReady(ctx); errors.Is(err, context.Canceled) && ctx.Err() != nil {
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
	size, params := defaultLocalSize, blob.DefaultParams()
	existing, err := cluster.ReadSpec(directory)
	isNew := errors.Is(err, fs.ErrNotExist)
	if !isNew {
		if err != nil {
			return err
		}
		size, params = existing.GetSize(), existing.Params
	}
	for _, flag := range []struct {
		name           string
		given, current *int
	}{
		{"nodes", u.NodeCount, &size.NodeCount},
		{"standby", u.StandbyCount, &size.StandbyCount},
		{"gateways", u.GatewayCount, &size.GatewayCount},
		{"controllers", u.ControllerCount, &size.ControllerCount},
		{"shards", u.ShardCount, &params.ShardCount},
		{"partitions", u.PartitionCount, &params.PartitionCount},
	} {
		value := *cmp.Or(flag.given, flag.current)
		if !isNew && value != *flag.current {
			return fmt.Errorf("--%s is %d, but the cluster in %s was created with --%[1]s %[4]d: omit the flag to resume it, or choose another --dir",
				flag.name, value, directory, *flag.current)
		}
		*flag.current = value
	}
	if size.NodeCount < 1 || size.GatewayCount < 1 {
		return fmt.Errorf("--nodes is %d and --gateways is %d, expected at least 1 of each", size.NodeCount, size.GatewayCount)
	}
	if !isNew {
		return nil
	}
	spec, err := newLocalSpec(size, params)
	if err != nil {
		return err
	}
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
	fmt.Printf("  status page  %s\n", strings.TrimSuffix(manifest.Controllers[0].MetricsURL, "metrics"))
	// The command reads the token from its file, so that the output is safe to keep as a log.
	fmt.Printf("\nStore a blob:\n  curl -X PUT -H \"Authorization: Bearer $(cat %s)\" --data-binary %s %s\n",
		quoteShellWord(filepath.Join(local.Directory, cluster.TokenFile)), quoteShellWord(content), quoteShellWord(blobsURL))
	fmt.Printf("Read it back:\n  curl %s\n", quoteShellWord(blobsURL+"/"+blob.ID(blob.Sum([]byte(content))).String()))
	fmt.Println("\nPress Ctrl-C to stop. The same command resumes with the data.")
}

var plainShellWord = regexp.MustCompile(`^[\w/:.-]+$`)

func quoteShellWord(word string) string {
	if plainShellWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
