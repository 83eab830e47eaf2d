package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/lab/faultnode"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// phaseSampleSize is how many blobs each round of a phase reads.
	phaseSampleSize = 100
	// maxPhaseDrawCount bounds the search for a set of nodes with exactly f shards.
	maxPhaseDrawCount = 1000
	// crowdSize is the number of additional readers in an overload.
	crowdSize = 200
)

// phase is a set of simultaneous faults in an otherwise healthy cluster. Random faults end before a
// client runs out of retries, so only a phase shows that the cluster serves while its faults last.
type phase struct {
	name         string
	chooseFaults func(*scheduler) []*fault
	// isServing holds the faults until every gateway has stored and read blobs. Otherwise they
	// exceed the fault model, and the cluster may refuse every request.
	isServing bool
	// isSettled injects the faults after a complete handover, when only owners count. Otherwise an
	// epoch starts just before them.
	isSettled bool
	// prepare, if set, runs just before the faults start, and verify while they last.
	prepare func(*scheduler, context.Context, []*fault) error
	verify  func(*scheduler, context.Context) error
}

var (
	grayKinds = []string{
		"cut_from_gateways", string(faultnode.FullDisk), string(faultnode.FailedDisk), string(faultnode.HungDisk),
	}
	emptyMount = faultKind{"empty_mount", identity.RoleNode, true, mountEmptyDisk, mountRealDisk}
	oldMount   = faultKind{"old_mount", identity.RoleNode, true, restoreDisk, restoreDisk}
)

var phases = []phase{
	{name: "f_shards_fail", chooseFaults: chooseMaxNodeFaults(faultKinds...), isServing: true},
	{name: "all_controllers_kill", chooseFaults: chooseEveryProcess("controller_kill"), isServing: true},
	{name: "all_nodes_pause", chooseFaults: chooseEveryProcess("pause")},
	{
		name: "f_owners_down", chooseFaults: chooseMaxNodeFaults(getFaultKinds("kill", "pause")...),
		isServing: true, isSettled: true, verify: (*scheduler).verifyVerdict,
	},
	{name: "all_controllers_wipe", chooseFaults: chooseEveryProcess("controller_wipe"), isServing: true},
	{name: "all_nodes_lie", chooseFaults: chooseEveryProcess(string(faultnode.WrongMetadata))},
	{name: "overload", chooseFaults: chooseEveryProcess("slow_uplink"), verify: (*scheduler).runCrowd},
	{name: "all_processes_kill", chooseFaults: chooseEveryProcess("kill", "gateway_kill", "edge_kill", "controller_kill")},
	{
		name: "f_owners_pause_in_handover", chooseFaults: chooseMaxOwnerFaults(getFaultKinds("pause")...),
		isServing: true, isSettled: true, verify: (*scheduler).verifyHandoverWithoutRefusal,
	},
	{
		name: "standby_gray", chooseFaults: chooseStandbyFaults(getFaultKinds(append(grayKinds, "cut_from_nodes")...)...),
		isServing: true, isSettled: true, verify: (*scheduler).verifyFaultyNodesGainNoSlot,
	},
	newOutagePhase("half_owners_down", 50, nil, getFaultKinds("kill", "pause")...),
	newOutagePhase("half_owners_gray", 50, nil, getFaultKinds(grayKinds...)...),
	newOutagePhase("most_owners_down", 80, nil, getFaultKinds("kill", "pause", "cut_from_gateways")...),
	newOutagePhase("most_disks_empty", 80, (*scheduler).killProcesses, emptyMount),
	newOutagePhase("half_disks_old", 50, (*scheduler).saveDisks, oldMount),
	{name: "abandoned_writes", chooseFaults: chooseOneProcess("gateway_pause"), verify: (*scheduler).abandonWrites},
	{name: "abandoned_edge_writes", chooseFaults: chooseOneProcess("edge_pause"), verify: (*scheduler).abandonWrites},
	newStalePhase("stale_nodes"),
	newPolicyPhase("block_in_pause", choosePausedGateways),
	newPolicyPhase("block_in_partition", chooseMinority(false)),
	newStalePhase("stale_nodes_without_controllers", "controller_kill"),
	newPolicyPhase("block_in_partition_with_nodes", chooseMinority(true)),
}

// ListPhases returns the names of the phases.
func ListPhases() (names []string) {
	for _, p := range phases {
		names = append(names, p.name)
	}
	return names
}

