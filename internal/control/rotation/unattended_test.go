package rotation_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/control/rotation"
)

var (
	epochCountFlag = flag.Int("epochs", 0, "run TestUnattendedSchedule for this many epochs, such as 10000")
	nodeCountFlag  = flag.Int("nodes", 1000, "serving nodes with -epochs")
	seedFlag       = flag.Uint64("seed", 1, "seed with -epochs")
)

const (
	interval        = time.Hour
	stepDuration    = 10 * time.Minute
	evictionTimeout = 20 * time.Minute
	fraction        = 0.1
)

var replaceTenth = planner.Request{Mode: planner.ModeReplace, Fraction: fraction}

// unattendedRun drives a model as a controller does, injects faults, and checks every epoch against the model's truth.
type unattendedRun struct {
	*model
	t      *testing.T
	random *rand.Rand
	now    time.Time

	monitor   *rotation.Monitor
	schedule  rotation.Schedule
	announced *planner.Announcement
	remainder planner.Request

	faultEndTime time.Time
	// touchedNodes have had a fault, or moved in another epoch, since the announcement.
	touchedNodes map[committee.NodeID]bool

	rotationCount, largeCount, evictionCount, maxMovedCount int
	announcedCount, changedCount                            int
	maxUsage                                                float64
}

func TestUnattendedSchedule(t *testing.T) {
	type size struct {
		nodeCount, partitionCount, epochCount int
		seed                                  uint64
	}
	sizes := []size{{1000, 256, 12, 1}, {200, 64, 150, 2}, {40, 32, 400, 3}}
	if *epochCountFlag > 0 {
		sizes = []size{{*nodeCountFlag, blob.DefaultPartitionCount, *epochCountFlag, *seedFlag}}
	}
	for _, size := range sizes {
		t.Run(fmt.Sprintf("%d nodes", size.nodeCount), func(t *testing.T) {
			t.Parallel()
			params := blob.GetDefaultParams()
			params.PartitionCount = size.partitionCount
			r := &unattendedRun{
				model:        newModel(t, params, size.nodeCount, 0.75),
				t:            t,
				random:       rand.New(rand.NewPCG(size.seed, 0)),
				now:          time.Unix(0, 0),
				monitor:      rotation.NewMonitor(evictionTimeout),
				touchedNodes: map[committee.NodeID]bool{},
			}
			r.schedule = r.schedule.Update(r.now, r.now, interval)
			initialWeight := r.getServingWeight()
			for r.current.Epoch < uint64(size.epochCount) {
				r.drawFault()
				r.runStep()
			}
			r.endFault()
			for range 3 * interval / stepDuration {
				r.runStep()
			}
			t.Logf("%d epochs, %d rotations, %d of 5%% or more, the largest %d slots; %d evictions",
				r.current.Epoch, r.rotationCount, r.largeCount, r.maxMovedCount, r.evictionCount)
			t.Logf("%d of %d announced moves changed; fullest receiver %.1f%%; %d nodes serve",
				r.changedCount, r.announcedCount, 100*r.maxUsage, len(r.listNodes(true)))
			require.EqualValues(t, r.now.Sub(time.Unix(0, 0))/interval, r.rotationCount, "one rotation in each interval")
			require.GreaterOrEqual(t, 4*r.largeCount, 3*r.rotationCount)
			require.Zero(t, r.vacancy.NodeCount)
			require.InDelta(t, initialWeight, r.getServingWeight(), 2, "the weight that serves")
			require.LessOrEqual(t, 30*r.changedCount, r.announcedCount)
		})
	}
}

func (r *unattendedRun) endFault() {
	for _, node := range r.nodes {
		node.fault, node.isInMaintenance = noFault, false
	}
	r.isGatewayIsolated = false
}

// drawFault replaces the fault when its time is over.
func (r *unattendedRun) drawFault() {
	if r.now.Before(r.faultEndTime) {
		return
	}
	r.endFault()
	r.faultEndTime = r.now.Add(time.Duration(1+r.random.IntN(24)) * stepDuration)
	serving, standby := r.listNodes(true), r.listNodes(false)
	r.random.Shuffle(len(serving), func(i, j int) { serving[i], serving[j] = serving[j], serving[i] })
	kind, victims := fault(r.random.IntN(int(faultCount))), serving[:max(1, len(serving)/20)]
	switch draw := r.random.IntN(10); {
	case draw == 0:
		r.isGatewayIsolated = true
	case draw == 1:
		// An operator stops a zone, as far as ok-to-stop allows.
		zone := serving[0].Zone
		victims = slices.DeleteFunc(slices.Concat(serving, standby), func(node *modelNode) bool { return node.Zone != zone })
		var ids []committee.NodeID
		for _, node := range victims {
			ids = append(ids, node.ID)
		}
		if kind = faultDown; r.observeCluster().CheckStop(ids) != nil {
			return
		}
		for _, node := range victims {
			node.isInMaintenance = true
		}
	case draw < 6 || kind == faultSharedDisk:
		victims = slices.DeleteFunc(standby, func(node *modelNode) bool { return len(node.held) > 0 })
	case draw < 8:
		// The fault interrupts a handover, if one is running.
		slices.SortStableFunc(serving, func(a, b *modelNode) int { return len(b.awaited) - len(a.awaited) })
	}
	for _, node := range victims {
		node.fault = kind
	}
}

