package node

import (
	"context"
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxFilteredRecordCount is far beyond the references that a blob.AbsenceFilter can distinguish.
const maxFilteredRecordCount = 1024

func (s *service) handleLookup(_ context.Context, call *rpc.Call, request *wire.LookupRequest) error {
	if err := request.Reference.Validate(); err != nil {
		return err
	}
	epoch, isAuthoritative := s.reconciler.HasFullAuthority(s.params.GetPartition(request.ID))
	if !isAuthoritative && request.Audience != nil {
		s.reconciler.Syncer.ExpediteRounds(epoch)
	}
	if request.Reservation != nil || request.Intent != nil {
		call.JoinBatch()
	}
	vote, err := s.buildVote(request)
	if err != nil {
		return err
	}
	// A 404 may need the vote of a new owner, whose acceptance waits for the heartbeats of the owners and voters.
	if request.Audience != nil && vote.GetVisibleRecord(request.GetAudience()) == nil {
		s.config.Agent.ExpeditePoll(epoch)
	}
	return sendReply(call, vote)
}

// buildFirstVote is buildVote for a write that assumes a new reference. If there is a record, the gateway does not count
// the vote, and the reservation would only keep that record from getting a lease.
func (s *service) buildFirstVote(request *wire.LookupRequest) (*wire.Vote, error) {
	if request.Reservation != nil {
		state, err := s.store.GetReference(request.ID, request.Reference)
		if err != nil || state.Record != nil {
			return &wire.Vote{Record: state.Record}, err
		}
	}
	return s.buildVote(request)
}

func (s *service) buildVote(request *wire.LookupRequest) (*wire.Vote, error) {
	partition := s.params.GetPartition(request.ID)
	vote := &wire.Vote{IsFresh: s.reconciler.IsFresh(partition), Clock: s.config.Now().UnixMilli()}
	vote.Epoch, vote.Authoritative = s.reconciler.GetAuthority(partition)
	if !vote.Authoritative.IsEmpty() {
		if err := s.prepareCommit(request, vote); err != nil {
			return nil, err
		}
	}
	if err := s.readVoteUnlessInDoubt(request, vote); err != nil {
		return nil, err
	}
	if err := s.syncRemovals(request, vote); err != nil {
		return nil, err
	}
	// An owner drops its index only in a later epoch, so an unchanged epoch shows that it was there.
	// It also shows that every index sync of a later epoch finds the reservation here.
	if s.getStamp().Epoch != vote.Epoch {
		vote.Authoritative = committee.ShardSet{}
	}
	return vote, nil
}

// prepareCommit marks the pairs pending, makes the reservation durable and acquires the lock, if request asks for that.
func (s *service) prepareCommit(request *wire.LookupRequest, vote *wire.Vote) error {
	if request.ReleasedLockID != 0 {
		s.commitLocks.markFinished(request.ReleasedLockID)
		s.commitLocks.releaseLocks(request.ID, func(lock *commitLock) bool { return lock.ID == request.ReleasedLockID })
		if request.IsUnsigned {
			s.inDoubt.removeCommit(request.ID, request.ReleasedLockID)
		}
	}
	if request.Ending != nil {
		if err := s.endIntents(request); err != nil {
			return err
		}
	}
	if err := s.mergeWriteBack(request); err != nil {
		return err
	}
	var rank blob.Rank
	reservation := request.Reservation
	if reservation != nil {
		rank = reservation.GetBound(request.ID, request.Reference)
		if expected := blob.NewReservation(request.ID, request.Reference, rank); !reservation.IsTombstone() ||
			reservation.GetPosition() != expected.GetPosition() {
			return fmt.Errorf("record %s is not a reservation of this reference of blob %s", reservation.ID, request.ID)
		}
	}
	if err := s.markPendingCommit(request, rank); err != nil {
		return err
	}
	if reservation != nil {
		if _, err := s.mergeRecord(*reservation); err != nil {
			return err
		}
		if err := s.store.SyncForAcknowledgement(); err != nil {
			return err
		}
		s.commitLocks.waitForLocks(request.ID, *reservation)
	}
	if request.Lock == nil {
		return nil
	}
	return s.acquireCommitLock(request, vote)
}

// markPendingCommit keeps the pairs for the commit that request announces, unless the write will be refused.
func (s *service) markPendingCommit(request *wire.LookupRequest, rank blob.Rank) error {
	if !request.IsPending {
		return nil
	}
	if request.NeedsLiveRecord {
		if isUsable, err := s.hasUsableRecord(request); !isUsable {
			return err
		}
	}
	return s.reconciler.Collector.MarkCommitPending(request.ID, request.Reference, rank)
}

func (s *service) hasUsableRecord(request *wire.LookupRequest) (bool, error) {
	if request.Audience != nil {
		_, visible, err := s.store.FindVisibleRecord(request.ID, *request.Audience, s.config.Now())
		return visible != nil, err
	}
	state, err := s.store.GetReference(request.ID, request.Reference)
	return state.Record != nil && state.Record.IsLive(s.config.Now()), err
}

// readVote fills the fields of vote that come from the index. An index without the synced marker may be from an old
// disk, so it calls nothing live.
func (s *service) readVote(request *wire.LookupRequest, vote *wire.Vote) error {
	isSynced, now := s.store.IsSynced(s.params.GetPartition(request.ID)), s.config.Now()
	undecided := s.store.GetUndecidedRecords(request.ID)
	state, err := s.store.GetReference(request.ID, request.Reference)
	if err != nil {
		return err
	}
	if s.reconciler.Collector.IsDropped(s.reconciler.GetRoles(), state.Record) {
		state.Record = nil
	}
	s.applyUndecidedRecords(undecided, request, &state, vote)
	vote.Record, vote.Held = state.Record, state.Entry.GetShards()
	vote.IsLive = isSynced && state.Record != nil && state.Record.IsLive(now)
	vote.HasLiveReference = state.Entry.Record != nil && state.Entry.Record.IsLive(now)
	vote.Bound, vote.IsAbandoned = omitIfEqual(state.Bound, state.Record), s.reconciler.IsDenied(state.Entry)
	if request.WithPublicWrites && isSynced {
		if err := s.describePublicWrites(state.Entry, undecided, now, vote); err != nil {
			return err
		}
	}
	if request.Reference == blob.AllReferences && request.Reservation != nil {
		if err := s.describeReferences(state.Entry, undecided, vote); err != nil {
			return err
		}
	}
	if request.Audience == nil && request.NeedsLiveRecord && (!vote.IsLive || vote.IsAbandoned) {
		vote.OpenIntent, err = s.findOpenIntentOfReference(undecided, state.Entry, request.Reference, now)
	}
	if request.Audience == nil || !isSynced {
		return err
	}
	vote.VisibilityVersion = s.store.GetVisibilityVersion(request.ID, *request.Audience)
	entry, visible, err := s.findVisibleRecord(undecided, request.ID, *request.Audience)
	// While the owner can read the blob, a late write revives nothing, so its intent concerns no scope.
	isAbsentToOwner := visible == nil
	if err == nil && visible != nil && !request.GetAudience().CanRead(visible) {
		entry, visible, err = s.store.FindScopedRecord(request.ID, request.GetAudience(), vote.VisibilityVersion, now)
	}
	if s.isVisibilityUndecided(undecided, visible, request.GetAudience()) {
		return fmt.Errorf("blob %s has an undecided record of a retired writer key", request.ID)
	}
	vote.Visible, vote.Digest = omitIfEqual(visible, state.Record), wire.RecordDigest(entry.GetDigest())
	vote.IsAbandoned = vote.IsAbandoned && entry.GetShards() == vote.Held
	if err == nil && (isAbsentToOwner || vote.IsAbandoned) {
		vote.OpenIntent, err = s.findOpenIntent(undecided, entry, *request.Audience, now)
	}
	if err == nil && (visible == nil || vote.IsAbandoned) {
		err = s.listRemovals(entry, request, now, vote)
	}
	return err
}

// describeReferences sets AbsenceFilter and ReferenceBound of vote. The filter is zero if the blob of entry has over
// maxFilteredRecordCount records.
func (s *service) describeReferences(entry store.Entry, undecided []store.UndecidedRecord, vote *wire.Vote) error {
	filter, recordCount := blob.NewAbsenceFilter(), 0
	vote.ReferenceBound = 1
	addRecord := func(record blob.Record) bool {
		if recordCount++; recordCount <= maxFilteredRecordCount {
			filter = filter.WithRecord(record)
		}
		if !record.IsTombstone() && record.Purpose == blob.PurposeNone {
			vote.ReferenceBound = max(vote.ReferenceBound, record.GetRank()+1)
		}
		return true
	}
	for _, other := range undecided {
		addRecord(other.Record)
	}
	if _, err := s.store.ScanBlobRecords(entry, nil, addRecord); err != nil || recordCount > maxFilteredRecordCount {
		return err
	}
	state, err := s.store.GetReference(entry.ID, blob.AllReferences) // It may have replaced records during the scan.
	if state.Record != nil {
		filter = filter.WithRecord(*state.Record)
	}
	vote.AbsenceFilter = filter
	return err
}

func omitIfEqual(record, sent *blob.Record) *blob.Record {
	if record != nil && sent != nil && *record == *sent {
		return nil
	}
	return record
}
