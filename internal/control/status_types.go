package control

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
)

// NodeState sums up a node for operators.
type NodeState string

// The states of a node.
const (
	// NodeActive owns slots and holds all their data.
	NodeActive NodeState = "active"
	// NodeCatchingUp owns slots and is not known to hold all their data.
	NodeCatchingUp NodeState = "catching_up"
	// NodeDraining owns no slot but may hold data that an owner needs.
	NodeDraining NodeState = "draining"
	// NodeStandby holds nothing that is needed.
	NodeStandby NodeState = "standby"
	// NodeDown has no connection to the controller, or no process at its registered address.
	NodeDown NodeState = "down"
)

// The values of NodeStatus.Flags besides health.Flags.
const (
	flagDrained     = "drained"
	flagLost        = "lost"
	flagMaintenance = "maintenance"
	flagRemoved     = "removed"
	flagSlow        = "slow"
)

// Status describes the cluster. It rests only on reports of the current epoch from each
// node's current incarnation.
type Status struct {
	health.Verdict
	RotationStatus
	LayoutStatus
	FloorStatus
	// Format is the newest format that 2f + 1 shards of every partition have activated.
	Format int `json:"format"`

	Epoch     uint64    `json:"epoch"`
	StartTime time.Time `json:"start_time"`
	Deadline  time.Time `json:"deadline"`
	// HandoverComplete means that every slot's owner is up and holds all its data.
	HandoverComplete bool `json:"handover_complete"`
	// HasRemainder means that a request was split, and another epoch follows this handover.
	HasRemainder bool `json:"has_remainder"`
	// IsOverdue means that a handover, of this epoch or an earlier one, has outlasted its deadline.
	IsOverdue bool `json:"is_overdue"`
	// IsStalled means that too few nodes answer, so that no epoch can start.
	IsStalled bool `json:"is_stalled"`

	ShardCount          int `json:"shard_count"`
	PartitionCount      int `json:"partition_count"`
	SlotCount           int `json:"slot_count"`
	IncompleteSlotCount int `json:"incomplete_slot_count"`
	// UncheckedSlotCount counts the incomplete slots that show no fault, and that their owner has yet to check in this epoch.
	UncheckedSlotCount int `json:"unchecked_slot_count"`
	// MovedSlotCount counts the slots that have sources or a new owner. AwaitedSlotCount counts
	// those of them that their owner has not yet completed in this epoch.
	MovedSlotCount   int `json:"moved_slot_count"`
	AwaitedSlotCount int `json:"awaited_slot_count"`

	Nodes       []NodeStatus        `json:"nodes"`
	Gateways    []health.Gateway    `json:"gateways"`
	Edges       []EdgeStatus        `json:"edges"`
	Controllers []health.Controller `json:"controllers"`
	WriterKeys  []WriterKeyStatus   `json:"writer_keys"`
}

// NodeStatus describes one member. The counters come from its latest report.
type NodeStatus struct {
	ID                  committee.NodeID `json:"id"`
	State               NodeState        `json:"state"`
	Address             string           `json:"address"`
	Zone                string           `json:"zone"`
	Weight              int              `json:"weight"`
	Version             string           `json:"version"`
	SlotCount           int              `json:"slot_count"`
	IncompleteSlotCount int              `json:"incomplete_slot_count"`
	// AwaitedSlotCount counts the incomplete slots that have not been complete, apart from missed writes, in this epoch.
	AwaitedSlotCount int `json:"awaited_slot_count"`
	// LostSlotCount counts the incomplete slots that lack only blobs that cannot be rebuilt.
	LostSlotCount int   `json:"lost_slot_count"`
	HeldSlotCount int   `json:"held_slot_count"`
	MissingPairs  int   `json:"missing_pairs"`
	LostBlobs     int   `json:"lost_blobs"`
	CopiedBytes   int64 `json:"copied_bytes"`
	StoredBytes   int64 `json:"stored_bytes"`
	FreeBytes     int64 `json:"free_bytes"`
	// TotalBytes is the size of the node's file system, or 0 if that is unknown.
	TotalBytes       int64    `json:"total_bytes"`
	Flags            []string `json:"flags"`
	QuarantineReason string   `json:"quarantine_reason,omitempty"`
	// IneligibleReason is the problem that keeps the node from gaining slots, if it has one.
	IneligibleReason   string     `json:"ineligible_reason,omitempty"`
	MaintenanceEndTime *time.Time `json:"maintenance_end_time,omitempty"`
	// IsRemovalBlocked means that the node stays registered because its real disk may hold a blob that cannot be rebuilt,
	// or because it has files in lost+found.
	IsRemovalBlocked bool `json:"is_removal_blocked,omitempty"`
}

// IsBeingRemoved reports whether an epoch will unregister the node once it is no longer needed.
func (n NodeStatus) IsBeingRemoved() bool { return slices.Contains(n.Flags, flagRemoved) }

// GetDiskUsage returns the share of the node's file system that is unavailable to new pairs, or 0 if that is unknown.
// Other files may fill the disk too.
func (n NodeStatus) GetDiskUsage() float64 {
	if n.TotalBytes <= 0 {
		return 0
	}
	return 1 - float64(n.FreeBytes)/float64(n.TotalBytes)
}

// CanCatchUp reports whether the node can store the pairs that it lacks.
func (n NodeStatus) CanCatchUp() bool {
	return !slices.Contains(n.Flags, health.FlagReadOnly) && !slices.Contains(n.Flags, health.FlagDiskFull)
}

// WriterKeyStatus describes one writer key of the committee.
type WriterKeyStatus struct {
	// ID is blob.GetWriterKeyID in hexadecimal.
	ID        string `json:"id"`
	IsRetired bool   `json:"is_retired"`
	Gateway   string `json:"gateway"`
}

// IsRotationFinished reports whether the handover of epoch, and of the epochs into which its
// request was split, is over. A node that is down or refuses writes delays it only if slots move to that node,
// and neither a missed write nor a blob that cannot be rebuilt does.
func (s Status) IsRotationFinished(epoch uint64) bool {
	isCatchingUp := func(node NodeStatus) bool {
		return node.State == NodeCatchingUp && node.AwaitedSlotCount > 0 && node.CanCatchUp()
	}
	return s.Epoch >= epoch && !s.HasRemainder && s.AwaitedSlotCount == 0 && !slices.ContainsFunc(s.Nodes, isCatchingUp)
}
