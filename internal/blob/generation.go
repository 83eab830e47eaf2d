package blob

// Kind is what a record makes of its reference.
type Kind uint32

// The kinds, in the order in which consecutive ranks have them.
const (
	KindPublic Kind = iota
	KindPrivate
	KindTombstone
	kindCount
)

// String returns "public", "private" or "deleted".
func (k Kind) String() string { return [kindCount]string{"public", "private", "deleted"}[k] }

// Rank is a generation in the numbering of format 2, where its remainder modulo 3 is its Kind. The generations of
// format 1 alternate between public and tombstone, so they skip every private rank.
type Rank uint32

// GetKind returns the kind of the records that have rank r.
func (r Rank) GetKind() Kind { return Kind(r) % kindCount }

// RaiseToKind returns the lowest rank of kind that is not below r.
func (r Rank) RaiseToKind(kind Kind) Rank { return r + Rank((kind+kindCount-r.GetKind())%kindCount) }

func getLegacyRank(generation uint32) Rank { return Rank((3*uint64(generation) + 1) / 2) }

func getLegacyGeneration(rank Rank) uint32 { return uint32(2 * uint64(rank) / 3) }

// GetRank returns the rank of the record's generation.
func (r Record) GetRank() Rank {
	if r.Reference.IsLegacy() {
		return getLegacyRank(r.Generation)
	}
	return Rank(r.Generation)
}

// WithRank returns the record with the generation that has rank. The legacy reference has no private rank.
func (r Record) WithRank(rank Rank) Record {
	if r.Generation = uint32(rank); r.Reference.IsLegacy() {
		r.Generation = getLegacyGeneration(rank)
	}
	return r
}

// GetBound returns the lowest rank that a commit for reference of blob id can have on a node that holds r. A record
// of one reference bounds that reference and AllReferences, and a record of AllReferences bounds every reference.
func (r Record) GetBound(id ID, reference Reference) Rank {
	switch {
	case r.Purpose != PurposeNone:
		return 0
	case r.Reference != reference && r.Reference != AllReferences && reference != AllReferences:
		return 0
	case r.ID == id:
		return r.GetRank()
	case r.Reference.IsLegacy() && r.ID == GetReservationID(id):
		return getLegacyRank(r.Generation / 2)
	}
	return 0
}
