package upload

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// A certified write keeps sending for minBackgroundTime plus the time that it took, at most
	// maxBackgroundTime. Repair completes what is missing then.
	minBackgroundTime = 10 * time.Second
	maxBackgroundTime = time.Minute
	// spareReplyTimeout is how long a write waits for replies beyond a quorum's, if they could save it work.
	spareReplyTimeout = 200 * time.Millisecond
	// eventBatchSize is how many events can wait for one pass over the owners.
	eventBatchSize = 64
)

var retryBackoff = wait.Backoff{MinDelay: 20 * time.Millisecond, MaxDelay: time.Second}

// write executes one plan. One goroutine owns all its state. Calls and encoding run in goroutines
// of their own, which hand their results back as events.
type write struct {
	plan
	uploader *Uploader
	ctx      context.Context
	cancel   context.CancelCauseFunc

	events    chan func()
	taskCount int

	committee *committee.Committee
	owners    []*owner // former owners remain, with no owned shards
	// signed is set once a quorum has stored its pairs, which starts the second phase.
	signed      *blob.Record
	certificate *committee.Certificate

	transfers transferStep
	commits   commitStep

	deadline       time.Time
	suspensionTime time.Time // since when the deadline is suspended, or zero
	wakeTime       time.Time // the next retry or the deadline
	lastError      error
}

// owner is the progress of a write on one node.
type owner struct {
	member committee.Member
	owned  committee.ShardSet
	stored committee.ShardSet

	transferState
	commitState
}

// addOwner adds an owner for member.
func (w *write) addOwner(member committee.Member, unverified committee.ShardSet) {
	stored := w.storedShards[member.ID]
	w.owners = append(w.owners, &owner{
		member: member, stored: stored, transferState: transferState{unverified: unverified.Subtract(stored)}, commitState: commitState{needsCommit: true},
	})
}

// hasOwner reports whether one of owners is node.
func hasOwner(owners []*owner, node committee.NodeID) bool {
	return slices.ContainsFunc(owners, func(o *owner) bool { return o.member.ID == node })
}

type backoff struct {
	delay     time.Duration
	retryTime time.Time
}

func (b *backoff) increaseDelay() {
	b.delay = retryBackoff.GetNextDelay(b.delay)
	b.retryTime = time.Now().Add(b.delay)
}

// supersededError ends a write for which a node holds or has reserved a later generation.
type supersededError struct {
	// rank is 0 if plan.precondition may have ended instead, an era has begun above the plan's rank, or a loss was declared.
	rank blob.Rank
	// record is what the node calls the newest of the reference, unverified, or nil.
	record *blob.Record
	// storedShards is set only after the start of an era or a loss; see plan.storedShards.
	storedShards map[committee.NodeID]committee.ShardSet
}

func (e *supersededError) Error() string {
	return fmt.Sprintf("the reference has reached rank %d", e.rank)
}

// executePlan returns the certificate of p. The write continues in the background after that.
func (u *Uploader) executePlan(ctx context.Context, p plan) (*committee.Certificate, error) {
	w := &write{
		plan: p, uploader: u, events: make(chan func(), eventBatchSize),
	}
	w.transfers.write, w.commits.write = w, w
	w.ctx, w.cancel = context.WithCancelCause(u.ctx)
	certificates := make(chan *committee.Certificate)
	if !u.startGoroutine(func() { w.run(certificates) }) {
		return nil, fmt.Errorf("%w: the gateway is shutting down", ErrUnavailable)
	}
	stop := context.AfterFunc(ctx, func() { w.cancel(context.Cause(ctx)) })
	defer stop()
	if certificate, isCertified := <-certificates; isCertified {
		return certificate, nil
	}
	return nil, context.Cause(w.ctx)
}

// run sends the certificate to certificates, or closes it after a failure.
func (w *write) run(certificates chan<- *committee.Certificate) {
	releaseContent := func() {}
	if w.content != nil {
		w.content.Retain()
		releaseContent = sync.OnceFunc(w.content.Release)
	}
	defer releaseContent()
	defer w.stopTasks()

	startTime := time.Now()
	w.recordProgress()
	w.handleEvents(func() bool { return w.certificate != nil })
	if w.certificate == nil {
		w.commits.confirmation.Wait()
		close(certificates)
		w.commits.releaseUnusedLock()
		return
	}
	certificateTime := time.Now()
	// A read that follows a deletion must get 404, which an intent would prevent.
	if settled := w.commits.settleIntents(); settled != nil && w.signed.IsTombstone() {
		select {
		case <-settled:
		case <-w.ctx.Done():
		}
	}
	certificates <- w.certificate

	defer w.uploader.addBackgroundWrite(w)()
	w.deadline = time.Now().Add(min(minBackgroundTime+time.Since(startTime), maxBackgroundTime))
	w.handleEvents(func() bool {
		if !w.transfers.needsEncoding() {
			releaseContent() // No transfer starts after the certificate.
		}
		return w.taskCount == 0
	})
	if w.commits.settleIntents(); w.onResolved != nil {
		w.onResolved(w.commits.getSettlementDelay(certificateTime))
	}
}

