package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/faultnode"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/scenario"
	"github.com/vanterra/gimbal/internal/lab/testbed"
)

const (
	stutterPeriod = 500 * time.Millisecond
	// throttlePeriod is the default period of a Linux CPU quota.
	throttlePeriod = 100 * time.Millisecond
	// selectionLead is how long before a fault its nodes are chosen. The previous set is still
	// faulty then, and so is not chosen again.
	selectionLead = 100 * time.Millisecond
	maxListedIDs  = 10
)

// round is the time during which a fault stays on one set of nodes.
type round struct{ start, end time.Duration }

func (p *player) listRounds(event scenario.Event) []round {
	rounds := []round{{start: event.At}}
	for at := event.At + event.Every; event.Every > 0 && at < p.scenario.GetEnd(event.Until); at += event.Every {
		rounds[len(rounds)-1].end = at
		rounds = append(rounds, round{start: at})
	}
	rounds[len(rounds)-1].end = event.Until
	if event.Until == 0 {
		rounds[len(rounds)-1].end = measure.Infinite
	}
	return rounds
}

// playFault selects the same nodes on every machine, and applies the fault to the local ones.
func (p *player) playFault(ctx context.Context, event scenario.Event, interval round, stream uint64) error {
	nodeIDs, err := p.selectNodes(ctx, event, interval.start, rand.New(rand.NewPCG(^p.Seed, stream)))
	if err != nil || !p.sleepUntil(ctx, interval.start) {
		return err
	}
	p.addFaultCounts(nodeIDs, 1)
	defer p.addFaultCounts(nodeIDs, -1)
	p.recordEvent("%s on %s", event.Action, describeNodes(nodeIDs))
	if p.isLeader() && (event.Action == scenario.SlowLink || event.Action == scenario.SlowUplink) {
		p.recordLostLinks(interval, float64(len(nodeIDs))*(1-1/event.Amount))
	}
	ctx, endFault := context.WithCancel(ctx)
	var injections errgroup.Group
	for _, id := range nodeIDs {
		if node, isLocal := p.testbed.FindProcess(id); isLocal {
			injections.Go(func() error { return p.injectFault(ctx, event, node) })
		}
	}
	p.sleepUntil(ctx, interval.end)
	endFault()
	return injections.Wait()
}

// recordLostLinks takes the rate of linkCount uplinks from the capacity.
func (p *player) recordLostLinks(interval round, linkCount float64) {
	for at := interval.start; at < min(interval.end, p.scenario.Duration); at += time.Second {
		p.recorder.Record(p.recorder.StartTime.Add(at), func(second *measure.Interval) {
			second.Counters[measure.LostCapacityBytes] += linkCount * p.scenario.Cluster.GetLinkRate()
		})
	}
}

func describeNodes(nodeIDs []string) string {
	if len(nodeIDs) > maxListedIDs {
		return fmt.Sprintf("%d nodes", len(nodeIDs))
	}
	return strings.Join(nodeIDs, " ")
}

func (p *player) addFaultCounts(nodeIDs []string, change int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, id := range nodeIDs {
		p.faultCounts[id] += change
	}
}

// injectFault keeps a fault on node until ctx ends.
func (p *player) injectFault(ctx context.Context, event scenario.Event, node testbed.Process) error {
	holdFault := func(err error, undo func() error) error {
		if err == nil {
			<-ctx.Done()
		}
		return errors.Join(err, undo())
	}
	mbit := p.scenario.Cluster.LinkMbit
	restoreRate := func() error { return node.Host.SetRate(mbit) }
	switch event.Action {
	case scenario.SlowLink:
		return holdFault(node.Host.SetRate(mbit/event.Amount), restoreRate)
	case scenario.SlowUplink:
		return holdFault(node.Host.SetUplinkRate(mbit/event.Amount), restoreRate)
	case scenario.PacketLoss, scenario.CutOff:
		filter := network.Filter{LossPercent: event.Amount}
		if event.Action == scenario.CutOff {
			filter.LossPercent = 100
		}
		return holdFault(node.Host.SetFilter(filter), func() error { return node.Host.SetFilter(network.Filter{}) })
	case scenario.SlowDisk:
		return holdFault(node.Signal(faultnode.SlowDiskSignal), func() error { return node.Signal(faultnode.NormalDiskSignal) })
	case scenario.Pause:
		return holdFault(node.Signal(syscall.SIGSTOP), func() error { return node.Signal(syscall.SIGCONT) })
	case scenario.Stutter:
		return pausePeriodically(ctx, node, stutterPeriod, event.Amount)
	default:
		node.Kill()
		if event.Until == 0 {
			return nil
		}
		return holdFault(nil, func() error { return p.testbed.StartProcess(node.Process) })
	}
}

// pausePeriodically stops process for stoppedShare of every period, from a random phase.
func pausePeriodically(ctx context.Context, process testbed.Process, period time.Duration, stoppedShare float64) error {
	stoppedTime := time.Duration(stoppedShare * float64(period))
	resumeTime := time.Now().Add(rand.N(stoppedTime + 1))
	for {
		stopErr := process.Signal(syscall.SIGSTOP)
		wait.SleepUntil(ctx, resumeTime)
		if err := errors.Join(stopErr, process.Signal(syscall.SIGCONT)); err != nil {
			return err
		}
		if !wait.SleepUntil(ctx, resumeTime.Add(period-stoppedTime)) {
			return nil
		}
		resumeTime = resumeTime.Add(period)
	}
}

