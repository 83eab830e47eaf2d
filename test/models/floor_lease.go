package models

// The variants of FloorModel for the rules that leases and preconditions add.
const (
	LeaseOutlivesFloor      Variant = "a lease from before the floor's era is valid"
	FirstUploadIsUnreserved Variant = "a first upload with an expiry reserves nothing"
	OldPreconditionIsMissed Variant = "an index may have missed an old precondition"
	OneOldRecordIsIgnored   Variant = "an old record in one vote allows a first rank"
)

// UnrevokedLease is the violation in which a lease allows more than a certified record that no revocation list names.
const UnrevokedLease = "a lease outlasts the first upload that replaced its record"

// hasValidLease reports whether the revocation lists cover the epoch of the lease.
func (m FloorModel) hasValidLease(s *FloorState) bool {
	return m.isRecentEra(s, s.leaseEra) || s.leaseEra != 0 && m.Variant == LeaseOutlivesFloor
}

// reservesBase reports whether a first upload with expiry, which is 1 for none, sends a reservation.
func (m FloorModel) reservesBase(expiry uint8) bool {
	return m.HasLease && m.HasTwoExpiries && expiry == 0 && m.Variant != FirstUploadIsUnreserved
}

// mayHaveLeasedOldRecord reports whether the vote of n makes an upload skip the first ranks.
func (m FloorModel) mayHaveLeasedOldRecord(s *FloorState, n floorIndex) bool {
	return m.HasLease && m.Variant != OneOldRecordIsIgnored && (n.hasHint || n.record.isLive() && m.isOld(s, n.record))
}

// visitLeaseGrant has the lease of a quorum with the honest nodes a and b.
func (m FloorModel) visitLeaseGrant(a, b floorIndex, visitIf floorStep) {
	isGranted := m.HasLease && a.record.isLive() && a.record == b.record && max(a.reservedRank, b.reservedRank) == 0
	visitIf(isGranted, "grant lease", func(s *FloorState) { s.leased, s.leaseEra = a.record, s.era })
}

// findLeaseViolation assumes that a record which the indexes keep revokes the lease, unless it has a first rank.
func (m FloorModel) findLeaseViolation(s *FloorState) string {
	if !m.hasValidLease(s) {
		return ""
	}
	switch latest := s.certified.findHighest(func(floorRecord) bool { return true }); {
	case latest <= s.leased:
	case m.isObsolete(s, latest):
		return Revival
	case latest.getRank()%ranksPerEra == 0 && latest.getExpiry() < s.leased.getExpiry():
		return UnrevokedLease
	}
	return ""
}

// confirmsDeletedPrecondition reports whether a quorum confirms a record below the certified tombstone deleted, which the
// liar has shown to the gateway, although no honest node of that quorum has a later upload.
func (m FloorModel) confirmsDeletedPrecondition(s *FloorState, deleted floorRecord) bool {
	for precondition := range s.signed.yieldRecords {
		confirmedCount := 0
		for _, n := range s.nodes {
			isMissed := n.record < precondition && (!m.isOld(s, precondition) || m.Variant == OldPreconditionIsMissed)
			if m.isCurrent(s, n) && (isMissed || n.record.isLive() && n.record < deleted) {
				confirmedCount++
			}
		}
		if precondition.isLive() && precondition < deleted && confirmedCount >= 2 {
			return true
		}
	}
	return false
}
