package upload

import (
	"errors"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

// errNoOwnRecord ends an operation that should be repeated on the legacy reference.
var errNoOwnRecord = errors.New("the caller has no record of the blob")

// operation is a write of one reference.
type operation struct {
	Target
	// needsContent means that the operation commits a live record, so the nodes must keep their pairs for it.
	needsContent bool
	// needsLiveRecord means that the operation fails unless the caller can use a live record of the blob.
	needsLiveRecord bool
	// isLikelyFirst means that the operation has content which is cheap to send in vain; see tryFirstWrite.
	isLikelyFirst bool
	// isReadOnly means that the records of the operation change neither the visibility nor the expiry.
	isReadOnly bool
	// withPublicWrites is wire.LookupRequest.WithPublicWrites.
	withPublicWrites bool
	// initialMinRank is the lowest rank that the record may have.
	initialMinRank blob.Rank
	// audience, if set, makes the votes say whether that owner can read the blob.
	audience *string
	// onWait, if set, is called before the operation waits for another write of its reference.
	onWait func()
	// isDecided ends a lookup, and makePlan turns its votes into a plan.
	isDecided func(*wire.Tally) bool
	makePlan  func(*wire.Tally) (plan, error)
	// isIndependentOf, if set, reports whether makePlan is valid whether or not the undecided records are certified.
	isIndependentOf func(undecided []blob.Record, tally *wire.Tally) bool
}

// requireOwnRecord returns an operation that fails with errNoOwnRecord where Target says that the legacy reference
// stands in for a missing one.
func (o operation) requireOwnRecord() operation {
	makePlan, hadOwnRecord := o.makePlan, false
	o.makePlan = func(tally *wire.Tally) (plan, error) {
		reference := tally.GetReference()
		if reference.Name == "" && !reference.IsLegacy() && !o.ExcludesLegacy && !hadOwnRecord {
			// A resolution leaves a tombstone even of a reference that never existed.
			hasExisted := tally.HasOwnRecord() && describesContent(*tally.Record)
			if !tally.IsLive() && len(tally.ListUndecidedRecords()) == 0 && !hasExisted {
				return plan{}, errNoOwnRecord
			}
			hadOwnRecord = true // A deletion of all references may remove it before a restart.
		}
		return makePlan(tally)
	}
	return o
}

// getReference returns the reference on which the operation acts in the epoch of c.
func (o operation) getReference(c *committee.Committee) blob.Reference {
	if c.GetFormat() < committee.ReferenceFormat && o.Reference.Name == "" {
		return blob.Reference{}
	}
	return o.Reference
}