// handleEvents advances the write until isDone or its context ends.
func (w *write) handleEvents(isDone func() bool) {
	timer := time.NewTimer(stallTimeout)
	defer timer.Stop()
	for w.ctx.Err() == nil {
		changed := w.uploader.config.Agent.GetChangeSignal()
		w.advanceState()
		// After a stall, wakeTime has passed. Rearming with it crashes the race detector in virtual time.
		if isDone() || w.ctx.Err() != nil {
			return
		}
		timer.Reset(time.Until(w.wakeTime))
		select {
		case event := <-w.events:
			runtime.Gosched() // The replies that have arrived then share one pass over the owners.
			w.resumeDeadline()
			w.taskCount--
			event()
			for ; len(w.events) > 0 && w.ctx.Err() == nil; w.taskCount-- {
				(<-w.events)()
			}
		case <-timer.C:
		case <-changed:
		case <-w.ctx.Done():
		}
	}
}

// startTask runs task in a new goroutine, and then the event that it returns in the write's.
func (w *write) startTask(task func() (event func())) {
	w.taskCount++
	go func() { w.events <- task() }()
}

// stopTasks cancels the tasks and runs their events, which release their buffers. It then ends the remaining transfers.
func (w *write) stopTasks() {
	w.cancel(nil)
	for ; w.taskCount > 0; w.taskCount-- {
		(<-w.events)()
	}
	for _, o := range w.owners {
		if o.transfer != nil {
			w.transfers.endTransfer(o)
		}
	}
}

// advanceState starts everything that the current state allows.
func (w *write) advanceState() {
	if current := w.uploader.config.Agent.GetView().Committee; current != w.committee {
		w.adoptCommittee(current)
	}
	// Pairs have no rank, so a transfer that outlasts its era goes on until the record would be signed.
	isTransferring := w.content != nil && w.signed == nil && w.countShards(getStoredShards) < w.committee.Params.GetQuorum()
	isOutdated := w.record.GetRank() < w.committee.Era.GetBase() || w.lossEpoch < w.committee.LossEpoch
	if w.certificate == nil && !isTransferring && isOutdated {
		w.cancel(&supersededError{storedShards: w.listStoredShards()})
		return
	}
	w.resumeDeadline()
	now := time.Now()
	if w.isStalled(now) {
		w.cancel(w.describeStall())
		return
	}
	if isTransferring && w.isAbandonedInOverload() {
		w.cancel(ErrOverloaded)
		return
	}
	w.wakeTime = w.deadline
	w.transfers.advanceState(now)
	w.commits.advanceState(now)
}

// adoptCommittee moves the write to a new epoch. Stored pairs and transfers remain valid, and
// acknowledgements do not.
func (w *write) adoptCommittee(c *committee.Committee) {
	w.committee = c
	ownedShards := wire.GetOwners(c, c.Params.GetPartition(w.record.ID))
	if w.verifiesPairs {
		w.transfers.adoptSources(ownedShards)
	}
	earlierOwners := w.owners
	for node, owned := range ownedShards {
		if member, _ := c.GetMember(node); !hasOwner(earlierOwners, node) {
			if !w.verifiesPairs {
				owned = w.held.Intersect(owned)
			}
			w.addOwner(member, owned)
		}
	}
	w.held = committee.ShardSet{} // It describes the owners of one epoch.
	for _, o := range w.owners {
		o.owned = ownedShards[o.member.ID]
		o.acknowledgement, o.commitBackoff = committee.Acknowledgement{}, backoff{}
		if w.content == nil && w.signed == nil && !w.verifiesPairs {
			o.stored = o.owned
		}
		if !o.owned.IsEmpty() {
			o.member, _ = c.GetMember(o.member.ID)
		} else if o.transfer != nil {
			w.transfers.endTransfer(o)
		}
	}
}

// isDue reports whether b allows an attempt, and otherwise schedules a wake-up for it.
func (w *write) isDue(b backoff, now time.Time) bool {
	if b.retryTime.After(now) && b.retryTime.Before(w.wakeTime) {
		w.wakeTime = b.retryTime
	}
	return !b.retryTime.After(now)
}

func (w *write) listStoredShards() map[committee.NodeID]committee.ShardSet {
	if w.content == nil {
		return nil
	}
	shards := map[committee.NodeID]committee.ShardSet{}
	for _, o := range w.owners {
		shards[o.member.ID] = o.stored
	}
	return shards
}

// countShards sums the owned shards that getShards returns for each owner.
func (w *write) countShards(getShards func(*owner) committee.ShardSet) int {
	count := 0
	for _, o := range w.owners {
		count += getShards(o).Intersect(o.owned).Count()
	}
	return count
}

func getStoredShards(o *owner) committee.ShardSet { return o.stored }

func getAcknowledgedShards(o *owner) committee.ShardSet {
	return o.acknowledgement.Shards.Subtract(o.uncountedShards)
}

// isContentLost reports whether a write without content has sent its record to a quorum of shards that have neither a pair nor a source.
func (w *write) isContentLost() bool {
	partition, missingCount := w.committee.Params.GetPartition(w.record.ID), 0
	for _, o := range w.owners {
		for shard := range o.missingShards.Intersect(o.owned).All() {
			if len(w.committee.GetSlot(partition, shard).Sources) == 0 {
				missingCount++
			}
		}
	}
	return w.content == nil && missingCount >= w.committee.Params.GetQuorum()
}

func (w *write) describeStall() error {
	cause := ErrUnavailable
	if w.isContentLost() {
		cause = ErrContentLost
	}
	err := fmt.Errorf("%w: no progress for %v in epoch %d: %d shards stored and %d acknowledged, quorum is %d",
		cause, stallTimeout, w.committee.Epoch,
		w.countShards(getStoredShards), w.countShards(getAcknowledgedShards), w.committee.Params.GetQuorum())
	if w.lastError != nil {
		err = fmt.Errorf("%w; last error: %w", err, w.lastError)
	}
	return err
}
