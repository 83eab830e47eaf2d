// Package codec encodes structured data for the disk and the wire as deterministic CBOR.
package codec

import (
	"bytes"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"
)

// MaxElementCount limits the length of every decoded array and map.
const MaxElementCount = 1 << 17

var (
	encoder = mustCreate(cbor.EncOptions{
		Sort: cbor.SortCoreDeterministic,
		Time: cbor.TimeRFC3339NanoUTC,
	}.EncMode())
	decoder, signedDecoder = newDecoder(MaxElementCount), newDecoder(math.MaxInt32)
)

func newDecoder(maxElementCount int) cbor.DecMode {
	return mustCreate(cbor.DecOptions{
		MaxArrayElements: maxElementCount,
		MaxMapPairs:      maxElementCount,
		MaxNestedLevels:  16,
		IndefLength:      cbor.IndefLengthForbidden,
	}.DecMode())
}

// fixedEncoder and fixedDecoder replace CBOR for the few messages so frequent that its reflection costs too much.
type (
	fixedEncoder interface{ EncodeFixed() []byte }
	fixedDecoder interface{ DecodeFixed(data []byte) error }
)

// Marshal encodes value, with its EncodeFixed method if it has one. It panics if the type of value has no encoding.
func Marshal(value any) []byte {
	if fixed, isFixed := value.(fixedEncoder); isFixed {
		return fixed.EncodeFixed()
	}
	return mustCreate(encoder.Marshal(value))
}

// Unmarshal decodes data into the pointer target. The result does not alias data.
func Unmarshal(data []byte, target any) (err error) {
	if fixed, isFixed := target.(fixedDecoder); isFixed {
		err = fixed.DecodeFixed(data)
	} else {
		err = decoder.Unmarshal(data, target)
	}
	if err != nil {
		return fmt.Errorf("decode %T: %w", target, err)
	}
	return nil
}

// UnmarshalSigned is Unmarshal without MaxElementCount, for data whose signature by the cluster key is verified.
func UnmarshalSigned(data []byte, target any) error {
	if err := signedDecoder.Unmarshal(data, target); err != nil {
		return fmt.Errorf("decode %T: %w", target, err)
	}
	return nil
}

// UnmarshalPadded is Unmarshal for CBOR that zero bytes may follow.
func UnmarshalPadded(data []byte, target any) error {
	if padding, err := decoder.UnmarshalFirst(data, new(cbor.RawMessage)); err == nil && len(bytes.TrimLeft(padding, "\x00")) == 0 {
		data = data[:len(data)-len(padding)]
	}
	return Unmarshal(data, target)
}

func mustCreate[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
