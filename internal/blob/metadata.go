package blob

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
)

const metadataVersion = 1

// ErrMismatch marks content, a sliver or a proof that does not match its hash.
var ErrMismatch = errors.New("hash mismatch")

// Metadata describes the encoding of one blob: a header, the BLAKE3 parent nodes above the stripes in pre-order, and
// for each group and sliver index the hashes of the primary and of the secondary slivers. It is immutable.
//
// Metadata is authentic only if its hash equals the MetadataHash of a signed Record.
type Metadata struct {
	layout Layout
	data   []byte
	hash   Hash
}

// ParseMetadata checks the header and the length of data. The result aliases data.
func ParseMetadata(data []byte) (*Metadata, error) {
	if len(data) < metadataHeaderSize {
		return nil, fmt.Errorf("metadata has %d bytes, expected at least %d", len(data), metadataHeaderSize)
	}
	if data[0] != metadataVersion {
		return nil, fmt.Errorf("metadata has version %d, expected %d", data[0], metadataVersion)
	}
	layout := Layout{
		Params: Params{
			ShardCount:     int(binary.BigEndian.Uint16(data[1:])),
			PartitionCount: int(binary.BigEndian.Uint16(data[3:])),
			StripeSize:     int(binary.BigEndian.Uint32(data[5:])),
		},
		Size: int64(binary.BigEndian.Uint64(data[9:])),
	}
	if err := layout.Validate(); err != nil {
		return nil, fmt.Errorf("metadata: %w", err)
	}
	if len(data) != layout.GetMetadataSize() {
		return nil, fmt.Errorf("metadata has %d bytes, expected %d for a blob of size %d",
			len(data), layout.GetMetadataSize(), layout.Size)
	}
	return &Metadata{layout: layout, data: data, hash: Sum(data)}, nil
}

// getMetadataPrefix returns the bytes with which all metadata of params begins.
func getMetadataPrefix(params Params) []byte {
	prefix := binary.BigEndian.AppendUint16([]byte{metadataVersion}, uint16(params.ShardCount))
	prefix = binary.BigEndian.AppendUint16(prefix, uint16(params.PartitionCount))
	return binary.BigEndian.AppendUint32(prefix, uint32(params.StripeSize))
}

// MetadataHeader is the start of encoded metadata.
type MetadataHeader struct {
	Layout
	ID ID
}

// FindMetadataHeaders yields each offset in data at which a valid header with params starts. Any
// content can contain such bytes, so the caller must verify them.
func FindMetadataHeaders(params Params, data []byte) iter.Seq2[int, MetadataHeader] {
	return func(yield func(int, MetadataHeader) bool) {
		prefix := getMetadataPrefix(params)
		for offset := 0; ; offset++ {
			distance := bytes.Index(data[offset:], prefix)
			if offset += distance; distance < 0 || offset+metadataHeaderSize > len(data) {
				return
			}
			layout := Layout{Params: params, Size: int64(binary.BigEndian.Uint64(data[offset+len(prefix):]))}
			if layout.Validate() == nil && !yield(offset, MetadataHeader{layout, ID(data[offset+metadataHeaderSize-HashSize:])}) {
				return
			}
		}
	}
}

// Bytes returns the encoding, which the caller must not modify.
func (m *Metadata) Bytes() []byte { return m.data }

// GetHash returns the hash of the encoding.
func (m *Metadata) GetHash() Hash { return m.hash }

// GetLayout returns the geometry of the blob.
func (m *Metadata) GetLayout() Layout { return m.layout }

// WithLean returns the same metadata with Layout.WithLean applied, for verifying and storing pairs of that layout.
func (m *Metadata) WithLean(isLean bool) *Metadata {
	layout := m.layout.WithLean(isLean)
	if layout == m.layout {
		return m
	}
	return &Metadata{layout: layout, data: m.data, hash: m.hash}
}

// GetID returns the ID of the blob.
func (m *Metadata) GetID() ID { return ID(m.data[metadataHeaderSize-HashSize:]) }

// VerifyPrimary checks one shard's primary slivers of a whole group.
func (m *Metadata) VerifyPrimary(group, sliverIndex int, primaries []byte) error {
	hashes, err := m.getPairHashes(group, sliverIndex)
	if err != nil {
		return err
	}
	if Sum(primaries) != Hash(hashes) {
		return fmt.Errorf("primary slivers of group %d, sliver index %d: %w", group, sliverIndex, ErrMismatch)
	}
	return nil
}

