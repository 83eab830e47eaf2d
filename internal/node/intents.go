package node

import (
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// A failed write can leave its record on a silent or lying node, which reveals it at any later time. So a write with a
// precondition first stores an intent on a quorum, and a node calls nothing absent that an open intent could revive.

// storeIntent makes the intent of request durable.
func (s *service) storeIntent(request *wire.LookupRequest) error {
	intent := request.Intent
	if intent.Purpose != blob.PurposeIntent || intent.ID != request.ID || intent.Reference != request.Reference ||
		intent.GetRank() != request.Lock.Rank {
		return fmt.Errorf("record %s is not an intent of this reference of blob %s with rank %d", intent.ID, request.ID, request.Lock.Rank)
	}
	if _, err := s.mergeRecord(*intent); err != nil {
		return err
	}
	return s.store.SyncForAcknowledgement()
}

// endIntents merges the withdrawal or settlement of request. It needs no sync, since its loss only reopens an intent.
func (s *service) endIntents(request *wire.LookupRequest) error {
	if ending := request.Ending; ending.Purpose < blob.PurposeWithdrawal || ending.ID != request.ID {
		return fmt.Errorf("record %s is not a withdrawal or settlement of blob %s", ending.ID, request.ID)
	}
	_, err := s.mergeRecord(*request.Ending)
	return err
}

// findOpenIntent is store.Store.FindOpenIntent, but also counts the intents in undecided.
func (s *service) findOpenIntent(undecided []store.UndecidedRecord, observed store.Entry, audience string, now time.Time) (*blob.Record, error) {
	if intent := findUndecidedIntent(undecided, now, func(intent blob.Record) bool {
		return intent.GetIntentAudience() == "" || intent.GetIntentAudience() == audience
	}); intent != nil {
		return intent, nil
	}
	return s.store.FindOpenIntent(observed, audience, now)
}

// findOpenIntentOfReference is findOpenIntent for the intents of reference.
func (s *service) findOpenIntentOfReference(
	undecided []store.UndecidedRecord, observed store.Entry, reference blob.Reference, now time.Time,
) (*blob.Record, error) {
	if intent := findUndecidedIntent(undecided, now, func(intent blob.Record) bool { return intent.Reference == reference }); intent != nil {
		return intent, nil
	}
	return s.store.FindOpenIntentOfReference(observed, reference, now)
}

func findUndecidedIntent(undecided []store.UndecidedRecord, now time.Time, matches func(blob.Record) bool) *blob.Record {
	for _, other := range undecided {
		if other.Record.Purpose == blob.PurposeIntent && !other.Record.IsExpired(now) && matches(other.Record) {
			return &other.Record
		}
	}
	return nil
}

// mergeCommit merges the record of request, and sets the fields of reply that decide on its settlement.
func (s *service) mergeCommit(request *wire.CommitRequest, reply *wire.CommitReply) (state store.ReferenceState, err error) {
	record := request.Record
	if request.IsResolution {
		// The version reveals a live record that is merged between the read of previous and the tombstone.
		version := s.store.GetVisibilityVersion(record.ID, record.Reference.Owner)
		previous, err := s.store.GetReference(record.ID, record.Reference)
		defer func() {
			if err == nil && version == s.store.GetVisibilityVersion(record.ID, record.Reference.Owner) {
				reply.IdleTime = s.getIdleTime(previous.Record)
			}
		}()
	}
	if state, err = s.mergeRecord(record); err == nil {
		reply.NeedsSettlement, err = s.store.NeedsSettlement(state.Entry, record)
	}
	return state, err
}

// getIdleTime returns wire.CommitReply.IdleTime for an index that had previous, which may be nil, before the tombstone.
func (s *service) getIdleTime(previous *blob.Record) time.Duration {
	uptime, now := time.Since(s.startTime), s.config.Now() // A crash may have lost a record that was served.
	switch {
	case previous == nil:
		return uptime
	case previous.IsTombstone() || !previous.IsExpired(now):
		return 0
	case previous.GetRank() == 0: // It has replaced no record with a later expiry.
		return uptime
	}
	return min(uptime, now.Sub(time.UnixMilli(previous.ExpiresAt)))
}

// mayBeRevived reports whether an open intent or a commit in doubt forbids calling the blob of observed absent to audience.
// The caller has listed earlier before it read observed.
func (s *service) mayBeRevived(undecided []store.UndecidedRecord, observed store.Entry, audience string, earlier []*inDoubtCommit, now time.Time) bool {
	intent, err := s.findOpenIntent(undecided, observed, audience, now)
	return intent != nil || err != nil || len(s.findRevivingCommits(observed.ID, audience, earlier)) > 0
}
