package control

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/control/rotation"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// state is what a controller must remember besides the committee and the policy.
// It is the content of a checkpoint, whose signature domain carries the format version.
type state struct {
	// Acceptances holds the current epoch's accepted partitions of each node.
	Acceptances map[committee.NodeID]committee.PartitionSet `cbor:"1,keyasint"`
	// StoreCounters holds a recent store counter of each node (invariant I9).
	StoreCounters map[committee.NodeID]committee.StoreCounter `cbor:"19,keyasint,omitempty"`
	// PreviousReplicas are the previous committee's checkpoint replicas, until a quorum of them has
	// installed the current committee.
	PreviousReplicas voteWeights `cbor:"2,keyasint,omitempty"`

	Changes  pendingChanges   `cbor:"3,keyasint"`
	Rotation *pendingRotation `cbor:"4,keyasint,omitempty"`
	// Remainder is the part of a request that the planner deferred to a later epoch.
	Remainder *planner.Request `cbor:"5,keyasint,omitempty"`
	// StartedRotations lets a client repeat a recent request without rotating twice.
	StartedRotations []startedRotation `cbor:"6,keyasint,omitempty"`

	// DrainedNodes get no slots. The value is true if the node then leaves the cluster.
	DrainedNodes     map[committee.NodeID]bool       `cbor:"7,keyasint"`
	QuarantinedNodes map[committee.NodeID]quarantine `cbor:"8,keyasint"`

	// IsOverdue means that the previous epoch ended past its deadline with its handover unfinished.
	// Without it, each scheduled epoch would hide the overrun behind a new deadline.
	IsOverdue bool `cbor:"9,keyasint,omitempty"`
	// IsRemainderStalled means that the latest scheduled rotation found no handover unfinished, and that neither it nor a
	// later epoch has moved a slot or answered an operator's rotation.
	IsRemainderStalled bool `cbor:"178,keyasint,omitempty"`
	// ReservationID is random, so that two leaders who reserve one number notice it.
	ReservationID uint64 `cbor:"10,keyasint,omitempty"`
	// Formats bounds those of the next committee from below. The checkpoint replicas store it before that is signed, so a
	// leader that never sees the committee cannot sign a successor with a lower format.
	Formats formats `cbor:"11,keyasint,omitzero"`
	// MinEra does the same for its era.
	MinEra blob.Era `cbor:"110,keyasint,omitempty"`
	// UnsyncedEraCount is the number of eras that losses have started since every holder was last seen synced.
	UnsyncedEraCount int `cbor:"111,keyasint,omitempty"`
	// EraExtension is the time by which the committee's era started early, and so lasts longer.
	EraExtension time.Duration `cbor:"112,keyasint,omitempty"`
	// GenesisID is random, and tells apart two histories that began with the same keys. Zero means unknown.
	GenesisID uint64 `cbor:"60,keyasint,omitempty"`
	// MinEpoch is the lowest number that the next reservation may take.
	MinEpoch uint64 `cbor:"61,keyasint,omitempty"`
	// SkippedEpochs holds the latest ranges of numbers that skipLostEpochs has left out.
	SkippedEpochs []epochRange `cbor:"70,keyasint,omitempty"`
	// Admins is the list that the controllers enforce. The policy has a copy.
	Admins membership.AdminList `cbor:"69,keyasint,omitempty"`
	// Format2AdminNames holds the keys of Admins for a leader of format 2, which checks revocations against them.
	Format2AdminNames map[string]bool `cbor:"66,keyasint,omitempty"`
	// IsRestored means that a backup has supplied a committee since the latest recovery.
	IsRestored bool `cbor:"65,keyasint,omitempty"`
	// IsCollected means that a node or gateway has supplied a leader's first committee since the latest recovery.
	IsCollected bool `cbor:"68,keyasint,omitempty"`

	Schedule            rotation.Schedule              `cbor:"20,keyasint,omitzero"`
	MaintenanceEndTimes map[committee.NodeID]time.Time `cbor:"21,keyasint,omitempty"`
	Vacancy             planner.Vacancy                `cbor:"22,keyasint,omitzero"`
	LastRotation        *rotation.Summary              `cbor:"23,keyasint,omitempty"`

	History        history                            `cbor:"62,keyasint,omitzero"`
	Restrictions   restrictions                       `cbor:"63,keyasint,omitzero"`
	AddressChanges map[committee.NodeID]addressChange `cbor:"64,keyasint,omitempty"`
	EpochStart     epochStart                         `cbor:"67,keyasint,omitzero"`
}