func (b *bench) findImpairedGateway() (gateway testbed.Process, isLocal bool) {
	index := b.scenario.GetImpairedGateway()
	if index < 0 {
		return gateway, false
	}
	return b.testbed.FindProcess(b.testbed.Cluster.Spec.Gateways[index].ID)
}

func (p *player) playSlowGateway(ctx context.Context, event scenario.Event) error {
	if !p.sleepUntil(ctx, event.At) {
		return nil
	}
	gateway, _ := p.findImpairedGateway() // Gateways have links only on a single machine.
	p.recordEvent("%s on %s", event.Action, gateway.Peer.ID)
	mbit := p.scenario.Cluster.GatewayLinkMbit
	err := gateway.Host.SetRate(mbit / event.Amount)
	p.sleepUntil(ctx, cmp.Or(event.Until, measure.Infinite))
	return errors.Join(err, gateway.Host.SetRate(mbit))
}

func (p *player) playFreeze(ctx context.Context, event scenario.Event) {
	if !p.sleepUntil(ctx, event.At) {
		return
	}
	p.recordEvent("freeze every process for %s", event.For)
	p.testbed.SignalAll(syscall.SIGSTOP)
	p.sleepUntil(ctx, event.At+event.For)
	p.testbed.SignalAll(syscall.SIGCONT)
}

// selectNodes returns the event's share of the nodes, shortly before the time at. Standby nodes
// are candidates only if the scenario makes them members.
func (p *player) selectNodes(ctx context.Context, event scenario.Event, at time.Duration, random *rand.Rand) ([]string, error) {
	if event.OnGateway {
		return []string{p.testbed.Cluster.Spec.Gateways[p.scenario.GetImpairedGateway()].ID}, nil
	}
	if event.Action == scenario.CutOff {
		return p.selectMachines(event.Share, random), nil
	}
	sentBytes, err := p.measureSentBytes(ctx, event.Include == scenario.IncludeBusiest, at-selectionLead)
	if err != nil {
		return nil, err
	}
	hasReplacement := p.scenario.HasAction(scenario.Replace)
	var candidates []string
	p.mutex.Lock()
	for _, index := range random.Perm(len(p.testbed.Cluster.Spec.Nodes)) {
		node := p.testbed.Cluster.Spec.Nodes[index]
		if (hasReplacement || !node.IsStandby) && p.faultCounts[node.ID] == 0 && (event.Action != scenario.SlowDisk || canHaveSlowDisk(node.ID)) {
			candidates = append(candidates, node.ID)
		}
	}
	p.mutex.Unlock()
	if len(candidates) == 0 {
		return nil, fmt.Errorf("no node is eligible for %s at %s, expected a larger cluster.nodes than %d", event.Action, at, p.scenario.Cluster.Nodes)
	}
	includedIndex := 0
	switch event.Include {
	case scenario.IncludeBusiest:
		for index, id := range candidates {
			if sentBytes[id] > sentBytes[candidates[includedIndex]] {
				includedIndex = index
			}
		}
	case scenario.IncludeSource:
		p.sleepUntil(ctx, at)
		p.pollStatus(ctx, func(status control.Status) bool {
			sources := listNodeIDs(status, control.NodeDraining)
			includedIndex = slices.IndexFunc(candidates, func(id string) bool { return slices.Contains(sources, id) })
			return includedIndex >= 0
		})
	}
	count := min(max(int(math.Round(event.Share*float64(p.scenario.Cluster.Nodes))), 1), len(candidates))
	if includedIndex >= count {
		candidates[0] = candidates[includedIndex]
	}
	return candidates[:count], nil
}

// selectMachines returns the nodes on share of the machines that run nodes, and on at least one.
func (p *player) selectMachines(share float64, random *rand.Rand) (nodeIDs []string) {
	nodes := p.testbed.Cluster.Spec.Nodes
	_, machineCount := p.Placement.GetNodeMachine(0, len(nodes))
	selected := random.Perm(machineCount)[:max(int(math.Round(share*float64(machineCount))), 1)]
	for index, node := range nodes {
		if machine, _ := p.Placement.GetNodeMachine(index, len(nodes)); slices.Contains(selected, machine) {
			nodeIDs = append(nodeIDs, node.ID)
		}
	}
	return nodeIDs
}

// measureSentBytes waits until end and, if isNeeded, returns what each node sent in the last second.
func (p *player) measureSentBytes(ctx context.Context, isNeeded bool, end time.Duration) (map[string]int64, error) {
	sentBytes := map[string]int64{}
	for _, at := range []time.Duration{end - time.Second, end} {
		if !p.sleepUntil(ctx, at) || !isNeeded {
			continue
		}
		traffic, err := p.testbed.Network.ReadTraffic()
		if err != nil {
			return nil, err
		}
		for index, node := range p.testbed.GetNodes() {
			sentBytes[node.Peer.ID] = traffic[index].UplinkBytes - sentBytes[node.Peer.ID]
		}
	}
	return sentBytes, nil
}

func listNodeIDs(status control.Status, state control.NodeState) (nodeIDs []string) {
	for _, node := range status.Nodes {
		if node.State == state {
			nodeIDs = append(nodeIDs, string(node.ID))
		}
	}
	return nodeIDs
}
