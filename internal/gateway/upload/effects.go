package upload

import (
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// ErrSuperseded means that another write has followed a record of this one, which may have been visible. Repeating this
// one would undo the other.
var ErrSuperseded = fmt.Errorf("%w: the request may have taken effect before a later write superseded it", ErrUnavailable)

// effects describes the records that an operation has sent.
type effects struct {
	// hasNewRecord means that one differed from the reference's highest record in kind or expiry.
	hasNewRecord bool
	// stateChange is the latest that carries the operation's creation, deletion, publication or new expiry, or nil.
	stateChange *blob.Record
	// extendedRecord is the live record whose expiry stateChange raises, or nil.
	extendedRecord *blob.Record
}

func (e *effects) addRecord(p plan, signed *blob.Record) {
	isNew := p.highest == nil || p.highest.GetRank().GetKind() != p.kind || p.highest.ExpiresAt != signed.ExpiresAt || p.changesState
	e.hasNewRecord = e.hasNewRecord || isNew
	if p.changesState || e.hasNewRecord && p.kind != blob.KindTombstone {
		e.stateChange, e.extendedRecord = signed, nil
		if !p.changesState {
			e.extendedRecord = p.highest
		}
	}
}

// isRepeatedBy reports whether p, which was made from tally, could apply the operation a second time. reservation,
// which may be nil, is that of the tally's lookup.
func (e *effects) isRepeatedBy(p plan, tally *wire.Tally, reservation *blob.Record) bool {
	if e.stateChange == nil || e.stateChange.Reference != p.record.Reference {
		return false
	}
	sentRank := e.stateChange.GetRank()
	if p.record.Reference == blob.AllReferences {
		// Only the votes on its reservation show the records of the single references.
		return p.current == nil && !p.needsReservation(reservation) && !hasNoReferenceAbove(tally, sentRank)
	}
	if tally.Record == nil || tally.Record.GetRank() <= sentRank || e.isPublicationOfExtendedRecord(tally.Record) {
		return false
	}
	// A higher live record of the same kind may have replaced a tombstone.
	return !tally.Record.IsTombstone() || !e.stateChange.IsTombstone()
}

// isPublicationOfExtendedRecord reports whether higher has the next public rank, and exactly the expiry from before
// the extension. A reference that was deleted and created again has an expiry of its own.
func (e *effects) isPublicationOfExtendedRecord(higher *blob.Record) bool {
	return e.extendedRecord != nil && higher.GetRank() == e.stateChange.GetRank().RaiseToKind(blob.KindPublic) &&
		higher.ExpiresAt == e.extendedRecord.ExpiresAt && higher.ExpiresAt != e.stateChange.ExpiresAt
}

// hasNoReferenceAbove reports whether a quorum has no record above rank other than tombstones and reservations.
func hasNoReferenceAbove(tally *wire.Tally, rank blob.Rank) bool {
	shardCount := 0
	for _, ballot := range tally.Ballots {
		if ballot.ReferenceBound != 0 && ballot.ReferenceBound <= rank+1 {
			shardCount += ballot.Authoritative.Count()
		}
	}
	return shardCount >= tally.Committee.Params.GetQuorum()
}