// pendingChanges are applied by an early epoch.
type pendingChanges struct {
	IsDue bool `cbor:"1,keyasint,omitempty"`
	// Members are added, or replace the member with the same ID.
	Members  map[committee.NodeID]committee.Member `cbor:"2,keyasint"`
	Activate []committee.NodeID                    `cbor:"3,keyasint,omitempty"`
	Evict    []committee.NodeID                    `cbor:"4,keyasint,omitempty"`
	// WriterKeys, unless nil, is the committee's whole list with keys added or retired.
	WriterKeys []committee.WriterKey `cbor:"5,keyasint,omitempty"`
	Revoke     []identity.Peer       `cbor:"6,keyasint,omitempty"`
	// IgnoresRoom lets the epoch fill disks, as the operator has insisted.
	IgnoresRoom bool `cbor:"20,keyasint,omitempty"`
	// IsDeferred means that the latest epoch could not be planned, so that the slots have yet to follow the member edits.
	IsDeferred bool `cbor:"60,keyasint,omitempty"`
	// HasLoss makes the epoch the committee's LossEpoch.
	HasLoss bool `cbor:"110,keyasint,omitempty"`
}

// getDeferred returns what remains of p once its epoch has started.
func (p pendingChanges) getDeferred() pendingChanges {
	if !p.IsDeferred {
		return pendingChanges{}
	}
	return pendingChanges{IsDeferred: true, Activate: p.Activate, IgnoresRoom: p.IgnoresRoom}
}

type pendingRotation struct {
	// RequestIDs names the requests that this rotation answers. A scheduled one has none.
	RequestIDs []uint64      `cbor:"1,keyasint,omitempty"`
	Mode       planner.Mode  `cbor:"2,keyasint"`
	Fraction   float64       `cbor:"3,keyasint"`
	Notice     time.Duration `cbor:"4,keyasint"`
	StartTime  time.Time     `cbor:"5,keyasint"`
	// Announced, unless nil, is the plan that the next owners are copying. Reasons explain its size.
	Announced *planner.Announcement `cbor:"6,keyasint,omitempty"`
	Reasons   []string              `cbor:"7,keyasint,omitempty"`
}

type startedRotation struct {
	RequestID   uint64 `cbor:"1,keyasint"`
	Epoch       uint64 `cbor:"2,keyasint"`
	IsCancelled bool   `cbor:"3,keyasint,omitempty"`
}

// epochRange holds the epochs from Start up to End, which is excluded.
type epochRange struct {
	Start uint64 `cbor:"1,keyasint"`
	End   uint64 `cbor:"2,keyasint"`
}

type quarantine struct {
	Reason    string    `cbor:"1,keyasint"`
	StartTime time.Time `cbor:"2,keyasint"`
}

// snapshot is the whole durable state. It is immutable once a term has published it.
type snapshot struct {
	state
	revision uint64
	// reservedEpoch is the highest epoch number that a controller may have signed or is about to sign.
	reservedEpoch uint64
	// committee is nil before the first epoch.
	committee *committee.Committee
	policy    membership.Policy

	// documents is the signed form of the fields above, and the value in the StateStore.
	documents      membership.Documents
	checkpointHash blob.Hash
	// policyHistory ends with documents.Policy once the snapshot is published. It is not stored.
	policyHistory membership.PolicyHistory

	// genesis stands in for committee while that is nil. It is not stored.
	genesis Genesis
	// isRecovered means that this leader has merged what a quorum of nodes holds. It is not stored either.
	isRecovered bool
	// recoveryRevision is the revision of that recovery, for Policy.RecoveryRevision. It is not stored either.
	recoveryRevision uint64
	// sequence numbers the snapshots of one term, from 1. It is not stored either.
	sequence uint64
	// signedEpoch is the latest epoch that this term has signed, or 0. It is not stored either.
	signedEpoch uint64
}

