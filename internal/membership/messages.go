package membership

import (
	"context"
	"net/netip"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership/reachability"
)

// PollDuration is how long a controller holds a heartbeat for which it has no update.
const PollDuration = 3 * time.Second

// MaxFaultReportCount limits the fault reports in one heartbeat.
const MaxFaultReportCount = 32

// Controller is an agent's connection to the leading controller.
type Controller interface {
	ExchangeHeartbeat(ctx context.Context, heartbeat Heartbeat) (HeartbeatReply, error)
}

// NodeReport is a node's account of its slots.
type NodeReport struct {
	DiskReport

	// Epoch is the epoch that the report describes. It is void in any other.
	Epoch uint64 `cbor:"1,keyasint,omitempty"`
	// SyncedPartitions are the partitions whose new-owner index sync finished in Epoch.
	SyncedPartitions committee.PartitionSet `cbor:"2,keyasint"`
	// IncompleteSlots lists, by partition, the owned slots that are not yet authoritative, or lack a
	// pair that may still be obtained.
	IncompleteSlots map[int]committee.ShardSet `cbor:"3,keyasint,omitempty"`
	// HeldSlots lists, by partition, the slots that the node does not own but for which it
	// still holds pairs or the index. Pre-copies are excluded.
	HeldSlots    map[int]committee.ShardSet `cbor:"4,keyasint,omitempty"`
	MissingPairs int                        `cbor:"5,keyasint,omitempty"`
	LostBlobs    int                        `cbor:"6,keyasint,omitempty"`
	CopiedBytes  int64                      `cbor:"7,keyasint,omitempty"`
	StoredBytes  int64                      `cbor:"8,keyasint,omitempty"`
	FreeBytes    int64                      `cbor:"9,keyasint,omitempty"`
	Writable     bool                       `cbor:"10,keyasint,omitempty"`
	// LostSlots lists, by partition, the owned slots that lack a pair that cannot be rebuilt.
	LostSlots map[int]committee.ShardSet `cbor:"11,keyasint,omitempty"`

	// BehindSlots are the incomplete slots that lack only missed writes, so that their handover is over.
	BehindSlots map[int]committee.ShardSet `cbor:"20,keyasint,omitempty"`

	// UnsyncedSlots and MissingSlots say why slots are incomplete: the node is not yet authoritative, or it lacks
	// pairs other than those of recent writes.
	UnsyncedSlots map[int]committee.ShardSet `cbor:"40,keyasint,omitempty"`
	MissingSlots  map[int]committee.ShardSet `cbor:"41,keyasint,omitempty"`
	// LostBlobCounts is LostBlobs by partition.
	LostBlobCounts map[int]int `cbor:"42,keyasint,omitempty"`
	// MaxPairCounts is, by partition, the most pairs that the node stores for one slot.
	MaxPairCounts map[int]int `cbor:"43,keyasint,omitempty"`
	// KnownPairCounts has the partitions for which MissingPairs may be too low, because a sync or a scan is due.
	// Each value is the pairs that it stores or knows to be missing for its incomplete slots there.
	KnownPairCounts map[int]int `cbor:"44,keyasint,omitempty"`
	// UnscannedSlots are the slots of which the node is the accepted owner, and whose missing pairs it has not counted since
	// it started or gained them.
	UnscannedSlots map[int]committee.ShardSet `cbor:"46,keyasint,omitempty"`
	// PartialSlots are the held slots that are not known to have been complete when the node lost them.
	PartialSlots map[int]committee.ShardSet `cbor:"60,keyasint,omitempty"`
	// FirstGapEpochs has, by partition, an epoch before which PartialSlots lack no pair.
	FirstGapEpochs map[int]uint64 `cbor:"62,keyasint,omitempty"`
	// DamagedSlots are the slots of which the node is a source and has lost pairs, whether it holds any or not.
	DamagedSlots map[int]committee.ShardSet `cbor:"61,keyasint,omitempty"`
	// DisconnectedSlots are the held slots whose owner has long answered no request to release them.
	DisconnectedSlots map[int]committee.ShardSet `cbor:"178,keyasint,omitempty"`
	// HasUnknownKey means that the committee lists another signing key for the node, so its acknowledgements are invalid.
	HasUnknownKey bool `cbor:"80,keyasint,omitempty"`
	// IsAtUndecidedLimit means that the store lacks room for a page of undecided records, so an index sync may wait.
	IsAtUndecidedLimit bool         `cbor:"90,keyasint,omitempty"`
	Conversion         LayoutReport `cbor:"95,keyasint,omitzero"`
	// SyncedEra is the lowest era of the node's synced markers, or 0 if an index lacks one. It is valid in later epochs too.
	SyncedEra blob.Era `cbor:"110,keyasint,omitempty"`
}

// FaultReport names a node that served provably wrong data.
type FaultReport struct {
	Node   committee.NodeID `cbor:"1,keyasint"`
	Reason string           `cbor:"2,keyasint"`
}

