package node

import (
	"crypto/subtle"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxScannedRecordCount bounds the work of a vote on a blob with many references.
const maxScannedRecordCount = 1024

// listRemovals sets Removals and UnlistedDigest, or else RecentDigests, of vote, which calls the blob of entry absent to the audience of request.
func (s *service) listRemovals(entry store.Entry, request *wire.LookupRequest, now time.Time, vote *wire.Vote) (err error) {
	current, audience, isComplete := s.config.Agent.GetCommittee(), request.GetAudience(), false
	undecided := s.store.GetUndecidedRecords(entry.ID)
	if entry.GetRecordCount() <= maxScannedRecordCount {
		isComplete, err = s.store.ScanBlobRecords(entry, nil, func(record blob.Record) bool {
			successor := findUndecidedSuccessor(undecided, record)
			hasSuccessor := wire.IsRemoval(current, successor) && !audience.CanRead(&record)
			if hasSuccessor {
				addUnlistedRemoval(vote, successor)
			}
			switch {
			case !wire.IsRemoval(current, &record) || record.IsLive(now) && audience.CanRead(&record):
			case current.IsWriterKeyActive(record.WriterKey):
				vote.Removals = append(vote.Removals, record)
			case !hasSuccessor:
				addUnlistedRemoval(vote, &record)
			}
			return len(vote.Removals) <= wire.MaxRemovalCount
		})
	}
	if !isComplete {
		vote.Removals, vote.UnlistedDigest = nil, wire.RecordDigest{}
		for _, digest := range s.store.ListRecentDigests(entry, wire.MaxRecentDigestCount) {
			vote.RecentDigests = append(vote.RecentDigests, wire.RecordDigest(digest))
		}
	} else if !request.NeedsRemovals && len(vote.Removals) > wire.DefaultRemovalCount {
		for index := range vote.Removals {
			addUnlistedRemoval(vote, &vote.Removals[index])
		}
		vote.Removals = nil
	}
	return err
}

// findUndecidedSuccessor returns the tombstone among undecided that has the next rank after record, if that is private, or nil.
// No public record can lie between the two. So to other readers they are one removal, whether or not the tombstone is refuted.
func findUndecidedSuccessor(undecided []store.UndecidedRecord, record blob.Record) *blob.Record {
	index := slices.IndexFunc(undecided, func(other store.UndecidedRecord) bool {
		return record.IsPrivate() && record.Purpose == blob.PurposeNone &&
			other.Record.GetKey() == record.GetKey() && other.Record.GetRank() == record.GetRank()+1
	})
	if index < 0 {
		return nil
	}
	return &undecided[index].Record
}

func addUnlistedRemoval(vote *wire.Vote, record *blob.Record) {
	subtle.XORBytes(vote.UnlistedDigest[:], vote.UnlistedDigest[:], record.Signature[:])
}

// syncRemovals makes the removals that vote shows durable. A 404 counts this node as having them, and does not write them back
// to it, although an index sync or a commit may have merged them only just now.
func (s *service) syncRemovals(request *wire.LookupRequest, vote *wire.Vote) error {
	hasRemovals := len(vote.Removals) > 0 || vote.UnlistedDigest != wire.RecordDigest{} || len(vote.RecentDigests) > 0
	if request.Audience == nil {
		hasRemovals = request.NeedsLiveRecord && !vote.IsLive && wire.IsRemoval(s.config.Agent.GetCommittee(), vote.Record)
	}
	if !hasRemovals || vote.Authoritative.IsEmpty() {
		return nil
	}
	return s.store.SyncRecords(request.ID)
}

// mergeWriteBack makes the records of request.WriteBack durable.
func (s *service) mergeWriteBack(request *wire.LookupRequest) error {
	if len(request.WriteBack) == 0 {
		return nil
	}
	if slices.ContainsFunc(request.WriteBack, func(record blob.Record) bool { return record.ID != request.ID }) {
		return fmt.Errorf("the write-back of blob %s has a record of another blob", request.ID)
	}
	s.commitLocks.waitBeforeSync(request.WriteBack)
	for _, record := range request.WriteBack {
		if _, err := s.mergeRecord(record); err != nil {
			return err
		}
	}
	return s.store.SyncForAcknowledgement()
}
