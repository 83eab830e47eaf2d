package blob

// reservationDomain separates the IDs of reservations from the hashes of content.
const reservationDomain = "gimbal generation reservation v1\x00"

// GetReservationID returns the ID under which an index keeps the reservation of blob id. It is in
// the same partition.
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

// NewReservation returns the unsigned record that reserves generation for blob id. A node that holds
// it acknowledges no earlier generation of the blob. It has the form of a tombstone, so indexes store,
// merge and hand it over like any record, and it needs no pair.
func NewReservation(id ID, generation uint32) Record {
	return Record{ID: GetReservationID(id), Generation: 2*generation + 1, ExpiresAt: NoExpiry}
}

// GetReservedGeneration returns the generation of the blob that a reservation names.
func (r Record) GetReservedGeneration() uint32 { return r.Generation / 2 }
