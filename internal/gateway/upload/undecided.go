package upload

import (
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

// A record of a retired writer key can stay undecided indefinitely, if a silent node never returns. A write whose result
// is valid with and without that record then commits above it, which ends the uncertainty.

// undecidedVoteTimeout is how long such a write waits for a quorum without those votes.
const undecidedVoteTimeout = time.Second

// canReplaceUndecidedRecords reports whether o may make its plan although its quorum has undecided records.
func (o operation) canReplaceUndecidedRecords(tally *wire.Tally) bool {
	undecided := tally.ListUndecidedRecords()
	// The undecided votes may be those that would support an old record.
	return o.isIndependentOf != nil && len(undecided) > 0 && tally.GetShownRecord() == tally.Record && o.isIndependentOf(undecided, tally)
}

// isLiveInEitherCase reports whether the reference is live both with and without the records in undecided.
func isLiveInEitherCase(undecided []blob.Record, tally *wire.Tally) bool {
	now := tally.GetNodeTime()
	return tally.Record != nil && tally.Record.IsLive(now) &&
		!slices.ContainsFunc(undecided, func(record blob.Record) bool { return !record.IsLive(now) })
}

// replaceUndecidedRecords makes p keep the expiry of the undecided records, and returns the lowest rank above them.
func (p *plan) replaceUndecidedRecords(tally *wire.Tally) (minRank blob.Rank, _ error) {
	for _, record := range tally.ListUndecidedRecords() {
		minRank = max(minRank, record.GetRank()+1)
		if p.kind == blob.KindTombstone || !record.IsLive(tally.GetNodeTime()) {
			continue
		}
		if kind := record.GetRank().GetKind(); kind != p.kind {
			return 0, fmt.Errorf("%w: the reference may have a %s record of retired writer key %08x; make it %[2]s explicitly, or delete it",
				ErrUnavailable, kind, record.WriterKey)
		}
		p.record.ExpiresAt = max(p.record.ExpiresAt, record.ExpiresAt)
	}
	return minRank, nil
}