// newOutagePhase returns a phase in which percent of the owners fail, and the status must say what still works.
func newOutagePhase(
	name string, percent int, prepare func(*scheduler, context.Context, []*fault) error, kinds ...faultKind,
) phase {
	chooseFaults := func(s *scheduler) []*fault {
		faults := s.drawNodeFaults(s.getNodes(true), kinds)
		return faults[:len(faults)*percent/100]
	}
	return phase{name: name, chooseFaults: chooseFaults, isSettled: true, prepare: prepare, verify: (*scheduler).verifyVerdict}
}

func getFaultKinds(names ...string) []faultKind {
	return slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return !slices.Contains(names, kind.name) })
}

func chooseEveryProcess(kindNames ...string) func(*scheduler) []*fault {
	return func(s *scheduler) (faults []*fault) {
		for _, kind := range getFaultKinds(kindNames...) {
			for _, process := range s.getHealthyProcesses(kind.role) {
				faults = append(faults, s.newFault(kind, process))
			}
		}
		return faults
	}
}

func chooseOneProcess(kindName string) func(*scheduler) []*fault {
	return func(s *scheduler) []*fault {
		faults := chooseEveryProcess(kindName)(s)
		return faults[s.random.IntN(len(faults)):][:1]
	}
}

func chooseStandbyFaults(kinds ...faultKind) func(*scheduler) []*fault {
	return func(s *scheduler) []*fault { return s.drawNodeFaults(s.getNodes(false), kinds) }
}

func chooseMaxNodeFaults(kinds ...faultKind) func(*scheduler) []*fault {
	kinds = slices.DeleteFunc(slices.Clone(kinds), func(kind faultKind) bool { return kind.role != identity.RoleNode })
	return func(s *scheduler) []*fault { return s.drawMaxFaults(s.getHealthyProcesses(identity.RoleNode), kinds) }
}

func chooseMaxOwnerFaults(kinds ...faultKind) func(*scheduler) []*fault {
	return func(s *scheduler) []*fault { return s.drawMaxFaults(s.getNodes(true), kinds) }
}

// drawNodeFaults returns a fault of a random kind for each node, in random order.
func (s *scheduler) drawNodeFaults(nodes []testbed.Process, kinds []faultKind) (faults []*fault) {
	for _, index := range s.random.Perm(len(nodes)) {
		faults = append(faults, s.newFault(kinds[s.random.IntN(len(kinds))], nodes[index]))
	}
	return faults
}

// drawMaxFaults draws faults of nodes that together have exactly f shards of some partition and no
// more of any, or else as many as it found.
func (s *scheduler) drawMaxFaults(nodes []testbed.Process, kinds []faultKind) (best []*fault) {
	for draw := 0; draw < maxPhaseDrawCount && countFailedShards(best) < params.GetMaxFaulty(); draw++ {
		var faults []*fault
		for _, f := range s.drawNodeFaults(nodes, kinds) {
			if extended := append(slices.Clone(faults), f); countFailedShards(extended) <= params.GetMaxFaulty() {
				faults = extended
			}
		}
		if countFailedShards(faults) > countFailedShards(best) {
			best = faults
		}
	}
	return best
}

func (s *scheduler) getHealthyProcesses(role identity.Role) []testbed.Process {
	return slices.DeleteFunc(slices.Clone(s.lab.Processes), func(p testbed.Process) bool {
		return p.Peer.Role != role || s.isFaulty(p.Peer.ID)
	})
}

// getNodes returns the healthy nodes that own slots, or those that own none.
func (s *scheduler) getNodes(isOwner bool) []testbed.Process {
	return slices.DeleteFunc(s.getHealthyProcesses(identity.RoleNode), func(p testbed.Process) bool {
		return s.isOwner(p) != isOwner
	})
}

func (s *scheduler) isOwner(p testbed.Process) bool {
	return s.committee.GetSlotCount(committee.NodeID(p.Peer.ID)) > 0
}

