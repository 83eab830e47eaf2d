package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/wire"
)

// revocationOwner is not a valid owner of a token.
const revocationOwner = "/"

// unknownMetadataHash marks the tombstone of a reference that may have existed before a deletion of all references.
var unknownMetadataHash = blob.Hash{1}

// describesContent is false for the zero record, and for the tombstone of a reference that never existed.
func describesContent(record blob.Record) bool { return record.MetadataHash != blob.Hash{} }

// Target names the reference on which an operation acts.
type Target struct {
	ID blob.ID
	// Reference is the caller's. If its name is empty, the legacy reference stands in for it until format 2 is
	// activated, and for the operations on an existing reference also while the caller's has never existed.
	Reference blob.Reference
	// ExcludesLegacy keeps the legacy reference from standing in for a missing one.
	ExcludesLegacy bool
	// RequiresPrivate makes Extend, Certify and Publish return ErrNotFound for a public reference.
	RequiresPrivate bool
	// CheckAccess, if set, is called before a record is signed. Its error is returned unchanged.
	CheckAccess func() error
	// ConfirmCaller, if set, returns nil only if the caller was waiting for the result at some time during the call.
	ConfirmCaller func(context.Context) error
	// IsReservationNamed, if set, reports whether the request repeats one that got a ReservationError with that
	// reservation. It replaces ConfirmCaller for the first record of a generation.
	IsReservationNamed func(Reservation) bool
	// AllowsUnnamedRenewal leaves the renewal of a live reference to ConfirmCaller, unless blob.Record.MayFollowDeletion. A late one
	// then undoes nothing, whereas refusing it would let the blob of a caller that does not handle ReservationError expire.
	AllowsUnnamedRenewal bool
	// Era, if set, is one that the caller had learned before it decided to write.
	Era *blob.Era
	// NamedReservationCount is how many reservations the request names.
	NamedReservationCount int
	// OnSigned, if set, gets each record before it is sent, and never after the operation has returned. The record may
	// take effect even if the operation fails.
	OnSigned func(blob.Record)
}

// Terms are what a new or renewed reference asks for.
type Terms struct {
	// TTL counts from the commit. A live reference keeps a later expiry.
	TTL time.Duration
	// Kind is blob.KindPublic or blob.KindPrivate. With nil, a live reference keeps its kind and any other is public,
	// unless that causes ErrPrivateContent.
	Kind *blob.Kind
	// VerifiesPairs makes the nodes drop their damaged pairs before they acknowledge AddReference.
	VerifiesPairs bool
}

func (t Terms) isPrivate() bool { return t.Kind != nil && *t.Kind == blob.KindPrivate }

// hasConflict reports whether the reference's highest record is live, and of another kind than t asks for.
func (t Terms) hasConflict(tally *wire.Tally) bool {
	current := tally.Record
	return t.Kind != nil && current != nil && current.IsLive(tally.GetNodeTime()) && current.GetRank().GetKind() != *t.Kind
}

// isDecided reports whether the votes suffice for planReference. A record may be that of a failed write, so it causes
// ErrVisibility only if enough shards hold it for a read.
func (t Terms) isDecided(tally *wire.Tally) bool {
	return tally.HasQuorum() &&
		(tally.IsAbsent() || tally.Live.Count() >= tally.Committee.Params.GetDecodeThreshold() || !t.hasConflict(tally))
}

// planReference returns the plan that adds or renews a reference to the blob that content describes.
func (t Terms) planReference(tally *wire.Tally, content blob.Record) (plan, error) {
	result := plan{ttl: &t.TTL, kind: blob.KindPublic, record: blob.Record{
		Size: content.Size, MetadataHash: content.MetadataHash, MediaType: content.MediaType,
	}}
	if t.Kind != nil {
		result.kind = *t.Kind
	}
	if t.hasConflict(tally) {
		if tally.IsAbsent() {
			return result, nil // The other kind has a higher generation, which replaces the uncertified record.
		}
		return plan{}, ErrVisibility
	}
	if current := tally.Record; current != nil && current.IsLive(tally.GetNodeTime()) {
		result.kind = current.GetRank().GetKind()
	} else {
		result.isPublicByDefault = t.Kind == nil
	}
	if current := tally.Record; current != nil && !current.IsTombstone() {
		result.record.ExpiresAt = current.ExpiresAt
	}
	return result, nil
}

