package rotation

import (
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
)

// Summary describes a rotation to operators.
type Summary struct {
	Epoch              uint64       `json:"epoch" cbor:"1,keyasint"`
	Mode               planner.Mode `json:"mode" cbor:"2,keyasint"`
	MovedSlotCount     int          `json:"moved_slot_count" cbor:"3,keyasint"`
	RequestedSlotCount int          `json:"requested_slot_count" cbor:"4,keyasint"`
	// IsShort means that it moves clearly fewer slots than requested, and HasRemainder that later epochs move more.
	IsShort      bool `json:"is_short" cbor:"5,keyasint"`
	HasRemainder bool `json:"has_remainder" cbor:"6,keyasint"`
	// Reasons say why it is short, or has another mode than requested.
	Reasons []string `json:"reasons" cbor:"7,keyasint"`
}

// Preview is what a rotation would do. Its bytes are estimates.
type Preview struct {
	Summary
	SlotCount  int   `json:"slot_count"`
	MovedBytes int64 `json:"moved_bytes"`
	// Nodes are those that gain or lose slots.
	Nodes []NodePreview `json:"nodes"`
}

// NodePreview is what a rotation would do to one node.
type NodePreview struct {
	ID              committee.NodeID `json:"id"`
	SlotCountBefore int              `json:"slot_count_before"`
	SlotCountAfter  int              `json:"slot_count_after"`
	GainedSlotCount int              `json:"gained_slot_count"`
	LostSlotCount   int              `json:"lost_slot_count"`
	// UsedBytesPeak is the use after it has copied its new slots, and before it has released any.
	UsedBytesBefore int64 `json:"used_bytes_before"`
	UsedBytesPeak   int64 `json:"used_bytes_peak"`
	UsedBytesAfter  int64 `json:"used_bytes_after"`
	CapacityBytes   int64 `json:"capacity_bytes"`
}

// Summarize returns the summary of a rotation.
func (r Result) Summarize() Summary {
	return Summary{
		Epoch: r.Draft.Epoch, Mode: r.Mode, MovedSlotCount: len(r.Moves), RequestedSlotCount: r.RequestedSlotCount,
		IsShort: r.IsShort(), HasRemainder: r.Remainder != nil, Reasons: append([]string{}, r.Reasons...),
	}
}

// BuildPreview returns the effect of result, which is a plan for c.
func (c Cluster) BuildPreview(result Result) Preview {
	slotBytes := c.EstimateSlotBytes()
	preview := Preview{
		Summary:    result.Summarize(),
		SlotCount:  c.getSlotCount(),
		MovedBytes: int64(slotBytes * float64(len(result.Moves))),
		Nodes:      []NodePreview{},
	}
	gainedCounts, lostCounts := map[committee.NodeID]int{}, map[committee.NodeID]int{}
	for _, move := range result.Moves {
		gainedCounts[move.To]++
		lostCounts[move.From]++
	}
	for _, member := range c.Committee.Members {
		gainedCount, lostCount := gainedCounts[member.ID], lostCounts[member.ID]
		if gainedCount+lostCount == 0 {
			continue
		}
		use, ownedCount := c.GetDiskUse(member.ID, slotBytes), c.Committee.GetSlotCount(member.ID)
		peakBytes := use.UsedBytes + slotBytes*float64(gainedCount)
		preview.Nodes = append(preview.Nodes, NodePreview{
			ID:              member.ID,
			SlotCountBefore: ownedCount,
			SlotCountAfter:  ownedCount + gainedCount - lostCount,
			GainedSlotCount: gainedCount,
			LostSlotCount:   lostCount,
			UsedBytesBefore: int64(use.UsedBytes),
			UsedBytesPeak:   int64(peakBytes),
			UsedBytesAfter:  int64(max(0, peakBytes-slotBytes*float64(lostCount))),
			CapacityBytes:   int64(use.CapacityBytes),
		})
	}
	return preview
}
