// Package chaos runs a cluster of real processes under load, rotations and random faults, and checks
// what its clients observed.
package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/lab/load"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/testbed"
)

// Few partitions and small stripes keep a handover short.
var params = blob.Params{ShardCount: 64, PartitionCount: 4, StripeSize: 64 << 10}

// Options configure Run.
type Options struct {
	Seed uint64
	// Faults end after Duration, or after EpochCount new epochs unless that is 0.
	Duration   time.Duration
	EpochCount uint64
	// SkipDeletionWait reads back without waiting for history.DeletionDelay.
	SkipDeletionWait      bool
	Directory, Executable string
	Logger                *slog.Logger
}

// Result describes a run.
type Result struct {
	Verdict        history.Verdict
	OperationCount int
	EpochCount     uint64
	FaultCounts    map[string]int
	// MaxFailedShardCount is the most failed shards that one partition had. Above MaxFaulty, the run
	// has left the fault model.
	MaxFailedShardCount, MaxFaulty int
}

// Run performs one check in a new directory under options.Directory, which it keeps, with the history,
// if the check fails. A violation is an error. The result is nil if the cluster did not start or ctx
// ended. The caller must have called network.Isolate.
func Run(ctx context.Context, options Options) (*Result, error) {
	if _, err := exec.LookPath("nft"); err != nil {
		return nil, fmt.Errorf("network partitions require nft: %w", err)
	}
	if err := os.MkdirAll(options.Directory, 0o750); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(options.Directory, "check-")
	if err == nil {
		directory, err = filepath.Abs(directory)
	}
	if err != nil {
		return nil, err
	}
	result, err := runCheck(ctx, options, directory)
	if ctx.Err() != nil {
		result, err = nil, ctx.Err()
	} else if err != nil {
		return result, fmt.Errorf("%w (logs, data and history are in %s)", err, directory)
	}
	return result, errors.Join(err, os.RemoveAll(directory))
}

func runCheck(ctx context.Context, options Options, directory string) (*Result, error) {
	lab, err := startTestbed(ctx, options, directory)
	if err != nil {
		return nil, err
	}
	result := &Result{FaultCounts: map[string]int{}, MaxFaulty: params.MaxFaulty()}
	s := &scheduler{Options: options, lab: lab, directory: directory, random: rand.New(rand.NewPCG(options.Seed, 0)), result: result}
	r := &recorder{
		seed: options.Seed, blobURLs: lab.GetBlobURLs(), token: lab.Cluster.Token, clusterKey: lab.Cluster.ClusterKey,
		transport: &http.Transport{MaxIdleConnsPerHost: workerCount},
	}
	stop, blobCounts := make(chan struct{}), make(chan int)
	go func() { blobCounts <- r.runLoad(ctx, stop) }()
	err = s.runFaults(ctx)
	close(stop)
	err = errors.Join(err, s.waitUntilHealed(ctx))
	blobCount := <-blobCounts
	if err == nil {
		if !options.SkipDeletionWait && len(r.operations) > 0 {
			options.Logger.Info("waiting for deletions to take effect", "delay", history.DeletionDelay)
			load.SleepUntil(ctx, r.operations[len(r.operations)-1].End.Add(history.DeletionDelay+time.Second))
		}
		r.readAllBlobs(ctx, blobCount)
	}
	err = errors.Join(err, lab.Kill())
	result.Verdict, result.OperationCount = history.Check(r.operations), len(r.operations)
	if count := len(result.Verdict.Violations); count > 0 {
		err = errors.Join(err, fmt.Errorf("the history has %d violations", count))
	} else if result.Verdict.SavedReadCount == 0 {
		err = errors.Join(err, errors.New("the history has no read of a saved blob"))
	}
	if err != nil {
		encoded, encodeErr := json.Marshal(r.operations)
		err = errors.Join(err, encodeErr, os.WriteFile(filepath.Join(directory, "history.json"), encoded, 0o600))
	}
	return result, err
}

// startTestbed runs every node as `gimbal-lab node`, so that any can lie. The first gateway has no
// cache, so that each of its reads reaches the nodes.
func startTestbed(ctx context.Context, options Options, directory string) (*testbed.Testbed, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return testbed.Start(ctx, testbed.Config{
		Directory: filepath.Join(directory, "cluster"), Executable: options.Executable, Params: params,
		Size:          cluster.Size{NodeCount: 16, StandbyCount: 2, GatewayCount: 2, ControllerCount: 3},
		Network:       network.Config{Subnet: network.DefaultSubnet},
		EpochDuration: new(time.Duration(0)), // No scheduled rotations.
		Logger:        options.Logger,
		EditCommand: func(peer identity.Peer, command []string) []string {
			if peer.Role == identity.RoleNode {
				return slices.Concat([]string{self}, command[1:], []string{"--lie-marker", getLieMarkerPath(directory, peer.ID)})
			}
			if peer.ID == "g0" {
				return append(command, "--cache-bytes=0")
			}
			return command
		},
	})
}
