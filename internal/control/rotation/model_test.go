package rotation_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/control/rotation"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/membership/reachability"
)

const (
	modelGatewayCount = 5
	// bytesPerWeight is the disk of a node of weight 1.
	bytesPerWeight = 4e12
)

type fault int

const (
	noFault fault = iota
	faultDown
	faultCutFromGateways
	faultCutFromOneGateway
	faultCutFromPeers
	faultDisk
	// faultSharedDisk gives half of a standby node's disk to another program.
	faultSharedDisk
	faultSlow
	// faultLying reports healthy nodes as unreachable.
	faultLying
	faultCount
)

// isEvictable reports whether a node with the fault may be evicted.
func (f fault) isEvictable() bool {
	return f == faultDown || f == faultCutFromGateways || f == faultCutFromPeers || f == faultDisk
}

// blocksHandover reports whether a node with the fault can neither copy nor release.
func (f fault) blocksHandover() bool {
	return f == faultDown || f == faultCutFromPeers || f == faultDisk
}

// modelNode is the true state of a node.
type modelNode struct {
	committee.Member
	fault           fault
	isInMaintenance bool
	awaited, held   health.SlotSet
}

// model is a cluster whose nodes only count slots.
type model struct {
	t         require.TestingT
	keys      *committeetest.Cluster
	current   *committee.Committee
	members   []committee.Member
	nodes     map[committee.NodeID]*modelNode
	slotBytes float64
	// isGatewayIsolated cuts the last gateway off from all nodes.
	isGatewayIsolated bool
	vacancy           planner.Vacancy
}

// newModel returns servingCount nodes and a tenth as many standby ones, of three sizes, three to a host, in five zones.
func newModel(t require.TestingT, params blob.Params, servingCount int, usage float64) *model {
	m := &model{t: t, keys: committeetest.New(t, params, 1), nodes: map[committee.NodeID]*modelNode{}}
	m.members = committeetest.NewMembers(servingCount + max(3, servingCount/10))
	var serving []committee.NodeID
	servingWeight := 0
	for index := range m.members {
		member := &m.members[index]
		member.Weight, member.Host, member.Zone = 1+index%3, fmt.Sprint("host", index/3), fmt.Sprint("zone", index/3%5)
		m.nodes[member.ID] = &modelNode{Member: *member, awaited: health.SlotSet{}, held: health.SlotSet{}}
		if index < servingCount {
			serving, servingWeight = append(serving, member.ID), servingWeight+member.Weight
		}
	}
	m.slotBytes = usage * bytesPerWeight * float64(servingWeight) / float64(params.ShardCount*params.PartitionCount)
	plan, err := planner.Plan(planner.PlanInput{
		Epoch: 1, Params: params, Members: m.members, Request: planner.Request{Activate: serving},
	})
	require.NoError(t, err)
	m.current = m.keys.Sign(plan.Draft)
	return m
}

func countSlots(slots health.SlotSet) (count int) {
	for _, shards := range slots {
		count += shards.Count()
	}
	return count
}

func removeSlot(slots health.SlotSet, partition, shard int) {
	if slots[partition] = slots[partition].Without(shard); slots[partition].IsEmpty() {
		delete(slots, partition)
	}
}

func (n *modelNode) String() string {
	return fmt.Sprintf("node %s (weight %d, fault %d, maintenance %t)", n.ID, n.Weight, n.fault, n.isInMaintenance)
}

func (n *modelNode) getCapacity() float64 {
	if n.fault == faultSharedDisk {
		return bytesPerWeight * float64(n.Weight) / 2
	}
	return bytesPerWeight * float64(n.Weight)
}

// getCommittedUsage returns the used share of the disk once the node has copied its slots, if it releases none.
func (m *model) getCommittedUsage(id committee.NodeID) float64 {
	return m.slotBytes * float64(m.current.GetSlotCount(id)+countSlots(m.nodes[id].held)) / m.nodes[id].getCapacity()
}

// observeCluster returns what a controller would see.
func (m *model) observeCluster() rotation.Cluster {
	cluster := rotation.Cluster{
		Input:   health.Input{Committee: m.current, EpochAge: time.Minute, Nodes: map[committee.NodeID]health.Node{}},
		Details: map[committee.NodeID]rotation.NodeDetails{},
	}
	verdicts := reachability.JudgeReports(m.current, m.buildProbeReports())
	for id, node := range m.nodes {
		described := health.Node{
			IsDown:                    node.fault == faultDown,
			Epoch:                     m.current.Epoch,
			AwaitedSlots:              node.awaited,
			HeldSlots:                 node.held,
			IsUnreachableFromGateways: verdicts[id].IsCutFromGateways,
			IsUnreachableFromPeers:    verdicts[id].IsCutFromPeers,
		}
		if node.fault == faultDisk {
			described.Disk, described.IsReadOnly = membership.DiskFailed, true
		}
		storedBytes := m.slotBytes * float64(m.current.GetSlotCount(id)-countSlots(node.awaited)+countSlots(node.held))
		cluster.Nodes[id], cluster.Details[id] = described, rotation.NodeDetails{
			Reachability:    verdicts[id],
			IsInMaintenance: node.isInMaintenance,
			StoredBytes:     int64(storedBytes),
			LiveBytes:       int64(storedBytes),
			FreeBytes:       int64(node.getCapacity() - storedBytes),
		}
	}
	return cluster
}

