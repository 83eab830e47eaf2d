package liveness

import (
	"context"
	"errors"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

// LookUpReference applies the package's two rules to one reference of blob id, and returns its expiry. The error is
// ErrNotFound, or wraps wire.ErrUndecided once ctx has ended.
func LookUpReference(ctx context.Context, client *wire.Client, id blob.ID, reference blob.Reference) (expiresAt int64, err error) {
	_, lookupError := client.Lookup(ctx, wire.LookupRequest{ID: id, Reference: reference}, func(tally *wire.Tally) bool {
		expiresAt, err = decideReference(tally)
		return !errors.Is(err, wire.ErrUndecided)
	})
	if lookupError != nil {
		return 0, lookupError
	}
	return expiresAt, err
}

func decideReference(tally *wire.Tally) (expiresAt int64, err error) {
	if tally.IsAbsent() {
		return 0, ErrNotFound
	}
	var supporting committee.ShardSet
	expiresAt = blob.NoExpiry
	for _, ballot := range tally.Ballots {
		if ballot.IsLive && (ballot.IsFresh || tally.IsLive()) {
			supporting, expiresAt = supporting.Union(ballot.Shards), min(expiresAt, ballot.Record.ExpiresAt)
		}
	}
	if supporting.Count() < tally.Committee.Params.GetDecodeThreshold() {
		return 0, wire.ErrUndecided
	}
	return expiresAt, nil
}
