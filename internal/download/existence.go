package download

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// inquiryCount is how many nodes at a time are asked for a missing record or proof.
	inquiryCount = 3
	// deletionCheckTimeout is how long a fetch without f+1 fresh shards waits for a tombstone from the other owners.
	deletionCheckTimeout = 200 * time.Millisecond
	lookupTimeout        = 3 * time.Second
)

// existence is the evidence on whether the blob may be served.
type existence struct {
	// record is the highest validly signed record seen, or the one that a lookup decided on.
	record *blob.Record
	// isConfirmed is set once a lookup has found the blob live, whatever the gateway's clock says. Only a record above
	// consideredGeneration, the highest that the lookup considered, reopens the question.
	isConfirmed          bool
	consideredGeneration uint32
	// answered and fresh are the shards whose node sent a status, and a fresh status.
	answered, fresh committee.ShardSet
	// emptyReplyCount counts the nodes that were asked for the record and had none.
	emptyReplyCount int
	lastInquiryTime time.Time

	isLookupRunning     bool
	hasCheckedShortfall bool
}

// isLive reports whether the evidence so far allows serving the blob.
func (f *fetch) isLive() bool {
	e := &f.existence
	return e.isConfirmed || e.record != nil && e.record.IsLive(f.downloader.config.Now())
}

// countStatus adds a node's status to the evidence. It returns an error if the record in it is forged.
func (f *fetch) countStatus(r *request, status *wire.ReadStatus) error {
	e, record := &f.existence, status.Record
	if record != nil && record.ID != f.ID {
		return fmt.Errorf("record names blob %s, expected %s", record.ID, f.ID)
	}
	isNewer := record != nil && (e.record == nil || record.Supersedes(*e.record))
	if isNewer && (!e.isConfirmed || record.Generation > e.consideredGeneration) {
		if err := f.placement.committee.VerifyRecord(*record); err == nil {
			e.record, e.isConfirmed = record, false
		} else if f.placement.committee.IsWriterKeyActive(record.WriterKey) {
			return fmt.Errorf("record of blob %s: %w", f.ID, err)
		} else {
			// The key may be from a newer committee, so the node is neither accused nor counted.
			e.emptyReplyCount++
			return nil
		}
	}
	if record == nil && r.withRecord {
		e.emptyReplyCount++
	}
	e.answered = e.answered.Union(r.witnessed)
	if status.IsFresh {
		e.fresh = e.fresh.Union(r.witnessed)
	}
	return nil
}

// isDeletionChecked reports whether a deletion older than wire.FreshnessWindow would have been seen. Of f+1 fresh
// shards one is honest and has the tombstone. Without so many, reads continue once every owner has had time to object.
func (f *fetch) isDeletionChecked() bool {
	e, threshold := &f.existence, f.layout.GetDecodeThreshold()
	if e.fresh.Count() >= threshold {
		return true
	}
	if e.answered.Count() < threshold || slices.ContainsFunc(f.placement.peers, f.isUnaskedOwner) {
		return false
	}
	isSilent := func(r *request) bool { return !r.hasStatus }
	return !slices.ContainsFunc(f.requests, isSilent) || f.hasPassed(e.lastInquiryTime.Add(deletionCheckTimeout))
}

func (f *fetch) isUnaskedOwner(p *peer) bool {
	return !f.inquired[p.node] && !p.owned.Subtract(f.existence.answered).IsEmpty()
}

