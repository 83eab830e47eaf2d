package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/lab/chaos"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/membership"
)

const (
	maxCheckDuration = time.Hour
	minUploadPeriod  = 10 * time.Millisecond
	// maxPrintedViolationCount applies to each rule.
	maxPrintedViolationCount = 3
)

type checkCommand struct {
	Seed              uint64        `default:"1" help:"Chooses blobs, requests and faults. Never repeat one on the same cluster."`
	Duration          time.Duration `help:"Stop the load and the faults after this time, at most 1h (default: 1m, or 1h with --epochs)."`
	Epochs            uint64        `xor:"mode" help:"Stop them after this many new epochs, if that is sooner."`
	Phase             []string      `xor:"mode" placeholder:"NAME" help:"Instead of random faults, run these phases once each."`
	UploadPeriod      time.Duration `default:"300ms" help:"Pause between uploads of new blobs of up to 1 MiB."`
	LargeUploadPeriod time.Duration `default:"30s" help:"Pause between uploads of new blobs of 4 to 20 MiB."`
	SkipDeletionWait  bool          `help:"Read back at once instead of 60 s after the last write, which leaves recent deletions unchecked."`
	KeepFiles         bool          `help:"Keep the history, logs and data even if the check passes."`

	Layout             membership.StorageLayout `default:"full" enum:"full,lean" help:"Storage layout of the cluster under faults: full or lean."`
	TombstoneRetention *time.Duration           `placeholder:"168h" help:"Tombstone retention of the cluster under faults, at least 2m."`
	Convert            bool                     `xor:"mode" help:"Also switch between the layouts every few seconds."`

	Gateway    []string `xor:"mode" and:"remote" placeholder:"URL" help:"Check the running cluster behind these gateways, without injecting faults or rotating."`
	TokenFile  []string `and:"remote" placeholder:"FILE" help:"With --gateway: tokens of different owners that may delete; the first also all references."`
	ClusterKey string   `and:"remote" placeholder:"FILE" help:"With --gateway: the cluster's public key."`

	UpgradeFrom  string   `xor:"mode" type:"existingfile" placeholder:"PATH" help:"Instead of injecting faults, start a cluster of this older gimbal binary and upgrade one process at a time. Needs no root."`
	UpgradeOrder []string `enum:"controller,node,gateway" placeholder:"ROLE" help:"With --upgrade-from: upgrade these roles first, in this order, and the others in a random one."`
	CreatedBy    string   `type:"existingfile" placeholder:"PATH" help:"With --upgrade-from: create the cluster with this binary of format 1, and keep it in that format until the upgrade ends."`
	Rollback     bool     `help:"With --upgrade-from: first upgrade every process but one, and return them to the older binary."`
}

func (c *checkCommand) Run(ctx context.Context, g *globals, logger *slog.Logger) error {
	switch {
	case c.Duration < 0 || c.Duration > maxCheckDuration:
		return fmt.Errorf("--duration is %s, expected 0 to %s", c.Duration, maxCheckDuration)
	case min(c.UploadPeriod, c.LargeUploadPeriod) < minUploadPeriod:
		return fmt.Errorf("--upload-period is %s and --large-upload-period is %s, expected %s or more", c.UploadPeriod, c.LargeUploadPeriod, minUploadPeriod)
	case slices.ContainsFunc(c.Phase, func(name string) bool { return !slices.Contains(chaos.ListPhases(), name) }):
		return fmt.Errorf("--phase is %q, expected some of %q", c.Phase, chaos.ListPhases())
	case c.Layout.IsLean() && (c.UpgradeFrom != "" || len(c.Gateway) > 0):
		return errors.New("--layout applies only to a new cluster, not with --upgrade-from or --gateway")
	case c.TombstoneRetention != nil && (c.UpgradeFrom != "" || len(c.Gateway) > 0):
		return errors.New("--tombstone-retention applies only to a new cluster, not with --upgrade-from or --gateway")
	case c.Duration == 0 && c.Epochs > 0:
		c.Duration = maxCheckDuration
	case c.Duration == 0:
		c.Duration = time.Minute
	}
	result, err := c.runCheck(ctx, chaos.Options{
		LoadOptions: chaos.LoadOptions{Seed: c.Seed, UploadPeriod: c.UploadPeriod, LargeUploadPeriod: c.LargeUploadPeriod},
		Duration:    c.Duration, EpochCount: c.Epochs, Phases: c.Phase, Layout: c.Layout, ConvertsLayout: c.Convert,
		TombstoneRetention: c.TombstoneRetention, SkipDeletionWait: c.SkipDeletionWait, KeepFiles: c.KeepFiles,
		Directory: g.Directory, Executable: g.Executable, Logger: logger,
	})
	if result != nil {
		printCheckResult(result)
	}
	return err
}

