package control

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/membership"
)

var scheduleSeedCountFlag = flag.Int("schedule-seeds", 6, "the number of seeds of TestScheduleKeepsThePlacementUnderRandomEvents")

const (
	scheduleRunInterval        = time.Minute
	scheduleRunEvictionTimeout = 30 * time.Second
	scheduleRunEventCount      = 20
)

// scheduleRun applies random events to a cluster whose controller has a schedule.
type scheduleRun struct {
	*testCluster
	random *rand.Rand
	// The stopped nodes are all in one zone.
	stoppedNodes []committee.NodeID
	drainedNodes map[committee.NodeID]bool
	checkedEpoch uint64
	// wasZoneMissing means that the running nodes that are not drained were in too few zones during the current event.
	wasZoneMissing bool
}

func TestScheduleKeepsThePlacementUnderRandomEvents(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates hours")
	}
	seeds := []uint64{65, 94} // They have shown bug 8200.
	for seed := range uint64(*scheduleSeedCountFlag) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			zoneCount, servingCount, standbyCount := 4+random.IntN(2), 6+random.IntN(5), random.IntN(5)
			setZones := func(config *Config) {
				config.EpochDuration, config.EvictionTimeout = scheduleRunInterval, scheduleRunEvictionTimeout
				config.Genesis.Params.ShardCount, config.Genesis.Params.PartitionCount = []int{16, 31}[seed%2], 4
				for index := range config.Genesis.Members {
					config.Genesis.Members[index].Zone = fmt.Sprint("zone", index%zoneCount)
				}
			}
			runClusterTest(t, servingCount, standbyCount, setZones, func(t *testing.T, c *testCluster) {
				t.Logf("%d zones, %d serving nodes, %d standby nodes", zoneCount, servingCount, standbyCount)
				r := &scheduleRun{testCluster: c, random: random, drainedNodes: map[committee.NodeID]bool{}, checkedEpoch: 1}
				for range scheduleRunEventCount {
					r.wasZoneMissing = r.isZoneMissing()
					r.applyEvent()
					r.wasZoneMissing = r.wasZoneMissing || r.isZoneMissing()
					time.Sleep(time.Duration(5+random.IntN(30)) * time.Second)
					r.requireZoneLimit()
					r.requireAlertForAnEmptyRotation()
				}
				r.requireRecovery()
			})
		})
	}
}

// isZoneMissing reports whether too few zones have a running node that is not drained.
func (r *scheduleRun) isZoneMissing() bool {
	return r.countZonesWithout(r.stoppedNodes) < planner.MinDomainCount
}

func (r *scheduleRun) countZonesWithout(excluded []committee.NodeID) int {
	zones := map[string]bool{}
	for _, member := range r.config.Genesis.Members {
		if !r.drainedNodes[member.ID] && !slices.Contains(excluded, member.ID) {
			zones[member.Zone] = true
		}
	}
	return len(zones)
}

func (r *scheduleRun) applyEvent() {
	members := r.config.Genesis.Members
	member := members[r.random.IntN(len(members))]
	id, process := member.ID, r.processes[member.ID]
	logEvent := func(event string, subject any) { r.t.Log(time.Now().Format(time.TimeOnly), event, subject) }
	switch draw := r.random.IntN(10); {
	case draw < 2 && r.drainedNodes[id] && !slices.Contains(r.stoppedNodes, id):
		logEvent("activate", id)
		r.applyChange(Change{Activate: []committee.NodeID{id}, IsForced: true})
		delete(r.drainedNodes, id)
	case draw < 2 && r.countZonesWithout([]committee.NodeID{id}) >= planner.MinDomainCount:
		_, err := retryCall(r.testCluster, (*Controller).ApplyChange, Change{Drain: []committee.NodeID{id}})
		logEvent("drain "+string(id), err)
		if err == nil {
			r.drainedNodes[id] = true
		} else {
			require.ErrorIs(r.t, err, ErrInvalid)
		}
	case draw < 5 && len(r.stoppedNodes) > 0:
		logEvent("start", r.stoppedNodes)
		r.restartStoppedNodes()
	case draw < 5 && r.getSnapshot().committee.GetTolerance().ZoneFailures > 0:
		for _, other := range members {
			if other.ID == id || draw == 2 && other.Zone == member.Zone {
				r.stoppedNodes = append(r.stoppedNodes, other.ID)
			}
		}
		logEvent("stop", r.stoppedNodes)
		r.stopNodes(r.stoppedNodes)
	case draw == 5:
		request := RotateRequest{
			Mode:     []planner.Mode{planner.ModeReplace, planner.ModeReshuffle}[r.random.IntN(2)],
			Fraction: []float64{0.1, 0.3, 1}[r.random.IntN(3)],
		}
		logEvent("rotate", request)
		r.rotateEpoch(request)
	case draw == 6:
		logEvent("break the links to the successors of", id)
		process.setProgress(progressCopied)
		process.setHeartbeatEdit(func(heartbeat *membership.Heartbeat) {
			if report := heartbeat.Report; report != nil {
				report.DisconnectedSlots = report.HeldSlots
			}
		})
	case draw < 9:
		var slowNodes []committee.NodeID
		for _, other := range members {
			if other.Zone != member.Zone && r.random.IntN(4) > 0 {
				slowNodes = append(slowNodes, other.ID)
				r.processes[other.ID].setProgress(progressSynced)
			}
		}
		logEvent("delay the copies of", slowNodes)
	default:
		logEvent("complete", "all handovers")
		r.setProgress(progressReleased)
	}
}