// VerifySecondary checks one shard's secondary slivers of a whole group.
func (m *Metadata) VerifySecondary(group, sliverIndex int, secondaries []byte) error {
	hashes, err := m.getPairHashes(group, sliverIndex)
	if err != nil {
		return err
	}
	if Sum(secondaries) != Hash(hashes[HashSize:]) {
		return fmt.Errorf("secondary slivers of group %d, sliver index %d: %w", group, sliverIndex, ErrMismatch)
	}
	return nil
}

// VerifyPairGroup checks one shard's primary slivers of a whole group and, unless the layout is lean, its secondary slivers.
func (m *Metadata) VerifyPairGroup(group, sliverIndex int, pairGroup []byte) error {
	if _, err := m.getPairHashes(group, sliverIndex); err != nil {
		return err
	}
	if expectedSize := m.layout.GetPairGroupSize(group); len(pairGroup) != expectedSize {
		return fmt.Errorf("pair group %d has %d bytes, expected %d: %w", group, len(pairGroup), expectedSize, ErrMismatch)
	}
	primarySize := m.layout.GetGroupPrimarySize(group)
	if !m.layout.IsLean {
		if err := m.VerifySecondary(group, sliverIndex, pairGroup[primarySize:]); err != nil {
			return err
		}
	}
	return m.VerifyPrimary(group, sliverIndex, pairGroup[:primarySize])
}

func (m *Metadata) getPairHashes(group, sliverIndex int) ([]byte, error) {
	if group < 0 || group >= m.layout.GetGroupCount() || sliverIndex < 0 || sliverIndex >= m.layout.ShardCount {
		return nil, fmt.Errorf("group %d, sliver index %d is outside %d groups of %d slivers",
			group, sliverIndex, m.layout.GetGroupCount(), m.layout.ShardCount)
	}
	return m.data[m.layout.getPairHashesOffset(group, sliverIndex):][:pairHashesSize], nil
}

// MetadataBuilder collects the hashes of a blob while it is encoded.
type MetadataBuilder struct {
	layout Layout
	data   []byte
}

// NewMetadataBuilder starts the metadata of a blob from the hashes of all its stripes.
func NewMetadataBuilder(layout Layout, stripes []StripeHash) (*MetadataBuilder, error) {
	if err := layout.Validate(); err != nil {
		return nil, err
	}
	if len(stripes) != layout.GetStripeCount() {
		return nil, fmt.Errorf("got %d stripe hashes, expected %d for size %d", len(stripes), layout.GetStripeCount(), layout.Size)
	}
	data := make([]byte, layout.GetMetadataSize())
	copy(data, getMetadataPrefix(layout.Params))
	binary.BigEndian.PutUint64(data[9:], uint64(layout.Size))
	id := getRootHash(buildTree(stripes, data[metadataHeaderSize:]))
	copy(data[metadataHeaderSize-HashSize:], id[:])
	return &MetadataBuilder{layout: layout, data: data}, nil
}

// GroupHashes is one group's part of the metadata. That of a full group does not depend on the size of the blob, so an
// uploader can compute it while later content is still arriving.
type GroupHashes []byte

// HashGroup hashes the n pair groups of one group, ordered by sliver index.
func (l Layout) HashGroup(group int, pairGroups [][]byte) GroupHashes {
	primarySize, primaries, secondaries := l.GetGroupPrimarySize(group), make([]Hash, len(pairGroups)), make([]Hash, len(pairGroups))
	for index, pairGroup := range pairGroups {
		primaries[index], secondaries[index] = Sum(pairGroup[:primarySize]), Sum(pairGroup[primarySize:])
	}
	return JoinGroupHashes(primaries, secondaries)
}

// JoinGroupHashes takes the hashes of one group's slivers, each ordered by sliver index.
func JoinGroupHashes(primaries, secondaries []Hash) GroupHashes {
	hashes := make(GroupHashes, 0, len(primaries)*pairHashesSize)
	for index := range primaries {
		hashes = append(append(hashes, primaries[index][:]...), secondaries[index][:]...)
	}
	return hashes
}

// AddGroup stores the hashes of one group. Calls for different groups may be concurrent.
func (b *MetadataBuilder) AddGroup(group int, hashes GroupHashes) {
	copy(b.data[b.layout.getPairHashesOffset(group, 0):], hashes)
}

// Build returns the metadata. Every group must have been added, and the builder must not be used again.
func (b *MetadataBuilder) Build() *Metadata {
	return &Metadata{layout: b.layout, data: b.data, hash: Sum(b.data)}
}
