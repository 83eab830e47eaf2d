package membership

import "fmt"

// StorageLayout says which slivers of large blobs the nodes store. It is empty in a cluster that has always been full.
type StorageLayout string

// The storage layouts.
const (
	// LayoutFull stores the primary and the secondary slivers of every blob.
	LayoutFull StorageLayout = "full"
	// LayoutLean stores only the primary slivers of the blobs for which blob.Layout.CanBeLean.
	LayoutLean StorageLayout = "lean"
)

// IsLean reports whether l is LayoutLean.
func (l StorageLayout) IsLean() bool { return l == LayoutLean }

// Normalize returns LayoutFull for the empty layout.
func (l StorageLayout) Normalize() StorageLayout {
	if l == "" {
		return LayoutFull
	}
	return l
}

// Validate accepts the empty layout.
func (l StorageLayout) Validate() error {
	if l.Normalize() != LayoutFull && !l.IsLean() {
		return fmt.Errorf("layout is %q, expected %q or %q", l, LayoutFull, LayoutLean)
	}
	return nil
}

// LayoutReport is the progress of a node's conversion.
type LayoutReport struct {
	// Layout is that of the node's policy, and UnconvertedPairCount its pairs in the other layout.
	Layout               StorageLayout `cbor:"1,keyasint,omitempty"`
	UnconvertedPairCount int64         `cbor:"2,keyasint,omitempty"`
	// ConvertiblePairCount is its pairs of the blobs that can be lean.
	ConvertiblePairCount int64 `cbor:"3,keyasint,omitempty"`
	// OmittedBytes is the size of the secondary slivers that its lean pairs lack.
	OmittedBytes int64 `cbor:"4,keyasint,omitempty"`
}

// GetStorageLayout returns the layout in which to write new pairs. Processes may disagree on it at any time: every pair
// states its own layout, and a node converts those that differ.
func (a *Agent) GetStorageLayout() StorageLayout { return a.policy.Load().Layout }
