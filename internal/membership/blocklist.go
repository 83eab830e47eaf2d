package membership

import (
	"bytes"
	"errors"
	"slices"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
)

// Blocklist is blob IDs in increasing order. It is immutable, and encoded like a map[blob.ID]bool.
type Blocklist []blob.ID

// The CBOR of an entry is entryPrefix, the ID and entrySuffix: a byte string of 32 bytes, and true.
const (
	entryPrefix = "\x58\x20"
	entrySuffix = "\xf5"
	entrySize   = len(entryPrefix) + len(blob.ID{}) + len(entrySuffix)
	// mapType turns the CBOR of an unsigned integer into the header of a map with that many entries.
	mapType = 5 << 5
)

// Has reports whether id is blocked.
func (b Blocklist) Has(id blob.ID) bool {
	_, isFound := slices.BinarySearchFunc(b, id, blob.CompareIDs)
	return isFound
}

// WithChanges returns the list with the IDs of added, and then without those of removed. Both may be in any order.
func (b Blocklist) WithChanges(added, removed []blob.ID) Blocklist {
	if len(added)+len(removed) == 0 {
		return b
	}
	result := make(Blocklist, 0, len(b)+len(added))
	for _, id := range slices.SortedFunc(slices.Values(added), blob.CompareIDs) {
		index, _ := slices.BinarySearchFunc(b, id, blob.CompareIDs)
		result, b = append(append(result, b[:index]...), id), b[index:]
	}
	return slices.DeleteFunc(slices.Compact(append(result, b...)), Blocklist(slices.SortedFunc(slices.Values(removed), blob.CompareIDs)).Has)
}

// IsZero omits an empty list from the encoding of a Policy.
func (b Blocklist) IsZero() bool { return len(b) == 0 }

// MarshalCBOR implements cbor.Marshaler. The library would sort the entries again.
func (b Blocklist) MarshalCBOR() ([]byte, error) {
	data := slices.Grow(codec.Marshal(len(b)), len(b)*entrySize)
	data[0] |= mapType
	for index := range b {
		data = append(append(append(data, entryPrefix...), b[index][:]...), entrySuffix...)
	}
	return data, nil
}

// UnmarshalCBOR implements cbor.Unmarshaler, for exactly the output of MarshalCBOR.
func (b *Blocklist) UnmarshalCBOR(data []byte) error {
	list := make(Blocklist, 0, len(data)/entrySize)
	for entry := range slices.Chunk(data[len(data)%entrySize:], entrySize) {
		list = append(list, blob.ID(entry[len(entryPrefix):]))
	}
	if encoded, _ := list.MarshalCBOR(); !bytes.Equal(encoded, data) || !slices.IsSortedFunc(list, blob.CompareIDs) {
		return errors.New("the blocklist is not a sorted map from blob IDs to true")
	}
	*b = list
	return nil
}
