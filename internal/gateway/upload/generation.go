package upload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	lookupTimeout = 5 * time.Second
	// raceDelayFactor is the longest delay of a repeated reservation, in durations of a lookup.
	raceDelayFactor = 4
	// maxLookupCount limits the restarts of an operation that races with others on its reference.
	maxLookupCount = 32
	// maxRetiredBoundLookupCount limits the restarts for bounds that a retired key has signed. Honest nodes gain no
	// new ones, but the key's thief can forge one in every reply. Ignoring a true one is safe: its holders refuse the
	// commit.
	maxRetiredBoundLookupCount = 4
	// maxReadabilityAge is the age of a lookup from which the addition of a reference repeats it instead of signing. That
	// happens only once, so that an addition finishes on a slow network.
	maxReadabilityAge = time.Second
)

// errNoOwnRecord ends an operation that should be repeated on the legacy reference.
var errNoOwnRecord = errors.New("the caller has no record of the blob")

// operation is a write of one reference.
type operation struct {
	Target
	// needsContent means that the operation commits a live record, so the nodes must keep their pairs for it.
	needsContent bool
	// needsLiveRecord means that the operation fails unless the caller can use a live record of the blob.
	needsLiveRecord bool
	// isLikelyFirst means that the operation has content which is cheap to send in vain; see tryFirstWrite.
	isLikelyFirst bool
	// isReadOnly means that the records of the operation change neither the visibility nor the expiry.
	isReadOnly bool
	// audience, if set, makes the votes say whether that owner can read the blob.
	audience *string
	// onWait, if set, is called before the operation waits for another write of its reference.
	onWait func()
	// isDecided ends a lookup, and makePlan turns its votes into a plan.
	isDecided func(*wire.Tally) bool
	makePlan  func(*wire.Tally) (plan, error)
	// isIndependentOf, if set, reports whether makePlan is valid whether or not the undecided records are certified.
	isIndependentOf func(undecided []blob.Record, tally *wire.Tally) bool
}

// requireOwnRecord returns an operation that fails with errNoOwnRecord where Target says that the legacy reference
// stands in for a missing one.
func (o operation) requireOwnRecord() operation {
	makePlan, hadOwnRecord := o.makePlan, false
	o.makePlan = func(tally *wire.Tally) (plan, error) {
		reference := tally.GetReference()
		if reference.Name == "" && !reference.IsLegacy() && !hadOwnRecord {
			if !tally.IsLive() && len(tally.ListUndecidedRecords()) == 0 && !tally.HasOwnRecord() {
				return plan{}, errNoOwnRecord
			}
			hadOwnRecord = true // A deletion of all references may remove it before a restart.
		}
		return makePlan(tally)
	}
	return o
}

// getReference returns the reference on which the operation acts in the epoch of c.
func (o operation) getReference(c *committee.Committee) blob.Reference {
	if c.GetFormat() < committee.ReferenceFormat && o.Reference.Name == "" {
		return blob.Reference{}
	}
	return o.Reference
}

// runOperation looks the reference up, and executes the plan made from the votes. It starts again if a node reveals a
// higher rank.
//
// The first record of a generation is signed only after a quorum has reserved that generation, as in
// the first phase of Paxos. A failed operation may leave its record on one node, from where it spreads
// at any later time. The reservation is on a quorum, so every operation in between meets it and takes
// at least that generation: a failed deletion never removes what was certified after it.
func (u *Uploader) runOperation(ctx context.Context, o operation) (*committee.Certificate, error) {
	if _, err := u.getParams(); err != nil {
		return nil, err
	}
	var sent effects
	certificate, err := u.runAttempts(ctx, o, &sent)
	if sent.hasNewRecord && !o.isReadOnly {
		err = markIndeterminate(err)
	}
	return certificate, err
}

