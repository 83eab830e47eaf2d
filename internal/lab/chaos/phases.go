package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/lab/faultnode"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/wait"
)

const (
	// phaseSampleSize is how many blobs each round of a phase reads.
	phaseSampleSize = 100
	// maxPhaseDrawCount bounds the search for a set of nodes with exactly f shards.
	maxPhaseDrawCount = 1000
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
	// crowdSize is the number of additional readers.
	crowdSize int
}

var phases = []phase{
	{name: "f_shards_fail", chooseFaults: chooseMaxNodeFaults(faultKinds...), isServing: true},
	{name: "all_controllers_kill", chooseFaults: chooseEveryProcess("controller_kill"), isServing: true},
	{name: "all_nodes_pause", chooseFaults: chooseEveryProcess("pause")},
	{name: "f_owners_down", chooseFaults: chooseMaxNodeFaults(getFaultKind("kill"), getFaultKind("pause")), isServing: true, isSettled: true},
	{name: "all_controllers_wipe", chooseFaults: chooseEveryProcess("controller_wipe"), isServing: true},
	{name: "all_nodes_lie", chooseFaults: chooseEveryProcess(string(faultnode.WrongMetadata))},
	{name: "overload", chooseFaults: chooseEveryProcess("slow_uplink"), crowdSize: 200},
	{name: "all_processes_kill", chooseFaults: chooseEveryProcess("kill", "gateway_kill", "controller_kill")},
}

func getFaultKind(name string) faultKind {
	return faultKinds[slices.IndexFunc(faultKinds, func(kind faultKind) bool { return kind.name == name })]
}

func chooseEveryProcess(kindNames ...string) func(*scheduler) []*fault {
	return func(s *scheduler) (faults []*fault) {
		for _, name := range kindNames {
			for _, process := range s.getHealthyProcesses(getFaultKind(name).role) {
				faults = append(faults, s.newFault(getFaultKind(name), process))
			}
		}
		return faults
	}
}

// chooseMaxNodeFaults draws faults of nodes that together have exactly f shards of some partition
// and no more of any, or else as many as it found.
func chooseMaxNodeFaults(kinds ...faultKind) func(*scheduler) []*fault {
	kinds = slices.DeleteFunc(slices.Clone(kinds), func(kind faultKind) bool { return kind.role != identity.RoleNode })
	return func(s *scheduler) (best []*fault) {
		nodes := s.getHealthyProcesses(identity.RoleNode)
		for draw := 0; draw < maxPhaseDrawCount && countFailedShards(best) < params.GetMaxFaulty(); draw++ {
			var faults []*fault
			for _, index := range s.random.Perm(len(nodes)) {
				extended := append(slices.Clone(faults), s.newFault(kinds[s.random.IntN(len(kinds))], nodes[index]))
				if countFailedShards(extended) <= params.GetMaxFaulty() {
					faults = extended
				}
			}
			if countFailedShards(faults) > countFailedShards(best) {
				best = faults
			}
		}
		return best
	}
}

func (s *scheduler) getHealthyProcesses(role identity.Role) []testbed.Process {
	return slices.DeleteFunc(slices.Clone(s.lab.Processes), func(p testbed.Process) bool { return p.Peer.Role != role || s.isFaulty(p.Peer.ID) })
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
	defer func(startTime time.Time) {
		s.phase, s.faultTime = nil, time.Now()
		s.endedFaults = append(s.endedFaults, interval{Name: p.name, Start: startTime, End: s.faultTime})
	}(time.Now())
	for _, f := range p.chooseFaults(s) {
		if err := s.injectFault(f, 0); err != nil {
			return err
		}
	}
	s.Logger.Info("phase", "name", p.name, "failed_shards", countFailedShards(s.faults))
	s.result.FaultCounts[p.name]++
	crowdContext, cancel := context.WithTimeout(ctx, maxFaultDuration)
	defer cancel()
	var crowd sync.WaitGroup
	defer crowd.Wait()
	for range p.crowdSize {
		random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
		crowd.Go(func() {
			for wait.Sleep(crowdContext, time.Duration(random.Int64N(int64(retryDelay)))) {
				s.workload.readRandomBlob(ctx, random)
			}
		})
	}
	for deadline := time.Now().Add(maxFaultDuration); time.Now().Before(deadline) && wait.Sleep(ctx, stepPeriod); {
		if p.isServing {
			s.workload.verifyService(ctx, s.random, phaseSampleSize)
		}
	}
	return s.waitUntilHealed(ctx)
}