func (r *unattendedRun) runStep() {
	r.now = r.now.Add(stepDuration)
	r.advanceHandover(func(node *modelNode) bool {
		if node.fault == faultSlow {
			return r.random.IntN(8) == 0
		}
		return r.now.Minute() >= 30 || r.random.IntN(2) == 0
	})
	for id, node := range r.nodes {
		r.touchedNodes[id] = r.touchedNodes[id] || node.fault != noFault && node.fault != faultSlow
	}
	cluster := r.observeCluster()
	r.monitor.Observe(cluster, r.now)
	options := rotation.Options{StuckNodes: r.monitor.GetStuckNodes()}
	evicted, isProposed := r.monitor.ProposeRepair(cluster, r.vacancy.NodeCount)
	for _, id := range evicted {
		node := r.nodes[id]
		require.True(r.t, (node.fault.isEvictable() || node.fault == faultLying) && !node.isInMaintenance, "evicted %s", node)
	}
	request := planner.Request{Evict: evicted, Join: r.remainder.Join, Leave: r.remainder.Leave}
	isEnrollment, hasRemainder := r.random.IntN(40) == 0, len(r.remainder.Leave) > 0 && cluster.IsHandoverOver()
	switch r.schedule = r.schedule.Update(r.now, r.now, interval); {
	case !r.now.Before(r.schedule.NextTime):
		request.Mode, request.Fraction, options.IsScheduled = replaceTenth.Mode, replaceTenth.Fraction, true
		result := r.planEpoch(request, r.announced, options)
		r.checkRotation(result, len(evicted) > 0 || isProposed || hasRemainder)
		r.applyPlan(result, evicted)
		r.schedule, r.announced = r.schedule.RecordRotation(r.now, interval, true), nil
	case isProposed || isEnrollment || hasRemainder:
		if result := r.planEpoch(request, r.announced, options); len(result.Moves) > 0 || !isProposed {
			r.applyPlan(result, evicted)
		}
	case r.schedule.IsNoticeDue(r.now, interval) && cluster.IsHandoverOver():
		options.IsScheduled = true
		if result := r.planEpoch(replaceTenth, nil, options); len(result.Moves) > 0 {
			r.announced = &result.Announcement
			clear(r.touchedNodes)
		}
	}
}

// applyPlan checks that an epoch leaves the cluster no worse, and starts it.
func (r *unattendedRun) applyPlan(result rotation.Result, evicted []committee.NodeID) {
	receivers, before := map[committee.NodeID]bool{}, health.Evaluate(r.observeCluster().Input)
	for _, move := range result.Moves {
		from, to := r.nodes[move.From], r.nodes[move.To]
		isReversal := to.held[move.Partition].Has(move.Shard)
		if to.fault.isEvictable() || to.fault == faultCutFromOneGateway && !isReversal ||
			to.isInMaintenance || from.isInMaintenance {
			require.Failf(r.t, "a forbidden move", "epoch %d moves a slot from %+v to %+v", result.Draft.Epoch, from, to)
		}
		receivers[to.ID] = receivers[to.ID] || !isReversal
	}
	r.startEpoch(result)
	r.monitor.RecordEvictions(evicted)
	r.evictionCount += len(evicted)
	if r.remainder = (planner.Request{}); result.Remainder != nil {
		r.remainder = *result.Remainder
	}
	for id, isReceiver := range receivers {
		if usage := r.getCommittedUsage(id); isReceiver {
			r.maxUsage = max(r.maxUsage, usage)
			require.LessOrEqual(r.t, usage, 0.95, "disk of %+v in epoch %d", r.nodes[id], r.current.Epoch)
		}
	}
	after := health.Evaluate(r.observeCluster().Input)
	require.False(r.t, after.StorageHealth.IsWorseThan(health.Degraded), "epoch %d: %v", r.current.Epoch, after.Warnings)
	// A liar whose victims become witnesses counts as cut off itself.
	if !slices.ContainsFunc(r.listNodes(true), func(node *modelNode) bool { return node.fault == faultLying }) {
		require.GreaterOrEqual(r.t, after.SpareShardCount, before.SpareShardCount, "spare shards in epoch %d", r.current.Epoch)
	}
	require.Empty(r.t, r.current.GetTolerance().Warnings, "epoch %d", r.current.Epoch)
}

// checkRotation checks the size of a rotation, and that it keeps the announced moves between untouched nodes.
func (r *unattendedRun) checkRotation(result rotation.Result, hasOtherMoves bool) {
	slotCount, movedCount := r.current.Params.ShardCount*r.current.Params.PartitionCount, len(result.Moves)
	r.rotationCount++
	if 20*movedCount >= slotCount {
		r.largeCount++
	} else {
		require.True(r.t, len(result.Reasons) > 0 || result.Remainder != nil,
			"epoch %d moves %d slots without a reason", result.Draft.Epoch, movedCount)
	}
	if !hasOtherMoves {
		r.maxMovedCount = max(r.maxMovedCount, movedCount)
		require.LessOrEqual(r.t, float64(movedCount), 1.5*fraction*float64(slotCount), "epoch %d", result.Draft.Epoch)
	}
	if r.announced == nil {
		return
	}
	for _, move := range r.announced.Moves {
		if !r.touchedNodes[move.From] && !r.touchedNodes[move.To] {
			r.announcedCount++
			if result.Draft.Slots[move.Partition][move.Shard].Owner != move.To {
				r.changedCount++
			}
		}
	}
}