// Heartbeat tells the controller what an agent holds, so that the reply carries only the rest.
type Heartbeat struct {
	Incarnation uint64 `cbor:"1,keyasint"`
	// Sequence orders the heartbeats of one incarnation.
	Sequence uint64 `cbor:"2,keyasint"`
	// IsPoll requests updates and lets the controller wait PollDuration for one.
	// Any other heartbeat only delivers Report and FaultReports.
	IsPoll              bool                   `cbor:"3,keyasint,omitempty"`
	Epoch               uint64                 `cbor:"4,keyasint,omitempty"`
	AcceptedPartitions  committee.PartitionSet `cbor:"5,keyasint"`
	CheckpointHash      blob.Hash              `cbor:"6,keyasint"`
	PolicyVersion       uint64                 `cbor:"7,keyasint,omitempty"`
	RoutingStateVersion uint64                 `cbor:"8,keyasint,omitempty"`
	Report              *NodeReport            `cbor:"9,keyasint,omitempty"`
	FaultReports        []FaultReport          `cbor:"10,keyasint,omitempty"`
	// PolicyID lets the reply's Documents.Policy be a result of PolicyHistory.GetUpdate.
	PolicyID PolicyID `cbor:"125,keyasint,omitempty"`
	// PolicyRecoveryRevision is the Policy.RecoveryRevision of PolicyVersion.
	PolicyRecoveryRevision uint64 `cbor:"240,keyasint,omitempty"`
	// NeedsPolicyConfirmation, in a heartbeat that is no poll, requests HeartbeatReply.ConfirmedPolicyVersion.
	NeedsPolicyConfirmation bool `cbor:"126,keyasint,omitempty"`
	// Collected answers the CollectRequest of the previous reply.
	Collected *Documents `cbor:"11,keyasint,omitempty"`
	// FillAddress is where a gateway serves fills, if it does. The controller completes an unspecified host.
	FillAddress netip.AddrPort `cbor:"14,keyasint,omitzero"`

	// Format is the highest format that the program supports. Zero means 1.
	Format int `cbor:"15,keyasint,omitempty"`

	// Probes is nil from a release that does not probe.
	Probes *reachability.Report `cbor:"20,keyasint,omitempty"`

	// IsAddressSilent means that a node's latest call to its own registered address got no answer, and that it is
	// not known to listen there.
	IsAddressSilent bool `cbor:"60,keyasint,omitempty"`
	// WriterKeyID names the key with which a gateway signs. Only polls carry it.
	WriterKeyID uint32 `cbor:"80,keyasint,omitempty"`

	// The fields below are only shown to operators, and only polls carry them.
	Traffic   *Traffic           `cbor:"12,keyasint,omitempty"`
	SlowNodes []committee.NodeID `cbor:"13,keyasint,omitempty"`
	Version   string             `cbor:"16,keyasint,omitempty"`
	Prewarm   *PrewarmStatus     `cbor:"75,keyasint,omitempty"`
}

// Documents are the signed documents that an agent persists. Each may be absent.
type Documents struct {
	Committee  []byte `cbor:"1,keyasint,omitempty"`
	Acceptance []byte `cbor:"2,keyasint,omitempty"`
	Checkpoint []byte `cbor:"3,keyasint,omitempty"`
	Policy     []byte `cbor:"4,keyasint,omitempty"`
}

// IsBackup reports whether d has every document of the controllers' state.
func (d Documents) IsBackup() bool {
	return d.Committee != nil && d.Checkpoint != nil && d.Policy != nil
}

// CollectRequest asks an agent for its checkpoint, and for its committee and policy if
// they are newer than these.
type CollectRequest struct {
	Epoch         uint64 `cbor:"1,keyasint,omitempty"`
	PolicyVersion uint64 `cbor:"2,keyasint,omitempty"`
	// PolicyRecoveryRevision also asks for a policy with a lower version, if that IsFromLaterLeader.
	PolicyRecoveryRevision uint64 `cbor:"240,keyasint,omitempty"`
}

// HeartbeatReply carries what the agent lacks.
type HeartbeatReply struct {
	Documents    Documents       `cbor:"1,keyasint"`
	RoutingState *RoutingState   `cbor:"2,keyasint,omitempty"`
	Collect      *CollectRequest `cbor:"3,keyasint,omitempty"`
	// IsWatched requests Traffic in the next poll.
	IsWatched bool        `cbor:"4,keyasint,omitempty"`
	Store     *StoreReply `cbor:"12,keyasint,omitempty"`
	// IsRecovering means that the leader has not recovered its state, and so does not confirm the agent's routing state.
	IsRecovering bool `cbor:"60,keyasint,omitempty"`
	// ProvisionalRoutingState has the Epoch, IncompleteSlots and DownNodes that such a leader knows. Only gateways get it.
	ProvisionalRoutingState *RoutingState `cbor:"61,keyasint,omitempty"`
	// ConfirmedPolicyVersion, unless 0, is a version that no policy exceeded when the heartbeat arrived.
	ConfirmedPolicyVersion uint64 `cbor:"126,keyasint,omitempty"`
	// LeaseKey is the secret of package lease. Only gateways get it.
	LeaseKey *[32]byte `cbor:"50,keyasint,omitempty"`
	// Clock is the leader's wall clock at the end of a poll, in Unix milliseconds, or 0.
	Clock int64 `cbor:"190,keyasint,omitempty"`
}
