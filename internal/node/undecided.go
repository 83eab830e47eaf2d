package node

import (
	"cmp"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// isVisibilityUndecided reports whether merging one of undecided could change whether audience may read its blob.
// visible is the record of the index that allows the read, or nil.
func (s *service) isVisibilityUndecided(undecided []store.UndecidedRecord, visible *blob.Record, audience blob.Audience) bool {
	return slices.ContainsFunc(undecided, func(other store.UndecidedRecord) bool {
		if other.Record.IsLive(s.config.Now()) && audience.CanRead(&other.Record) {
			return visible == nil
		}
		return visible != nil && other.Record.Includes(*visible)
	})
}

// findVisibleRecord is store.Store.FindVisibleRecord, but prefers the records that none of undecided would revoke.
func (s *service) findVisibleRecord(undecided []store.UndecidedRecord, id blob.ID, owner string) (store.Entry, *blob.Record, error) {
	now, audience := s.config.Now(), blob.Audience{Owner: owner}
	entry, visible, err := s.store.FindVisibleRecord(id, owner, now)
	if err != nil || visible == nil || !s.isVisibilityUndecided(undecided, visible, audience) {
		return entry, visible, err
	}
	var public, private *blob.Record
	_, err = s.store.ScanBlobRecords(entry, nil, func(record blob.Record) bool {
		latest := &public
		if record.IsPrivate() {
			latest = &private
		}
		if record.IsLive(now) && audience.CanRead(&record) && !s.isVisibilityUndecided(undecided, &record, audience) &&
			(*latest == nil || record.ExpiresAt > (*latest).ExpiresAt) {
			*latest = &record
		}
		return true
	})
	return entry, cmp.Or(public, private, visible), err
}

// applyUndecidedRecords makes undecided bound the rank of the reference in request. One that an earlier owner of the vote's
// shards may have acknowledged also replaces state.Record.
func (s *service) applyUndecidedRecords(
	undecided []store.UndecidedRecord, request *wire.LookupRequest, state *store.ReferenceState, vote *wire.Vote,
) {
	for _, other := range undecided {
		record := &other.Record
		bound := wire.GetBound(s.config.Agent.GetView().Committee, record, request.ID, request.Reference)
		if bound > 0 && (state.Bound == nil || bound > state.Bound.GetBound(request.ID, request.Reference)) {
			state.Bound = record
		}
		isRelated := record.Reference == request.Reference || record.Reference == blob.AllReferences
		if isRelated && !record.IsReservation && !vote.Authoritative.Subtract(other.Lacking).IsEmpty() &&
			(state.Record == nil || !state.Record.Includes(*record)) {
			state.Record, vote.IsUndecided = record, true
		}
	}
}

// hasUndecidedRevocation reports whether an undecided record from minEpoch on may be missing from the lease.List of partition.
func (s *service) hasUndecidedRevocation(partition int, minEpoch uint64) bool {
	return slices.ContainsFunc(s.store.ListUndecidedRecords(), func(undecided store.UndecidedRecord) bool {
		record := undecided.Record
		return s.params.GetPartition(record.ID) == partition && lease.IsRevoking(record) && record.Epoch >= minEpoch
	})
}
