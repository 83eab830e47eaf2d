package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/identity"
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
	// isServing holds the faults until every gateway has stored and read blobs.
	isServing bool
}

var phases = []phase{
	{"f_shards_fail", chooseMaxNodeFaults, true},
	{"all_controllers_kill", chooseEveryProcess("controller_kill"), true},
	{"f_shards_fail", chooseMaxNodeFaults, true},
	{"all_controllers_wipe", chooseEveryProcess("controller_wipe"), true},
	{"f_shards_fail", chooseMaxNodeFaults, true},
	{"all_processes_kill", chooseEveryProcess("kill", "gateway_kill", "controller_kill"), false},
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

// chooseMaxNodeFaults returns random faults of nodes that together have exactly f shards of some
// partition and no more of any, or else as many as it found.
func chooseMaxNodeFaults(s *scheduler) (best []*fault) {
	kinds := slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return kind.role != identity.RoleNode })
	nodes := s.getHealthyProcesses(identity.RoleNode)
	for draw := 0; draw < maxPhaseDrawCount && countFailedShards(best) < params.MaxFaulty(); draw++ {
		var faults []*fault
		for _, index := range s.random.Perm(len(nodes)) {
			extended := append(slices.Clone(faults), s.newFault(kinds[s.random.IntN(len(kinds))], nodes[index]))
			if countFailedShards(extended) <= params.MaxFaulty() {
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
	return slices.DeleteFunc(slices.Clone(s.lab.Processes), func(p testbed.Process) bool { return p.Peer.Role != role || s.isFaulty(p.Peer.ID) })
}

// runPhase starts an epoch, so that the faults meet a handover, and returns once they have ended.
func (s *scheduler) runPhase(ctx context.Context, p phase) error {
	if err := s.waitUntilHealed(ctx); err != nil {
		return err
	}
	s.startEpoch(ctx)
	// The shards must be counted in the last epoch of the rotation, since none may start during the phase.
	if err := s.waitUntil(ctx, func() bool { return !s.status.HasRemainder }); err != nil {
		return err
	}
	var err error
	for _, f := range p.chooseFaults(s) {
		err = errors.Join(err, s.injectFault(f, 0))
	}
	s.Logger.Info("phase", "name", p.name, "failed_shards", countFailedShards(s.faults))
	s.result.FaultCounts[p.name]++
	if err != nil {
		return err
	}
	if p.isServing {
		s.result.MaxFailedShardCount = max(s.result.MaxFailedShardCount, countFailedShards(s.faults))
		for deadline := time.Now().Add(maxFaultDuration); time.Now().Before(deadline); wait.Sleep(ctx, faultPeriod) {
			s.workload.verifyService(ctx, s.random, phaseSampleSize)
		}
	}
	s.isOutage = !p.isServing
	err = s.waitUntilHealed(ctx)
	s.isOutage = false
	s.faultTime = time.Now()
	return err
}
