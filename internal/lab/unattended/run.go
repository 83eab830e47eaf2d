// Package unattended runs scheduled rotations on real processes with small, mixed and nearly full disks, under load
// and one gray failure at a time. journal/design/lab.md describes the run.
package unattended

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	gatewayCount = 2
	// A node's disk is 1 to sizeCount times Options.DiskBytes, and its weight is in proportion.
	sizeCount = 3
	// standbyDivisor gives a fifth as many standby nodes as serving ones.
	standbyDivisor = 5
	// corpusUsage is the share of the disks that the permanent pairs take. With the expiring ones and the index,
	// they are 75% full.
	corpusUsage  = 0.57
	setupTimeout = 10 * time.Minute
)

// Options configure a run.
type Options struct {
	Seed          uint64
	RotationCount int
	NodeCount     int
	// DiskBytes is the size of the smallest disk.
	DiskBytes                 int64
	Interval, EvictionTimeout time.Duration
	// Directory receives a temporary directory, which is kept with the processes' logs if the run fails.
	Directory  string
	Executable string
	Logger     *slog.Logger
	// Soak may be nil.
	Soak *SoakOptions
}

// run is the state of one call to Run.
type run struct {
	Options
	directory string
	lab       *testbed.Testbed
	disks     map[committee.NodeID]*disk
	load      *load
}

// Run returns the measurements, and an error if they miss a limit. The result is nil if the rotations did not end.
// The caller must have called network.IsolateWithMounts.
func Run(ctx context.Context, options Options) (result *Result, err error) {
	r := &run{Options: options, disks: map[committee.NodeID]*disk{}}
	if err := os.MkdirAll(options.Directory, 0o750); err != nil {
		return nil, err
	}
	if r.directory, err = os.MkdirTemp(options.Directory, "rotation-"); err != nil {
		return nil, err
	}
	if r.directory, err = filepath.Abs(r.directory); err != nil {
		return nil, err
	}
	if err = r.startCluster(ctx); err == nil {
		result, err = r.measureRotations(ctx)
	}
	if r.lab != nil {
		err = errors.Join(err, r.lab.Kill())
	}
	for _, d := range r.disks {
		err = errors.Join(err, d.unmount())
	}
	if err != nil && ctx.Err() == nil {
		return result, fmt.Errorf("%w (the logs are in %s)", err, r.directory)
	}
	return result, errors.Join(err, os.RemoveAll(r.directory))
}

// startCluster starts the processes on their disks, with the schedule paused, and fills the disks.
func (r *run) startCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	config, err := r.buildConfig()
	if err != nil {
		return err
	}
	if err := testbed.Create(config); err != nil {
		return err
	}
	spec, err := cluster.ReadSpec(config.Directory)
	if err != nil {
		return err
	}
	weights, firstSize := map[committee.NodeID]int{}, rand.New(rand.NewPCG(r.Seed, 0)).IntN(sizeCount)
	for index, node := range spec.Nodes {
		id, size := committee.NodeID(node.ID), 1+(firstSize+index)%sizeCount
		d, err := mountDisk(config.Directory, node.ID, int64(size)*r.DiskBytes)
		if err != nil {
			return err
		}
		r.disks[id], weights[id] = d, size*cluster.DefaultWeight
	}
	if r.lab, err = testbed.Start(ctx, config); err != nil {
		return err
	}
	admin := r.lab.Cluster.Admin
	if err := admin.ChangeSchedule(ctx, control.ScheduleChange{IsPaused: true}); err != nil {
		return err
	}
	changed, err := admin.ApplyChange(ctx, control.Change{Weights: weights})
	if err != nil {
		return err
	}
	status, err := admin.WaitForStatus(ctx, func(s control.Status) bool { return s.IsRotationFinished(changed.Epoch) })
	if err != nil {
		return err
	}
	r.load = newLoad(r.Seed, r.lab.GetBlobURLs(), r.lab.Cluster.Token, config.Params)
	var capacityBytes float64
	for _, node := range status.Nodes {
		if node.SlotCount > 0 {
			capacityBytes += float64(r.disks[node.ID].size)
		}
	}
	if r.Soak != nil {
		return r.load.uploadCorpus(ctx, int64(soakCorpusUsage*capacityBytes))
	}
	return r.load.uploadCorpus(ctx, int64(corpusUsage*capacityBytes))
}

func (r *run) buildConfig() (testbed.Config, error) {
	self, err := os.Executable()
	return testbed.Config{
		Directory: filepath.Join(r.directory, "cluster"), Executable: r.Executable, Params: blob.GetDefaultParams(),
		Size: cluster.Size{
			NodeCount: r.NodeCount, StandbyCount: max(sizeCount, r.NodeCount/standbyDivisor),
			GatewayCount: gatewayCount, ControllerCount: 1,
		},
		Network:       network.Config{Subnet: network.DefaultSubnet, GatewayCount: gatewayCount},
		EpochDuration: &r.Interval, CacheBytes: new(int64(0)), Logger: r.Logger,
		EditCommand: func(peer identity.Peer, command []string) []string {
			switch peer.Role {
			case identity.RoleNode:
				return slices.Concat([]string{self}, command[1:], []string{"--fault-file", string(r.getSwitch(peer.ID))})
			case identity.RoleController:
				if r.Soak != nil {
					command = append(command, "--tombstone-retention", r.Soak.TombstoneRetention.String())
				}
				return append(command, "--eviction-timeout", r.EvictionTimeout.String())
			}
			return command
		},
	}, err
}

// getMeanUsage returns the used share of the disks of the nodes that own slots in status.
func (r *run) getMeanUsage(status control.Status) float64 {
	var usedBytes, totalBytes float64
	for _, node := range status.Nodes {
		if d := r.disks[node.ID]; node.SlotCount > 0 {
			usedBytes, totalBytes = usedBytes+d.getUsage()*float64(d.size), totalBytes+float64(d.size)
		}
	}
	return usedBytes / totalBytes
}

// measureRotations runs the schedule, the load and the faults until the last rotation.
func (r *run) measureRotations(ctx context.Context) (*Result, error) {
	r.Logger.Info("the disks are filled; resuming the schedule", "blob_count", len(r.load.corpus))
	o, err := newObserver(ctx, r)
	if err != nil {
		return nil, err
	}
	if err := r.lab.Cluster.Admin.ChangeSchedule(ctx, control.ScheduleChange{}); err != nil {
		return nil, err
	}
	faults := &faultScheduler{run: r, random: rand.New(rand.NewPCG(r.Seed, 1)), counts: map[string]int{}}
	group, groupContext := errgroup.WithContext(ctx)
	running, stop := context.WithCancel(groupContext)
	defer stop()
	if r.Soak != nil {
		group.Go(func() error { return r.load.runDeletions(running, r.Soak.DeletionsPerSecond, r.Logger) })
	} else {
		group.Go(func() error { return faults.runFaults(running) })
	}
	group.Go(func() error { return r.load.runRequests(running, r.Logger) })
	group.Go(func() error {
		defer stop()
		return o.observeRotations(running)
	})
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	r.load.readCorpus(ctx, r.Logger)
	result := o.result
	if r.Soak != nil {
		r.load.readDeleted(ctx, r.Logger)
		result.Deletions, result.Trends = r.load.deletions.getCounts(), o.sampler.getTrends()
	}
	result.FaultCounts = faults.counts
	result.Reads, result.Uploads = r.load.reads.getCounts(), r.load.uploads.getCounts()
	return &result, result.checkLimits()
}
