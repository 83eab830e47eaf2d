package committee

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// MaxMemberCount limits the members of a committee, standby included.
	MaxMemberCount = 1 << 14
	// MaxWeight limits Member.Weight.
	MaxWeight = 1 << 20
	// MaxNameLength limits the ID, address and zone of a member, in bytes.
	MaxNameLength = 300
)

// Draft is the content of a committee before it is signed.
type Draft struct {
	Epoch      uint64
	Params     blob.Params
	StartTime  time.Time
	Deadline   time.Time
	Members    []Member
	WriterKeys []WriterKey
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
	case m.ID == "" || max(len(m.ID), len(m.Address), len(m.Zone)) > MaxNameLength:
		return fmt.Errorf("member %.64q needs a non-empty ID, and at most %d bytes in its ID, address and zone", m.ID, MaxNameLength)
	case m.Weight < 0 || m.Weight > MaxWeight:
		return fmt.Errorf("member %q has weight %d, expected 0 to %d", m.ID, m.Weight, MaxWeight)
	case len(m.SigningKey) != ed25519.PublicKeySize:
		return fmt.Errorf("member %q has a signing key of %d bytes, expected %d", m.ID, len(m.SigningKey), ed25519.PublicKeySize)
	}
	return nil
}

func indexMembers(members []Member) (map[NodeID]uint16, error) {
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

func (d Draft) encodeRuns() ([]slotRun, error) {
	if err := d.Params.Validate(); err != nil {
		return nil, err
	}
	hasWrongLength := func(slots []Slot) bool { return len(slots) != d.Params.ShardCount }
	if len(d.Slots) != d.Params.PartitionCount || slices.ContainsFunc(d.Slots, hasWrongLength) {
		return nil, fmt.Errorf("draft needs %d partitions of %d slots", d.Params.PartitionCount, d.Params.ShardCount)
	}
	memberIndexes, err := indexMembers(d.Members)
	if err != nil {
		return nil, err
	}
	var runs []slotRun
	var previous Slot
	for shard := range d.Params.ShardCount {
		for partition, slots := range d.Slots {
			if len(runs) > 0 && slots[shard].Equal(previous) {
				runs[len(runs)-1].Length++
				continue
			}
			previous = slots[shard]
			run, err := encodeSlot(previous, memberIndexes)
			if err != nil {
				return nil, fmt.Errorf("partition %d, shard %d: %w", partition, shard, err)
			}
			runs = append(runs, run)
		}
	}
	return runs, nil
}

func encodeSlot(slot Slot, memberIndexes map[NodeID]uint16) (slotRun, error) {
	for _, node := range slot.GetHolders() {
		if _, found := memberIndexes[node]; !found {
			return slotRun{}, fmt.Errorf("node %q is not a member", node)
		}
	}
	run := slotRun{Length: 1, Owner: memberIndexes[slot.Owner], Voter: int(memberIndexes[slot.Voter])}
	switch slot.Voter {
	case "":
		run.Voter = noVoter
	case slot.Owner:
		run.Voter = ownerIsVoter
	}
	for _, source := range slot.Sources {
		run.Sources = append(run.Sources, memberIndexes[source])
	}
	return run, nil
}
