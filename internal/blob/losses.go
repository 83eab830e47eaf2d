package blob

import "slices"

// maxLossCount bounds Losses.
const maxLossCount = 64

// Loss says that the cluster continued in Epoch and Era, and may have lost records of any rank before that.
type Loss struct {
	Epoch uint64 `cbor:"1,keyasint"`
	Era   Era    `cbor:"2,keyasint"`
}

// Losses is in epoch order.
type Losses []Loss

// WithLoss returns l with loss as its latest.
func (l Losses) WithLoss(loss Loss) Losses {
	return append(slices.Clip(l[max(len(l)+1-maxLossCount, 0):]), loss)
}

// Invalidates reports whether later replaces earlier, a record of the same blob, although its rank is not higher. That is so if a
// loss separates them. The writer of later looked up a quorum after the loss, and chose a rank above all that it found,
// so the cluster had lost earlier. It has not been certified since, because no write continues a generation from before a loss.
func (l Losses) Invalidates(later, earlier *Record) bool {
	if len(l) == 0 || earlier.Epoch >= later.Epoch || earlier.GetRank() < later.GetRank() {
		return false
	}
	// The legacy reference has no epoch.
	isCommit := func(r *Record) bool { return !r.IsReservation && r.Purpose == PurposeNone && !r.Reference.IsLegacy() }
	isRelated := later.Reference == earlier.Reference || later.Reference == AllReferences || earlier.Reference == AllReferences
	return isRelated && isCommit(later) && isCommit(earlier) && slices.ContainsFunc(l, func(loss Loss) bool {
		return earlier.Epoch < loss.Epoch && loss.Epoch <= later.Epoch && later.GetRank() >= loss.Era.GetBase()
	})
}
