// Package density measures a running local cluster whose nodes are as full as real ones: their start, an index sync,
// a listing, epochs that move nothing, a mass expiry or deletion, and the replacement of a node. Links are not
// capped.
package density

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	pollInterval = 50 * time.Millisecond
	stepTimeout  = 20 * time.Minute
)

// Options describes one run.
type Options struct {
	Params    blob.Params
	NodeCount int
	// Each blob has 8 bytes, and a log-normal number more whose median is MedianBytes.
	BlobCount, MedianBytes     int
	MissedCount, ExpiringCount int
	// DeleterCount clients delete the ExpiringCount blobs through the gateway. With none, those blobs expire.
	DeleterCount     int
	ReplacementCount int
	// ReplacementReadRate is the reads per second during a replacement, or 0.
	ReplacementReadRate int
	// StandbyDirectory, unless empty, holds the data of the standby node.
	StandbyDirectory string
	// Window is the length of each measurement of reads and of idle CPU time.
	Window                                  time.Duration
	Directory, Executable, ProfileDirectory string
	Logger                                  *slog.Logger
}

type run struct {
	Options
	output  io.Writer
	cluster *cluster.Cluster
	nodes   []*cluster.Process
	corpus  *corpus
	// replacedCount includes the replacement in progress.
	replacedCount int
}

// Run prints each result to output as a name and a value.
func Run(ctx context.Context, options Options, output io.Writer) (err error) {
	if options.MissedCount+options.ExpiringCount >= options.BlobCount {
		return fmt.Errorf("%d blobs are missed or expire, expected fewer than all %d",
			options.MissedCount+options.ExpiringCount, options.BlobCount)
	}
	r := &run{Options: options, output: output}
	if r.Executable, err = testbed.FindExecutable(r.Executable); err != nil {
		return err
	}
	scratch, err := testbed.CreateScratch(r.Directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scratch.Remove()) }()
	size := cluster.Size{NodeCount: r.NodeCount, StandbyCount: 1, GatewayCount: 1, ControllerCount: 1}
	spec, err := cluster.NewSpec(size, r.Params)
	if err != nil {
		return err
	}
	directory := filepath.Join(scratch.Path, "cluster")
	if err := errors.Join(spec.AssignLocalAddresses(), cluster.Create(directory, spec)); err != nil {
		return err
	}
	if r.StandbyDirectory != "" {
		standbyScratch, createError := testbed.CreateScratch(r.StandbyDirectory)
		if createError != nil {
			return createError
		}
		defer func() { err = errors.Join(err, standbyScratch.Remove()) }()
		standby := identity.Peer{Role: identity.RoleNode, ID: spec.Nodes[r.NodeCount].ID}
		link := filepath.Join(cluster.GetProcessDirectory(directory, standby), daemon.DataDirectory)
		if err := errors.Join(os.RemoveAll(link), os.Symlink(standbyScratch.Path, link)); err != nil {
			return err
		}
	}
	if r.cluster, err = cluster.Open(directory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.cluster.Close()) }()
	steps := []func(context.Context) error{
		r.fillCluster,
		r.measureStart,
		r.measureList,
		r.measureRemoval,
		r.measureEmptyEpoch,
	}
	for range r.ReplacementCount {
		steps = append(steps, r.measureReplacement)
	}
	for _, step := range steps {
		stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
		err := step(stepContext)
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) printResult(name string, value float64) {
	fmt.Fprintf(r.output, "%-36s %.4g\n", name, value)
}

func waitUntil(ctx context.Context, isReached func() bool) error {
	for !isReached() && wait.Sleep(ctx, pollInterval) { //nolint:revive // The condition does the work.
	}
	return ctx.Err()
}

func (r *run) waitForStatus(ctx context.Context, isReached func(control.Status) bool) error {
	return waitUntil(ctx, func() bool {
		status, err := r.cluster.Admin.GetStatus(ctx)
		return err == nil && isReached(status)
	})
}

