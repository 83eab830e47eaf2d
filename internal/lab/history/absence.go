package history

import "slices"

// findContradictedRead returns one of notFoundReads whose 404 was final and rules out the success of the read o, or nil.
// An extension, an addition or a certificate request needs a live reference, so it cannot undo a 404, even if it fails.
func (m Model) findContradictedRead(o *Operation, notFoundReads []*Operation) *Operation {
	if !o.hasSuccessStatus() {
		return nil
	}
	for _, read := range notFoundReads {
		// A cache may serve what a deletion has removed, and the public may read no more than any owner.
		if read.End.Before(o.Start.Add(-DeletionDelay)) &&
			(read.Owner == o.Owner || o.Owner == "") && !m.mayUndoAbsence(read, o) {
			return read
		}
	}
	return nil
}

// mayUndoAbsence reports whether a write may explain the success of later after the 404 of read.
func (m Model) mayUndoAbsence(read, later *Operation) bool {
	return slices.ContainsFunc(m, func(w *write) bool {
		if !w.mayHaveEffect || !w.Start.Before(later.End) || !w.IsUnknown() && w.End.Before(read.Start) {
			return false
		}
		switch w.Kind {
		case Put:
			return true
		case Delete, DeleteAll: // The limit on a 404 during a deletion applies.
			return w.Start.Before(read.End)
		case AddReference, Publish: // Its owner may have read through a private reference.
			return w.Owner != read.Owner && slices.ContainsFunc(m, func(other *write) bool { return other.IsPrivate && other.Owner == w.Owner })
		}
		return false
	})
}
