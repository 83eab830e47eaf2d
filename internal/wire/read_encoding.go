package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
)

// The headers of a read have the fixed encodings of docs/internals/wire-format.md instead of CBOR.
const (
	readRequestPrefixSize = blob.HashSize + 4 + 1 + 1
	stripeMaskSize        = 1 + 8
	readStatusPrefixSize  = 8 + 1
)

// The flags of a ReadRequest. Decoders ignore the other bits, which a later version may define.
const (
	flagWithRecord = 1 << iota
	flagWithProof
	flagWithState
	flagIsAllowed
	flagHasAudience
)

// The flags of a ReadStatus. The State takes the three bits above the first two.
const (
	flagIsFresh = 1 << iota
	flagHasRecord
	stateShift       = iota
	stateMask        = 7
	flagIsUnretained = (stateMask + 1) << stateShift
)

func getFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

// EncodeFixed is the encoding that codec.Marshal uses.
func (r ReadRequest) EncodeFixed() []byte {
	data := make([]byte, 0, readRequestPrefixSize+1+len(r.Audience)+len(r.Masks)*stripeMaskSize)
	data = binary.BigEndian.AppendUint32(append(data, r.ID[:]...), uint32(r.FirstStripe))
	data = append(data, byte(r.StripeCount), getFlag(r.WithRecord, flagWithRecord)|getFlag(r.WithProof, flagWithProof)|
		getFlag(r.WithState, flagWithState)|getFlag(r.IsAllowed, flagIsAllowed)|getFlag(r.Audience != "", flagHasAudience))
	if r.Audience != "" {
		data = append(append(data, byte(len(r.Audience))), r.Audience...)
	}
	for _, mask := range r.Masks {
		data = binary.BigEndian.AppendUint64(append(data, byte(mask.Shard)), mask.Stripes)
	}
	return data
}

// DecodeFixed is the inverse of EncodeFixed.
func (r *ReadRequest) DecodeFixed(data []byte) error {
	if len(data) < readRequestPrefixSize {
		return fmt.Errorf("got %d bytes, expected at least %d", len(data), readRequestPrefixSize)
	}
	fields, flags, masks := data[blob.HashSize:], data[readRequestPrefixSize-1], data[readRequestPrefixSize:]
	*r = ReadRequest{
		ID: blob.ID(data), FirstStripe: int(binary.BigEndian.Uint32(fields)), StripeCount: int(fields[4]),
		WithRecord: flags&flagWithRecord != 0, WithProof: flags&flagWithProof != 0,
		WithState: flags&flagWithState != 0, IsAllowed: flags&flagIsAllowed != 0,
	}
	if flags&flagHasAudience != 0 {
		if len(masks) == 0 || len(masks) <= int(masks[0]) {
			return fmt.Errorf("the audience is truncated to %d bytes", len(masks))
		}
		r.Audience, masks = string(masks[1:][:masks[0]]), masks[1:][masks[0]:]
	}
	if len(masks)%stripeMaskSize != 0 || len(masks) > blob.MaxShardCount*stripeMaskSize {
		return fmt.Errorf("masks have %d bytes, expected at most %d masks of %d", len(masks), blob.MaxShardCount, stripeMaskSize)
	}
	r.Masks = slices.Grow(r.Masks, len(masks)/stripeMaskSize)
	for mask := range slices.Chunk(masks, stripeMaskSize) {
		r.Masks = append(r.Masks, StripeMask{Shard: int(mask[0]), Stripes: binary.BigEndian.Uint64(mask[1:])})
	}
	return nil
}

// EncodeFixed is the encoding that codec.Marshal uses.
func (s ReadStatus) EncodeFixed() []byte {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, readStatusPrefixSize+len(s.Digest)), s.Epoch)
	data = append(data, getFlag(s.IsFresh, flagIsFresh)|getFlag(s.Record != nil, flagHasRecord)|byte(s.State)<<stateShift|
		getFlag(s.IsUnretained, flagIsUnretained))
	if s.State.IsLive() {
		data = binary.BigEndian.AppendUint64(data, uint64(s.LiveUntil))
	} else if s.State == StateNone {
		data = append(data, s.Digest[:]...)
	}
	if s.Record != nil {
		data, _ = s.Record.AppendBinary(slices.Grow(data, s.Record.GetEncodedSize()))
	}
	for _, shard := range s.Missing {
		data = append(data, byte(shard))
	}
	return data
}

// DecodeFixed is the inverse of EncodeFixed.
func (s *ReadStatus) DecodeFixed(data []byte) (err error) {
	if len(data) < readStatusPrefixSize {
		return fmt.Errorf("got %d bytes, expected at least %d", len(data), readStatusPrefixSize)
	}
	flags, rest := data[8], data[readStatusPrefixSize:]
	*s = ReadStatus{
		Stamp:   Stamp{Epoch: binary.BigEndian.Uint64(data)},
		IsFresh: flags&flagIsFresh != 0, State: State(flags >> stateShift & stateMask), IsUnretained: flags&flagIsUnretained != 0,
	}
	switch {
	case s.State <= StateUnknown:
	case s.State == StateNone && len(rest) >= len(s.Digest):
		rest = rest[copy(s.Digest[:], rest):]
	case s.State.IsLive() && s.State <= StatePrivateS3 && len(rest) >= 8:
		s.LiveUntil, rest = int64(binary.BigEndian.Uint64(rest)), rest[8:]
	default:
		return fmt.Errorf("state %d is unknown, or truncated to %d bytes", s.State, len(rest))
	}
	if flags&flagHasRecord != 0 {
		s.Record = new(blob.Record)
		if rest, err = s.Record.DecodePrefix(rest); err != nil {
			return err
		}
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
