package committee

import (
	"bytes"
	"compress/flate"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
)

// ErrNotSigned means that a committee or another document is damaged, or belongs to another cluster.
var ErrNotSigned = errors.New("not signed by the cluster key")

const (
	// MaxEncodedSize limits a signed committee, both compressed and decompressed.
	MaxEncodedSize = 16 << 20

	formatVersion = 1
	headerDomain  = "gimbal committee v1\x00"
)

// header is what the cluster key signs. Certificates embed it without the body.
type header struct {
	_              struct{} `cbor:",toarray"`
	Version        int
	Epoch          uint64
	ShardCount     int
	PartitionCount int
	StripeSize     int
	OwnerRoot      digest
	BodyHash       digest
}

type signedHeader struct {
	_         struct{} `cbor:",toarray"`
	Header    []byte
	Signature []byte
	// ClusterKey names the signer. It is a claim, and proves nothing by itself.
	ClusterKey ed25519.PublicKey
}

type envelope struct {
	_              struct{} `cbor:",toarray"`
	SignedHeader   signedHeader
	CompressedBody []byte
}

// body is the content of a committee. From format 2 on it is encoded as a map, which a format 1
// program cannot decode. So such a program neither adopts it nor signs a successor.
type body struct {
	StartTime   time.Time    `cbor:"1,keyasint"`
	Deadline    time.Time    `cbor:"2,keyasint"`
	Members     []Member     `cbor:"3,keyasint"`
	WriterKeys  []WriterKey  `cbor:"4,keyasint"`
	Revocations []Revocation `cbor:"5,keyasint"`
	// Slots holds each distinct slot once.
	Slots []encodedSlot `cbor:"6,keyasint"`
	// Runs lists all slots in shard-major order, as pairs of varints: a length and an index in Slots.
	Runs            []byte `cbor:"7,keyasint"`
	Format          int    `cbor:"8,keyasint"`
	ConfirmedFormat int    `cbor:"9,keyasint"`
	PolicyVersion   uint64 `cbor:"10,keyasint"`
	EraState
}

// format1Body is the encoding of a body whose Format is 1.
type format1Body struct {
	_           struct{} `cbor:",toarray"`
	StartTime   time.Time
	Deadline    time.Time
	Members     []Member
	WriterKeys  []WriterKey
	Revocations []Revocation
	Slots       []encodedSlot
	Runs        []byte
}

func (b body) encode() []byte {
	if b.Format > 1 {
		return codec.Marshal(b)
	}
	return codec.Marshal(format1Body{
		StartTime: b.StartTime, Deadline: b.Deadline, Members: b.Members, WriterKeys: b.WriterKeys,
		Revocations: b.Revocations, Slots: b.Slots, Runs: b.Runs,
	})
}

func decodeBody(encoded []byte) (content body, err error) {
	var old format1Body
	if codec.UnmarshalSigned(encoded, &old) != nil {
		err = codec.UnmarshalSigned(encoded, &content)
		return content, err
	}
	return body{
		StartTime: old.StartTime, Deadline: old.Deadline, Members: old.Members, WriterKeys: old.WriterKeys,
		Revocations: old.Revocations, Slots: old.Slots, Runs: old.Runs, Format: 1, ConfirmedFormat: 1,
	}, nil
}

// encodedSlot is a Slot whose nodes are indexes in Members.
type encodedSlot struct {
	_       struct{} `cbor:",toarray"`
	Owner   uint16
	Voter   int // noVoter, ownerIsVoter or a member index
	Sources []uint16
}

const (
	noVoter      = -1
	ownerIsVoter = -2
)

