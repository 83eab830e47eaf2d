package upload

import (
	"context"
	"errors"
	"slices"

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
	var readable liveness.Result
	request := wire.LookupRequest{ID: target.ID, Reference: tally.GetReference(), Audience: &target.Reference.Owner}
	_, err := u.lookUpReference(ctx, request, nil, func(tally *wire.Tally) bool {
		var err error
		readable, err = liveness.DecideVotes(tally, target.ID, target.Reference.Owner)
		return !errors.Is(err, wire.ErrUndecided)
	})
	if err != nil {
		return err
	}
	return checkDefaultVisibility(p, target.Reference, readable)
}