// sendInquiries asks more nodes for their status if the awaited replies cannot supply the record, the proof or f+1
// fresh shards. It returns false if the fetch lacks one of these and has nobody left to ask.
func (f *fetch) sendInquiries() bool {
	e, threshold := &f.existence, f.layout.GetDecodeThreshold()
	if e.isLookupRunning && !f.isLive() {
		return true
	}
	needsRecord, needsProof, expectedFresh := e.record == nil, f.hasLayout && f.needsProof(), e.fresh
	for _, r := range f.requests {
		if r.isAwaited() {
			needsRecord, needsProof = needsRecord && !r.withRecord, needsProof && !r.withProof
			expectedFresh = expectedFresh.Union(r.witnessed)
		}
	}
	needsFresh := expectedFresh.Count() < threshold && (f.deferral != deferralAwaitingSize || f.hasLayout)
	if !needsRecord && !needsProof && !needsFresh {
		return true
	}
	sentCount := 0
	for _, candidate := range f.downloader.newSelector(f.placement, f.now, rpc.ClassControl, nil).rankHolders() {
		isForContent := (needsRecord || needsProof) && sentCount < inquiryCount
		// One spare shard hides one slow node.
		isForFreshness := needsFresh && expectedFresh.Count() <= threshold && f.isUnaskedOwner(candidate.peer) &&
			!candidate.owned.Subtract(expectedFresh).IsEmpty()
		if f.inquired[candidate.node] || !isForContent && !isForFreshness {
			continue
		}
		if f.inquired == nil {
			f.inquired = map[*node]bool{}
		}
		f.inquired[candidate.node], e.lastInquiryTime = true, f.now
		expectedFresh = expectedFresh.Union(candidate.owned)
		sentCount++
		f.sendRequest(assignment{peer: candidate.peer}, true)
	}
	return sentCount > 0 || !needsRecord && !needsProof && expectedFresh.Union(e.answered).Count() >= threshold
}

// needsLookup reports whether only a quorum can decide: the record is missing, deleted or expired, or isShort says
// that too few nodes have data, which is also how a collected blob looks.
func (f *fetch) needsLookup(isShort bool) bool {
	e := &f.existence
	switch {
	case e.isLookupRunning || e.isConfirmed:
		return false
	case e.record == nil:
		return e.emptyReplyCount >= min(inquiryCount, f.layout.GetDecodeThreshold()) || isShort && len(f.requests) == 0
	}
	return !f.isLive() || isShort && len(f.requests) == 0 && !e.hasCheckedShortfall
}

// startLookup collects the owners' votes in the background. Only its result can be ErrNotFound (invariant I5).
func (f *fetch) startLookup(isShort bool) {
	e, config := &f.existence, f.downloader.config
	known := e.record
	e.isLookupRunning, e.hasCheckedShortfall = true, e.hasCheckedShortfall || isShort
	f.downloader.metrics.lookups.Inc()
	f.startTask(func() func() error {
		ctx, cancel := context.WithTimeout(f.ctx, lookupTimeout)
		defer cancel()
		var confirmed *blob.Record
		tally, err := config.Client.Lookup(ctx, f.ID, func(tally *wire.Tally) bool {
			confirmed = getConfirmedRecord(tally, known)
			return confirmed != nil || tally.IsAbsent()
		})
		return func() error {
			e.isLookupRunning = false
			switch {
			case err == nil && tally.IsAbsent():
				return ErrNotFound
			case err == nil:
				e.confirmRecord(confirmed, getHighestGeneration(known, tally.Record))
			case !f.isLive():
				return fmt.Errorf("%w: %w", ErrUnavailable, err)
			}
			return nil
		}
	})
}

// getConfirmedRecord returns the record under which the votes allow serving the blob, or nil. known is the highest
// record seen before the lookup, or nil.
func getConfirmedRecord(tally *wire.Tally, known *blob.Record) *blob.Record {
	params, live := tally.Committee.Params, tally.LiveRecord
	if live == nil {
		return nil
	}
	requiredCount := params.GetDecodeThreshold() // So an honest node's clock says that the blob has not expired.
	if getHighestGeneration(known, tally.Record) > live.Generation {
		// A tombstone is overruled only by a quorum, which proves that the deletion was not certified.
		requiredCount = params.GetQuorum()
	}
	if tally.Live.Count() < requiredCount {
		return nil
	}
	return live
}

// confirmRecord adopts a lookup's result, unless a record that it did not consider arrived meanwhile.
func (e *existence) confirmRecord(record *blob.Record, consideredGeneration uint32) {
	if getHighestGeneration(e.record) <= consideredGeneration {
		e.record, e.isConfirmed, e.consideredGeneration = record, true, consideredGeneration
	}
}

func getHighestGeneration(records ...*blob.Record) (generation uint32) {
	for _, record := range records {
		if record != nil {
			generation = max(generation, record.Generation)
		}
	}
	return generation
}