// Sign validates draft and returns it as a committee signed with clusterKey.
func Sign(draft Draft, clusterKey ed25519.PrivateKey) (*Committee, error) {
	slots, runs, err := draft.encodeSlots()
	if err != nil {
		return nil, err
	}
	content := body{
		StartTime: draft.StartTime, Deadline: draft.Deadline,
		Members: draft.Members, WriterKeys: draft.WriterKeys, Revocations: draft.Revocations, Slots: slots, Runs: runs,
		Format: max(draft.Format, 1), ConfirmedFormat: max(draft.ConfirmedFormat, 1), PolicyVersion: draft.PolicyVersion,
		EraState: draft.EraState,
	}
	unsigned, err := buildCommittee(draft.Epoch, draft.Params, content)
	if err != nil {
		return nil, err
	}
	compressed, err := compressBody(content.encode())
	if err != nil {
		return nil, err
	}
	encodedHeader := codec.Marshal(header{
		Version: formatVersion, Epoch: draft.Epoch, ShardCount: draft.Params.ShardCount,
		PartitionCount: draft.Params.PartitionCount, StripeSize: draft.Params.StripeSize,
		OwnerRoot: unsigned.getOwnerTree().getRoot(), BodyHash: sha256.Sum256(compressed),
	})
	signature := ed25519.Sign(clusterKey, append([]byte(headerDomain), encodedHeader...))
	publicKey := clusterKey.Public().(ed25519.PublicKey)
	encoded := codec.Marshal(envelope{
		SignedHeader:   signedHeader{Header: encodedHeader, Signature: signature, ClusterKey: publicKey},
		CompressedBody: compressed,
	})
	// Parsing detaches the result from draft and makes it equal to what every other process sees.
	return Parse(encoded, publicKey)
}

// Parse verifies the signature of an encoded committee and decodes it. It does not retain signed.
func Parse(signed []byte, clusterKey ed25519.PublicKey) (*Committee, error) {
	if len(signed) > MaxEncodedSize {
		return nil, fmt.Errorf("committee has %d bytes, limit is %d", len(signed), MaxEncodedSize)
	}
	var outer envelope
	if err := codec.Unmarshal(signed, &outer); err != nil {
		return nil, fmt.Errorf("committee is %w: %w", ErrNotSigned, err)
	}
	verified, err := outer.SignedHeader.verifySignature(clusterKey)
	if err != nil {
		return nil, err
	}
	if sha256.Sum256(outer.CompressedBody) != verified.BodyHash {
		return nil, fmt.Errorf("committee body does not match its signed hash, so it is %w", ErrNotSigned)
	}
	encodedBody, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(outer.CompressedBody)), MaxEncodedSize))
	if err != nil {
		return nil, fmt.Errorf("decompress committee: %w", err)
	}
	content, err := decodeBody(encodedBody)
	if err != nil {
		return nil, err
	}
	c, err := buildCommittee(verified.Epoch, verified.getParams(), content)
	if err != nil {
		return nil, err
	}
	c.encoded, c.signedHeader = slices.Clone(signed), outer.SignedHeader
	return c, nil
}

func (s signedHeader) verifySignature(clusterKey ed25519.PublicKey) (header, error) {
	if len(clusterKey) != ed25519.PublicKeySize {
		return header{}, fmt.Errorf("cluster key has %d bytes, expected %d", len(clusterKey), ed25519.PublicKeySize)
	}
	if !clusterKey.Equal(s.ClusterKey) || !ed25519.Verify(clusterKey, append([]byte(headerDomain), s.Header...), s.Signature) {
		return header{}, fmt.Errorf("committee is %w", ErrNotSigned)
	}
	var decoded header
	if err := codec.Unmarshal(s.Header, &decoded); err != nil {
		return header{}, err
	}
	if decoded.Version != formatVersion {
		return header{}, fmt.Errorf("committee has header version %d, expected %d", decoded.Version, formatVersion)
	}
	return decoded, decoded.getParams().Validate()
}

func (h header) getParams() blob.Params {
	return blob.Params{ShardCount: h.ShardCount, PartitionCount: h.PartitionCount, StripeSize: h.StripeSize}
}

func compressBody(data []byte) ([]byte, error) {
	var buffer bytes.Buffer
	writer, err := flate.NewWriter(&buffer, flate.DefaultCompression)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(data)
	err = errors.Join(err, writer.Close())
	return buffer.Bytes(), err
}

