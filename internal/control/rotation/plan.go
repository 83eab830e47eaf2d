package rotation

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/control/planner"
)

// Options says why an epoch is planned.
type Options struct {
	// IsScheduled marks a rotation that nobody watches, which yields to failures and to an unfinished handover.
	IsScheduled bool
	// StuckNodes is Monitor.GetStuckNodes.
	StuckNodes map[committee.NodeID]bool
	// SlowNodes are those that the gateways avoid.
	SlowNodes map[committee.NodeID]bool
	// IgnoresRoom is the operator's --force.
	IgnoresRoom bool
}

// Result is a planned epoch.
type Result struct {
	*planner.PlanResult
	// RequestedSlotCount is the fraction of a rotation in slots, and 0 for any other epoch.
	RequestedSlotCount int
	// Reasons say why a rotation moves fewer slots than requested, or later, or in another mode.
	Reasons []string
	// OverfilledStandby are the standby nodes that an epoch other than a rotation fills above SteadyUsageLimit.
	OverfilledStandby []committee.NodeID
	// hasFailed means that no plan was found, so any remainder is that of an earlier request.
	hasFailed bool
}

// Plan is planner.Plan within what c allows. It sets the fields of input that describe the nodes' state.
// With an error, the result has no PlanResult, but still explains a rotation.
func (c Cluster) Plan(input planner.PlanInput, options Options) (Result, error) {
	result, err := c.planOnce(input, options)
	if err == nil && input.Announced != nil && result.RequestedSlotCount > 0 && len(result.Moves) == 0 {
		// No announced move is still valid, so a new plan discards no copy.
		input.Announced = nil
		return c.planOnce(input, options)
	}
	return result, err
}

func (c Cluster) planOnce(input planner.PlanInput, options Options) (Result, error) {
	request := input.Request
	isRotation := request.Mode != planner.ModeRebalance
	c.restrictNodes(&input, options, isRotation)
	input.ShouldAwaitStandby, input.Slow = !options.IsScheduled, options.SlowNodes
	_, unfinishedCount := c.CountUnfinishedSlots()
	input.IsHandoverUnfinished = unfinishedCount > 0
	var reasons []string
	if options.IsScheduled && isRotation {
		reasons = c.limitScheduledRotation(&input)
	}
	var overfilled []committee.NodeID
	if isRotation && input.Announced != nil {
		overfilled = c.FindOverfilledReceivers(input.Announced)
	}
	for _, id := range overfilled {
		input.Unavailable[id] = true
	}
	if !isRotation {
		if plan, isSpread := c.planSpreadRebuild(input); isSpread {
			return Result{PlanResult: plan}, nil
		}
	}
	plan, overfilledStandby, err := c.planWithinSteadyLimit(input)
	if !isRotation {
		return Result{PlanResult: plan, OverfilledStandby: overfilledStandby}, err
	}
	result := Result{
		PlanResult:         plan,
		RequestedSlotCount: int(math.Round(request.Fraction * float64(c.getSlotCount()))),
	}
	if err != nil {
		result.hasFailed, result.Reasons = true, slices.Concat(reasons, []string{err.Error()})
		return result, err
	}
	plan.SlotBytes, plan.FullNodes = c.EstimateSlotBytes(), append(plan.FullNodes, overfilled...)
	if result.IsShort() || plan.Mode != request.Mode || plan.DeferredFraction > 0 {
		result.Reasons = slices.Concat(reasons, c.describeExcludedNodes(result, request.Mode))
	}
	if result.IsShort() && input.Announced != nil && len(plan.Moves) < len(input.Announced.Moves) {
		result.Reasons = append(result.Reasons, "nodes of the announced moves failed or changed during the notice")
	}
	if plan.IsLimited && result.IsShort() ||
		options.IsScheduled && 2*len(plan.Moves) <= result.RequestedSlotCount && len(result.Reasons) == 0 {
		result.Reasons = append(result.Reasons, "more moves would give a node, host or zone more than f shards of a partition")
	}
	return result, nil
}

// IsShort reports whether a rotation, with its later epochs, moves clearly fewer slots than requested.
func (r Result) IsShort() bool {
	return r.UnmetFraction > 0 || 4*len(r.Moves) < 3*r.RequestedSlotCount && (r.Remainder == nil || r.hasFailed)
}

func (c Cluster) restrictNodes(input *planner.PlanInput, options Options, isRotation bool) {
	input.Unavailable, input.Frozen = map[committee.NodeID]bool{}, map[committee.NodeID]bool{}
	stuck := map[committee.NodeID]bool{}
	maps.Copy(stuck, options.StuckNodes)
	var announcedLeaving []committee.NodeID
	if input.Announced != nil && isRotation {
		announcedLeaving = input.Announced.Leaving
	}
	for _, member := range input.Members {
		id := member.ID
		if c.CanGainSlots(member) {
			continue
		}
		input.Unavailable[id] = true
		condition, cause := c.GetCondition(id)
		// Rebuilding is for the eviction to decide: the node may be back in a minute.
		needsRebuild := cause == CauseDown || c.Details[id].Reachability.IsCutFromPeers
		input.Frozen[id] = c.Details[id].IsInMaintenance ||
			options.IsScheduled && needsRebuild && !slices.Contains(announcedLeaving, id)
		stuck[id] = stuck[id] || isRotation && condition >= Impaired && cause != CauseDown
	}
	isInMaintenance := func(id committee.NodeID) bool { return c.Details[id].IsInMaintenance }
	input.Request.Drain = slices.DeleteFunc(slices.Clone(input.Request.Drain), isInMaintenance)
	input.Request.Leave = slices.DeleteFunc(slices.Clone(input.Request.Leave), isInMaintenance)
	input.Request.Evict = slices.DeleteFunc(slices.Clone(input.Request.Evict), isInMaintenance)
	input.Reversals = c.findReversals(stuck)
	if !options.IgnoresRoom {
		input.Headroom = c.getHeadroom()
	}
	if !isRotation {
		c.admitFullOwners(input)
	}
}