// runPhase returns once the phase's faults have ended.
func (s *scheduler) runPhase(ctx context.Context, p phase) error {
	if err := s.waitUntilHealed(ctx); err != nil {
		return err
	}
	if !p.isSettled {
		s.startEpoch(ctx)
	}
	// The shards must be counted in the last epoch of a rotation, since none may start during the phase.
	err := s.waitUntil(ctx, func() bool { return !s.status.HasRemainder && (!p.isSettled || s.status.HandoverComplete) })
	if err != nil {
		return err
	}
	s.phase = &p
	defer s.crowd.Wait()
	defer func(startTime time.Time) {
		s.phase, s.faultTime = nil, time.Now()
		s.endedFaults = append(s.endedFaults, interval{Name: p.name, Start: startTime, End: s.faultTime})
	}(time.Now())
	faults := p.chooseFaults(s)
	if p.prepare != nil {
		if err := p.prepare(s, ctx, faults); err != nil {
			return err
		}
	}
	for _, f := range faults {
		if err := s.injectFault(f, 0); err != nil {
			return err
		}
	}
	s.Logger.Info("phase", "name", p.name, "failed_shards", countFailedShards(s.faults))
	s.result.FaultCounts[p.name]++
	deadline := time.Now().Add(maxFaultDuration)
	if p.verify != nil {
		// The check continues after this error, so that one run shows every phase that fails.
		if err := p.verify(s, ctx); err != nil {
			s.Logger.Error("the phase failed", "name", p.name, "error", err)
			s.phaseError = errors.Join(s.phaseError, fmt.Errorf("phase %s: %w", p.name, err))
		}
	}
	for isDue := true; isDue && wait.Sleep(ctx, stepPeriod); isDue = time.Now().Before(deadline) {
		if p.isServing {
			s.workload.verifyService(ctx, s.random, phaseSampleSize)
		}
	}
	return s.waitUntilHealed(ctx)
}

// killProcesses makes the faults simultaneous: no node can sync from one that fails a moment later.
func (s *scheduler) killProcesses(_ context.Context, faults []*fault) error {
	for _, f := range faults {
		f.process.Kill()
	}
	return nil
}

// saveDisks copies the disks of the faults' nodes, and lets every node acknowledge a write that its copy lacks.
func (s *scheduler) saveDisks(ctx context.Context, faults []*fault) error {
	for _, f := range faults {
		if err := saveDisk(s, f.process); err != nil {
			return err
		}
	}
	wait.Sleep(ctx, statusDelay)
	if err := s.waitUntilHealed(ctx); err != nil {
		return err
	}
	s.workload.verifyService(ctx, s.random, phaseSampleSize)
	return s.killProcesses(ctx, faults)
}

// runCrowd adds crowdSize readers for maxFaultDuration.
func (s *scheduler) runCrowd(ctx context.Context) error {
	crowdContext, cancel := context.WithTimeout(ctx, maxFaultDuration)
	context.AfterFunc(crowdContext, cancel)
	for range crowdSize {
		random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
		s.crowd.Go(func() {
			for wait.Sleep(crowdContext, time.Duration(random.Int64N(int64(retryDelay)))) {
				s.workload.readRandomBlob(ctx, random)
			}
		})
	}
	return nil
}

func (s *scheduler) replaceNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	s.rotationCount++
	request := control.RotateRequest{RequestID: s.rotationCount, Mode: planner.ModeReplace, Fraction: 0.1}
	_, err := s.lab.Cluster.Admin.Rotate(ctx, request)
	return errors.Join(err, s.observeCluster(ctx))
}

// verifyHandoverWithoutRefusal rotates, and requires a definite answer to each request of the load.
func (s *scheduler) verifyHandoverWithoutRefusal(ctx context.Context) error {
	startTime := time.Now()
	if err := s.replaceNodes(ctx); err != nil {
		return err
	}
	var probes sync.WaitGroup
	for deadline := time.Now().Add(2 * maxFaultDuration); time.Now().Before(deadline) && wait.Sleep(ctx, stepPeriod); {
		absent := s.newProbeBlobs()
		probes.Go(func() { s.sendProbes(ctx, history.Get, absent) })
	}
	probes.Wait()
	if counts := s.workload.countRefusals(startTime); len(counts) > 0 {
		return fmt.Errorf("requests were refused with f shards silent: %v", counts)
	}
	return nil
}

// verifyFaultyNodesGainNoSlot rotates once the status must know of the faults.
func (s *scheduler) verifyFaultyNodesGainNoSlot(ctx context.Context) error {
	wait.Sleep(ctx, verdictDelay)
	if err := s.replaceNodes(ctx); err != nil {
		return err
	}
	for _, f := range s.faults {
		if s.isOwner(f.process) {
			return fmt.Errorf("node %s gained slots during its fault %s", f.process.Peer.ID, f.name)
		}
	}
	return nil
}