// buildCommittee validates content and builds the lookup tables. params must be valid.
func buildCommittee(epoch uint64, params blob.Params, content body) (*Committee, error) {
	if content.Format > LatestFormat || content.ConfirmedFormat < 1 || content.ConfirmedFormat > content.Format {
		return nil, fmt.Errorf("committee has format %d and confirmed format %d; this program supports 1 to %d",
			content.Format, content.ConfirmedFormat, LatestFormat)
	}
	memberIndexes, err := IndexMembers(content.Members)
	if err != nil {
		return nil, err
	}
	writerKeys, err := indexWriterKeys(content.WriterKeys)
	if err != nil {
		return nil, err
	}
	slotCount := params.ShardCount * params.PartitionCount
	c := &Committee{
		Epoch: epoch, Params: params, StartTime: content.StartTime, Deadline: content.Deadline,
		Members: content.Members, WriterKeys: content.WriterKeys, Revocations: content.Revocations,
		Format: content.Format, ConfirmedFormat: content.ConfirmedFormat, PolicyVersion: content.PolicyVersion,
		EraState:         content.EraState,
		slots:            make([]Slot, len(content.Slots)),
		slotIndexes:      make([]uint32, slotCount),
		ownerIndexes:     make([]uint16, slotCount),
		memberIndexes:    memberIndexes,
		slotCounts:       make([]int32, len(content.Members)),
		writerKeys:       writerKeys,
		revocationEpochs: indexRevocations(content.Revocations),
	}
	c.getOwnerTree, c.getTolerance = sync.OnceValue(c.buildOwnerTree), sync.OnceValue(c.computeTolerance)
	for index, slot := range content.Slots {
		if c.slots[index], err = slot.decode(content.Members); err != nil {
			return nil, err
		}
	}
	if err := c.decodeRuns(content); err != nil {
		return nil, err
	}
	c.ownedPartitions = c.collectOwnedPartitions()
	return c, nil
}

func (c *Committee) collectOwnedPartitions() []PartitionSet {
	builders, sets := make([]partitionSetBuilder, len(c.Members)), make([]PartitionSet, len(c.Members))
	for partition := range c.Params.PartitionCount {
		for _, owner := range c.ownerIndexes[partition*c.Params.ShardCount:][:c.Params.ShardCount] {
			builders[owner].addIndex(partition)
		}
	}
	for index, builder := range builders {
		sets[index] = PartitionSet{string(builder)}
	}
	return sets
}

func (c *Committee) decodeRuns(content body) error {
	runs := bytes.NewReader(content.Runs)
	for position := 0; position < len(c.slotIndexes) || runs.Len() > 0; {
		length, lengthErr := binary.ReadUvarint(runs)
		slotIndex, indexErr := binary.ReadUvarint(runs)
		if lengthErr != nil || indexErr != nil || length > uint64(len(c.slotIndexes)-position) ||
			slotIndex >= uint64(min(len(c.slots), len(c.slotIndexes))) {
			return fmt.Errorf("committee has an invalid run at slot %d of %d", position, len(c.slotIndexes))
		}
		owner := content.Slots[slotIndex].Owner
		c.slotCounts[owner] += int32(length)
		for end := position + int(length); position < end; position++ {
			partition, shard := position%c.Params.PartitionCount, position/c.Params.PartitionCount
			c.slotIndexes[partition*c.Params.ShardCount+shard] = uint32(slotIndex)
			c.ownerIndexes[partition*c.Params.ShardCount+shard] = owner
		}
	}
	return nil
}

func (e encodedSlot) decode(members []Member) (Slot, error) {
	isOutOfRange := func(index uint16) bool { return int(index) >= len(members) }
	if isOutOfRange(e.Owner) || slices.ContainsFunc(e.Sources, isOutOfRange) || e.Voter < ownerIsVoter || e.Voter >= len(members) {
		return Slot{}, fmt.Errorf("slot has a member index outside [0, %d)", len(members))
	}
	slot := Slot{Owner: members[e.Owner].ID}
	if e.Voter == ownerIsVoter {
		slot.Voter = slot.Owner
	} else if e.Voter != noVoter {
		slot.Voter = members[e.Voter].ID
	}
	for _, source := range e.Sources {
		slot.Sources = append(slot.Sources, members[source].ID)
	}
	// Clipping keeps a caller's append from writing to memory that other callers share.
	slot.Sources = slices.Clip(slot.Sources)
	return slot, nil
}
