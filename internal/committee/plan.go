package committee

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
)

// Mode selects the rotation that a plan performs in addition to its membership changes.
type Mode string

// The modes of a Request.
const (
	// ModeRebalance only applies the weights and the node lists of the request.
	ModeRebalance Mode = ""
	// ModeReplace hands the slots of the longest-serving nodes to standby nodes, as far as there are
	// standby nodes. With none it is ModeReshuffle.
	ModeReplace Mode = "replace"
	// ModeReshuffle exchanges slots among the serving nodes.
	ModeReshuffle Mode = "reshuffle"
)

// Request describes the change from one committee to the next.
type Request struct {
	Mode Mode `json:"mode,omitempty" cbor:"1,keyasint,omitempty"`
	// Fraction is the share of nodes to replace or of slots to reshuffle, in (0, 1].
	Fraction float64 `json:"fraction,omitempty" cbor:"2,keyasint,omitempty"`
	// Activate lists standby nodes that start to own slots. For the first committee, empty means all.
	Activate []NodeID `json:"activate,omitempty" cbor:"3,keyasint,omitempty"`
	// Drain lists nodes that give up their slots.
	Drain []NodeID `json:"drain,omitempty" cbor:"4,keyasint,omitempty"`
	// Evict lists failed nodes that give up their slots, to standby nodes if there are any. One plan
	// evicts at most a third of the serving nodes.
	Evict []NodeID `json:"evict,omitempty" cbor:"5,keyasint,omitempty"`
}

// Validate checks Mode and Fraction.
func (r Request) Validate() error {
	switch r.Mode {
	case ModeRebalance:
		return nil
	case ModeReplace, ModeReshuffle:
		if r.Fraction > 0 && r.Fraction <= 1 {
			return nil
		}
		return fmt.Errorf("fraction is %v, expected above 0 and at most 1", r.Fraction)
	}
	return fmt.Errorf("mode is %q, expected %q or %q", r.Mode, ModeReplace, ModeReshuffle)
}

// PlanInput is everything that a plan depends on.
type PlanInput struct {
	// Previous is nil for the first committee.
	Previous *Committee
	Epoch    uint64
	// Params is used only for the first committee.
	Params blob.Params
	// Members lists the registered nodes. A member of Previous that is omitted is drained, and stays
	// in the committee while a slot names it.
	Members []Member
	Request Request
	// IsAccepted reports whether the index sync of node was accepted in Previous.Epoch. Nil means no.
	IsAccepted func(node NodeID, partition int) bool
	// IsReleased reports whether the source node holds nothing of the slot any more. Nil means no.
	IsReleased func(node NodeID, partition, shard int) bool
	// Unavailable nodes receive no slot, except in the first committee.
	Unavailable map[NodeID]bool
}

// PlanResult is the next committee, without its times and writer keys.
type PlanResult struct {
	Draft Draft
	// Mode is the mode that was applied.
	Mode           Mode
	MovedSlotCount int
	// Remainder is the part of the request that would have exceeded a limit. If it is not nil, plan it
	// in another epoch, once the sources of this one are released.
	Remainder *Request
}

// planner holds the state of one call to Plan. Nodes are indexes in members.
type planner struct {
	input         PlanInput
	params        blob.Params
	random        *rand.Rand
	members       []Member
	memberIndexes map[NodeID]uint16
	nodes         []plannedNode
	zoneCount     int
	// slots are those of the next committee if no owner changed.
	slots [][]Slot
}

type plannedNode struct {
	zone int
	// ownedCounts is the number of shards owned in each partition before the plan.
	ownedCounts []int16
	slotCount   int
	isHolder    bool // a slot names it in any role
	isAvailable bool
	isServing   bool // it owns slots once the request is fully applied
	movedCount  int  // slots that it gave up in this plan
}

// Plan computes the next committee. It is a pure function of input.
//
// It first decides which nodes serve, then how many shards of each partition each of them owns, and
// last which slots move in this epoch. See journal/planner.md.
func Plan(input PlanInput) (*PlanResult, error) {
	p, err := newPlanner(input)
	if err != nil {
		return nil, err
	}
	change, err := p.selectNodes()
	if err != nil {
		return nil, err
	}
	target, err := p.newAllocation()
	if err != nil {
		return nil, err
	}
	reshuffleCount := 0
	if change.mode == ModeReshuffle {
		reshuffleCount = max(2, int(math.Round(input.Request.Fraction*float64(p.getTotalSlotCount()))))
	}
	if input.Previous == nil {
		target.fillInitial()
	} else {
		for index := range min(len(change.leaving), len(change.joining)) {
			target.inheritCounts(change.joining[index], p.nodes[change.leaving[index]].ownedCounts)
		}
		target.balanceShares(p.random)
		target.compactShares(reshuffleCount / 2)
		if p.params.GetMaxFaulty() == 1 {
			target.exchangePartitions(reshuffleCount, p.random)
		}
	}

	partitions := make([]*partitionPlan, p.params.PartitionCount)
	isComplete := true
	for index := range partitions {
		partitions[index] = p.newPartitionPlan(index, target)
		isComplete = partitions[index].moveToTarget() && isComplete
	}
	deferredCount := p.reshuffleSlots(partitions, reshuffleCount)

	result := p.buildResult(partitions)
	result.Mode = change.mode
	if !isComplete || deferredCount > 0 || len(change.deferredEvictions) > 0 {
		result.Remainder = &Request{Activate: p.getIDs(change.joining), Drain: p.getIDs(change.leaving), Evict: change.deferredEvictions}
	}
	if deferredCount > 0 {
		result.Remainder.Mode = ModeReshuffle
		result.Remainder.Fraction = float64(deferredCount) / float64(p.getTotalSlotCount())
	}
	return result, nil
}

