// Package committee defines the signed assignment of slots to nodes for one epoch, and the
// acknowledgements and certificates that refer to it. It does no I/O.
package committee

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// ErrUnknownWriterKey means that a record names a writer key that the committee does not list.
// A newer committee may list it.
var ErrUnknownWriterKey = errors.New("unknown writer key")

// NodeID names a storage node.
type NodeID string

// Member is a registered node. A member that owns no slot is standby or draining.
type Member struct {
	ID      NodeID `cbor:"1,keyasint"`
	Address string `cbor:"2,keyasint,omitempty"`
	// Zone is the failure domain. A member with an empty Zone shares its domain with no other.
	Zone string `cbor:"3,keyasint,omitempty"`
	// Weight is the relative share of slots, at most MaxWeight. Zero means no slots.
	Weight     int               `cbor:"4,keyasint,omitempty"`
	SigningKey ed25519.PublicKey `cbor:"5,keyasint"`
	// Lost means that the operator has declared the data of the node lost.
	Lost bool `cbor:"6,keyasint,omitempty"`
	// SinceEpoch is the epoch in which the node last started or stopped owning slots. Plan sets it.
	SinceEpoch uint64 `cbor:"7,keyasint,omitempty"`
	// Host names the machine. If it is empty, GetHost takes the name from Address.
	Host string `cbor:"8,keyasint,omitempty"`
}

// Slot names the nodes responsible for one shard of one partition.
type Slot struct {
	Owner NodeID
	// Voter is the latest owner whose index sync was accepted before this epoch, or "" if none was.
	Voter NodeID
	// Sources are earlier owners that may still hold slivers, newest first.
	Sources []NodeID
}

// Equal reports whether both slots name the same nodes in the same roles.
func (s Slot) Equal(other Slot) bool {
	return s.Owner == other.Owner && s.Voter == other.Voter && slices.Equal(s.Sources, other.Sources)
}

// WithOwner returns the slot after a move to owner: the former owner becomes the newest source.
func (s Slot) WithOwner(owner NodeID) Slot {
	if owner == s.Owner {
		return s
	}
	sources := append([]NodeID{s.Owner}, s.Sources...)
	sources = slices.DeleteFunc(sources, func(source NodeID) bool { return source == owner || source == "" })
	return Slot{Owner: owner, Voter: s.Voter, Sources: sources}
}

// GetHolders returns the distinct nodes that the slot names, the owner first.
func (s Slot) GetHolders() []NodeID {
	holders := append(make([]NodeID, 0, 2+len(s.Sources)), s.Owner)
	holders = append(holders, s.Sources...)
	if s.Voter != "" && !slices.Contains(holders, s.Voter) {
		holders = append(holders, s.Voter)
	}
	return holders
}

// WriterKey verifies commit records.
type WriterKey struct {
	PublicKey ed25519.PublicKey `cbor:"1,keyasint"`
	// Retired keys verify existing records but authorise no new commit.
	Retired bool `cbor:"2,keyasint,omitempty"`
	// Gateway is the ID of the gateway that enrolled with the key.
	Gateway string `cbor:"3,keyasint,omitempty"`
}

// Committee is the signed state of one epoch. It is immutable and safe for concurrent use:
// callers must not modify its fields or any slice that a method returns.
type Committee struct {
	Epoch     uint64
	Params    blob.Params
	StartTime time.Time
	// Deadline is when the handover of this epoch should be complete.
	Deadline   time.Time
	Members    []Member
	WriterKeys []WriterKey
	// Revocations are in epoch order, after that of formerNodes.
	Revocations []Revocation
	// Format and ConfirmedFormat are at least 1. See GetFormat and GetConfirmedFormat.
	Format, ConfirmedFormat int
	// PolicyVersion is the version of the policy when the epoch started. It is 0 in format 1.
	PolicyVersion uint64
	EraState

	// slots holds each distinct slot once.
	slots []Slot
	// slotIndexes and ownerIndexes are indexed by partition*ShardCount + shard.
	slotIndexes      []uint32
	ownerIndexes     []uint16
	memberIndexes    map[NodeID]uint16
	ownedPartitions  []PartitionSet // by member index
	slotCounts       []int32        // by member index
	writerKeys       map[uint32]WriterKey
	revocationEpochs map[ProcessName]uint64

	encoded      []byte
	signedHeader signedHeader
	getOwnerTree func() ownerTree
	getTolerance func() Tolerance
}

