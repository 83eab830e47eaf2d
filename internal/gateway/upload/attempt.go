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

// Errors that end an attempt but not its operation.
var (
	errRestart = errors.New("the operation needs another lookup")
	// errYielded does not count toward maxLookupCount, since yieldState bounds the wait.
	errYielded = errors.New("the operation has waited for the reservation of another")
)

// operationRun is the state that the attempts of one operation share.
type operationRun struct {
	operation
	uploader *Uploader
	sent     effects
	// request is that of the next lookup. newest and minRank are what the earlier attempts have learned of its reference.
	request wire.LookupRequest
	newest  *blob.Record
	minRank blob.Rank
	// storedShards is that of the last supersededError.
	storedShards map[committee.NodeID]committee.ShardSet

	yield yieldState
	queue queueEntry

	restartCount                  int
	lostReservationCount          int
	hasMissedPreconditionDeadline bool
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
	r := &operationRun{
		operation: o, uploader: u, lostReservationCount: o.NamedReservationCount,
		request: wire.LookupRequest{
			ID: o.ID, Audience: o.audience, IsPending: o.needsContent, NeedsLiveRecord: o.needsLiveRecord, WithPublicWrites: o.withPublicWrites,
		},
		queue: queueEntry{queues: &u.referenceQueues, onWait: o.onWait},
	}
	certificate, err := r.runAttempts(ctx)
	if r.sent.hasNewRecord && !o.isReadOnly {
		err = markIndeterminate(err)
	}
	return certificate, err
}

func (r *operationRun) runAttempts(ctx context.Context) (*committee.Certificate, error) {
	if r.isLikelyFirst {
		if certificate, err := r.tryFirstWrite(ctx); !errors.Is(err, errNeedsLookup) {
			return certificate, err
		}
	}
	defer r.queue.leaveQueue()
	for r.restartCount < maxLookupCount {
		switch certificate, err := r.runAttempt(ctx); {
		case errors.Is(err, errRestart):
			r.restartCount++
		case !errors.Is(err, errYielded):
			return certificate, err
		}
	}
	return nil, fmt.Errorf("%w: blob %s kept changing generation during %d lookups", ErrUnavailable, r.ID, maxLookupCount)
}

// runAttempt makes a plan from one lookup. It executes the plan, or prepares the reservation that the plan needs.
func (r *operationRun) runAttempt(ctx context.Context) (*committee.Certificate, error) {
	lookupTime := time.Now()
	tally, err := r.collectVotes(ctx, lookupTime)
	if err != nil {
		return nil, err
	}
	p, err := r.preparePlan(tally, lookupTime)
	if err != nil {
		return nil, err
	}
	if p.needsReservation(r.request.Reservation) {
		return nil, r.prepareReservation(ctx, p, tally, lookupTime)
	}
	if err := r.prepareCommit(ctx, &p, tally.Committee); err != nil {
		return nil, err
	}
	certificate, err := r.uploader.executePlan(ctx, p)
	if superseded, isSuperseded := errors.AsType[*supersededError](err); isSuperseded {
		r.prepareRetry(ctx, superseded, lookupTime)
		return nil, errRestart
	}
	return certificate, err
}

// collectVotes returns errRestart if an activation of format 2 changes the operation's reference during the lookup.
func (r *operationRun) collectVotes(ctx context.Context, lookupTime time.Time) (*wire.Tally, error) {
	if reference := r.getReference(r.uploader.config.Agent.GetView().Committee); reference != r.request.Reference {
		r.request.Reference, r.request.Reservation, r.newest, r.minRank = reference, nil, nil, 0
	}
	tally, err := r.uploader.lookUpReference(ctx, r.request, r.newest, func(tally *wire.Tally) bool {
		return r.isDecided(tally) || time.Since(lookupTime) >= undecidedVoteTimeout && r.canReplaceUndecidedRecords(tally)
	})
	if err == nil && r.getReference(tally.Committee) != r.request.Reference {
		return nil, errRestart
	}
	return tally, err
}

