// Package blob defines the identity, geometry, metadata and commit record of a blob. It does no I/O.
package blob

import (
	"bytes"
	"encoding/hex"
	"fmt"
)

// HashSize is the length in bytes of an ID, a Hash and a BLAKE3 chaining value.
const HashSize = 32

// ID is the plain BLAKE3 hash of a blob's content.
type ID [HashSize]byte

// Hash is a BLAKE3 hash or chaining value.
type Hash [HashSize]byte

// ParseID parses 64 hexadecimal digits in either case.
func ParseID(text string) (ID, error) {
	var id ID
	if len(text) != 2*HashSize {
		return ID{}, fmt.Errorf("blob ID has %d characters, expected %d hexadecimal digits", len(text), 2*HashSize)
	}
	if _, err := hex.Decode(id[:], []byte(text)); err != nil {
		return ID{}, fmt.Errorf("blob ID %q is not hexadecimal", text)
	}
	return id, nil
}

// CompareIDs orders IDs by their bytes, like cmp.Compare.
func CompareIDs(a, b ID) int { return bytes.Compare(a[:], b[:]) }

// String returns 64 lower-case hexadecimal digits.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error {
	parsed, err := ParseID(string(text))
	if err == nil {
		*id = parsed
	}
	return err
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (id ID) MarshalBinary() ([]byte, error) { return id[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (id *ID) UnmarshalBinary(data []byte) error {
	if len(data) != HashSize {
		return fmt.Errorf("blob ID has %d bytes, expected %d", len(data), HashSize)
	}
	*id = ID(data)
	return nil
}