// buildProbeReports returns the reports once every suspect has been investigated.
func (m *model) buildProbeReports() reachability.Reports {
	reports := reachability.Reports{
		Gateways: map[string]reachability.Report{}, Nodes: map[committee.NodeID]reachability.Report{},
	}
	gateways := make([]reachability.Report, modelGatewayCount)
	for index, member := range m.members {
		id, nodeFault := member.ID, m.nodes[member.ID].fault
		for gateway := range gateways {
			isIsolated := m.isGatewayIsolated && gateway == len(gateways)-1
			if isIsolated || nodeFault == faultCutFromGateways || nodeFault == faultCutFromOneGateway && gateway == 0 {
				gateways[gateway] = reachability.Report{
					Unreachable: append(gateways[gateway].Unreachable, id),
					IsIsolated:  isIsolated,
				}
			}
		}
		var unreachable []committee.NodeID
		if nodeFault == faultCutFromPeers {
			unreachable = slices.Concat(reachability.GetPartners(m.current, id),
				reachability.GetEscalationTargets(m.current, id, map[committee.NodeID]bool{id: true}))
		}
		for accused := index % 4; nodeFault == faultLying && accused < len(m.members); accused += 4 {
			unreachable = append(unreachable, m.members[accused].ID)
		}
		if len(unreachable) > 0 {
			reports.Nodes[id] = reachability.Report{Unreachable: unreachable}
		}
	}
	for index, report := range gateways {
		reports.Gateways[fmt.Sprint("g", index)] = report
	}
	return reports
}

// advanceHandover completes and releases slots. isCopied decides for each slot that a node could copy.
func (m *model) advanceHandover(isCopied func(*modelNode) bool) {
	for _, member := range m.members {
		node := m.nodes[member.ID]
		if len(node.awaited) == 0 || node.fault.blocksHandover() {
			continue
		}
		for partition := range m.current.GetOwnedPartitions(node.ID).All() {
			for shard := range node.awaited[partition].All() {
				if isCopied(node) {
					removeSlot(node.awaited, partition, shard)
				}
			}
		}
	}
	for _, node := range m.nodes {
		for partition, shards := range node.held {
			for shard := range shards.All() {
				owner := m.nodes[m.current.GetSlot(partition, shard).Owner]
				if !node.fault.blocksHandover() && !owner.fault.isEvictable() && !owner.awaited[partition].Has(shard) {
					removeSlot(node.held, partition, shard)
				}
			}
		}
	}
}

func (m *model) planEpoch(
	request planner.Request, announced *planner.Announcement, options rotation.Options,
) rotation.Result {
	isComplete := func(partition, shard int) bool {
		return !m.nodes[m.current.GetSlot(partition, shard).Owner].awaited[partition].Has(shard)
	}
	result, err := m.observeCluster().Plan(planner.PlanInput{
		Previous: m.current, Epoch: m.current.Epoch + 1, Members: m.members, Request: request, Announced: announced,
		Vacancy: m.vacancy,
		IsAccepted: func(id committee.NodeID, partition int) bool {
			return !m.nodes[id].fault.blocksHandover() || m.nodes[id].awaited[partition].IsEmpty()
		},
		IsReleased: func(id committee.NodeID, partition, shard int) bool {
			return isComplete(partition, shard) &&
				(!m.nodes[id].held[partition].Has(shard) || m.nodes[id].fault.blocksHandover())
		},
	}, options)
	require.NoError(m.t, err)
	return result
}

func (m *model) startEpoch(result rotation.Result) {
	m.current, m.vacancy = m.keys.Sign(result.Draft), result.Vacancy
	for _, move := range result.Moves {
		from, to := m.nodes[move.From], m.nodes[move.To]
		if !from.awaited[move.Partition].Has(move.Shard) {
			from.held[move.Partition] = from.held[move.Partition].With(move.Shard)
		}
		if !to.held[move.Partition].Has(move.Shard) {
			to.awaited[move.Partition] = to.awaited[move.Partition].With(move.Shard)
		}
		removeSlot(from.awaited, move.Partition, move.Shard)
		removeSlot(to.held, move.Partition, move.Shard)
	}
}

func (m *model) getServingWeight() (weight int) {
	for _, node := range m.listNodes(true) {
		weight += node.Weight
	}
	return weight
}

func (m *model) listNodes(isServing bool) (nodes []*modelNode) {
	for _, member := range m.members {
		if m.current.GetSlotCount(member.ID) > 0 == isServing {
			nodes = append(nodes, m.nodes[member.ID])
		}
	}
	return nodes
}
