package liveness

import (
	"context"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

// LookUpReference applies the package's two rules to one reference of blob id, and returns its expiry. The error is
// ErrNotFound, or wraps wire.ErrUndecided once ctx has ended.
func LookUpReference(ctx context.Context, client *wire.Client, id blob.ID, reference blob.Reference) (expiresAt int64, err error) {
	startTime := time.Now()
	_, lookupError := client.Lookup(ctx, wire.LookupRequest{ID: id, Reference: reference}, func(tally *wire.Tally) bool {
		hasHeardAll := tally.Answered.Count() == tally.Committee.Params.ShardCount
		expiresAt, err = decideReference(tally, hasHeardAll || time.Since(startTime) >= objectionTimeout)
		return !errors.Is(err, wire.ErrUndecided)
	})
	if lookupError != nil {
		return 0, lookupError
	}
	return expiresAt, err
}

// decideReference counts owners that are not fresh, as a lookup does, if hasAwaitedObjections and none shows a tombstone.
func decideReference(tally *wire.Tally, hasAwaitedObjections bool) (expiresAt int64, err error) {
	if tally.IsAbsent() {
		return 0, ErrNotFound
	}
	current, highest := tally.Committee, tally.GetShownRecord()
	isUncontested := hasAwaitedObjections && highest != nil && !highest.IsTombstone()
	var supporting committee.ShardSet
	expiresAt = blob.NoExpiry
	for _, ballot := range tally.Ballots {
		if !ballot.IsLive {
			continue
		}
		// In a later epoch the node may no longer be an owner, and in an earlier era it may have missed a dropped tombstone.
		isCurrent := ballot.Epoch <= current.Epoch && (!current.IsOld(ballot.Record) || ballot.Epoch >= current.GetEraEpoch())
		if ballot.IsFresh || tally.IsLive() || isUncontested && isCurrent && *ballot.Record == *highest {
			supporting, expiresAt = supporting.Union(ballot.Shards), min(expiresAt, ballot.Record.ExpiresAt)
		}
	}
	if supporting.Count() < current.Params.GetDecodeThreshold() {
		return 0, wire.ErrUndecided
	}
	return expiresAt, nil
}
