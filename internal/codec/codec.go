// Package codec encodes structured data for the disk and the wire as deterministic CBOR.
package codec

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// MaxElementCount limits the length of every decoded array and map.
const MaxElementCount = 1 << 17

var (
	encoder = mustCreate(cbor.EncOptions{
		Sort: cbor.SortCoreDeterministic,
		Time: cbor.TimeRFC3339NanoUTC,
	}.EncMode())
	decoder = mustCreate(cbor.DecOptions{
		MaxArrayElements: MaxElementCount,
		MaxMapPairs:      MaxElementCount,
		MaxNestedLevels:  16,
		IndefLength:      cbor.IndefLengthForbidden,
	}.DecMode())
)

// Marshal encodes value. It panics if the type of value has no CBOR encoding.
func Marshal(value any) []byte {
	return mustCreate(encoder.Marshal(value))
}

// Unmarshal decodes data into the pointer target. The result does not alias data.
func Unmarshal(data []byte, target any) error {
	if err := decoder.Unmarshal(data, target); err != nil {
		return fmt.Errorf("decode %T: %w", target, err)
	}
	return nil
}

func mustCreate[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
