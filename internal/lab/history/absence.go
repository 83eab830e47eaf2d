package history

import (
	"slices"
	"time"
)

// findContradictedRead returns one of notFoundReads whose 404 was final and rules out the success of the read o, or nil.
// An extension, an addition or a certificate request needs a live reference, so it cannot undo a 404, even if it fails.
func (m Model) findContradictedRead(o *Operation, notFoundReads []*Operation, e Environment) *Operation {
	if !o.hasSuccessStatus() {
		return nil
	}
	for _, read := range notFoundReads {
		// A cache may serve what a deletion has removed, and the public may read no more than any owner.
		if read.End.Before(o.Start.Add(-DeletionDelay)) &&
			read.includesAudience(o) && !m.mayUndoAbsence(read, o, e) {
			return read
		}
	}
	return nil
}

// mayUndoAbsence reports whether a write may explain the success of later after the 404 of read.
func (m Model) mayUndoAbsence(read, later *Operation, e Environment) bool {
	return slices.ContainsFunc(m, func(w *write) bool {
		if !w.mayHaveEffect || !w.Start.Before(later.End) || !w.IsUnknown() && w.End.Before(read.Start) {
			return false
		}
		switch w.Kind {
		case Put:
			return true
		case Delete, DeleteAll:
			return w.Start.Before(read.End) && !e.HasFinalDeletions
		case AddReference, Publish: // Its owner may have read through a private reference.
			return w.Owner != read.Owner && slices.ContainsFunc(m, func(other *write) bool { return other.IsPrivate && other.Owner == w.Owner })
		}
		return false
	})
}

// findForgottenWrite returns a write whose certificate contradicts the 404 of w, or nil. A failed deletion explains why
// a reference has ended, but not why the nodes have no record of it: that would be a loss.
func (m Model) findForgottenWrite(w *write, retention time.Duration) *Operation {
	claimsAbsence := w.Kind == Delete || w.ReferenceState == "absent"
	// A DeleteAll leaves one record in place of all others.
	if !claimsAbsence || w.Format != 2 || slices.ContainsFunc(m, func(other *write) bool { return other.Kind == DeleteAll && other.mayHaveEffect }) {
		return nil
	}
	for _, earlier := range m {
		if earlier.Certificate != nil && earlier.Format == 2 && earlier.Certificate.ExpiresAt == nil && earlier.End.Before(w.Start) &&
			w.End.Sub(earlier.Start) < retention && len(earlier.targets) == 1 && w.actsOn(earlier.targets[0]) {
			return earlier.Operation
		}
	}
	return nil
}
