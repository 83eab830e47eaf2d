// Package probe tests from a gateway or a node whether nodes answer on the data plane, and reports the result in
// heartbeats. Package reachability says who probes whom, and judges the reports.
package probe

import (
	"context"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/membership/reachability"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

const (
	// interval separates two probes of a partner, a suspect or an unreachable node.
	interval = 4 * time.Second
	// A gateway's sweep of all nodes takes sweepDurationPerGateway for each gateway, so that a node answers about one
	// gateway a second. maxSweepDuration is below the transport's idle timeout, so that a sweep needs no handshakes.
	sweepDurationPerGateway = time.Second
	maxSweepDuration        = 4 * time.Minute
	maxSweepBatchSize       = 256
	// sampleSize is the number of owners, most recently swept, by which a gateway judges its own isolation.
	sampleSize = 64
)

// Config configures a prober.
type Config struct {
	Self     identity.Peer
	Endpoint *rpc.Endpoint
	Agent    *membership.Agent
	// CheckDisk, unless nil, brings the disk's state in the node's report up to date, or returns when ctx ends.
	CheckDisk func(ctx context.Context)
}

type prober struct {
	Config
	self      committee.NodeID
	waitGroup sync.WaitGroup

	// Only Run's goroutine uses the fields below.
	view *membership.View
	// routine is what a node probes in each interval, and what a gateway sweeps from sweepIndex on.
	routine    []committee.NodeID
	sweepIndex int

	mutex              sync.Mutex // guards the fields below
	isUnreachable      map[committee.NodeID]bool
	sample             []committee.NodeID
	finishedRound      uint64
	finishedOwnerRound uint64
	published          reachability.Report
}

// Run probes until ctx ends.
func Run(ctx context.Context, config Config) {
	p := &prober{Config: config, self: committee.NodeID(config.Self.ID), isUnreachable: map[committee.NodeID]bool{}}
	defer p.waitGroup.Wait()
	p.Agent.SetProbeReport(reachability.Report{})
	if p.Agent.WaitForEpoch(ctx, 1); ctx.Err() != nil {
		return
	}
	// The offset keeps processes that started together from probing together.
	timer := time.NewTimer(time.Duration(hashName(p.Self.ID, "")) % interval)
	defer timer.Stop()
	for {
		changed := p.Agent.GetChangeSignal()
		p.applyView(ctx, p.Agent.GetView())
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-timer.C:
			timer.Reset(interval)
			p.startPeriodicProbes(ctx)
		}
	}
}

func (p *prober) isGateway() bool { return p.Self.Role == identity.RoleGateway }

// applyView starts the probes that must not wait for the next interval: of new suspects, a round or an owner round.
func (p *prober) applyView(ctx context.Context, view *membership.View) {
	previous := p.view
	if p.view = view; previous == nil {
		previous = &membership.View{}
	}
	if view.Committee != previous.Committee {
		p.routine = p.listRoutineNodes()
	}
	newSuspects := maps.Clone(view.RoutingState.Probes.Suspects)
	maps.DeleteFunc(newSuspects, func(node committee.NodeID, _ bool) bool { return previous.RoutingState.Probes.Suspects[node] })
	p.startProbes(ctx, p.listEscalationTargets(newSuspects), func() {})
	if round := view.RoutingState.Probes.Round; round != previous.RoutingState.Probes.Round && round != 0 {
		p.startRound(ctx, round)
	}
	if ownerRound := view.RoutingState.Probes.OwnerRound; ownerRound != previous.RoutingState.Probes.OwnerRound && ownerRound != 0 {
		p.startOwnerRound(ctx, ownerRound)
	}
}

func (p *prober) listRoutineNodes() (nodes []committee.NodeID) {
	if !p.isGateway() {
		return reachability.GetLinkedNodes(p.view.Committee, p.self)
	}
	// Each gateway has its own order, in which any run of nodes is a fair sample.
	ranks := map[committee.NodeID]uint32{}
	for _, member := range p.view.Committee.Members {
		nodes, ranks[member.ID] = append(nodes, member.ID), hashName(p.Self.ID, member.ID)
	}
	slices.SortStableFunc(nodes, func(a, b committee.NodeID) int { return int(int64(ranks[a]) - int64(ranks[b])) })
	return nodes
}

func hashName(prober string, node committee.NodeID) uint32 {
	// The multiplication breaks the checksum's linearity, which would give all gateways nearly one order.
	return crc32.ChecksumIEEE([]byte(prober+"/"+string(node))) * 0x9e3779b1
}

func (p *prober) listEscalationTargets(suspects map[committee.NodeID]bool) []committee.NodeID {
	if p.isGateway() {
		return slices.Collect(maps.Keys(suspects))
	}
	return reachability.GetEscalationTargets(p.view.Committee, p.self, suspects)
}