// admitFullOwners replaces the unavailability of each owner whose only problem is a full disk with a headroom of 0.
// An unavailable node would keep all its slots, whatever its share.
func (c Cluster) admitFullOwners(input *planner.PlanInput) {
	for _, member := range input.Members {
		id, details := member.ID, c.Details[member.ID]
		isReversed := func(move committee.Move) bool { return move.From == id }
		if _, cause := c.GetCondition(id); cause != causeDiskFull || c.Committee.GetSlotCount(id) == 0 || details.IsDrained ||
			details.IsInMaintenance || !details.Reachability.IsReachable() || slices.ContainsFunc(input.Reversals, isReversed) {
			continue
		}
		if input.Headroom == nil {
			input.Headroom = map[committee.NodeID]planner.Headroom{}
		}
		input.Unavailable[id], input.Headroom[id] = false, planner.Headroom{}
	}
}

// limitScheduledRotation lowers the fraction by the unfinished handover, and to the spare shards, so that writes
// continue even if every new owner fails. It returns the reasons.
func (c Cluster) limitScheduledRotation(input *planner.PlanInput) (reasons []string) {
	fraction := input.Request.Fraction
	spareCount := health.Evaluate(c.Input).SpareShardCount
	spareFraction := float64(spareCount) / float64(c.Committee.Params.ShardCount)
	input.ShouldFillFraction, input.IsFractionStrict = true, spareFraction < 2*fraction
	if input.IsFractionStrict {
		reasons = append(reasons, fmt.Sprintf("only %s of a partition may still fail", english.Plural(spareCount, "shard", "")))
	}
	if input.Announced != nil && float64(len(input.Announced.Moves)) <= spareFraction*float64(c.getSlotCount()) {
		return reasons
	}
	input.Announced = nil
	unfinishedCounts, unfinishedCount := c.CountUnfinishedSlots()
	if unfinishedCount > 0 {
		input.IsFractionStrict = true
		reasons = append(reasons, fmt.Sprintf("%s: still copying %d slots of an earlier epoch",
			health.FormatNames("node", slices.Sorted(maps.Keys(unfinishedCounts))), unfinishedCount))
	}
	input.Request.Fraction = min(fraction-float64(unfinishedCount)/float64(c.getSlotCount()), spareFraction)
	// The slots of a leaving node need every receiver, or the few that have finished would exceed the limits of their domains.
	if input.Request.Fraction <= 0 || unfinishedCount > 0 && c.hasLeavingOwner(*input) {
		input.Request.Mode, input.Request.Fraction = planner.ModeRebalance, 0
		return reasons
	}
	for id := range unfinishedCounts {
		input.Frozen[id] = true
	}
	return reasons
}

// hasLeavingOwner reports whether input takes all slots from a node even without a rotation.
func (c Cluster) hasLeavingOwner(input planner.PlanInput) bool {
	isStaying := make(map[committee.NodeID]bool, len(input.Members))
	for _, member := range input.Members {
		isStaying[member.ID] = member.Weight > 0 && !member.Lost
	}
	for _, id := range slices.Concat(input.Request.Drain, input.Request.Leave, input.Request.Evict) {
		isStaying[id] = false
	}
	return slices.ContainsFunc(c.Committee.Members, func(member committee.Member) bool {
		return !isStaying[member.ID] && c.Committee.GetSlotCount(member.ID) > 0
	})
}

// describeExcludedNodes names the nodes that could not take part in a rotation, by cause.
func (c Cluster) describeExcludedNodes(result Result, requestedMode planner.Mode) (reasons []string) {
	names := map[string][]committee.NodeID{}
	for _, member := range c.Committee.Members {
		isStandby := c.Committee.GetSlotCount(member.ID) == 0 && !slices.Contains(result.Joining, member.ID)
		isRelevant := isStandby && requestedMode == planner.ModeReplace ||
			!isStandby && result.IsShort() && result.Mode == planner.ModeReshuffle
		cause := c.GetIneligibleReason(member.ID)
		switch details := c.Details[member.ID]; {
		case !isRelevant || details.IsDrained || member.Lost || member.Weight == 0:
			continue
		case details.IsInMaintenance:
			cause = "in maintenance"
		case cause != "":
		case slices.Contains(result.FullNodes, member.ID):
			cause = "too little free space"
		default:
			continue
		}
		names[cause] = append(names[cause], member.ID)
	}
	for _, cause := range slices.Sorted(maps.Keys(names)) {
		reasons = append(reasons, health.FormatNames("node", names[cause])+": "+cause)
	}
	return reasons
}