// fillCluster creates the stores by running the cluster, and fills them while its nodes and controller are stopped.
func (r *run) fillCluster(ctx context.Context) error {
	if err := r.cluster.Start(cluster.StartOptions{
		Executable: r.Executable, EpochDuration: new(time.Duration(0)), CacheBytes: new(int64(0)),
		GatewayListen: "127.0.0.1:0", Logger: r.Logger,
	}); err != nil {
		return err
	}
	if err := errors.Join(r.cluster.WaitUntilReady(ctx), r.waitForStatus(ctx, isComplete)); err != nil {
		return err
	}
	current, err := r.cluster.Admin.GetCommittee(ctx)
	if err != nil {
		return err
	}
	gateway := r.cluster.GetProcesses(identity.RoleGateway)[0].Peer
	writer, err := identity.Load(
		filepath.Join(cluster.GetProcessDirectory(r.cluster.Directory, gateway), daemon.IdentityDirectory),
	)
	if err != nil {
		return err
	}
	r.cluster.GetProcesses(identity.RoleController)[0].Stop()
	r.nodes, r.corpus = r.cluster.GetProcesses(identity.RoleNode), newCorpus(r.Options, time.Now())
	directories := map[committee.NodeID]string{}
	for _, node := range r.nodes[:r.NodeCount] {
		node.Stop()
		directories[committee.NodeID(node.Peer.ID)] = node.GetInfo().DataDirectory
	}
	startTime := time.Now()
	f := &filler{
		corpus:      r.corpus,
		committee:   current,
		writerKey:   writer.SigningKey,
		laggingNode: committee.NodeID(r.nodes[0].Peer.ID),
	}
	err = f.fillStores(ctx, directories)
	r.printResult("fill_seconds", time.Since(startTime).Seconds())
	return err
}

func isComplete(status control.Status) bool { return status.HandoverComplete }

// measureStart also measures how the first node learns of the writes that it missed.
func (r *run) measureStart(ctx context.Context) error {
	startTime := time.Now()
	for _, process := range slices.Concat(r.cluster.GetProcesses(identity.RoleController), r.nodes[:r.NodeCount]) {
		if err := process.Start(); err != nil {
			return err
		}
	}
	slotCount := float64(r.Params.ShardCount * r.Params.PartitionCount)
	if err := waitUntil(
		ctx,
		func() bool { return readMetric(ctx, votingMetric, r.nodes...) == slotCount },
	); err != nil {
		return err
	}
	r.printResult("start_to_voting_seconds", time.Since(startTime).Seconds())
	err := r.waitForStatus(ctx, isComplete)
	r.printResult("start_peak_mib", readUsage(r.nodes...).peakMiB)
	r.printResult(
		"missed_writes_index_bytes",
		readMetric(ctx, `gimbal_reconcile_received_bytes_total{method="index"}`, r.nodes[0]),
	)
	return err
}

func (r *run) measureList(ctx context.Context) error {
	startTime := time.Now()
	command := exec.CommandContext(ctx, r.Executable, "list", "--dir", r.cluster.Directory)
	listing, err := command.Output()
	count, expected := bytes.Count(listing, []byte("\n")), r.BlobCount
	if r.DeleterCount == 0 {
		expected -= r.ExpiringCount
	}
	if err != nil || count != expected {
		return errors.Join(fmt.Errorf("list printed %d blobs, expected %d", count, expected), err)
	}
	r.printResult("list_blobs_per_second", float64(r.BlobCount)/time.Since(startTime).Seconds())
	r.printResult("list_cpu_seconds", (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds())
	return nil
}

// startEmptyEpoch starts an epoch that moves no slot.
func (r *run) startEmptyEpoch(ctx context.Context) error {
	weights := map[committee.NodeID]int{committee.NodeID(r.nodes[0].Peer.ID): cluster.DefaultWeight}
	_, err := r.cluster.Admin.ApplyChange(ctx, control.Change{Weights: weights})
	return err
}

// waitForFirstScan waits until the nodes have stopped reading their indexes, which they do once after a start.
func (r *run) waitForFirstScan(ctx context.Context) error {
	count := -1.0
	return waitUntil(ctx, func() bool {
		previous := count
		wait.Sleep(ctx, r.Window/5)
		count = readMetric(ctx, "gimbal_reconcile_scanned_entries_total", r.nodes...)
		return count == previous
	})
}

func (r *run) measureEmptyEpoch(ctx context.Context) error {
	if err := r.waitForFirstScan(ctx); err != nil {
		return err
	}
	before, scannedCount := readUsage(r.nodes...), readMetric(ctx, "gimbal_reconcile_scanned_entries_total", r.nodes...)
	err := r.startEmptyEpoch(ctx)
	wait.Sleep(ctx, r.Window)
	r.printResult(
		"empty_epoch_cpu_seconds_per_node",
		(readUsage(r.nodes...).cpuSeconds-before.cpuSeconds)/float64(r.NodeCount),
	)
	r.printResult(
		"empty_epoch_scanned_entries",
		readMetric(ctx, "gimbal_reconcile_scanned_entries_total", r.nodes...)-scannedCount,
	)
	return err
}