// parseSnapshot verifies and decodes documents, any of which may be absent.
func parseSnapshot(documents membership.Documents, key ed25519.PublicKey) (*snapshot, uint64, error) {
	s := &snapshot{documents: documents}
	var checkpoint membership.Checkpoint
	var err error
	if documents.Committee != nil {
		if s.committee, err = committee.Parse(documents.Committee, key); err != nil {
			return nil, 0, err
		}
	}
	if documents.Policy != nil {
		if s.policy, err = membership.ParseDocument[membership.Policy](documents.Policy, key); err != nil {
			return nil, 0, err
		}
	}
	if documents.Checkpoint != nil {
		if checkpoint, err = membership.ParseDocument[membership.Checkpoint](documents.Checkpoint, key); err != nil {
			return nil, 0, err
		}
		if err := codec.UnmarshalSigned(checkpoint.State, &s.state); err != nil {
			return nil, 0, err
		}
		s.revision, s.reservedEpoch = checkpoint.Revision, checkpoint.ReservedEpoch
		s.checkpointHash = blob.Sum(documents.Checkpoint)
	}
	s.allocateMaps()
	s.mergeAdmins(s.policy.Admins)
	return s, checkpoint.Epoch, nil
}

func (s *state) allocateMaps() {
	allocateMap(&s.Acceptances)
	allocateMap(&s.Changes.Members)
	allocateMap(&s.DrainedNodes)
	allocateMap(&s.MaintenanceEndTimes)
	allocateMap(&s.QuarantinedNodes)
}

func allocateMap[M ~map[K]V, K comparable, V any](target *M) {
	if *target == nil {
		*target = M{}
	}
}

// clone returns a copy whose state may be modified. It shares the committee and the policy's maps.
func (s *snapshot) clone() *snapshot {
	result := *s
	result.state = state{}
	if err := codec.UnmarshalSigned(codec.Marshal(s.state), &result.state); err != nil {
		panic(fmt.Errorf("the controller's state does not survive encoding: %w", err))
	}
	result.allocateMaps()
	return &result
}

// signCheckpoint brings the signed checkpoint up to date.
func (s *snapshot) signCheckpoint(key ed25519.PrivateKey) {
	s.allocateMaps()
	s.documents.Checkpoint = membership.SignDocument(key, membership.Checkpoint{
		Revision: s.revision, Epoch: s.getEpoch(), ReservedEpoch: s.reservedEpoch, State: codec.Marshal(s.state),
	})
	s.checkpointHash = blob.Sum(s.documents.Checkpoint)
}

// hasCheckpointOf reports whether s differs from other at most in its policy.
func (s *snapshot) hasCheckpointOf(other *snapshot) bool {
	return s.checkpointHash == other.checkpointHash && s.isRecovered == other.isRecovered
}

func (s *snapshot) setPolicy(policy membership.Policy, key ed25519.PrivateKey) {
	s.policy, s.documents.Policy = policy, membership.SignDocument(key, policy)
}

// setCommittee starts the epoch of next, which voids all acceptances.
func (s *snapshot) setCommittee(next *committee.Committee) {
	s.History.advanceCommittee(s.committee, next)
	s.committee, s.documents.Committee = next, next.Bytes()
	s.reservedEpoch = max(s.reservedEpoch, next.Epoch)
	clear(s.Acceptances)
}

func (s *snapshot) getEpoch() uint64 {
	if s.committee == nil {
		return 0
	}
	return s.committee.Epoch
}

// reserveEpoch reserves a number above every one that may have been signed.
func (s *snapshot) reserveEpoch() {
	s.reservedEpoch, s.ReservationID = max(s.reservedEpoch+1, s.MinEpoch), rand.Uint64()
}

// hasReservation reports whether the number of the next epoch is reserved.
func (s *snapshot) hasReservation() bool {
	return s.reservedEpoch > s.getEpoch()
}

// skipsEpoch reports whether another leader may have signed a successor of the committee.
func (s *snapshot) skipsEpoch() bool {
	return s.reservedEpoch > s.getEpoch()+1
}

func (s *state) addAcceptance(node committee.NodeID, partitions committee.PartitionSet) {
	s.Acceptances[node] = s.Acceptances[node].Union(partitions)
}
