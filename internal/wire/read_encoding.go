package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
)

// The headers of a read have the fixed encodings of docs/wire-format.md instead of CBOR.
const (
	readRequestPrefixSize = blob.HashSize + 4 + 1 + 1
	stripeMaskSize        = 1 + 8
	readStatusPrefixSize  = 8 + 1
)

func packFlags(first, second bool) (flags byte) {
	if first {
		flags |= 1
	}
	if second {
		flags |= 2
	}
	return flags
}

// unpackFlags ignores the other bits, which a later version may define.
func unpackFlags(flags byte) (first, second bool) { return flags&1 != 0, flags&2 != 0 }

// EncodeFixed is the encoding that codec.Marshal uses.
func (r ReadRequest) EncodeFixed() []byte {
	data := append(make([]byte, 0, readRequestPrefixSize+len(r.Masks)*stripeMaskSize), r.ID[:]...)
	data = binary.BigEndian.AppendUint32(data, uint32(r.FirstStripe))
	data = append(data, byte(r.StripeCount), packFlags(r.WithRecord, r.WithProof))
	for _, mask := range r.Masks {
		data = binary.BigEndian.AppendUint64(append(data, byte(mask.Shard)), mask.Stripes)
	}
	return data
}

// DecodeFixed is the inverse of EncodeFixed.
func (r *ReadRequest) DecodeFixed(data []byte) error {
	masksSize := len(data) - readRequestPrefixSize
	if masksSize < 0 || masksSize%stripeMaskSize != 0 || masksSize > blob.MaxShardCount*stripeMaskSize {
		return fmt.Errorf("got %d bytes, expected %d and at most %d masks of %d", len(data), readRequestPrefixSize, blob.MaxShardCount, stripeMaskSize)
	}
	fields := data[blob.HashSize:]
	*r = ReadRequest{ID: blob.ID(data), FirstStripe: int(binary.BigEndian.Uint32(fields)), StripeCount: int(fields[4])}
	r.WithRecord, r.WithProof = unpackFlags(fields[5])
	r.Masks = slices.Grow(r.Masks, masksSize/stripeMaskSize)
	for mask := range slices.Chunk(data[readRequestPrefixSize:], stripeMaskSize) {
		r.Masks = append(r.Masks, StripeMask{Shard: int(mask[0]), Stripes: binary.BigEndian.Uint64(mask[1:])})
	}
	return nil
}

// EncodeFixed is the encoding that codec.Marshal uses.
func (s ReadStatus) EncodeFixed() []byte {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, readStatusPrefixSize), s.Epoch)
	data = append(data, packFlags(s.IsFresh, s.Record != nil))
	if s.Record != nil {
		data = append(data, s.Record.Bytes()...)
	}
	for _, shard := range s.Missing {
		data = append(data, byte(shard))
	}
	return data
}

// DecodeFixed is the inverse of EncodeFixed.
func (s *ReadStatus) DecodeFixed(data []byte) error {
	if len(data) < readStatusPrefixSize {
		return fmt.Errorf("got %d bytes, expected at least %d", len(data), readStatusPrefixSize)
	}
	isFresh, hasRecord := unpackFlags(data[8])
	*s = ReadStatus{Stamp: Stamp{Epoch: binary.BigEndian.Uint64(data)}, IsFresh: isFresh}
	rest := data[readStatusPrefixSize:]
	if hasRecord {
		s.Record = new(blob.Record)
		if err := s.Record.UnmarshalBinary(rest[:min(len(rest), blob.RecordSize)]); err != nil {
			return err
		}
		rest = rest[blob.RecordSize:]
	}
	if len(rest) > blob.MaxShardCount {
		return fmt.Errorf("got %d missing shards, expected at most %d", len(rest), blob.MaxShardCount)
	}
	for _, shard := range rest {
		s.Missing = append(s.Missing, int(shard))
	}
	return nil
}

// SliverHeaderSize is the length of an encoded SliverHeader.
const SliverHeaderSize = 5

// AppendTo appends the encoding of h to data.
func (h SliverHeader) AppendTo(data []byte) []byte {
	return binary.BigEndian.AppendUint32(append(data, byte(h.Shard)), uint32(h.Stripe))
}

// ParseSliverHeader is the inverse of AppendTo.
func ParseSliverHeader(data []byte) (SliverHeader, error) {
	if len(data) != SliverHeaderSize {
		return SliverHeader{}, fmt.Errorf("sliver header has %d bytes, expected %d", len(data), SliverHeaderSize)
	}
	return SliverHeader{Shard: int(data[0]), Stripe: int(binary.BigEndian.Uint32(data[1:]))}, nil
}
