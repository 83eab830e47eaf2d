package blob

// filterHashCount gives a false positive rate of 4e-9 for 3 references, 3e-5 for 10 and 2% for 30.
const filterHashCount = 8

// AbsenceFilter is an inverted Bloom filter of the references that a blob has had: a set bit shows that none of them
// maps to it. The zero value thus rules out no reference. The first byte is unused, because earlier versions may have set it
// in the MetadataHash of a tombstone of AllReferences, which holds the filter.
type AbsenceFilter [HashSize]byte

// NewAbsenceFilter returns the filter of a blob that has had no reference.
func NewAbsenceFilter() (filter AbsenceFilter) {
	for index := 1; index < len(filter); index++ {
		filter[index] = 0xff
	}
	return filter
}

// WithReference returns a filter that does not rule out reference.
func (f AbsenceFilter) WithReference(reference Reference) AbsenceFilter {
	hash := Sum(reference.appendBinary([]byte(referenceDomain)))
	for index := range filterHashCount {
		f[1+hash[2*index]%(HashSize-1)] &^= 1 << (hash[2*index+1] % 8)
	}
	return f
}

// Merge returns the filter of the references of both f and other.
func (f AbsenceFilter) Merge(other AbsenceFilter) AbsenceFilter {
	for index := range f {
		f[index] &= other[index]
	}
	return f
}

// WithRecord returns a filter that rules out no reference whose existence record shows.
func (f AbsenceFilter) WithRecord(record Record) AbsenceFilter {
	switch {
	case record.IsReservation:
		return f
	case record.Reference == AllReferences:
		return f.Merge(AbsenceFilter(record.MetadataHash))
	case record.MetadataHash == Hash{}:
		return f
	}
	return f.WithReference(record.Reference)
}

// IsAbsent reports whether reference has certainly never existed.
func (f AbsenceFilter) IsAbsent(reference Reference) bool { return f.WithReference(reference) != f }