func (u *Uploader) runAttempts(ctx context.Context, o operation, sent *effects) (*committee.Certificate, error) {
	request := wire.LookupRequest{ID: o.ID, Audience: o.audience, IsPending: o.needsContent, NeedsLiveRecord: o.needsLiveRecord}
	if o.isLikelyFirst {
		if certificate, err := u.tryFirstWrite(ctx, o, &request, sent); !errors.Is(err, errNeedsLookup) {
			return certificate, err
		}
	}
	var (
		newest  *blob.Record
		minRank blob.Rank
		yield   yieldState
		queue   = queueEntry{queues: &u.referenceQueues, onWait: o.onWait}

		hasMissedPreconditionDeadline bool
		lostReservationCount          = o.NamedReservationCount
	)
	defer queue.leaveQueue()
	for attempt := 0; attempt < maxLookupCount; attempt++ {
		lookupTime := time.Now()
		if reference := o.getReference(u.config.Agent.GetView().Committee); reference != request.Reference {
			request.Reference, request.Reservation, newest, minRank = reference, nil, nil, 0
		}
		tally, err := u.lookUpReference(ctx, request, newest, func(tally *wire.Tally) bool {
			return o.isDecided(tally) || time.Since(lookupTime) >= undecidedVoteTimeout && o.canReplaceUndecidedRecords(tally)
		})
		if err != nil {
			return nil, err
		}
		if o.getReference(tally.Committee) != request.Reference {
			continue
		}
		p, err := o.makePlan(tally)
		if err != nil {
			return nil, err
		}
		p.effects, newest = sent, tally.Record
		p.nodeClock, p.ignoresRetiredBounds = tally.GetNodeClock(), attempt >= maxRetiredBoundLookupCount
		if err := p.chooseGeneration(o.ID, tally, minRank); err != nil {
			return nil, err
		}
		if !o.isReadOnly && sent.isRepeatedBy(p, tally) {
			return nil, ErrSuperseded
		}
		p.setPreconditionDeadline(tally, lookupTime)
		if o.audience != nil && p.changesState && !hasMissedPreconditionDeadline {
			p.limitPreconditionDeadline(lookupTime.Add(maxReadabilityAge)) // The lock does not cover the reference that was readable.
		}
		if p.needsReservation(request.Reservation) {
			request.Reservation = nil
			delay := max(retryBackoff.MinDelay, raceDelayFactor*time.Since(lookupTime))
			// The head of the queue may be yielding to the reservation that this request names.
			isNamed := o.namesReservation(p)
			// A deletion of all references conflicts with every write of the blob, so it has priority.
			hasPriority := request.Reference == blob.AllReferences
			switch {
			case !isNamed && queue.joinQueue(ctx, p.record.GetPosition()): // The votes are outdated.
			case !hasPriority && yield.shouldYield(p, tally):
				queue.reportWait()
				wait.Sleep(ctx, min(retryBackoff.MinDelay+rand.N(delay), minReservationTimeout))
				attempt--
			default:
				request.Reservation = u.signReservation(p, lostReservationCount)
				yield.recordOwnReservation(p.record.GetRank())
				if attempt > 2 && !hasPriority && !isNamed {
					// Operations that no longer yield would otherwise keep overtaking each other's reservations.
					wait.Sleep(ctx, rand.N(max(time.Duration(attempt)*retryBackoff.MinDelay, delay)))
				}
			}
			continue
		}
		if err := o.bindPlan(&p); err != nil && p.current != nil && o.NamedReservationCount > 0 {
			// The generation has changed since the last request. Other writes yield only to a new one.
			minRank = p.record.GetRank() + 1
			continue
		} else if err != nil {
			return nil, err
		}
		if p.content != nil || p.verifiesPairs {
			queue.leaveQueue() // A deletion must not wait for a transfer.
		}
		if err := u.revokeLegacyLeases(ctx, o.Target, p, tally.Committee); err != nil {
			return nil, err
		}
		o.attachCommitLock(&p, &request)
		certificate, err := u.executePlan(ctx, p)
		superseded, isSuperseded := errors.AsType[*supersededError](err)
		if !isSuperseded {
			return certificate, err
		}
		if request.Reservation != nil && time.Since(lookupTime) >= minReservationTimeout {
			lostReservationCount++ // The caller's next confirmation may be as slow.
		}
		request.Reservation, minRank = nil, superseded.rank
		if hasMissedPreconditionDeadline && superseded.rank == 0 {
			wait.Sleep(ctx, time.Duration(attempt)*retryBackoff.MinDelay) // The nodes disagree on the precondition until their next index sync.
		}
		hasMissedPreconditionDeadline = hasMissedPreconditionDeadline || superseded.rank == 0
		if superseded.record != nil {
			newest = superseded.record
		}
	}
	return nil, fmt.Errorf("%w: blob %s kept changing generation during %d lookups", ErrUnavailable, o.ID, maxLookupCount)
}

// lookUpReference counts newest, which the quorum may not hold yet, among the records of the votes.
func (u *Uploader) lookUpReference(
	ctx context.Context, request wire.LookupRequest, newest *blob.Record, isDecided func(*wire.Tally) bool,
) (*wire.Tally, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	tally, err := u.config.Client.Lookup(ctx, request, func(tally *wire.Tally) bool {
		if newest != nil {
			tally.AddRecord(newest)
		}
		return isDecided(tally)
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return tally, nil
}
