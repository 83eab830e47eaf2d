package blob

// recreationOffset, from the base of an era, is the first rank of a reference that was stored with an expiry after its deletion.
// It is a multiple of 3, and leaves the ranks below it to renewals, publications and the reservations of failed writes.
const recreationOffset = 48

// MayFollowDeletion reports whether r is a live record with an expiry that may have been stored after a deletion of its
// reference. A renewal that was sent before that deletion must not raise the expiry.
func (r Record) MayFollowDeletion() bool {
	return !r.IsTombstone() && r.ExpiresAt != NoExpiry && r.GetRank()%RanksPerEra >= recreationOffset
}

// RaiseToRecreation returns the lowest rank of the same kind, from r on, whose records satisfy MayFollowDeletion.
func (r Rank) RaiseToRecreation() Rank {
	return max(r, (r.GetEra().GetBase() + recreationOffset).RaiseToKind(r.GetKind()))
}
