package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/lab/testbed"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	stepPeriod       = 100 * time.Millisecond
	rotationPeriod   = 700 * time.Millisecond
	faultPeriod      = 500 * time.Millisecond
	maxFaultDuration = 4 * time.Second
	controlTimeout   = 3 * time.Second
	recoveryTimeout  = 2 * time.Minute
	// statusDelay is the time after a restart during which the status may still describe the old process.
	statusDelay = 3 * time.Second
	// rotationShardCount is how many shards of a partition one epoch may move to faulty nodes: those of
	// two replaced nodes. Faults and rotations start only while that many more shards may fail.
	rotationShardCount = 8
	// faultsPerPhase is how many random faults separate two phases.
	faultsPerPhase = 10
)

// fault is an injected fault whose shards count as failed.
type fault struct {
	faultKind
	process             testbed.Process
	startTime, healTime time.Time
	isHealed            bool
	// shards is by partition. After a data loss it accumulates over epochs.
	shards []committee.ShardSet
}

// scheduler injects faults and starts epochs, from one goroutine, within the fault model.
type scheduler struct {
	Options
	lab       *testbed.Testbed
	remote    Remote
	workload  *workload
	directory string
	random    *rand.Rand
	result    *Result

	status                    control.Status
	statusTime                time.Time
	committee                 *committee.Committee
	faults                    []*fault
	endedFaults               []interval
	pendingKinds              []faultKind
	rotationTime, faultTime   time.Time
	conversionTime            time.Time
	rotationCount, faultCount uint64
	// dishonestNodeIDs has the nodes that have lied or had corrupt files.
	dishonestNodeIDs []string
	// phase is nil between phases.
	phase      *phase
	phaseError error
	crowd      sync.WaitGroup
	// savedProbeBlobs has the content of a saved blob in each partition.
	savedProbeBlobs [][]byte
	probeCount      int
}

