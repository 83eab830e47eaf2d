// Package rotation holds the controller's decisions about moving slots: which nodes may gain them, how many fit on
// each disk, when a move is undone or a node evicted, and when and how far the schedule rotates. It does no I/O and
// reads no clock. See journal/design/rotation.md.
package rotation

import (
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/membership/reachability"
)

// Cluster is one observation of the cluster.
type Cluster struct {
	health.Input
	// Details adds to Input.Nodes.
	Details map[committee.NodeID]NodeDetails
	// IsLean means that the policy has membership.LayoutLean.
	IsLean bool
}

// NodeDetails is what the decisions need to know of a node besides its health.
type NodeDetails struct {
	Reachability reachability.Verdict
	// StoredBytes includes garbage, and LiveBytes does not. FreeBytes is available to new pairs.
	StoredBytes, LiveBytes, FreeBytes int64
	IsDrained, IsInMaintenance        bool
	// IsNeeded means that a slot of another owner needs the node as its voter or source.
	IsNeeded bool
	// UnreleasableSlotCount is the held slots that their owners have completed, and that a broken link keeps from a release.
	UnreleasableSlotCount int
	// IsAddressUnconfirmed means that the node's address has changed while it runs, and that probes may not yet have failed.
	IsAddressUnconfirmed bool
}

// Condition is the most serious problem of a node. The values are in order of severity.
type Condition int

// The conditions of a node.
const (
	// Eligible nodes may gain slots.
	Eligible Condition = iota
	// Ineligible nodes gain no slots, but work well enough to finish a handover.
	Ineligible
	// Impaired nodes cannot finish a handover, so one is undone.
	Impaired
	// Failed nodes are evicted if they stay so.
	Failed
)

// Causes that usually end within seconds of a node's start.
const (
	CauseDown        = "down"
	CauseStoreClosed = "the store is not open"
	CauseLagging     = "not yet in the current epoch"
)

const causeDiskFull = "the disk is full"

// GetCondition returns the condition of a member, and its cause. The operator's settings are not a condition.
func (c Cluster) GetCondition(id committee.NodeID) (Condition, string) {
	node, isKnown := c.Nodes[id]
	verdict := c.Details[id].Reachability
	switch {
	case !isKnown || node.IsDown:
		return Failed, CauseDown
	case node.IsQuarantined:
		return Failed, "quarantined"
	case node.Disk == membership.DiskFailed:
		return Failed, "the disk has failed"
	case verdict.JustifiesEviction():
		return Failed, verdict.GetCause()
	case node.HasUnknownKey:
		return Impaired, "its key is not enrolled"
	case node.Disk == membership.DiskFull || node.IsReadOnly:
		return Impaired, causeDiskFull
	case node.Epoch == 0 && c.IsNodeLagging(id):
		return Failed, CauseStoreClosed
	case c.IsNodeLagging(id):
		return Failed, CauseLagging
	case verdict.IsUnusable():
		return Impaired, verdict.GetCause()
	case !verdict.IsReachable():
		return Ineligible, verdict.GetCause()
	}
	return Eligible, ""
}

// GetIneligibleReason returns the problem that keeps a rotation from giving slots to a member, or "".
func (c Cluster) GetIneligibleReason(id committee.NodeID) string {
	_, cause := c.GetCondition(id)
	if cause == "" && c.Details[id].IsNeeded && c.Committee.GetSlotCount(id) == 0 {
		return "still draining"
	}
	return cause
}

// CanGainSlots reports whether a member is eligible, and the operator has not excluded it.
func (c Cluster) CanGainSlots(member committee.Member) bool {
	condition, _ := c.GetCondition(member.ID)
	details := c.Details[member.ID]
	return condition == Eligible && !details.IsDrained && !details.IsInMaintenance && !member.Lost && member.Weight > 0
}

// isAwaited reports whether the owner of a slot has yet to complete it in this epoch.
func (c Cluster) isAwaited(owner committee.NodeID, partition, shard int) bool {
	node := c.Nodes[owner]
	return node.Epoch != c.Committee.Epoch || node.AwaitedSlots[partition].Has(shard)
}

// visitMovedSlots calls visit for each slot that has a source, or whose owner is not its voter.
func (c Cluster) visitMovedSlots(visit func(slot committee.Slot, partition, shard int)) {
	for partition := range c.Committee.Params.PartitionCount {
		for shard := range c.Committee.Params.ShardCount {
			if slot := c.Committee.GetSlot(partition, shard); slot.Voter != slot.Owner || len(slot.Sources) > 0 {
				visit(slot, partition, shard)
			}
		}
	}
}

// CountUnfinishedSlots returns the moved slots that their owners have not completed, by owner and in all.
func (c Cluster) CountUnfinishedSlots() (counts map[committee.NodeID]int, totalCount int) {
	counts = map[committee.NodeID]int{}
	c.visitMovedSlots(func(slot committee.Slot, partition, shard int) {
		if c.isAwaited(slot.Owner, partition, shard) {
			counts[slot.Owner]++
			totalCount++
		}
	})
	return counts, totalCount
}

// IsHandoverOver reports whether every moved slot is complete, and every eligible source has released the slots that it can.
// A rotation that was planned earlier would not find the standby nodes and the space that the handover frees.
func (c Cluster) IsHandoverOver() bool {
	for id, node := range c.Nodes {
		condition, _ := c.GetCondition(id)
		if condition == Eligible && (countSlots(node.HeldSlots) > c.Details[id].UnreleasableSlotCount || node.Epoch != c.Committee.Epoch) {
			return false
		}
	}
	_, unfinishedCount := c.CountUnfinishedSlots()
	return unfinishedCount == 0
}

func (c Cluster) getSlotCount() int {
	return c.Committee.Params.ShardCount * c.Committee.Params.PartitionCount
}