func (p *prober) startPeriodicProbes(ctx context.Context) {
	nodes, swept := p.routine, []committee.NodeID(nil)
	if p.isGateway() {
		nodes = p.advanceSweep()
		swept = nodes
	}
	view := p.view
	p.mutex.Lock()
	maps.DeleteFunc(p.isUnreachable, func(node committee.NodeID, _ bool) bool { return !p.shouldProbe(view, node) })
	nodes = slices.Concat(nodes, slices.Collect(maps.Keys(p.isUnreachable)))
	p.mutex.Unlock()
	p.startProbes(ctx, append(nodes, p.listEscalationTargets(view.RoutingState.Probes.Suspects)...), func() { p.updateSample(view, swept) })
}

// updateSample appends the owners among swept to p.sample. It requires p.mutex.
func (p *prober) updateSample(view *membership.View, swept []committee.NodeID) {
	earlier := slices.DeleteFunc(p.sample, func(node committee.NodeID) bool { return slices.Contains(swept, node) })
	p.sample = slices.DeleteFunc(append(earlier, swept...), func(node committee.NodeID) bool {
		return !p.shouldProbe(view, node) || view.Committee.GetSlotCount(node) == 0
	})
	p.sample = p.sample[max(0, len(p.sample)-sampleSize):]
}

// startOwnerRound probes the routine nodes that have slots, and then reports ownerRound.
func (p *prober) startOwnerRound(ctx context.Context, ownerRound uint64) {
	view := p.view
	nodes := slices.DeleteFunc(slices.Clone(p.routine), func(node committee.NodeID) bool { return view.Committee.GetSlotCount(node) == 0 })
	p.waitGroup.Go(func() {
		results := p.probeNodes(ctx, view, nodes)
		if ctx.Err() != nil {
			return
		}
		p.publishResults(func() {
			p.recordResults(results)
			if p.finishedOwnerRound = ownerRound; p.isGateway() {
				p.updateSample(view, nodes)
			}
		}, true)
	})
}

// advanceSweep returns the nodes that a gateway probes in this interval.
func (p *prober) advanceSweep() (nodes []committee.NodeID) {
	duration := time.Duration(p.view.RoutingState.Probes.GatewayCount) * sweepDurationPerGateway
	share := interval.Seconds() / min(max(duration, interval), maxSweepDuration).Seconds()
	for range min(int(math.Ceil(share*float64(len(p.routine)))), maxSweepBatchSize) {
		p.sweepIndex = (p.sweepIndex + 1) % len(p.routine)
		nodes = append(nodes, p.routine[p.sweepIndex])
	}
	return nodes
}

// startRound probes the links and the disk of the nodes without slots, and then reports round.
func (p *prober) startRound(ctx context.Context, round uint64) {
	c := p.view.Committee
	isStandby := !p.isGateway() && c.GetSlotCount(p.self) == 0
	nodes := slices.DeleteFunc(slices.Clone(p.routine), func(node committee.NodeID) bool {
		return !isStandby && c.GetSlotCount(node) > 0
	})
	// The controller waits for every gateway, every node without slots, and the partners of those.
	if len(nodes) == 0 {
		p.publishResults(func() { p.finishedRound = round }, false)
		return
	}
	view := p.view
	p.waitGroup.Go(func() {
		var diskCheck sync.WaitGroup
		if isStandby && p.CheckDisk != nil {
			ctx, cancel := context.WithTimeout(ctx, reachability.ProbeTimeout)
			defer cancel()
			diskCheck.Go(func() { p.CheckDisk(ctx) })
		}
		results := p.probeNodes(ctx, view, nodes)
		diskCheck.Wait()
		p.publishResults(func() {
			p.recordResults(results)
			p.finishedRound = round
		}, true)
	})
}

// startProbes probes nodes in the background. The results, and those of update, are published together, so that a
// report never shows the failures of an isolated gateway without its isolation.
func (p *prober) startProbes(ctx context.Context, nodes []committee.NodeID, update func()) {
	if len(nodes) == 0 {
		return
	}
	view := p.view
	p.waitGroup.Go(func() {
		results := p.probeNodes(ctx, view, nodes)
		if ctx.Err() == nil {
			p.publishResults(func() {
				p.recordResults(results)
				update()
			}, false)
		}
	})
}

// recordResults requires p.mutex.
func (p *prober) recordResults(isReachable map[committee.NodeID]bool) {
	for node, isReached := range isReachable {
		if isReached {
			delete(p.isUnreachable, node)
		} else {
			p.isUnreachable[node] = true
		}
	}
}

// publishResults calls update with p.mutex held. It sends the report at once if isAwaited, or if its failures changed.
func (p *prober) publishResults(update func(), isAwaited bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update()
	failedCount := 0
	for _, node := range p.sample {
		if p.isUnreachable[node] {
			failedCount++
		}
	}
	previous := p.published
	p.published = reachability.Report{
		Unreachable: slices.Sorted(maps.Keys(p.isUnreachable)), IsIsolated: 2*failedCount > len(p.sample),
		Round: p.finishedRound, OwnerRound: p.finishedOwnerRound,
	}
	p.Agent.SetProbeReport(p.published)
	isChanged := previous.IsIsolated != p.published.IsIsolated ||
		!slices.Equal(previous.Unreachable, p.published.Unreachable)
	if isAwaited || isChanged {
		p.Agent.ReportNow()
	}
}