// AddReference is Put without content, for a blob that the reference's owner can already read.
func (u *Uploader) AddReference(ctx context.Context, target Target, terms Terms) (*committee.Certificate, error) {
	var (
		readable  liveness.Result
		readError error
	)
	return u.runAdmitted(ctx, operation{
		Target: target, needsContent: true, needsLiveRecord: true, audience: &target.Reference.Owner,
		isIndependentOf: func(_ []blob.Record, tally *wire.Tally) bool { return readError == nil && !terms.hasConflict(tally) },
		isDecided: func(tally *wire.Tally) bool {
			readable, readError = liveness.DecideVotes(tally, target.ID, target.Reference.Owner)
			return terms.isDecided(tally) && !errors.Is(readError, wire.ErrUndecided)
		},
		makePlan: func(tally *wire.Tally) (plan, error) {
			if readError != nil {
				return plan{}, ErrNotFound
			}
			result, err := terms.planReference(tally, readable.Record)
			result.precondition, result.verifiesPairs = new(readable.Record), terms.VerifiesPairs
			if err == nil && checkDefaultVisibility(result, target.Reference, readable) != nil {
				// Unless a quorum confirms the refusal, the precondition is outdated.
				err = cmp.Or(u.confirmDefaultVisibility(ctx, result, target, tally.GetReference()), errRestart)
			}
			return result, err
		},
	}, u.runOperation)
}

// Extend makes a live reference expire no earlier than ttl from now, or never if ttl is blob.NoTTL.
func (u *Uploader) Extend(ctx context.Context, target Target, ttl time.Duration) (*committee.Certificate, error) {
	return u.runAdmitted(ctx, newRecommit(target, func(p *plan) { p.ttl = &ttl }), u.recommitRecord)
}

// Certify returns a certificate of a live reference from the current committee.
func (u *Uploader) Certify(ctx context.Context, target Target) (*committee.Certificate, error) {
	recommit := newRecommit(target, func(*plan) {})
	recommit.isReadOnly, recommit.isIndependentOf = true, nil
	return u.runAdmitted(ctx, recommit, u.recommitRecord)
}

// Publish makes a live reference public.
func (u *Uploader) Publish(ctx context.Context, target Target) (*committee.Certificate, error) {
	return u.runAdmitted(ctx, newRecommit(target, func(p *plan) { p.kind = blob.KindPublic }), u.runOperation)
}

func (u *Uploader) recommitRecord(ctx context.Context, recommit operation) (*committee.Certificate, error) {
	certificate, err := u.runOperation(ctx, recommit.requireOwnRecord())
	if errors.Is(err, errNoOwnRecord) {
		recommit.Reference = blob.Reference{}
		return u.runOperation(ctx, recommit)
	}
	return certificate, err
}

// newRecommit returns the operation that commits a live reference again, with the changes that edit makes.
func newRecommit(target Target, edit func(*plan)) operation {
	return operation{
		Target: target, needsContent: true, needsLiveRecord: true, isIndependentOf: isLiveInEitherCase,
		// One tombstone rules out a commit unless a quorum lacks it. ErrNotFound needs a quorum too (invariant I5).
		isDecided: func(tally *wire.Tally) bool {
			return tally.IsAbsenceFinal() || tally.IsLive() || (tally.HasQuorum() &&
				tally.Live.Count() >= tally.Committee.Params.GetDecodeThreshold() && !tally.Record.IsTombstone())
		},
		makePlan: func(tally *wire.Tally) (plan, error) {
			// A live record that a quorum lacks is an incomplete commit, which may still be certified.
			if tally.IsAbsent() && tally.HasOwnRecord() && !tally.Record.IsLive(tally.GetNodeTime()) {
				return plan{}, ErrReferenceEnded
			} else if tally.IsAbsent() || target.RequiresPrivate && !tally.LiveRecord.IsPrivate() {
				return plan{}, ErrNotFound
			}
			result := plan{record: *tally.LiveRecord, kind: tally.LiveRecord.GetRank().GetKind(), precondition: tally.LiveRecord}
			edit(&result)
			return result, nil
		},
	}
}

