package committee

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// MaxMemberCount limits the members of a committee, standby included.
	MaxMemberCount = 1 << 14
	// MaxWeight limits Member.Weight.
	MaxWeight = 1 << 20
	// MaxNameLength limits the ID, address, zone and host of a member, in bytes.
	MaxNameLength = 300
)

// Draft is the content of a committee before it is signed.
type Draft struct {
	Epoch       uint64
	Params      blob.Params
	StartTime   time.Time
	Deadline    time.Time
	Members     []Member
	WriterKeys  []WriterKey
	Revocations []Revocation
	// Format and ConfirmedFormat are those of Committee. Zero means 1.
	Format, ConfirmedFormat int
	PolicyVersion           uint64
	EraState
	// Slots is indexed by partition, then by shard.
	Slots [][]Slot
}

// NewSlots returns an empty table for Draft.Slots.
func NewSlots(params blob.Params) [][]Slot {
	return slices.Collect(slices.Chunk(make([]Slot, params.PartitionCount*params.ShardCount), params.ShardCount))
}

// Validate checks the limits of one member.
func (m Member) Validate() error {
	switch {
	case m.ID == "" || max(len(m.ID), len(m.Address), len(m.Zone), len(m.Host)) > MaxNameLength:
		return fmt.Errorf("member %.64q needs a non-empty ID, and at most %d bytes in its ID, address, zone and host",
			m.ID, MaxNameLength)
	case m.Weight < 0 || m.Weight > MaxWeight:
		return fmt.Errorf("member %q has weight %d, expected 0 to %d", m.ID, m.Weight, MaxWeight)
	case len(m.SigningKey) != ed25519.PublicKeySize:
		return fmt.Errorf("member %q has a signing key of %d bytes, expected %d", m.ID, len(m.SigningKey), ed25519.PublicKeySize)
	}
	return nil
}

// IndexMembers validates members, and returns the index of each by its ID.
func IndexMembers(members []Member) (map[NodeID]uint16, error) {
	if len(members) > MaxMemberCount {
		return nil, fmt.Errorf("committee has %d members, limit is %d", len(members), MaxMemberCount)
	}
	indexes := make(map[NodeID]uint16, len(members))
	for index, member := range members {
		if err := member.Validate(); err != nil {
			return nil, err
		}
		if _, found := indexes[member.ID]; found {
			return nil, fmt.Errorf("member %q is listed twice", member.ID)
		}
		indexes[member.ID] = uint16(index)
	}
	return indexes, nil
}

func indexWriterKeys(keys []WriterKey) (map[uint32]WriterKey, error) {
	keysByID := make(map[uint32]WriterKey, len(keys))
	for _, key := range keys {
		if len(key.PublicKey) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("writer key has %d bytes, expected %d", len(key.PublicKey), ed25519.PublicKeySize)
		}
		id := blob.GetWriterKeyID(key.PublicKey)
		if _, found := keysByID[id]; found {
			return nil, fmt.Errorf("writer key ID %08x is listed twice", id)
		}
		keysByID[id] = key
	}
	return keysByID, nil
}

// encodeSlots returns the Slots and Runs of a body.
func (d Draft) encodeSlots() (distinct []encodedSlot, runs []byte, err error) {
	if err := d.Params.Validate(); err != nil {
		return nil, nil, err
	}
	hasWrongLength := func(slots []Slot) bool { return len(slots) != d.Params.ShardCount }
	if len(d.Slots) != d.Params.PartitionCount || slices.ContainsFunc(d.Slots, hasWrongLength) {
		return nil, nil, fmt.Errorf("draft needs %d partitions of %d slots", d.Params.PartitionCount, d.Params.ShardCount)
	}
	memberIndexes, err := IndexMembers(d.Members)
	if err != nil {
		return nil, nil, err
	}
	slotIndexes := map[string]int{}
	for shard := range d.Params.ShardCount {
		for first, end := 0, 0; first < len(d.Slots); first = end {
			for end < len(d.Slots) && d.Slots[end][shard].Equal(d.Slots[first][shard]) {
				end++
			}
			slot, err := encodeSlot(d.Slots[first][shard], memberIndexes)
			if err != nil {
				return nil, nil, fmt.Errorf("partition %d, shard %d: %w", first, shard, err)
			}
			key := string(codec.Marshal(slot))
			if _, found := slotIndexes[key]; !found {
				slotIndexes[key] = len(distinct)
				distinct = append(distinct, slot)
			}
			runs = binary.AppendUvarint(binary.AppendUvarint(runs, uint64(end-first)), uint64(slotIndexes[key]))
		}
	}
	return distinct, runs, nil
}

func encodeSlot(slot Slot, memberIndexes map[NodeID]uint16) (encodedSlot, error) {
	for _, node := range slot.GetHolders() {
		if _, found := memberIndexes[node]; !found {
			return encodedSlot{}, fmt.Errorf("node %q is not a member", node)
		}
	}
	encoded := encodedSlot{Owner: memberIndexes[slot.Owner], Voter: int(memberIndexes[slot.Voter])}
	switch slot.Voter {
	case "":
		encoded.Voter = noVoter
	case slot.Owner:
		encoded.Voter = ownerIsVoter
	}
	for _, source := range slot.Sources {
		encoded.Sources = append(encoded.Sources, memberIndexes[source])
	}
	return encoded, nil
}
