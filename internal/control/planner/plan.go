// Package planner computes the assignment of slots to nodes for the next epoch. It does no I/O.
package planner

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// planner holds the state of one call to Plan. Nodes are indexes in members.
type planner struct {
	input         PlanInput
	params        blob.Params
	random        *rand.Rand
	members       []committee.Member
	memberIndexes map[committee.NodeID]uint16
	nodes         []plannedNode
	domainCount   int
	// slots are those of the next committee if no owner changed.
	slots [][]committee.Slot
	// pinnedOwners has, by partition and shard, the moves that were decided before this plan.
	pinnedOwners  []map[int]int
	exceedsLimits bool
	// isConservative disables the optional steps that can exceed a limit: retiring surplus nodes, and lifting the
	// limits for a reshuffle.
	isConservative bool
}

type plannedNode struct {
	domains committee.Domains
	// ownedCounts is the number of shards owned in each partition, after the pinned moves.
	ownedCounts   []int16
	slotCount     int
	headroom      Headroom // less the slots that it has gained in this plan
	isHolder      bool     // a slot names it in any role
	wasServing    bool
	isAvailable   bool
	mustLeave     bool // it is removed because it has failed, or by the operator
	isStuck       bool // a reversal takes slots from it
	isDrained     bool
	isRemoved     bool // the request takes all its slots
	mayStay       bool // it is available, and removed only to continue an earlier plan
	isServing     bool // it owns slots once the request is fully applied
	lacksHeadroom bool // its headroom has limited the plan
	movedCount    int  // slots that it gave up in this plan
}

// Plan computes the next committee. It is a pure function of input.
//
// No node, host or zone gains a shard beyond f of a partition, unless that level exceeds f even without the rotation
// and the other optional moves. A replacement that would do so becomes a reshuffle, and else moves nothing.
func Plan(input PlanInput) (*PlanResult, error) {
	requested, err := planCandidate(input, false)
	if err != nil || requested.gainedExcess == 0 {
		return requested.PlanResult, err
	}
	withoutRotation := input
	withoutRotation.Request.Mode, withoutRotation.Request.Fraction = ModeRebalance, 0
	minimal, err := planCandidate(withoutRotation, true)
	if err != nil {
		return nil, err
	}
	unavoidable := minimal.ownedExcess | minimal.gainedExcess
	if requested.gainedExcess&^unavoidable == 0 {
		return requested.PlanResult, nil
	}
	if input.Request.Mode != ModeRebalance && input.Announced == nil && !input.IsReplacementDeferred {
		asReshuffle := input
		asReshuffle.Request.Mode = ModeReshuffle
		if reshuffle, err := planCandidate(asReshuffle, true); err == nil && reshuffle.gainedExcess&^unavoidable == 0 {
			reshuffle.IsLimited = true
			return reshuffle.PlanResult, nil
		}
	}
	minimal.Mode, minimal.IsLimited = input.Request.Mode, true
	return minimal.PlanResult, nil
}

// candidatePlan is a finished plan with the result of findExcess.
type candidatePlan struct {
	*PlanResult
	ownedExcess, gainedExcess levelSet
}

func planCandidate(input PlanInput, isConservative bool) (candidate candidatePlan, _ error) {
	p, err := newPlanner(input)
	if err != nil {
		return candidate, err
	}
	p.isConservative = isConservative
	if candidate.PlanResult, err = p.planSlots(); err == nil {
		candidate.ownedExcess, candidate.gainedExcess = p.findExcess(candidate.Moves)
	}
	return candidate, err
}

// planSlots first decides which nodes serve, then how many shards of each partition each of them owns, and
// last which slots move in this epoch. See journal/design/planner.md.
func (p *planner) planSlots() (*PlanResult, error) {
	change, err := p.selectNodes()
	if err != nil {
		return nil, err
	}
	target, err := p.newAllocation()
	for errors.Is(err, errNoHeadroom) && p.keepLeavingNode(&change) {
		target, err = p.newAllocation()
	}
	if err != nil {
		return nil, err
	}
	p.adjustAllocation(target, change)

	partitions := make([]*partitionPlan, p.params.PartitionCount)
	isComplete, movedCount := true, 0
	for index := range partitions {
		partitions[index] = p.newPartitionPlan(index, target)
		partitions[index].isComplete = partitions[index].moveToTarget()
		isComplete = isComplete && partitions[index].isComplete
		movedCount += partitions[index].moved.Count()
	}
	deferredCount := p.reshuffleSlots(partitions, p.getSwapCount(change.mode, movedCount, isComplete))

	result := p.buildResult(partitions, change)
	if !isComplete || deferredCount > 0 || change.deferredFraction > 0 || len(change.deferredEvictions) > 0 {
		result.Remainder = &Request{
			Join: p.getIDs(change.joining), Leave: p.getIDs(change.leaving), Evict: change.deferredEvictions,
			// In Leave alone, a drained node would neither lift a limit nor lower the weight that should serve.
			Drain: p.getIDs(p.findNodes(func(node *plannedNode) bool { return node.isDrained })),
		}
	}
	if result.DeferredCount = deferredCount; deferredCount > 0 {
		result.Remainder.Mode = ModeReshuffle
		result.Remainder.Fraction = float64(deferredCount) / float64(p.getTotalSlotCount())
	} else if change.deferredFraction > 0 {
		result.Remainder.Mode, result.Remainder.Fraction = ModeReplace, min(change.deferredFraction, 1)
	}
	return result, nil
}