func (c *checkCommand) runCheck(ctx context.Context, options chaos.Options) (*chaos.Result, error) {
	if c.UpgradeFrom != "" {
		return chaos.RunUpgrade(ctx, options, chaos.UpgradeOptions{
			OldExecutable: c.UpgradeFrom, Format1Executable: c.CreatedBy, FirstRoles: c.UpgradeOrder, HasRollback: c.Rollback,
		})
	}
	if len(c.Gateway) == 0 {
		if err := network.Isolate(); err != nil {
			return nil, err
		}
		return chaos.RunLocal(ctx, options)
	}
	clusterKey, err := client.LoadClusterKey(c.ClusterKey)
	if err != nil {
		return nil, err
	}
	remote := chaos.Remote{ClusterKey: clusterKey}
	for _, path := range c.TokenFile {
		token, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		remote.Tokens = append(remote.Tokens, strings.TrimSpace(string(token)))
	}
	for _, url := range c.Gateway {
		remote.GatewayURLs = append(remote.GatewayURLs, strings.TrimSuffix(url, "/"))
	}
	return chaos.RunRemote(ctx, options, remote)
}

func printCheckResult(result *chaos.Result) {
	verdict := result.Verdict
	if result.FaultCounts != nil {
		fmt.Printf("faults: %v\nmost failed shards in a partition: %d (f = %d)\n", result.FaultCounts, result.MaxFailedShardCount, result.MaxFaulty)
		fmt.Printf("health verdicts that agreed with the clients: %v\n", result.VerdictCounts)
		fmt.Printf("era of the tombstone floor: %d\n", result.FloorEra)
		fmt.Printf("fills beside stale nodes: %v\n", result.StaleFillCounts)
		fmt.Printf("requests %s after a block or revocation: %d; the last success began after %s\n",
			history.PolicyDelay, verdict.WithdrawnRequestCount, verdict.LongestWithdrawal.Round(time.Millisecond))
	}
	fmt.Printf("blobs: %d (%d above 4 MiB)\nrequests: %d\n", result.BlobCount, result.LargeBlobCount, result.OperationCount)
	fmt.Printf("certificates: %d (epochs %d to %d)\n", verdict.CertificateCount, verdict.FirstEpoch, verdict.LastEpoch)
	fmt.Printf("writes with unknown outcome: %d\nreads of saved blobs: %d\n", verdict.UnknownWriteCount, verdict.SavedReadCount)
	for _, cause := range slices.Sorted(maps.Keys(verdict.FailedReadCounts)) {
		fmt.Printf("  %s: %d\n", cause, verdict.FailedReadCounts[cause])
	}
	fmt.Printf("slowest refusal of a read: %s\n", verdict.SlowestRefusal.Round(time.Millisecond))
	if o := verdict.SlowestRefusedRead; o != nil {
		fmt.Printf("  %s at %s of a blob of %d bytes, range %q: %s, after stalls of %s\n",
			o.Kind, o.Start.UTC().Format(time.RFC3339Nano), o.BlobSize, o.Range, o.Code, o.StallDuration.Round(time.Millisecond))
	}
	fmt.Printf("reads of private blobs: %d by an owner, %d by others\n", verdict.PrivateReadCount, verdict.HiddenReadCount)
	fmt.Printf("reads of blobs deleted for %s: %d\nreads of expired or unwritten blobs: %d\nviolations: %d\n",
		history.DeletionDelay, verdict.DeletedReadCount, verdict.ExpiredReadCount, len(verdict.Violations))
	counts := map[history.Rule]int{}
	for _, violation := range verdict.Violations {
		if counts[violation.Rule]++; counts[violation.Rule] <= maxPrintedViolationCount {
			_ = json.NewEncoder(os.Stdout).Encode(violation) // The exit status also reports it.
		}
	}
	if len(counts) > 0 {
		fmt.Printf("violations by rule: %v\n", counts)
	}
}
