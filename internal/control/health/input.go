// Package health computes the one verdict on a cluster that the status command, the status page, the metrics and
// the guards of operator commands share. It does no I/O.
package health

import (
	"maps"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

// Input is what the leading controller knows of the cluster.
type Input struct {
	Committee *committee.Committee
	// EpochAge is the time since the leader started or learned of Committee.
	EpochAge time.Duration
	// Nodes describes the members. A member without an entry is down.
	Nodes       map[committee.NodeID]Node
	Gateways    []Gateway
	Controllers []Controller
	// IntactSlots had all their data, spread over their holders, when Committee started, and none of those has restarted.
	IntactSlots SlotSet
	// ForgottenNodes have a valid certificate and hold pairs, but are not members: they enrolled in an epoch that is lost.
	ForgottenNodes []committee.NodeID
}

// SlotSet holds a set of shards for each partition.
type SlotSet = map[int]committee.ShardSet

// Node is the latest knowledge of one storage node.
type Node struct {
	IsDown bool
	// IsUnreachableFromGateways and IsUnreachableFromPeers describe a node that still sends heartbeats.
	IsUnreachableFromGateways bool
	IsUnreachableFromPeers    bool
	IsQuarantined             bool

	// IsDuplicated means that two processes send heartbeats with the node's identity, so neither report is reliable.
	IsDuplicated bool
	// IsReadOnly means that the node refuses new pairs. It still serves reads.
	IsReadOnly bool
	// HasUnknownKey is that of membership.NodeReport, and implies IsReadOnly.
	HasUnknownKey bool
	// IsAtUndecidedLimit is that of membership.NodeReport.
	IsAtUndecidedLimit bool
	// DiskError is the node's own text on Disk.
	Disk      membership.DiskState
	DiskError string
	// IsDiskUnreadable is that of membership.DiskReport.
	IsDiskUnreadable bool
	// HasUnknownFiles means that its store has set files aside.
	HasUnknownFiles bool

	// Epoch is the epoch that the fields below describe. It is 0 while the store is not open.
	Epoch uint64
	// UnsyncedSlots are the owned slots for which the node acknowledges no commit yet.
	UnsyncedSlots SlotSet
	// AwaitedSlots are the owned slots that the node has not yet found complete in Epoch.
	AwaitedSlots SlotSet
	// MissingSlots are the owned slots that are known to lack pairs other than those of recent writes.
	MissingSlots SlotSet
	// UnscannedSlots is that of membership.NodeReport. The node may have restarted while it was rebuilding them.
	UnscannedSlots SlotSet
	// HeldSlots are the slots of other owners for which the node still holds data.
	HeldSlots SlotSet
	// PartialSlots are the held slots that it never completed, and DamagedSlots the former slots that have lost pairs.
	PartialSlots, DamagedSlots SlotSet
	// LostSlots are the owned slots that lack a pair that cannot be rebuilt.
	LostSlots SlotSet
	// LostBlobCounts is the number of blobs that cannot be rebuilt, by partition.
	LostBlobCounts map[int]int
}

// Gateway is the latest knowledge of one gateway.
type Gateway struct {
	ID      string `json:"id"`
	IsDown  bool   `json:"is_down"`
	Epoch   uint64 `json:"epoch"`
	Version string `json:"version"`
	// IsReadOnly means that all its writer keys are retired, or HasUnknownKey.
	IsReadOnly bool `json:"-"`
	// HasUnknownKey means that the committee does not list the key with which it signs.
	HasUnknownKey bool `json:"-"`
	// UnreachableNodes are the nodes that this gateway fails to reach.
	UnreachableNodes []committee.NodeID `json:"-"`
	// Reads and Writes count the responses of the last few seconds.
	Reads  ResponseCounts `json:"recent_reads"`
	Writes ResponseCounts `json:"recent_writes"`
}

// ResponseCounts counts the responses of a gateway.
type ResponseCounts struct {
	Total int64 `json:"total"`
	// Failed counts those with a status of 500 or above, and those that the cluster cut short.
	Failed int64 `json:"failed"`
}

// ControllerState sums up a controller.
type ControllerState string

// The states of a controller.
const (
	ControllerLeader   ControllerState = "leader"
	ControllerFollower ControllerState = "follower"
	// ControllerOutsideQuorum answers, but its Raft member knows of no leader.
	ControllerOutsideQuorum ControllerState = "outside_quorum"
	ControllerDown          ControllerState = "down"
)

// ControllerStates lists every ControllerState.
var ControllerStates = []ControllerState{ControllerLeader, ControllerFollower, ControllerOutsideQuorum, ControllerDown}

// Controller is the latest knowledge of one controller.
type Controller struct {
	ID      string          `json:"id"`
	State   ControllerState `json:"state"`
	Version string          `json:"version"`
}

// WithStoppedNodes returns the input as it would be with nodes down too. It does not modify i.
func (i Input) WithStoppedNodes(nodes ...committee.NodeID) Input {
	i.Nodes = maps.Clone(i.Nodes)
	for _, id := range nodes {
		if node, isKnown := i.Nodes[id]; isKnown {
			node.IsDown = true
			i.Nodes[id] = node
		}
	}
	return i
}

// withCommonUnreachableNodes marks the nodes that no running gateway reaches. Eviction distrusts a gateway that
// reaches few nodes, but if every gateway agrees, clients see the result whichever side is at fault.
func (i Input) withCommonUnreachableNodes() Input {
	upCount, failureCounts := 0, map[committee.NodeID]int{}
	for _, gateway := range i.Gateways {
		if !gateway.IsDown {
			upCount++
			for _, id := range gateway.UnreachableNodes {
				failureCounts[id]++
			}
		}
	}
	i.Nodes = maps.Clone(i.Nodes)
	for id, failureCount := range failureCounts {
		if node, isKnown := i.Nodes[id]; isKnown && failureCount >= upCount {
			node.IsUnreachableFromGateways = true
			i.Nodes[id] = node
		}
	}
	return i
}

func (i Input) getNode(id committee.NodeID) Node {
	node, isKnown := i.Nodes[id]
	node.IsDown = node.IsDown || !isKnown
	return node
}

// isLagging reports whether a process that is in epoch has had the time to learn of the current one.
func (i Input) isLagging(epoch uint64) bool {
	return epoch+1 < i.Committee.Epoch || epoch < i.Committee.Epoch && i.EpochAge > epochGracePeriod
}

// isServing reports whether gateways can read from the node.
func (n Node) isServing() bool {
	return !n.IsDown && !n.IsUnreachableFromGateways && n.Epoch > 0 && !n.IsDiskUnreadable
}

// isFaulty reports whether the node cannot be relied on for the data that it holds.
func (n Node) isFaulty() bool {
	return !n.isServing() || n.IsUnreachableFromPeers || n.IsQuarantined || n.IsDuplicated || n.Disk.IsRecovering()
}

// isSlotPartial reports whether the node, which is a source of the slot, never completed it. A report of an earlier
// epoch describes the slot as an owned one.
func (n Node) isSlotPartial(partition, shard int) bool {
	return n.PartialSlots[partition].Has(shard) || n.AwaitedSlots[partition].Has(shard) ||
		n.MissingSlots[partition].Has(shard) || n.LostSlots[partition].Has(shard)
}

// IsNodeLagging reports whether a node has had the time to adopt the current epoch, and has not.
func (i Input) IsNodeLagging(id committee.NodeID) bool { return i.isLagging(i.getNode(id).Epoch) }

// IsSlotReleased reports whether the slot has sources and its owner has confirmed the pairs of each, so that its
// handover is over whatever has happened to the owner since.
func (i Input) IsSlotReleased(partition, shard int) bool {
	sources := i.Committee.GetSlot(partition, shard).Sources
	for _, id := range sources {
		source := i.Nodes[id]
		if source.Epoch != i.Committee.Epoch || source.HeldSlots[partition].Has(shard) || source.DamagedSlots[partition].Has(shard) {
			return false
		}
	}
	return len(sources) > 0
}
