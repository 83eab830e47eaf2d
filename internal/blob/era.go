package blob

const (
	// RanksPerEra is a multiple of 3, so the base of an era is a public rank, also for the legacy reference.
	RanksPerEra = 3072
	// RetainedEraCount is the number of complete eras for which a tombstone is kept.
	RetainedEraCount = 7
)

// Era numbers the ranges of ranks. A record is certified only with a rank of the committee's era or a later one, so its
// rank also bounds its age. journal/design/tombstone-floor.md has the rules.
type Era uint32

// GetBase returns the lowest rank of e.
func (e Era) GetBase() Rank { return Rank(e) * RanksPerEra }

// GetFloorEra returns the earliest era whose tombstones are kept during e.
func (e Era) GetFloorEra() Era { return max(e, RetainedEraCount) - RetainedEraCount }

// GetFloor returns the base of GetFloorEra. A record with a lower rank is old: its tombstone may have been dropped.
func (e Era) GetFloor() Rank { return e.GetFloorEra().GetBase() }

// KeepsTombstonesSince reports whether every deletion that has followed a response of era earlier still has its tombstone
// during e. Such a deletion may have a rank of the era before earlier.
func (e Era) KeepsTombstonesSince(earlier Era) bool {
	return e.GetFloorEra() == 0 || earlier > e.GetFloorEra()
}

// GetEra returns the era whose range has r.
func (r Rank) GetEra() Era { return Era(r / RanksPerEra) }

// IsFirst reports whether r precedes every tombstone of its era. Only a reference without earlier records gets such a rank.
func (r Rank) IsFirst() bool { return r%RanksPerEra < Rank(KindTombstone) }