// Delete commits a tombstone of the reference, which may be blob.AllReferences. Deleting again succeeds. The error is
// ErrNotFound if the reference has never existed; the tombstone then cancels any failed write of it.
func (u *Uploader) Delete(ctx context.Context, target Target) (*committee.Certificate, error) {
	return u.runAdmitted(ctx, newDeletion(target, blob.Record{}), u.runDeletion)
}

func (u *Uploader) runDeletion(ctx context.Context, deletion operation) (*committee.Certificate, error) {
	target := deletion.Target
	certificate, err := u.runOperation(ctx, deletion.requireOwnRecord())
	var deleted blob.Record
	if errors.Is(err, errNoOwnRecord) {
		// The legacy reference goes first, because a retry does not reach it once the caller has a tombstone.
		deletion.Reference = blob.Reference{}
		if certificate, err = u.runOperation(ctx, deletion); err == nil {
			deleted = certificate.Record
		} else if !errors.Is(err, ErrNotFound) {
			return nil, err
		}
		certificate, err = u.runOperation(ctx, newDeletion(target, deleted))
		if describesContent(deleted) && deleted.MetadataHash != unknownMetadataHash {
			err = markIndeterminate(err)
		}
	}
	if err == nil && target.Reference != blob.AllReferences && !describesContent(certificate.Record) && !describesContent(deleted) {
		return nil, fmt.Errorf("%w: the caller has no such reference", ErrNotFound)
	}
	return certificate, err
}

// revokeLegacyLeases precedes the first tombstone of each reserved generation of the legacy reference. That has no
// epoch, so it cannot end the leases of whole copies (package lease). A tombstone of revocationOwner does so instead.
func (u *Uploader) revokeLegacyLeases(ctx context.Context, target Target, p plan, c *committee.Committee) error {
	if !p.record.Reference.IsLegacy() || p.kind != blob.KindTombstone || p.current != nil ||
		c.GetFormat() < committee.ReferenceFormat {
		return nil
	}
	target.Reference = blob.Reference{Owner: revocationOwner, Name: fmt.Sprint(p.record.GetRank())}
	target.ConfirmCaller, target.IsReservationNamed, target.OnSigned = nil, nil, nil // This tombstone removes no reference.
	_, err := u.runOperation(ctx, newDeletion(target, blob.Record{}))
	return err
}

// newDeletion returns the operation that commits a tombstone. It describes the content like the reference's record or,
// without one, like fallback.
func newDeletion(target Target, fallback blob.Record) operation {
	deletion := operation{Target: target, isDecided: (*wire.Tally).HasQuorum, makePlan: func(tally *wire.Tally) (plan, error) {
		result := plan{record: fallback, kind: blob.KindTombstone}
		switch {
		case tally.GetReference() == blob.AllReferences && tally.Committee.GetFormat() >= committee.ReferenceFormat:
			result.record.MetadataHash = blob.Hash(mergeAbsenceFilters(tally))
		case tally.HasOwnRecord():
			result.record = *tally.Record
		case tally.Record != nil && !blob.AbsenceFilter(tally.Record.MetadataHash).IsAbsent(tally.GetReference()),
			len(tally.ListUndecidedRecords()) > 0:
			result.record.MetadataHash = unknownMetadataHash
		case tally.Committee.GetFormat() < committee.ReferenceFormat:
			// In format 1, a tombstone means that the blob existed.
			return plan{}, ErrNotFound
		}
		result.record.ExpiresAt = blob.NoExpiry
		return result, nil
	}}
	deletion.isIndependentOf = func([]blob.Record, *wire.Tally) bool { return true }
	return deletion
}

// mergeAbsenceFilters returns the filter for a tombstone of all references. Its quorum has reserved that rank, and so
// includes an honest holder of every lower record that has or can get a certificate.
func mergeAbsenceFilters(tally *wire.Tally) blob.AbsenceFilter {
	if !tally.HasQuorum() {
		return blob.AbsenceFilter{} // Votes with undecided records have no ballot.
	}
	filter := blob.NewAbsenceFilter()
	for _, ballot := range tally.Ballots {
		filter = filter.Merge(ballot.AbsenceFilter)
	}
	return filter
}