func (r *scheduleRun) restartStoppedNodes() {
	r.startNodes(r.stoppedNodes)
	r.stoppedNodes = nil
}

// getHeldShards returns the shards of partition that each zone holds as owner, voter or source.
func getHeldShards(current *committee.Committee, partition int) map[string]committee.ShardSet {
	held := map[string]committee.ShardSet{}
	for shard := range current.Params.ShardCount {
		for _, holder := range current.GetSlot(partition, shard).GetHolders() {
			member, _ := current.GetMember(holder)
			held[member.Zone] = held[member.Zone].With(shard)
		}
	}
	return held
}

// requireZoneLimit requires that no epoch since the previous call has given a zone a shard beyond f, except to evict a node
// while too few zones remained.
func (r *scheduleRun) requireZoneLimit() {
	for lastEpoch := r.getSnapshot().getEpoch(); r.checkedEpoch < lastEpoch; r.checkedEpoch++ {
		previous, next := r.getCommittee(r.checkedEpoch), r.getCommittee(r.checkedEpoch+1)
		slotCounts := map[committee.NodeID]int{}
		for _, member := range next.Members {
			slotCounts[member.ID] = next.GetSlotCount(member.ID)
		}
		r.t.Log(next.StartTime.Format(time.TimeOnly), "epoch", next.Epoch, slotCounts, next.GetTolerance().MaxZoneShards)
		for partition := range next.Params.PartitionCount {
			before := getHeldShards(previous, partition)
			for zone, shards := range getHeldShards(next, partition) {
				isExcess := shards.Count() > next.Params.GetMaxFaulty() && !shards.Subtract(before[zone]).IsEmpty()
				require.False(r.t, isExcess && !r.wasZoneMissing, "epoch %d gives %s %d shards of partition %d, after %d",
					next.Epoch, zone, shards.Count(), partition, before[zone].Count())
			}
		}
	}
}

// requireAlertForAnEmptyRotation checks each scheduled rotation so far.
func (r *scheduleRun) requireAlertForAnEmptyRotation() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, next := range r.snapshots[1:] {
		previous, last := r.snapshots[index], next.LastRotation
		if previous.Rotation.isScheduled() && next.Rotation == nil && last.MovedSlotCount == 0 {
			require.True(r.t, RotationStatus{LastRotation: last}.wasLastRotationLimited(), "%+v", *last)
		}
	}
}

// requireRecovery ends the faults, except for the broken links. All drains must then end, and rotations continue.
func (r *scheduleRun) requireRecovery() {
	r.wasZoneMissing = r.isZoneMissing()
	r.restartStoppedNodes()
	for _, process := range r.processes {
		if process.editHeartbeat.Load() != nil {
			process.setProgress(progressCopied)
		} else {
			process.setProgress(progressReleased)
		}
	}
	time.Sleep(5 * time.Second)
	r.requireZoneLimit()
	r.wasZoneMissing = false
	time.Sleep(scheduleRunInterval)
	for range 2 {
		last := r.waitForRotation().LastRotation
		r.requireZoneLimit()
		require.Positive(r.t, last.MovedSlotCount, "%+v", *last)
	}
	r.requireZonesWithinFaultLimit()
	for id := range r.drainedNodes {
		require.NotContains(r.t, getOwners(r.getStatus()), id)
	}
}