// adjustAllocation changes the counts of target from the present ones to the planned ones.
func (p *planner) adjustAllocation(target *allocation, change membershipChange) {
	if p.input.Previous == nil {
		target.fillInitial()
		return
	}
	for index := range min(len(change.leaving), len(change.joining)) {
		target.inheritCounts(change.joining[index], p.nodes[change.leaving[index]].ownedCounts)
	}
	reshuffleCount := 0
	if change.mode == ModeReshuffle && !p.isAnnounced() {
		reshuffleCount = p.getRequestedSlotCount()
	}
	target.balanceShares(p.random)
	target.improveLocality(reshuffleCount / 2)
	if p.params.GetMaxFaulty() == 1 {
		target.exchangePartitions(reshuffleCount, p.random)
	}
}

// getSwapCount returns the number of slots to reshuffle in addition to the movedCount slots that change counts.
func (p *planner) getSwapCount(mode Mode, movedCount int, isComplete bool) int {
	if p.isAnnounced() {
		return p.input.Announced.DeferredCount
	}
	requestedCount := p.getRequestedSlotCount()
	isShort := mode == ModeReplace && p.input.ShouldFillFraction && isComplete && 2*movedCount <= requestedCount &&
		!p.isAwaitingStandby()
	if mode == ModeReshuffle || isShort {
		return requestedCount - movedCount
	}
	return 0
}

func (p *planner) getRequestedSlotCount() int {
	return max(2, int(math.Round(p.input.Request.Fraction*float64(p.getTotalSlotCount()))))
}

func (p *planner) isAnnounced() bool {
	return p.input.Announced != nil && p.input.Request.Mode != ModeRebalance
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
	p.memberIndexes, err = committee.IndexMembers(p.members)
	if err = errors.Join(err, input.Request.Validate(), p.params.Validate()); err != nil {
		return nil, err
	}
	p.slots, p.pinnedOwners = committee.NewSlots(p.params), make([]map[int]int, p.params.PartitionCount)
	if input.Previous != nil {
		p.carrySlots()
	}
	var memberDomains []committee.Domains
	memberDomains, p.domainCount = committee.IndexDomains(p.members)
	p.nodes = make([]plannedNode, len(p.members))
	for index, member := range p.members {
		headroom, isLimited := input.Headroom[member.ID]
		if !isLimited {
			headroom = Headroom{Peak: 2 * p.getTotalSlotCount(), Steady: 2 * p.getTotalSlotCount()}
		}
		isExcluded := input.Previous != nil && (input.Unavailable[member.ID] || input.Frozen[member.ID])
		p.nodes[index] = plannedNode{
			domains: memberDomains[index], ownedCounts: make([]int16, p.params.PartitionCount), headroom: headroom,
			isAvailable: member.Weight > 0 && !member.Lost && !isExcluded,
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
			slot.Sources = slices.DeleteFunc(slices.Clone(slot.Sources), func(source committee.NodeID) bool {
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
			owner.wasServing = true
			for _, holder := range slot.GetHolders() {
				p.nodes[p.memberIndexes[holder]].isHolder = true
			}
		}
	}
}

func (p *planner) buildResult(partitions []*partitionPlan, change membershipChange) *PlanResult {
	result := &PlanResult{
		Draft: committee.Draft{Epoch: p.input.Epoch, Params: p.params, Members: p.members, Slots: p.slots},
		Announcement: Announcement{
			Mode: change.mode, Leaving: p.getIDs(change.replaced), Joining: p.getIDs(change.replacements),
			WeightChange: change.weightChange, ExceedsLimits: p.exceedsLimits,
			DeferredFraction: change.deferredFraction, UnmetFraction: change.unmetFraction,
		},
		KeptNodes: p.getIDs(change.kept), Outcome: p.predictOutcome(partitions),
		FullNodes: p.getIDs(p.findNodes(func(node *plannedNode) bool { return node.lacksHeadroom })),
	}
	isOwner := make([]bool, len(p.members))
	for _, partition := range partitions {
		for shard, owner := range partition.owners {
			slot, id := p.slots[partition.index][shard], p.members[owner].ID
			if slot.Owner != id {
				result.Moves = append(result.Moves, committee.Move{Partition: partition.index, Shard: shard, From: slot.Owner, To: id})
			}
			slot = slot.WithOwner(id)
			slot.Sources = slices.DeleteFunc(slot.Sources, p.isLost)
			p.slots[partition.index][shard] = slot
			isOwner[owner] = true
		}
	}
	if p.input.Previous != nil {
		result.Vacancy = p.measureVacancy(change.getServingWeight(), isOwner)
	}
	for index := range p.members {
		if p.input.Previous == nil || isOwner[index] != p.nodes[index].wasServing {
			p.members[index].SinceEpoch = p.input.Epoch
		}
	}
	return result
}

func (p *planner) isLost(node committee.NodeID) bool {
	index, found := p.memberIndexes[node]
	return found && p.members[index].Lost
}

func (p *planner) getTotalSlotCount() int { return p.params.ShardCount * p.params.PartitionCount }

func (p *planner) getIDs(nodes []int) []committee.NodeID {
	var ids []committee.NodeID
	for _, node := range nodes {
		ids = append(ids, p.members[node].ID)
	}
	return ids
}
