package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/identity"
)

// reconnectDuration is how long after an election the status waits for nodes to find the leader.
const reconnectDuration = 2 * time.Second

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
	// NodeDown has no connection to the controller.
	NodeDown NodeState = "down"
)

// Status describes the cluster. It rests only on reports of the current epoch from each
// node's current incarnation.
type Status struct {
	Epoch     uint64    `json:"epoch"`
	StartTime time.Time `json:"start_time"`
	Deadline  time.Time `json:"deadline"`
	// NextRotation is nil if no rotation is scheduled or announced.
	NextRotation *time.Time `json:"next_rotation"`
	// HandoverComplete means that every slot's owner is up and holds all its data.
	HandoverComplete bool `json:"handover_complete"`
	// HasRemainder means that a request was split, and another epoch follows this handover.
	HasRemainder bool `json:"has_remainder"`
	IsOverdue    bool `json:"is_overdue"`

	ShardCount          int `json:"shard_count"`
	PartitionCount      int `json:"partition_count"`
	SlotCount           int `json:"slot_count"`
	IncompleteSlotCount int `json:"incomplete_slot_count"`
	// MovedSlotCount counts the slots that have sources or a new owner. AwaitedSlotCount counts
	// those of them that their owner has not yet completed in this epoch.
	MovedSlotCount   int `json:"moved_slot_count"`
	AwaitedSlotCount int `json:"awaited_slot_count"`

	Nodes      []NodeStatus      `json:"nodes"`
	Gateways   []GatewayStatus   `json:"gateways"`
	WriterKeys []WriterKeyStatus `json:"writer_keys"`
	Warnings   []string          `json:"warnings"`
}

// NodeStatus describes one member. The counters come from its latest report.
type NodeStatus struct {
	ID                  committee.NodeID `json:"id"`
	State               NodeState        `json:"state"`
	Address             string           `json:"address"`
	Zone                string           `json:"zone"`
	Weight              int              `json:"weight"`
	SlotCount           int              `json:"slot_count"`
	IncompleteSlotCount int              `json:"incomplete_slot_count"`
	HeldSlotCount       int              `json:"held_slot_count"`
	MissingPairs        int              `json:"missing_pairs"`
	LostBlobs           int              `json:"lost_blobs"`
	CopiedBytes         int64            `json:"copied_bytes"`
	StoredBytes         int64            `json:"stored_bytes"`
	FreeBytes           int64            `json:"free_bytes"`
	// Flags holds any of "drained", "removed", "lost", "quarantined" and "read_only".
	Flags            []string `json:"flags"`
	QuarantineReason string   `json:"quarantine_reason,omitempty"`
}

// GatewayStatus describes a gateway that has contacted this leader.
type GatewayStatus struct {
	ID     string `json:"id"`
	IsDown bool   `json:"is_down"`
	Epoch  uint64 `json:"epoch"`
}

// WriterKeyStatus describes one writer key of the committee.
type WriterKeyStatus struct {
	// ID is blob.GetWriterKeyID in hexadecimal.
	ID        string `json:"id"`
	IsRetired bool   `json:"is_retired"`
}

// GetStatus returns the status of the cluster.
func (c *Controller) GetStatus(ctx context.Context) (Status, error) {
	t, err := c.getTerm()
	if err != nil {
		return Status{}, err
	}
	// Past the grace period, the operator needs the status to see which nodes recovery lacks.
	isKnown, err := t.pollUntil(ctx, callTimeout, func() bool {
		if t.current.committee == nil || !t.current.isRecovered && time.Since(t.epochSeenAt) < recoveryGracePeriod {
			return false
		}
		return time.Since(t.startedAt) > reconnectDuration || !slices.ContainsFunc(t.current.committee.Members,
			func(member committee.Member) bool { return t.getNodeSessionLocked(member.ID) == nil })
	})
	if err != nil {
		return Status{}, err
	}
	if !isKnown {
		return Status{}, fmt.Errorf("%w: it is waiting for the nodes to connect", ErrUnavailable)
	}
	return t.buildStatus(), nil
}

// buildStatus requires a committee.
func (t *term) buildStatus() Status {
	observed := t.observe(t.getSnapshot())
	current := observed.committee
	status := Status{
		Epoch: current.Epoch, StartTime: current.StartTime, Deadline: current.Deadline,
		ShardCount: current.Params.ShardCount, PartitionCount: current.Params.PartitionCount,
		HasRemainder: observed.Remainder != nil,
		Gateways:     t.getGatewayStatuses(),
		Warnings:     t.getWarnings(observed.snapshot),
	}
	incompleteCounts, isNamed := status.countSlots(observed)
	status.HandoverComplete = status.IncompleteSlotCount == 0 && observed.isRecovered
	status.IsOverdue = status.AwaitedSlotCount > 0 && t.config.Now().After(current.Deadline)
	for _, member := range current.Members {
		status.Nodes = append(status.Nodes, observed.describeNode(member, incompleteCounts[member.ID], isNamed[member.ID]))
	}
	for _, key := range current.WriterKeys {
		id := fmt.Sprintf("%08x", blob.GetWriterKeyID(key.PublicKey))
		status.WriterKeys = append(status.WriterKeys, WriterKeyStatus{ID: id, IsRetired: key.Retired})
	}
	if observed.Rotation != nil {
		status.NextRotation = new(observed.Rotation.StartTime)
	} else if t.config.EpochDuration > 0 {
		status.NextRotation = new(current.StartTime.Add(t.config.EpochDuration))
	}
	return status
}

