package planner

import (
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// Mode selects the rotation that a plan performs in addition to its membership changes.
type Mode string

// The modes of a Request.
const (
	// ModeRebalance only applies the weights and the node lists of the request.
	ModeRebalance Mode = ""
	// ModeReplace hands the slots of the longest-serving nodes to standby nodes of a similar weight, as far as
	// there are such nodes. With none, and none to await, it is ModeReshuffle.
	ModeReplace Mode = "replace"
	// ModeReshuffle exchanges slots among the serving nodes.
	ModeReshuffle Mode = "reshuffle"
)

// Request describes the change from one committee to the next.
type Request struct {
	Mode Mode `json:"mode,omitempty" cbor:"1,keyasint,omitempty"`
	// Fraction is the share of the slots to move, in (0, 1]. A replacement rounds it to whole nodes.
	Fraction float64 `json:"fraction,omitempty" cbor:"2,keyasint,omitempty"`
	// Activate lists standby nodes that start to own slots. For the first committee, empty means all.
	Activate []committee.NodeID `json:"activate,omitempty" cbor:"3,keyasint,omitempty"`
	// Drain lists nodes that give up their slots.
	Drain []committee.NodeID `json:"drain,omitempty" cbor:"4,keyasint,omitempty"`
	// Evict lists failed nodes that give up their slots, to standby nodes if there are any. One plan
	// evicts at most a third of the serving nodes.
	Evict []committee.NodeID `json:"evict,omitempty" cbor:"5,keyasint,omitempty"`
	// Join and Leave continue an earlier plan. Unlike Activate and Drain, they keep the weight that should serve.
	Join  []committee.NodeID `json:"join,omitempty" cbor:"6,keyasint,omitempty"`
	Leave []committee.NodeID `json:"leave,omitempty" cbor:"7,keyasint,omitempty"`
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

// Headroom is the number of slots that still fit on the disk of a node.
type Headroom struct {
	// Peak limits the slots that the node gains in one plan. Those that it loses free nothing until they are released.
	Peak int
	// Steady is the lower limit that a replacement, which can wait, keeps to. It is negative on a fuller disk.
	Steady int
}

// Vacancy is the difference between the nodes that should serve and those that do. Only the operator, and a
// replacement by a node of another weight, change the former.
type Vacancy struct {
	// Weight is negative if too much weight serves.
	Weight int `cbor:"1,keyasint,omitempty"`
	// NodeCount is Weight in average nodes, and 0 unless a standby node should start to serve.
	NodeCount int `cbor:"2,keyasint,omitempty"`
}

// Announcement is a planned rotation, whose receivers may have copied their slots already.
type Announcement struct {
	Mode  Mode            `cbor:"1,keyasint"`
	Moves committee.Moves `cbor:"2,keyasint"`
	// Leaving are the nodes that the rotation replaces with Joining.
	Leaving []committee.NodeID `cbor:"3,keyasint,omitempty"`
	Joining []committee.NodeID `cbor:"4,keyasint,omitempty"`
	// WeightChange is the weight of Joining less that of Leaving.
	WeightChange int `cbor:"8,keyasint,omitempty"`
	// DeferredCount is the number of slots that a reshuffle left for a later epoch.
	DeferredCount int `cbor:"5,keyasint,omitempty"`
	// ExceedsLimits means that the plan had to give a failure domain more than f shards of a partition.
	ExceedsLimits bool `cbor:"6,keyasint,omitempty"`
	// SlotBytes is the caller's estimate of a slot's size, from before any copy for this plan. Plan ignores it.
	SlotBytes float64 `cbor:"7,keyasint,omitempty"`
	// DeferredFraction is the part of a replacement that awaits draining nodes, and UnmetFraction the part for which no
	// node is expected. Both are 0 without PlanInput.ShouldAwaitStandby.
	DeferredFraction float64 `cbor:"9,keyasint,omitempty"`
	UnmetFraction    float64 `cbor:"10,keyasint,omitempty"`
}

// PlanInput is everything that a plan depends on.
type PlanInput struct {
	// Previous is nil for the first committee.
	Previous *committee.Committee
	Epoch    uint64
	// Params is used only for the first committee.
	Params blob.Params
	// Members lists the registered nodes. A member of Previous that is omitted is drained, and stays
	// in the committee while a slot names it.
	Members []committee.Member
	Request Request
	// IsAccepted reports whether the index sync of node was accepted in Previous.Epoch. Nil means no.
	IsAccepted func(node committee.NodeID, partition int) bool
	// IsReleased reports whether the source node holds nothing of the slot any more. Nil means no.
	IsReleased func(node committee.NodeID, partition, shard int) bool

	// Unavailable nodes receive no slot, except in the first committee. A replacement takes them first.
	Unavailable map[committee.NodeID]bool
	// Frozen nodes are unavailable, and lose slots only if Request or Reversals name them.
	Frozen map[committee.NodeID]bool
	// Slow nodes are replaced last, since one source would hand over a whole node's data.
	Slow map[committee.NodeID]bool
	// Headroom has no entry for a node whose disk is unlimited.
	Headroom map[committee.NodeID]Headroom
	// Vacancy is that of the previous plan.
	Vacancy Vacancy

	// Reversals return the slots of moves that cannot finish to their sources.
	Reversals []committee.Move
	// Announced, if Request has a mode, is applied instead of that mode as far as it is still valid. Otherwise the
	// plan only prefers other standby nodes to those that it names.
	Announced *Announcement
	// ShouldFillFraction adds a reshuffle to a replacement that moves at most half of Request.Fraction.
	ShouldFillFraction bool
	// IsFractionStrict rounds Request.Fraction down. It also makes a replacement wait for draining nodes to become
	// standby nodes, instead of reshuffling.
	IsFractionStrict bool
	// ShouldAwaitStandby leaves to the remainder the part of a replacement that draining nodes can take over later.
	ShouldAwaitStandby bool
	// IsHandoverUnfinished means that owners are still copying. If the nodes that they replace have not all been
	// released, a replacement then becomes no reshuffle.
	IsHandoverUnfinished bool
	// IsReplacementDeferred means that Request is such a remainder. It becomes no reshuffle if those nodes have failed.
	IsReplacementDeferred bool
}

// PlanResult is the next committee, without its times and writer keys.
type PlanResult struct {
	Draft committee.Draft
	// Announcement describes the plan. Its Mode is the mode that was applied.
	Announcement
	// Remainder is the part of the request that would have exceeded a limit. If it is not nil, plan it
	// in another epoch, once the sources of this one are released.
	Remainder *Request
	Vacancy   Vacancy
	// KeptNodes should give up their slots, but the other nodes have no headroom for them.
	KeptNodes []committee.NodeID
	// FullNodes would have gained more slots if they had the headroom.
	FullNodes []committee.NodeID
	// Outcome describes the owners once Remainder is applied too.
	Outcome Outcome
	// IsLimited means that the plan as requested would have given a failure domain more than f shards of a partition.
	IsLimited bool
}
