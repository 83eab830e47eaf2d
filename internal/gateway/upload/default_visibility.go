package upload

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/wire"
)

// ErrPrivateContent means that a write without a visibility would publish a blob that its owner holds privately.
var ErrPrivateContent = errors.New("the owner has a private reference to the blob, which is not public")

// checkDefaultVisibility returns ErrPrivateContent if p publishes by default what its owner reads through another,
// private reference. readable is the result for that owner.
func checkDefaultVisibility(p plan, reference blob.Reference, readable liveness.Result) error {
	if p.isPublicByDefault && readable.IsPrivate && readable.Record.Reference != reference {
		return ErrPrivateContent
	}
	return nil
}

// lookUpDefaultVisibility is checkDefaultVisibility for the votes of a lookup without an audience. Their quorum includes an
// honest holder of every certified reference, so the content of a new blob needs no further lookup.
func (u *Uploader) lookUpDefaultVisibility(ctx context.Context, p plan, target Target, tally *wire.Tally) error {
	if !p.isPublicByDefault || !slices.ContainsFunc(tally.Ballots, func(b *wire.Ballot) bool { return b.HasLiveReference }) {
		return nil
	}
	return u.confirmDefaultVisibility(ctx, p, target, tally.GetReference())
}

// confirmDefaultVisibility is checkDefaultVisibility with lookups of its own. reference is the one that stands for that of target.
func (u *Uploader) confirmDefaultVisibility(ctx context.Context, p plan, target Target, reference blob.Reference) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	request := wire.LookupRequest{ID: target.ID, Reference: reference, Audience: &target.Reference.Owner}
	for delay := time.Duration(0); ; delay = retryBackoff.GetNextDelay(delay) {
		wait.Sleep(ctx, delay)
		var readable liveness.Result
		votes, err := u.lookUpReference(ctx, request, nil, func(tally *wire.Tally) bool {
			var err error
			readable, err = liveness.DecideVotes(tally, target.ID, target.Reference.Owner)
			return !errors.Is(err, wire.ErrUndecided)
		})
		if err != nil || checkDefaultVisibility(p, target.Reference, readable) == nil {
			return err
		}
		if err := u.confirmPrivateReference(ctx, &request, votes); err != nil {
			return err
		}
	}
}

// confirmPrivateReference returns ErrPrivateContent if a quorum confirms one of the private references in votes, the result of
// request. The rule of reads may lag a deletion by 60 s, and the refusal of a write may not. Otherwise it adds the records
// that have replaced them to request.WriteBack. Those may be of failed deletions, so only the next votes can allow the write.
func (u *Uploader) confirmPrivateReference(ctx context.Context, request *wire.LookupRequest, votes *wire.Tally) error {
	publicTerms, isChecked := Terms{Kind: new(blob.KindPublic)}, map[blob.Reference]bool{}
	for _, ballot := range votes.Ballots {
		visible := ballot.GetVisibleRecord(request.GetAudience())
		if visible == nil || visible.ID != request.ID || !visible.IsPrivate() || isChecked[visible.Reference] || !votes.IsAuthentic(visible) {
			continue
		}
		isChecked[visible.Reference] = true
		tally, err := u.lookUpReference(ctx, wire.LookupRequest{ID: request.ID, Reference: visible.Reference}, nil, publicTerms.isDecided)
		if err != nil {
			return err
		}
		switch highest := tally.Record; {
		case publicTerms.hasConflict(tally):
			if !tally.IsAbsent() && visible.Reference != request.Reference {
				return ErrPrivateContent
			}
		case wire.IsRemoval(tally.Committee, highest) && tally.Committee.IsWriterKeyActive(highest.WriterKey) && !slices.Contains(request.WriteBack, *highest):
			request.WriteBack = append(request.WriteBack, *highest)
		}
	}
	return nil
}
