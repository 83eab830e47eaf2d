// Package chaos puts a cluster of real processes under load, and checks what its clients observed.
// It either starts the cluster and injects the faults itself, or leaves both to the operator.
package chaos

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/membership"
)

// LoadOptions determine the blobs and the requests.
type LoadOptions struct {
	Seed uint64
	// The pauses between uploads of new blobs of up to 1 MiB, and of 4 to 20 MiB.
	UploadPeriod, LargeUploadPeriod time.Duration
}

// Options configure RunLocal, RunRemote and RunUpgrade.
type Options struct {
	LoadOptions
	// The load ends after Duration or, in RunLocal, after EpochCount new epochs unless that is 0.
	Duration   time.Duration
	EpochCount uint64
	// Phases, if set, replaces the random faults of RunLocal with these phases, once each.
	Phases []string
	// Layout is the first storage layout of RunLocal. With ConvertsLayout, it changes every conversionPeriod.
	Layout         membership.StorageLayout
	ConvertsLayout bool
	// TombstoneRetention is that of RunLocal, or nil for the default.
	TombstoneRetention *time.Duration
	// SkipDeletionWait reads back without waiting for history.DeletionDelay.
	SkipDeletionWait bool
	// Each run creates a subdirectory of Directory, and keeps it if the check fails or KeepFiles is set.
	Directory  string
	KeepFiles  bool
	Executable string
	Logger     *slog.Logger
}

// Result describes a run.
type Result struct {
	Verdict                   history.Verdict
	OperationCount            int
	BlobCount, LargeBlobCount int
	// The fields below are set only by RunLocal.
	FaultCounts map[string]int
	// StaleFillCounts counts the gateways' fills, by outcome, while nodes were stale.
	StaleFillCounts map[string]int
	// VerdictCounts counts the health verdicts that agreed with what clients got.
	VerdictCounts map[health.State]int
	// MaxFailedShardCount is the most failed shards that one partition had. Above MaxFaulty, the run
	// has left the fault model.
	MaxFailedShardCount, MaxFaulty int
	// FloorEra is that of the last status. Above 0, tombstones have been dropped.
	FloorEra blob.Era
}

// Remote is a running cluster.
type Remote struct {
	GatewayURLs []string
	// EdgeURLs get the same requests as the gateways.
	EdgeURLs []string
	// Tokens may delete, and have different owners. The first may delete all references.
	Tokens     []string
	ClusterKey ed25519.PublicKey
}

// waitForStatus returns once every gateway answers a request for the certificate of blob id with expected.
func (r Remote) waitForStatus(ctx context.Context, token string, id blob.ID, expected int) error {
	o := history.Operation{Kind: history.Certify, BlobID: id.String()}
	for _, url := range slices.Concat(r.GatewayURLs, r.EdgeURLs) {
		request, err := o.NewRequest(ctx, url, token, nil)
		if err != nil {
			return err
		}
		if err := waitForSuccess(ctx, func() error { return expectStatus(request, expected) }); err != nil {
			return err
		}
	}
	return nil
}

func expectStatus(request *http.Request, expected int) error {
	response, err := (&http.Client{Timeout: requestTimeout}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != expected {
		return fmt.Errorf("%s answered %d, expected %d", request.URL, response.StatusCode, expected)
	}
	return nil
}

// waitForSuccess polls check until it returns nil, for up to recoveryTimeout.
func waitForSuccess(ctx context.Context, check func() error) error {
	for deadline := time.Now().Add(recoveryTimeout); ; {
		if err := check(); err == nil || time.Now().After(deadline) || !wait.Sleep(ctx, stepPeriod) {
			return err
		}
	}
}

// RunRemote checks a cluster that somebody else runs, rotates and breaks. A violation is an error.
// The result is nil if a gateway is unreachable at the start, or ctx ended.
func RunRemote(ctx context.Context, options Options, remote Remote) (*Result, error) {
	r := newRecorder(remote)
	for gateway, url := range remote.GatewayURLs {
		if err := r.probeGateway(ctx, gateway); err != nil {
			return nil, fmt.Errorf("reach gateway %s: %w", url, err)
		}
	}
	return runInDirectory(ctx, options, func(directory string) (*Result, error) {
		w := &workload{LoadOptions: options.LoadOptions, recorder: r}
		err := w.recordHistory(ctx, options, func() error {
			wait.Sleep(ctx, options.Duration)
			return nil
		})
		result := &Result{}
		return result, errors.Join(err, w.checkHistory(result, nil, directory))
	})
}

func runInDirectory(ctx context.Context, options Options, runCheck func(directory string) (*Result, error)) (*Result, error) {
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
	result, err := runCheck(directory)
	if ctx.Err() != nil {
		result, err = nil, ctx.Err()
	} else if err != nil {
		return result, fmt.Errorf("%w (the run's files are in %s)", err, directory)
	}
	if options.KeepFiles {
		return result, err
	}
	return result, errors.Join(err, os.RemoveAll(directory))
}

// recordHistory keeps the cluster under load while runFaults runs, and then reads every blob back.
func (w *workload) recordHistory(ctx context.Context, options Options, runFaults func() error) error {
	probeContext, stopProbes := context.WithCancel(ctx)
	var probes sync.WaitGroup
	defer probes.Wait()
	defer stopProbes()
	for gateway := range w.gateways {
		probes.Go(func() { w.recordStalls(probeContext, gateway) })
	}
	stopLoad := w.startLoad(ctx)
	err := runFaults()
	stopLoad()
	if err != nil {
		return err
	}
	if !options.SkipDeletionWait {
		options.Logger.Info("waiting for deletions to take effect", "delay", history.DeletionDelay)
		wait.Sleep(ctx, history.DeletionDelay+time.Second)
	}
	blobs, _ := w.getBlobs()
	options.Logger.Info("reading every blob", "count", len(blobs))
	w.verifyService(ctx, rand.New(rand.NewPCG(w.Seed, 0)), len(blobs))
	w.repeatFailedDeletions(ctx, blobs)
	return w.err
}

// checkHistory completes result and writes history.json. No request may be running.
func (w *workload) checkHistory(result *Result, faults []interval, directory string) error {
	if w.getFormat() == 1 {
		w.markFormat1()
	}
	for _, o := range w.operations {
		gatewayID := w.gateways[o.Gateway].id
		for _, stall := range w.stalls {
			if stall.Process == gatewayID {
				o.StallDuration += stall.getOverlap(o)
			}
		}
		for _, fault := range faults {
			if (fault.Process == gatewayID || fault.Process == "") && fault.getOverlap(o) > 0 {
				o.Fault = fault.Name
			}
		}
	}
	result.Verdict, result.OperationCount = w.environment.Check(w.operations), len(w.operations)
	result.BlobCount, result.LargeBlobCount = len(w.blobs), len(w.largeBlobs)
	encoded, err := json.Marshal(map[string]any{
		"operations": w.operations, "commands": w.environment.Commands, "stalls": w.stalls, "faults": faults, "violations": result.Verdict.Violations,
	})
	err = errors.Join(err, os.WriteFile(filepath.Join(directory, "history.json"), encoded, 0o600))
	if count := len(result.Verdict.Violations); count > 0 {
		return errors.Join(err, fmt.Errorf("the history has %d violations", count))
	} else if result.Verdict.SavedReadCount == 0 {
		return errors.Join(err, errors.New("the history has no read of a saved blob"))
	}
	return err
}