// preparePlan returns the operation's plan for tally, with its generation and deadline.
func (r *operationRun) preparePlan(tally *wire.Tally, lookupTime time.Time) (plan, error) {
	p, err := r.makePlan(tally)
	if err != nil {
		return p, err
	}
	p.effects, p.storedShards, r.newest = &r.sent, r.storedShards, tally.Record
	p.nodeClock, p.ignoresRetiredBounds = tally.GetNodeClock(), r.restartCount >= maxRetiredBoundLookupCount
	if err := p.chooseGeneration(r.ID, tally, max(r.minRank, r.initialMinRank)); err != nil {
		return p, err
	}
	if !r.isReadOnly && r.sent.isRepeatedBy(p, tally, r.request.Reservation) {
		return p, ErrSuperseded
	}
	p.setPreconditionDeadline(tally, lookupTime)
	if r.audience != nil && p.changesState && !r.hasMissedPreconditionDeadline {
		p.limitPreconditionDeadline(lookupTime.Add(maxReadabilityAge)) // The lock does not cover the reference that was readable.
	}
	return p, nil
}

// prepareReservation makes the next lookup reserve the generation of p, unless the operation must first wait for another
// write. It returns errRestart or errYielded.
func (r *operationRun) prepareReservation(ctx context.Context, p plan, tally *wire.Tally, lookupTime time.Time) error {
	r.request.Reservation = nil
	delay := max(retryBackoff.MinDelay, raceDelayFactor*time.Since(lookupTime))
	// The head of the queue may be yielding to the reservation that this request names.
	isNamed := r.namesReservation(p)
	if !isNamed && r.queue.joinQueue(ctx, p.record.GetPosition()) {
		return errRestart // The votes are outdated.
	}
	// A deletion of all references conflicts with every write of the blob, so it has priority.
	hasPriority := r.request.Reference == blob.AllReferences
	if !hasPriority && r.yield.shouldYield(p, tally) {
		r.queue.reportWait()
		wait.Sleep(ctx, min(retryBackoff.MinDelay+rand.N(delay), minReservationTimeout))
		return errYielded
	}
	r.request.Reservation = r.uploader.signReservation(p, r.lostReservationCount)
	r.yield.recordOwnReservation(p.record.GetRank())
	if r.restartCount > 2 && !hasPriority && !isNamed {
		// Operations that no longer yield would otherwise keep overtaking each other's reservations.
		wait.Sleep(ctx, rand.N(max(time.Duration(r.restartCount)*retryBackoff.MinDelay, delay)))
	}
	return errRestart
}

// prepareCommit gives p, whose generation is started or reserved, the caller's checks and its lock.
func (r *operationRun) prepareCommit(ctx context.Context, p *plan, c *committee.Committee) error {
	if err := r.bindPlan(p, c.Era); err != nil && p.current != nil && r.NamedReservationCount > 0 {
		// The generation has changed since the last request. Other writes yield only to a new one.
		r.minRank = p.record.GetRank() + 1
		return errRestart
	} else if err != nil {
		return err
	}
	if p.content != nil || p.verifiesPairs {
		r.queue.leaveQueue() // A deletion must not wait for a transfer.
	}
	if err := r.uploader.revokeLegacyLeases(ctx, r.Target, *p, c); err != nil {
		return err
	}
	r.attachCommitLock(p, &r.request)
	return nil
}

// prepareRetry records what has ended the attempt that started at lookupTime.
func (r *operationRun) prepareRetry(ctx context.Context, superseded *supersededError, lookupTime time.Time) {
	if r.request.Reservation != nil && time.Since(lookupTime) >= minReservationTimeout {
		r.lostReservationCount++ // The caller's next confirmation may be as slow.
	}
	r.request.Reservation, r.minRank, r.storedShards = nil, superseded.rank, superseded.storedShards
	if superseded.rank == 0 {
		if r.hasMissedPreconditionDeadline {
			// The nodes disagree on the precondition until their next index sync.
			wait.Sleep(ctx, time.Duration(r.restartCount)*retryBackoff.MinDelay)
		}
		r.hasMissedPreconditionDeadline = true
	}
	if superseded.record != nil {
		r.newest = superseded.record
	}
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
