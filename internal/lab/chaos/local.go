package chaos

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

var (
	// Few partitions and small stripes keep a handover short.
	params = blob.Params{ShardCount: 64, PartitionCount: 4, StripeSize: 64 << 10}
	// 18 nodes hold 3 or 4 shards each, so that some sets of them hold exactly f = 21.
	clusterSize = cluster.Size{NodeCount: 18, StandbyCount: 2, GatewayCount: 3, EdgeCount: 1, ControllerCount: 3}
)

// RunLocal starts a cluster, and checks it under rotations and random faults. A violation is an error.
// The result is nil if the cluster did not start or ctx ended. The caller must have called network.Isolate.
func RunLocal(ctx context.Context, options Options) (*Result, error) {
	for _, program := range []string{"nft", "setpriv"} {
		if _, err := exec.LookPath(program); err != nil {
			return nil, fmt.Errorf("network partitions require %s: %w", program, err)
		}
	}
	return runInDirectory(ctx, options, func(directory string) (*Result, error) {
		lab, err := startTestbed(ctx, options, directory)
		if err != nil {
			return nil, err
		}
		remote, err := prepareClients(ctx, lab)
		if err != nil {
			return nil, errors.Join(err, lab.Kill())
		}
		w := &workload{LoadOptions: options.LoadOptions, recorder: newRecorder(remote)}
		result := &Result{
			FaultCounts: map[string]int{}, StaleFillCounts: map[string]int{}, VerdictCounts: map[health.State]int{}, MaxFaulty: params.GetMaxFaulty(),
		}
		s := &scheduler{
			Options: options, lab: lab, remote: remote, workload: w, directory: directory, random: rand.New(rand.NewPCG(options.Seed, 0)), result: result,
		}
		w.environment = history.Environment{Retention: *cmp.Or(options.TombstoneRetention, new(control.DefaultTombstoneRetention)), HasFinalDeletions: true}
		err = w.recordHistory(ctx, options, func() error {
			if err := s.runFaults(ctx); err != nil {
				return err
			}
			if err := s.endQuarantines(ctx); err != nil {
				return err
			}
			if err := s.waitUntil(ctx, func() bool { return s.status.IsLayoutApplied }); err != nil {
				return fmt.Errorf("the layout is not applied on %v: %w", s.status.UnconvertedNodes, err)
			}
			return s.verifyVerdict(ctx)
		})
		result.FloorEra = s.status.FloorEra
		return result, errors.Join(err, s.phaseError, lab.Kill(), w.checkHistory(result, s.endedFaults, directory))
	})
}

// prepareClients creates the tokens of the other owners, and returns once every gateway accepts them.
func prepareClients(ctx context.Context, lab *testbed.Testbed) (Remote, error) {
	remote := Remote{Tokens: []string{lab.Cluster.Token}, ClusterKey: lab.Cluster.ClusterKey}
	for _, url := range lab.GetBlobURLs() {
		remote.GatewayURLs = append(remote.GatewayURLs, strings.TrimSuffix(url, "/v1/blobs"))
	}
	for _, edge := range lab.GetEdges() {
		remote.EdgeURLs = append(remote.EdgeURLs, edge.GetInfo().URL)
	}
	for index := 1; index < ownerCount; index++ {
		secret := cryptorand.Text()
		token := &control.NewToken{Name: getOwnerName(index), Hash: membership.HashToken(secret), CanDelete: true}
		if _, err := lab.Cluster.Admin.ChangePolicy(ctx, control.PolicyChange{AddToken: token}); err != nil {
			return remote, err
		}
		remote.Tokens = append(remote.Tokens, secret)
	}
	return remote, remote.waitForStatus(ctx, remote.Tokens[ownerCount-1], blob.ID{}, http.StatusNotFound)
}

// getGroupID returns the group under which a gateway, an edge or a controller runs. They share an address,
// so a packet filter needs the group to tell them apart.
func getGroupID(peer identity.Peer) int {
	return 60000 + 100*int(peer.Role) + getProcessIndex(peer)
}

func getProcessIndex(peer identity.Peer) int {
	index, _ := strconv.Atoi(peer.ID[1:]) // An ID is a letter and an index.
	return index
}

// startTestbed runs every node as `gimbal-lab node`, so that any can lie. The first gateway has no
// cache, so that each of its reads reaches the nodes. The others and the edge have small ones, which they fill.
// The edge also has a disk cache, which outlasts its restarts.
func startTestbed(ctx context.Context, options Options, directory string) (*testbed.Testbed, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return testbed.Start(ctx, testbed.Config{
		Directory: filepath.Join(directory, "cluster"), Executable: options.Executable, Params: params, Size: clusterSize,
		Network:            network.Config{Subnet: network.DefaultSubnet},
		EpochDuration:      new(time.Duration(0)), // No scheduled rotations.
		Logger:             options.Logger,
		Layout:             options.Layout,
		TombstoneRetention: options.TombstoneRetention,
		EditCommand: func(peer identity.Peer, command []string) []string {
			if peer.Role == identity.RoleNode {
				return slices.Concat([]string{self}, command[1:], []string{"--fault-file", getFaultFilePath(directory, peer.ID)})
			}
			if peer.ID == getGatewayID(0) {
				command = append(command, "--cache-bytes=0")
			} else if peer.Role != identity.RoleController {
				command = append(command, "--cache-bytes=32MiB")
			}
			switch peer.Role {
			case identity.RoleGateway:
				command = append(command, "--fill-listen", getFillAddress(peer).String())
			case identity.RoleEdge:
				command = append(command, "--disk-cache-bytes=64MiB")
			}
			return append([]string{"setpriv", "--keep-groups", "--pdeathsig=keep", "--regid", strconv.Itoa(getGroupID(peer))}, command...)
		},
	})
}
