package unattended

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/faultnode"
	"github.com/vanterra/gimbal/internal/lab/network"
	"github.com/vanterra/gimbal/internal/lab/testbed"
)

const (
	// A fault lasts minFaultLength to maxFaultLength intervals, and the next begins one to two intervals later.
	minFaultLength, maxFaultLength = 4, 8
	// ownerDivisor makes 5% of the nodes the victims of a fault of owners.
	ownerDivisor = 20
	// A slow node takes slowHandoverLength intervals to receive an average node's data.
	slowHandoverLength = 3
	// ballastUsage leaves a standby node's disk too little room for its share.
	ballastUsage = 0.5
)

// victims selects the nodes of a fault.
type victims int

const (
	standbyNodes victims = iota
	// idleStandbyNodes are selected just after an epoch starts, when none of them is pre-copying. A file that
	// appeared during a copy would itself take the disk past its limit.
	idleStandbyNodes
	someOwners
	// newOwners are nodes that have just gained slots, so that the fault interrupts their handover.
	newOwners
)

// fault is switched on and off for some nodes.
type fault struct {
	name    string
	victims victims
	apply   func(r *run, nodes []testbed.Process, isActive bool) error
}

var faults = []fault{
	{"standby_cut_from_gateways", standbyNodes, cutFromGateways(gatewayCount)},
	{"standby_cut_from_one_gateway", standbyNodes, cutFromGateways(1)},
	{"standby_cut_from_peers", standbyNodes, cutFromPeers},
	{"new_owner_cut_from_gateways", newOwners, cutFromGateways(gatewayCount)},
	{"new_owner_cut_from_peers", newOwners, cutFromPeers},
	{"standby_disks_fail", standbyNodes, switchDisks(faultnode.FailedDisk)},
	{"new_owner_disks_fail", newOwners, switchDisks(faultnode.FailedDisk)},
	{"owner_disks_fail", someOwners, switchDisks(faultnode.FailedDisk)},
	{"owner_disks_hang", someOwners, switchDisks(faultnode.HungDisk)},
	{"standby_disks_half_full", idleStandbyNodes, fillDisks},
	{"slow_owners", someOwners, slowLinks},
	{"slow_new_owners", newOwners, slowLinks},
}

func cutFromGateways(count int) func(*run, []testbed.Process, bool) error {
	return func(r *run, nodes []testbed.Process, isActive bool) error {
		return r.setFirewall(r.lab.GetGateways()[:count], nodes, isActive)
	}
}

func cutFromPeers(r *run, nodes []testbed.Process, isActive bool) error {
	return r.setFirewall(r.lab.GetNodes(), nodes, isActive)
}

func (r *run) setFirewall(sources, nodes []testbed.Process, isActive bool) error {
	var dialers []network.Dialer
	var listeners []netip.AddrPort
	for _, source := range sources {
		dialers = append(dialers, network.Dialer{Address: source.Host.Address})
	}
	for _, spec := range r.lab.Cluster.Spec.Nodes {
		if isActive && slices.ContainsFunc(nodes, func(node testbed.Process) bool { return node.Peer.ID == spec.ID }) {
			listeners = append(listeners, netip.MustParseAddrPort(spec.Address))
		}
	}
	return r.lab.Network.SetFirewall("rotation", dialers, listeners)
}

func (r *run) getSwitch(nodeID string) faultnode.Switch {
	return faultnode.Switch(filepath.Join(r.directory, nodeID+".fault"))
}

func switchDisks(diskFault faultnode.Fault) func(*run, []testbed.Process, bool) error {
	return func(r *run, nodes []testbed.Process, isActive bool) (err error) {
		for _, node := range nodes {
			if diskSwitch := r.getSwitch(node.Peer.ID); isActive {
				err = errors.Join(err, diskSwitch.SetFault(diskFault))
			} else {
				err = errors.Join(err, diskSwitch.SetFault(""))
			}
		}
		return err
	}
}

func fillDisks(r *run, nodes []testbed.Process, isActive bool) (err error) {
	for _, node := range nodes {
		if d := r.disks[committee.NodeID(node.Peer.ID)]; isActive {
			err = errors.Join(err, d.fillTo(ballastUsage))
		} else {
			err = errors.Join(err, os.Remove(d.getBallastPath()))
		}
	}
	return err
}

func slowLinks(r *run, nodes []testbed.Process, isActive bool) (err error) {
	mbit := 0.0
	if isActive {
		meanBytes := corpusUsage * float64(r.DiskBytes) * (1 + sizeCount) / 2
		mbit = 8 * meanBytes / 1e6 / (slowHandoverLength * r.Interval.Seconds())
	}
	for _, node := range nodes {
		err = errors.Join(err, node.Host.SetRate(mbit))
	}
	return err
}

// faultScheduler injects one fault at a time, each kind once in every random order.
type faultScheduler struct {
	*run
	random *rand.Rand
	counts map[string]int
}

func (s *faultScheduler) runFaults(ctx context.Context) error {
	for order := []int(nil); ctx.Err() == nil; order = order[1:] {
		if len(order) == 0 {
			order = s.random.Perm(len(faults))
		}
		if err := s.runFault(ctx, faults[order[0]]); err != nil && ctx.Err() == nil {
			return fmt.Errorf("fault %s: %w", faults[order[0]].name, err)
		}
	}
	return nil
}

func (s *faultScheduler) sleepIntervals(ctx context.Context, minCount, maxCount float64) {
	wait.Sleep(ctx, time.Duration((minCount+(maxCount-minCount)*s.random.Float64())*float64(s.Interval)))
}

func (s *faultScheduler) runFault(ctx context.Context, f fault) error {
	s.sleepIntervals(ctx, 1, 2)
	ids, err := s.selectVictims(ctx, f.victims)
	if err != nil {
		return err
	}
	var nodes []testbed.Process
	for _, id := range ids {
		node, _ := s.lab.FindProcess(string(id))
		nodes = append(nodes, node)
	}
	s.Logger.Info("a fault begins", "fault", f.name, "nodes", ids)
	s.counts[f.name]++
	if err := f.apply(s.run, nodes, true); err != nil {
		return err
	}
	s.sleepIntervals(ctx, minFaultLength, maxFaultLength)
	s.Logger.Info("the fault ends", "fault", f.name)
	return f.apply(s.run, nodes, false)
}

func (s *faultScheduler) selectVictims(ctx context.Context, kind victims) (ids []committee.NodeID, err error) {
	admin := s.lab.Cluster.Admin
	before, err := admin.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	status := before
	isStandby := kind == standbyNodes || kind == idleStandbyNodes
	if kind == newOwners || kind == idleStandbyNodes {
		status, err = admin.WaitForStatus(ctx, func(status control.Status) bool {
			return status.Epoch > before.Epoch && status.AwaitedSlotCount > 0
		})
	}
	gains := map[committee.NodeID]int{}
	for index, node := range status.Nodes {
		gains[node.ID] = node.SlotCount - before.Nodes[index].SlotCount
		if (node.SlotCount == 0) == isStandby {
			ids = append(ids, node.ID)
		}
	}
	if isStandby {
		return ids, err
	}
	s.random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	slices.SortStableFunc(ids, func(a, b committee.NodeID) int { return gains[b] - gains[a] })
	return ids[:min(len(ids), max(1, s.NodeCount/ownerDivisor))], err
}
