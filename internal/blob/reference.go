package blob

import (
	"bytes"
	"fmt"
	"unicode/utf8"
)

// Limits of a Reference, in bytes.
const (
	MaxOwnerSize         = 255
	MaxReferenceNameSize = 1024
)

// referenceDomain separates the keys of references from every other hash.
const referenceDomain = "gimbal reference key\x00"

// Reference names one claim on a blob, which has its own expiry and visibility. The zero value is the single public
// reference of a blob that was stored in format 1.
type Reference struct {
	Owner string `cbor:"1,keyasint,omitempty"`
	Name  string `cbor:"2,keyasint,omitempty"`
}

// AllReferences stands for every reference of a blob. Its records are tombstones and their reservations.
var AllReferences = Reference{Name: "*"}

// IsLegacy reports whether r is the reference of format 1.
func (r Reference) IsLegacy() bool { return r == Reference{} }

// Validate returns an error if r has no encoding.
func (r Reference) Validate() error {
	switch {
	case len(r.Owner) > MaxOwnerSize:
		return fmt.Errorf("the owner has %d bytes, expected at most %d", len(r.Owner), MaxOwnerSize)
	case len(r.Name) > MaxReferenceNameSize:
		return fmt.Errorf("the reference has %d bytes, expected at most %d", len(r.Name), MaxReferenceNameSize)
	case !utf8.ValidString(r.Owner) || !utf8.ValidString(r.Name):
		return fmt.Errorf("reference %q of owner %q is not valid UTF-8", r.Name, r.Owner)
	case r.Owner == "" && !r.IsLegacy() && r != AllReferences:
		return fmt.Errorf("reference %q has no owner", r.Name)
	}
	return nil
}

// RecordKey distinguishes the records of one blob. An index keeps the highest record of each key. The key of the
// legacy reference is zero, and the lowest bit marks a reservation.
type RecordKey [16]byte

// GetKey returns the key of the reference's commit records.
func (r Reference) GetKey() (key RecordKey) {
	if r.IsLegacy() {
		return key
	}
	var buffer [256]byte // Nearly every reference fits, and then needs no allocation.
	hash := Sum(r.appendBinary(append(buffer[:0], referenceDomain...)))
	copy(key[:], hash[:])
	key[len(key)-1] &^= 1
	return key
}

// GetReservationKey returns the key of the reservations of the reference that has key k.
func (k RecordKey) GetReservationKey() RecordKey {
	k[len(k)-1] |= 1
	return k
}

// Position is the address of a record in an index.
type Position struct {
	ID  ID
	Key RecordKey
}

// ComparePositions orders positions by ID and then by key, like cmp.Compare.
func ComparePositions(a, b Position) int {
	if order := CompareIDs(a.ID, b.ID); order != 0 {
		return order
	}
	return bytes.Compare(a.Key[:], b.Key[:])
}