// countSlots fills in the slot counts. It returns the incomplete slots by owner, and the nodes
// that a slot names as voter or source.
func (s *Status) countSlots(o observation) (incompleteCounts map[committee.NodeID]int, isNamed map[committee.NodeID]bool) {
	incompleteCounts, isNamed = map[committee.NodeID]int{}, map[committee.NodeID]bool{}
	for partition := range s.PartitionCount {
		for shard := range s.ShardCount {
			slot := o.committee.GetSlot(partition, shard)
			owner := o.nodes[slot.Owner]
			s.SlotCount++
			if !owner.isSlotComplete(partition, shard) {
				s.IncompleteSlotCount++
				incompleteCounts[slot.Owner]++
			}
			if slot.Voter == slot.Owner && len(slot.Sources) == 0 {
				continue
			}
			s.MovedSlotCount++
			if owner.isSlotAwaited(partition, shard) {
				s.AwaitedSlotCount++
			}
			isNamed[slot.Voter] = true
			for _, source := range slot.Sources {
				isNamed[source] = true
			}
		}
	}
	return incompleteCounts, isNamed
}

func (o observation) describeNode(member committee.Member, incompleteCount int, isNamed bool) NodeStatus {
	node := o.nodes[member.ID]
	report := node.report
	status := NodeStatus{
		ID: member.ID, Address: member.Address, Zone: member.Zone, Weight: member.Weight,
		SlotCount: o.committee.GetSlotCount(member.ID), IncompleteSlotCount: incompleteCount,
		MissingPairs: report.MissingPairs, LostBlobs: report.LostBlobs,
		CopiedBytes: report.CopiedBytes, StoredBytes: report.StoredBytes, FreeBytes: report.FreeBytes,
		Flags: []string{}, QuarantineReason: o.QuarantinedNodes[member.ID].Reason,
	}
	for _, shards := range report.HeldSlots {
		status.HeldSlotCount += shards.Count()
	}
	switch {
	case node.isDown:
		status.State = NodeDown
	case incompleteCount > 0 || status.SlotCount > 0 && !o.isRecovered:
		status.State = NodeCatchingUp
	case status.SlotCount > 0:
		status.State = NodeActive
	case status.HeldSlotCount > 0 || isNamed && !node.hasCurrentReport || !o.isRecovered:
		status.State = NodeDraining
	default:
		status.State = NodeStandby
	}
	isRemoved, isDrained := o.DrainedNodes[member.ID]
	_, isQuarantined := o.QuarantinedNodes[member.ID]
	for flag, isSet := range map[string]bool{
		"drained": isDrained && !isRemoved, "removed": isRemoved, "lost": member.Lost,
		"quarantined": isQuarantined, "read_only": node.hasCurrentReport && !report.Writable,
	} {
		if isSet {
			status.Flags = append(status.Flags, flag)
		}
	}
	slices.Sort(status.Flags)
	return status
}

func (t *term) getGatewayStatuses() []GatewayStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	gateways := []GatewayStatus{}
	for peer, s := range t.sessions {
		if peer.Role == identity.RoleGateway {
			gateways = append(gateways, GatewayStatus{ID: peer.ID, IsDown: s.isDown(), Epoch: s.epoch})
		}
	}
	slices.SortFunc(gateways, func(a, b GatewayStatus) int { return strings.Compare(a.ID, b.ID) })
	return gateways
}

func (t *term) getWarnings(s *snapshot) []string {
	warnings := append([]string{}, s.committee.GetTolerance().Warnings...)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isStalledLocked() {
		warnings = append(warnings, "no majority of the nodes answers, so no epoch can start: start them or declare them lost")
	}
	if t.planError != nil {
		warnings = append(warnings, "the latest epoch moved nothing: "+t.planError.Error())
	}
	return warnings
}

// isStalledLocked reports whether recovery or a checkpoint has waited too long for a quorum.
func (t *term) isStalledLocked() bool {
	return t.witnessed != t.current && time.Since(t.committedAt) > recoveryGracePeriod
}

// IsRotationFinished reports whether the handover of epoch, and of the epochs into which its
// request was split, is over. A node that is down delays it only if slots move to that node.
func (s Status) IsRotationFinished(epoch uint64) bool {
	isCatchingUp := func(node NodeStatus) bool { return node.State == NodeCatchingUp }
	return s.Epoch >= epoch && !s.HasRemainder && s.AwaitedSlotCount == 0 && !slices.ContainsFunc(s.Nodes, isCatchingUp)
}