func newPlanner(input PlanInput) (*planner, error) {
	p := &planner{input: input, params: input.Params, members: slices.Clone(input.Members)}
	p.random = rand.New(rand.NewPCG(input.Epoch, 0))
	if previous := input.Previous; previous != nil {
		if input.Epoch <= previous.Epoch {
			return nil, fmt.Errorf("epoch is %d, expected above %d", input.Epoch, previous.Epoch)
		}
		p.params = previous.Params
	}
	var err error
	p.memberIndexes, err = indexMembers(p.members)
	if err = errors.Join(err, input.Request.Validate(), p.params.Validate()); err != nil {
		return nil, err
	}
	p.slots = NewSlots(p.params)
	if input.Previous != nil {
		p.carrySlots()
	}
	var zones []int
	zones, p.zoneCount = indexZones(p.members)
	p.nodes = make([]plannedNode, len(p.members))
	for index, member := range p.members {
		p.nodes[index] = plannedNode{
			zone: zones[index], ownedCounts: make([]int16, p.params.PartitionCount),
			isAvailable: member.Weight > 0 && !member.Lost && (input.Previous == nil || !input.Unavailable[member.ID]),
		}
	}
	if input.Previous != nil {
		p.countSlots()
	}
	return p, nil
}

// carrySlots updates the voters and sources of the previous committee, and keeps omitted members
// that a slot still names.
func (p *planner) carrySlots() {
	previous := p.input.Previous
	for partition, slots := range p.slots {
		for shard := range slots {
			slot := previous.GetSlot(partition, shard)
			if p.input.IsAccepted != nil && p.input.IsAccepted(slot.Owner, partition) {
				slot.Voter = slot.Owner
			}
			slot.Sources = slices.DeleteFunc(slices.Clone(slot.Sources), func(source NodeID) bool {
				return p.isLost(source) || p.input.IsReleased != nil && p.input.IsReleased(source, partition, shard)
			})
			slots[shard] = slot
			for _, holder := range slot.GetHolders() {
				if _, found := p.memberIndexes[holder]; !found {
					member, _ := previous.GetMember(holder)
					member.Weight = 0
					p.memberIndexes[holder] = uint16(len(p.members))
					p.members = append(p.members, member)
				}
			}
		}
	}
	for index := range p.members {
		member, found := previous.GetMember(p.members[index].ID)
		if !found {
			member.SinceEpoch = p.input.Epoch
		}
		p.members[index].SinceEpoch = member.SinceEpoch
	}
}

func (p *planner) countSlots() {
	for partition, slots := range p.slots {
		for _, slot := range slots {
			owner := &p.nodes[p.memberIndexes[slot.Owner]]
			owner.ownedCounts[partition]++
			owner.slotCount++
			for _, holder := range slot.GetHolders() {
				p.nodes[p.memberIndexes[holder]].isHolder = true
			}
		}
	}
}

func (p *planner) buildResult(partitions []*partitionPlan) *PlanResult {
	result := &PlanResult{Draft: Draft{Epoch: p.input.Epoch, Params: p.params, Members: p.members, Slots: p.slots}}
	isOwner := make([]bool, len(p.members))
	for _, partition := range partitions {
		result.MovedSlotCount += partition.moved.Count()
		for shard, owner := range partition.owners {
			slot := p.slots[partition.index][shard].WithOwner(p.members[owner].ID)
			slot.Sources = slices.DeleteFunc(slot.Sources, p.isLost)
			p.slots[partition.index][shard] = slot
			isOwner[owner] = true
		}
	}
	for index := range p.members {
		if p.input.Previous == nil || isOwner[index] != (p.nodes[index].slotCount > 0) {
			p.members[index].SinceEpoch = p.input.Epoch
		}
	}
	return result
}

func (p *planner) isLost(node NodeID) bool {
	index, found := p.memberIndexes[node]
	return found && p.members[index].Lost
}

func (p *planner) getTotalSlotCount() int { return p.params.ShardCount * p.params.PartitionCount }

func (p *planner) getIDs(nodes []int) []NodeID {
	var ids []NodeID
	for _, node := range nodes {
		ids = append(ids, p.members[node].ID)
	}
	return ids
}

// indexZones returns the zone index of each member, and the number of zones.
func indexZones(members []Member) (zones []int, zoneCount int) {
	indexes := map[string]int{}
	for _, member := range members {
		index, found := indexes[member.Zone]
		if !found || member.Zone == "" {
			index = zoneCount
			indexes[member.Zone] = index
			zoneCount++
		}
		zones = append(zones, index)
	}
	return zones, zoneCount
}