// GetSlot returns the slot of shard in partition, without allocating.
func (c *Committee) GetSlot(partition, shard int) Slot {
	return c.slots[c.slotIndexes[partition*c.Params.ShardCount+shard]]
}

// GetMember returns the member with the given ID.
func (c *Committee) GetMember(id NodeID) (Member, bool) {
	index, found := c.memberIndexes[id]
	if !found {
		return Member{}, false
	}
	return c.Members[index], true
}

// GetOwnedShards returns the shards of partition that node owns. The set is empty for an unknown
// node or partition.
func (c *Committee) GetOwnedShards(node NodeID, partition int) ShardSet {
	var shards ShardSet
	index, found := c.memberIndexes[node]
	if !found || !c.ownedPartitions[index].Has(partition) {
		return shards
	}
	for shard, owner := range c.getOwnerIndexes(partition) {
		if owner == index {
			shards = shards.With(shard)
		}
	}
	return shards
}

// GetOwnedPartitions returns the partitions in which node owns at least one shard.
func (c *Committee) GetOwnedPartitions(node NodeID) PartitionSet {
	if index, found := c.memberIndexes[node]; found {
		return c.ownedPartitions[index]
	}
	return PartitionSet{}
}

// GetSlotCount returns the number of slots that node owns.
func (c *Committee) GetSlotCount(node NodeID) int {
	if index, found := c.memberIndexes[node]; found {
		return int(c.slotCounts[index])
	}
	return 0
}

// GetLatestDepartureEpoch returns an epoch by whose start node had lost every slot that it does not own in c.
func (c *Committee) GetLatestDepartureEpoch(node NodeID) uint64 {
	if member, found := c.GetMember(node); found && c.GetSlotCount(node) == 0 {
		return member.SinceEpoch
	}
	return c.Epoch
}

// VerifyRecord checks the signature of record against the writer keys, retired ones included.
func (c *Committee) VerifyRecord(record blob.Record) error {
	key, found := c.writerKeys[record.WriterKey]
	if !found {
		return fmt.Errorf("record of blob %s in epoch %d: %w %08x", record.ID, c.Epoch, ErrUnknownWriterKey, record.WriterKey)
	}
	if !record.Verify(key.PublicKey) {
		return fmt.Errorf("record of blob %s has an invalid signature", record.ID)
	}
	return nil
}

// IsWriterKeyActive reports whether the writer key with the given ID may sign new commits.
func (c *Committee) IsWriterKeyActive(id uint32) bool {
	key, found := c.writerKeys[id]
	return found && !key.Retired
}

// IsWriterKeyRetired reports whether the writer key with the given ID is listed as retired.
func (c *Committee) IsWriterKeyRetired(id uint32) bool { return c.writerKeys[id].Retired }

// Bytes returns the signed encoding, which Parse accepts.
func (c *Committee) Bytes() []byte { return c.encoded }

// GetDraft returns a modifiable copy of the content of the committee.
func (c *Committee) GetDraft() Draft {
	draft := Draft{
		Epoch: c.Epoch, Params: c.Params, StartTime: c.StartTime, Deadline: c.Deadline,
		Members: slices.Clone(c.Members), WriterKeys: slices.Clone(c.WriterKeys), Revocations: slices.Clone(c.Revocations),
		Format: c.Format, ConfirmedFormat: c.ConfirmedFormat, PolicyVersion: c.PolicyVersion,
		EraState: c.EraState, Slots: NewSlots(c.Params),
	}
	for partition, slots := range draft.Slots {
		for shard := range slots {
			slots[shard] = c.GetSlot(partition, shard)
			slots[shard].Sources = slices.Clone(slots[shard].Sources)
		}
	}
	return draft
}

func (c *Committee) getOwnerIndexes(partition int) []uint16 {
	return c.ownerIndexes[partition*c.Params.ShardCount:][:c.Params.ShardCount]
}