// runFaults returns after Duration or EpochCount, with faults still in place.
func (s *scheduler) runFaults(ctx context.Context) error {
	if s.savedProbeBlobs = s.newProbeBlobs(); !s.sendProbes(ctx, history.Put, s.savedProbeBlobs) {
		return errors.New("an upload failed before the first fault")
	}
	if len(s.Phases) > 0 {
		return s.runSelectedPhases(ctx)
	}
	for deadline := time.Now().Add(s.Duration); time.Now().Before(deadline) && (s.EpochCount == 0 || s.status.Epoch <= s.EpochCount); {
		isObserved, err := s.runStep(ctx)
		if err != nil {
			return err
		}
		if !isObserved {
			continue
		}
		s.changeLayout(ctx)
		// Sources accumulate while epochs are shorter than the grace period of a release, until no node
		// may fail. Rotations therefore stop while the next fault is overdue, which also exercises release.
		isFaultOverdue := time.Since(s.faultTime) > maxFaultDuration
		if !isFaultOverdue && s.hasShardReserve(s.faults) && time.Since(s.rotationTime) > rotationPeriod {
			s.startEpoch(ctx)
		} else if time.Since(s.faultTime) > faultPeriod {
			if err := s.injectRandomFault(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *scheduler) runSelectedPhases(ctx context.Context) error {
	wait.Sleep(ctx, maxFaultDuration) // The load stores some blobs first.
	for _, name := range s.Phases {
		if err := s.runPhase(ctx, phases[slices.Index(ListPhases(), name)]); err != nil {
			return err
		}
	}
	return nil
}

// waitUntilHealed returns once every fault has ended and every owner holds all its data.
func (s *scheduler) waitUntilHealed(ctx context.Context) error {
	return s.waitUntil(ctx, func() bool { return len(s.faults) == 0 && s.status.HandoverComplete })
}

// endQuarantines is waitUntilHealed, and then activates each node that is still quarantined for its lies, as an operator would.
func (s *scheduler) endQuarantines(ctx context.Context) error {
	err := s.waitUntilHealed(ctx)
	for remainingCount := len(s.status.Nodes); err == nil && remainingCount > 0 && s.findQuarantinedNode() >= 0; remainingCount-- {
		s.startEpoch(ctx)
		err = s.waitUntilHealed(ctx)
	}
	return err
}

// checkQuarantines returns an error if the status has a quarantined node that is not in dishonestNodeIDs.
func (s *scheduler) checkQuarantines() error {
	for _, node := range s.status.Nodes {
		if node.QuarantineReason != "" && !slices.Contains(s.dishonestNodeIDs, string(node.ID)) {
			return fmt.Errorf("node %s is quarantined, but has never lied or had corrupt files: %s", node.ID, node.QuarantineReason)
		}
	}
	return nil
}

// findQuarantinedNode returns the index in the status of one that no longer lies, or -1.
func (s *scheduler) findQuarantinedNode() int {
	return slices.IndexFunc(s.status.Nodes, func(node control.NodeStatus) bool {
		return node.QuarantineReason != "" && !s.isFaulty(string(node.ID))
	})
}

// waitUntil runs steps until isReached holds for a new status.
func (s *scheduler) waitUntil(ctx context.Context, isReached func() bool) error {
	for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); {
		if isObserved, err := s.runStep(ctx); err != nil || isObserved && isReached() {
			return err
		}
	}
	return fmt.Errorf("the cluster has not recovered %s after the last fault: %+v", recoveryTimeout, s.status)
}

// runStep heals the faults that are due and recounts the failed shards. isObserved is false if no controller answered.
func (s *scheduler) runStep(ctx context.Context) (isObserved bool, err error) {
	if !wait.Sleep(ctx, stepPeriod) {
		return false, ctx.Err()
	}
	for _, f := range s.faults {
		if !f.isHealed && time.Now().After(f.healTime) {
			s.Logger.Info("healing", "fault", f.name, "process", f.process.Peer.ID)
			if err := f.heal(s, f.process); err != nil {
				return false, fmt.Errorf("heal %s of %s: %w", f.name, f.process.Peer.ID, err)
			}
			f.isHealed, f.healTime = true, time.Now()
			s.endedFaults = append(s.endedFaults, interval{f.name, f.process.Peer.ID, f.startTime, f.healTime.Add(statusDelay)})
		}
	}
	for _, process := range s.lab.Processes {
		if !process.IsRunning() && !s.isFaulty(process.Peer.ID) {
			return false, fmt.Errorf("%s exited without an injected fault; see %s", process.Peer.ID, process.LogPath)
		}
	}
	if err := s.observeCluster(ctx); err != nil {
		s.Logger.Info("no status", "error", err)
		return false, ctx.Err()
	}
	if err := s.checkQuarantines(); err != nil {
		return false, err
	}
	for _, f := range s.faults {
		s.updateShards(f)
	}
	if s.phase == nil || s.phase.isServing {
		s.result.MaxFailedShardCount = max(s.result.MaxFailedShardCount, countFailedShards(s.faults))
	}
	s.faults = slices.DeleteFunc(s.faults, s.hasRecovered)
	return true, nil
}

func (s *scheduler) observeCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	requestTime := time.Now()
	status, err := s.lab.Cluster.Admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	if s.committee == nil || s.committee.Epoch < status.Epoch {
		documents, err := s.lab.Cluster.Admin.GetBackup(ctx)
		if err != nil {
			return err
		}
		current, err := committee.Parse(documents.Committee, s.lab.Cluster.ClusterKey)
		if err != nil {
			return err
		}
		s.committee = current
		s.Logger.Info("new epoch", "epoch", current.Epoch)
	}
	s.status, s.statusTime = status, requestTime
	return nil
}

// updateShards marks the shards of which the fault's process is the owner, the voter or a source.
func (s *scheduler) updateShards(f *fault) {
	if f.shards == nil || !f.losesData {
		f.shards = make([]committee.ShardSet, params.PartitionCount)
	}
	for partition := range f.shards {
		for shard := range params.ShardCount {
			slot, node := s.committee.GetSlot(partition, shard), committee.NodeID(f.process.Peer.ID)
			if slot.Owner == node || (s.phase == nil || !s.phase.isSettled) && slices.Contains(slot.GetHolders(), node) {
				f.shards[partition] = f.shards[partition].With(shard)
			}
		}
	}
}

// countFailedShards returns the failed shards of the worst partition.
func countFailedShards(faults []*fault) (worstCount int) {
	for partition := range params.PartitionCount {
		var failed committee.ShardSet
		for _, f := range faults {
			failed = failed.Union(f.shards[partition])
		}
		worstCount = max(worstCount, failed.Count())
	}
	return worstCount
}

func (s *scheduler) hasShardReserve(faults []*fault) bool {
	return countFailedShards(faults)+rotationShardCount <= params.GetMaxFaulty()
}

func (s *scheduler) isFaulty(processID string) bool {
	return slices.ContainsFunc(s.faults, func(f *fault) bool { return f.process.Peer.ID == processID })
}

func (s *scheduler) hasRecovered(f *fault) bool {
	if !f.isHealed {
		return false
	}
	if f.role != identity.RoleNode {
		return s.statusTime.Sub(f.healTime) > statusDelay
	}
	if f.losesData && s.statusTime.Sub(f.healTime) < statusDelay {
		return false
	}
	return slices.ContainsFunc(s.status.Nodes, func(node control.NodeStatus) bool {
		// A standby node's lost shards are repaired only once their new owners are complete.
		isRepaired := node.State == control.NodeActive || node.State == control.NodeStandby && s.status.AwaitedSlotCount == 0
		return string(node.ID) == f.process.Peer.ID && (isRepaired || !f.losesData && node.State != control.NodeDown)
	})
}

func (s *scheduler) newFault(kind faultKind, process testbed.Process) *fault {
	f := &fault{faultKind: kind, process: process}
	s.updateShards(f)
	return f
}

// injectRandomFault starts the next fault, if the fault model allows it, or runs the next phase. Kinds
// are drawn without replacement, so that a short run has all of them. One controller, one gateway and the edge
// may be faulty.
func (s *scheduler) injectRandomFault(ctx context.Context) error {
	if s.faultCount%(faultsPerPhase+1) == faultsPerPhase {
		s.faultCount++
		return s.runPhase(ctx, phases[(s.Seed+s.faultCount/(faultsPerPhase+1))%uint64(len(phases))])
	}
	if len(s.pendingKinds) == 0 {
		s.pendingKinds = slices.Clone(faultKinds)
		s.random.Shuffle(len(faultKinds), func(i, j int) { s.pendingKinds[i], s.pendingKinds[j] = s.pendingKinds[j], s.pendingKinds[i] })
	}
	for index, kind := range s.pendingKinds {
		if kind.role != identity.RoleNode && slices.ContainsFunc(s.faults, func(other *fault) bool { return other.role == kind.role }) {
			continue
		}
		candidates := s.getHealthyProcesses(kind.role)
		f := s.newFault(kind, candidates[s.random.IntN(len(candidates))])
		if !s.hasShardReserve(append(slices.Clone(s.faults), f)) {
			return nil
		}
		s.pendingKinds = slices.Delete(s.pendingKinds, index, index+1)
		s.faultCount++
		s.result.FaultCounts[f.name]++
		return s.injectFault(f, time.Duration(s.random.Int64N(int64(maxFaultDuration))))
	}
	return nil
}

// injectFault starts f. The first step after duration heals it.
func (s *scheduler) injectFault(f *fault, duration time.Duration) error {
	s.Logger.Info("injecting", "fault", f.name, "process", f.process.Peer.ID)
	s.faults, s.faultTime = append(s.faults, f), time.Now()
	f.startTime, f.healTime = s.faultTime, s.faultTime.Add(duration)
	if strings.HasPrefix(f.name, "lie_") || f.name == "corrupt" {
		s.dishonestNodeIDs = append(s.dishonestNodeIDs, f.process.Peer.ID)
	}
	if err := f.inject(s, f.process); err != nil {
		return fmt.Errorf("inject %s into %s: %w", f.name, f.process.Peer.ID, err)
	}
	return nil
}

// startEpoch ends the quarantine of a node that no longer lies, or else rotates. It does not wait for
// the previous handover.
func (s *scheduler) startEpoch(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	var err error
	if index := s.findQuarantinedNode(); index >= 0 {
		s.Logger.Info("ending a quarantine", "node", s.status.Nodes[index].ID, "reason", s.status.Nodes[index].QuarantineReason)
		_, err = s.lab.Cluster.Admin.ApplyChange(ctx, control.Change{Activate: []committee.NodeID{s.status.Nodes[index].ID}})
	} else {
		// After a timeout the same RequestID is used again, so that at most one rotation is outstanding.
		mode := []planner.Mode{planner.ModeReplace, planner.ModeReshuffle}[s.rotationCount%2]
		if _, err = s.lab.Cluster.Admin.Rotate(ctx, control.RotateRequest{RequestID: s.rotationCount + 1, Mode: mode, Fraction: 0.1}); err == nil {
			s.rotationCount++
		}
	}
	if err != nil {
		s.Logger.Info("no new epoch", "error", err)
	}
	s.rotationTime = time.Now()
}
