package blob

// reservationDomain separates the IDs of reservations from the hashes of content.
const reservationDomain = "gimbal generation reservation v1\x00"

// GetReservationID returns the ID under which an index keeps the reservation of the legacy reference of blob id. It
// is in the same partition.
func GetReservationID(id ID) ID {
	reservationID := ID(Sum(append([]byte(reservationDomain), id[:]...)))
	// The first two bytes select the partition. Inverting the others keeps a blob whose content is
	// the hashed text from having this ID.
	for index := range reservationID {
		reservationID[index] = ^reservationID[index]
	}
	copy(reservationID[:2], id[:2])
	return reservationID
}

// NewReservation returns the unsigned record that reserves rank for reference of blob id. A node that holds it
// acknowledges no lower rank. Indexes store, merge and hand it over like any record. For the legacy reference it is a
// tombstone under GetReservationID(id).
func NewReservation(id ID, reference Reference, rank Rank) Record {
	if reference.IsLegacy() {
		return Record{ID: GetReservationID(id), Generation: 2*getLegacyGeneration(rank) + 1, ExpiresAt: NoExpiry}
	}
	return Record{ID: id, Reference: reference, IsReservation: true, Generation: uint32(rank), ExpiresAt: NoExpiry}
}

// ReplacingReservationSize is the Size of a reservation that replaces one for which MayCoverPublicWrite holds.
const ReplacingReservationSize = 1

// MayCoverPublicWrite reports whether r is the reservation of a public rank, or one that may have replaced such a reservation.
func (r Record) MayCoverPublicWrite() bool {
	return r.IsReservation && r.Purpose == PurposeNone && (r.GetRank().GetKind() == KindPublic || r.Size == ReplacingReservationSize)
}
