package download

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
)

// progressTimeout ends a fetch that has received nothing new for this long.
const progressTimeout = 10 * time.Second

// minVoteTimeout is the least time that a lookup for a scope gets before it is overdue.
const minVoteTimeout = 5 * time.Millisecond

// When every holder has failed, a fetch asks them again after each delay of retryBackoff, up to its MaxDelay.
var retryBackoff = wait.Backoff{MinDelay: 50 * time.Millisecond, MaxDelay: 800 * time.Millisecond}

// fetch is the state of one call of Fetch. Only the calling goroutine accesses it, except for inbox.
type fetch struct {
	Request
	downloader *Downloader
	sink       Sink
	ctx        context.Context
	cancel     context.CancelFunc
	tasks      sync.WaitGroup // the lookup and the refetches
	inbox      inbox

	now          time.Time // read once per iteration of the loop
	beginTime    time.Time
	progressTime time.Time
	wakeTime     time.Time // when the loop must run again without an event
	voteDeadline time.Time // when the running lookup is overdue

	placement *placement
	layout    blob.Layout // Size is valid if hasLayout
	hasLayout bool
	// acceptedRecord is the record that the sink received, if hasLayout.
	acceptedRecord blob.Record
	fullSliverSize int
	// assumedStripeCount stands in for the size until hasLayout.
	assumedStripeCount int
	stripeLimit        float64 // above which the fetch is deferred
	check              liveness.Check

	stripes    []stripe // by offset from FirstStripe
	incomplete uint64   // mask of the stripes that the sink still lacks
	refetching uint64   // mask of the stripes that a refetch is recovering
	proofs     []proof  // unverified
	verifier   *blob.StripeVerifier

	requests    []*request // that have not ended
	sentCount   int        // of requests
	isVoting    bool       // the sink has been told that the blob is probably absent
	isDeferred  bool
	isStarted   bool // the first slivers have been requested
	excluded    map[holderKey]bool
	askedNodes  map[*node]bool
	earlyMisses []holder      // count against their nodes only if the blob turns out to exist
	retryDelay  time.Duration // before the last retry
	retryTime   time.Time     // zero unless a retry is scheduled
	sliverBytes int
	lastError   error
	// failedShards are those whose owner has failed a request since the last retry.
	failedShards committee.ShardSet
}

func newFetch(ctx context.Context, d *Downloader, request Request, sink Sink) *fetch {
	f := &fetch{
		Request: request, downloader: d, sink: sink, now: time.Now(), placement: d.getPlacement(request.ID),
		stripes: make([]stripe, request.StripeCount), incomplete: getLowBits(request.StripeCount),
	}
	f.ctx, f.cancel = context.WithCancel(ctx)
	f.beginTime, f.progressTime = f.now, f.now
	f.assumedStripeCount = d.stripeCounts.getMedian()
	f.layout.Params = f.placement.committee.Params
	f.inbox.open(request.FirstStripe, f.layout.GetDecodeThreshold())
	f.fullSliverSize = blob.Layout{Params: f.layout.Params, Size: blob.MaxSize}.GetPrimarySize(0)
	f.stripeLimit = f.getStripeLimit()
	f.check = liveness.NewCheck(request.ID, request.Audience, request.Record, request.Deletions)
	return f
}

func (f *fetch) close() {
	f.setDeferred(false)
	f.inbox.close()
	f.cancel()
	for _, r := range f.requests {
		if !r.isEnded {
			r.call.Cancel()
		}
	}
	f.tasks.Wait()
	f.downloader.metrics.sliverBytes.Add(float64(f.sliverBytes))
	for offset := range f.stripes {
		f.stripes[offset].releaseSlivers()
	}
}

func (f *fetch) run() error {
	timer := time.NewTimer(progressTimeout)
	defer timer.Stop()
	for f.ctx.Err() == nil {
		if isDone, err := f.advanceState(); isDone || err != nil {
			return err
		}
		if delay := time.Until(f.wakeTime); delay > 0 {
			timer.Reset(delay)
			select {
			case <-f.inbox.ready:
			case <-timer.C:
			case <-f.ctx.Done():
			}
		}
		f.now, f.placement = time.Now(), f.downloader.getPlacement(f.ID)
		for _, e := range f.inbox.drainEvents() {
			if err := f.handleEvent(e); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, context.Cause(f.ctx))
}

// advanceState does everything that the current state allows, and sets wakeTime.
func (f *fetch) advanceState() (isDone bool, err error) {
	f.wakeTime = f.now.Add(progressTimeout)
	if f.check.IsAbsent(f.layout.Params) {
		return false, liveness.ErrNotFound
	}
	if record := f.check.GetRecord(); record != nil && !f.hasLayout {
		f.acceptRecord(*record)
	}
	f.verifyProofs()
	if f.checkDeferral(); f.isDeferred {
		if f.recordDelay("deferred"); !f.isStarted {
			return false, nil // The statuses will come with the slivers.
		}
	}
	f.requests = slices.DeleteFunc(f.requests, func(r *request) bool { return r.isEnded })
	f.hedgeRequests()
	f.requests = slices.DeleteFunc(f.requests, func(r *request) bool { return r.isEnded })
	isShort := false
	if f.hasLayout && !f.isDeferred || !f.isStarted {
		isShort = !f.requestSlivers()
	}
	f.decodeStripes()
	if _, isAllowed := f.check.GetResult(); isAllowed && f.incomplete == 0 {
		return true, nil
	}
	if f.check.NeedsLookup(false, false) { // Further statuses would not decide.
		f.startLookup()
	}
	isExhausted := !f.sendStatusRequests()
	if isExhausted && f.check.IsDenied() && f.layout.ShardCount-f.failedShards.Count() < f.layout.GetQuorum() {
		// A lookup would poll in vain until the deadline.
		if slices.ContainsFunc(f.requests, (*request).isAwaited) {
			return false, nil
		}
		return false, f.newUnavailableError("too few owners are reachable to decide on absence")
	}
	if f.check.NeedsLookup(isExhausted, slices.ContainsFunc(f.requests, (*request).isOverdue)) {
		f.startLookup()
	}
	if !f.hasLayout && !f.isVoting && (f.check.IsDenied() || f.isWaitingForVotes()) {
		f.isVoting = true
		f.sink.OnLookup()
	}
	// While a lookup runs, too few slivers more likely mean that the blob is gone.
	isShort = (isShort || isExhausted) && (!f.check.IsLookupRunning() || f.check.MayBeOutdated())
	if f.checkDeadline(f.progressTime.Add(progressTimeout)) {
		return false, f.newUnavailableError(fmt.Sprint("no progress for ", progressTimeout))
	}
	if isShort {
		return false, f.scheduleRetry()
	}
	return false, nil
}

// isWaitingForVotes reports whether a lookup runs that may not decide. One that only narrows the claims to a scope normally
// allows the read while the slivers arrive, so it counts once it is overdue.
func (f *fetch) isWaitingForVotes() bool {
	return f.check.IsLookupRunning() && (!f.check.HasWiderClaim() || f.checkDeadline(f.voteDeadline))
}

// checkDeadline reports whether deadline has passed, and otherwise runs the loop again when it does.
func (f *fetch) checkDeadline(deadline time.Time) bool {
	if f.now.Before(deadline) {
		f.wakeAt(deadline)
		return false
	}
	return true
}

func (f *fetch) wakeAt(deadline time.Time) {
	if deadline.Before(f.wakeTime) {
		f.wakeTime = deadline
	}
}

// requestSlivers requests what the incomplete stripes lack. It returns false if too few holders remain.
func (f *fetch) requestSlivers() bool {
	needs := f.findMissingSlivers()
	f.isStarted = true
	if len(needs) == 0 {
		return true
	}
	s := f.downloader.newSelector(f.placement, f.now, f.Class, f.excluded)
	// A few nodes suffice for the record and the proof, which would otherwise add 2% to the bytes of a read.
	isFirstRound := len(f.requests) == 0
	for rank, chosen := range s.assignSlivers(needs, f.getRequestCost()) {
		f.sendRequest(chosen, isFirstRound && rank < recordRequestCount)
		if !isFirstRound {
			f.skipSilentNode(f.requests[len(f.requests)-1])
		}
	}
	return len(f.findMissingSlivers()) == 0
}

func (f *fetch) recordDelay(cause string) {
	if f.DelayCause != nil && *f.DelayCause == "" {
		*f.DelayCause = cause
	}
}

func (f *fetch) excludeHolder(key holderKey) {
	if f.excluded == nil {
		f.excluded = map[holderKey]bool{}
	}
	f.excluded[key] = true
}

// scheduleRetry makes the holders that failed selectable again after a delay. They may have restarted, received the
// pair in a handover, or been replaced in a newer committee.
func (f *fetch) scheduleRetry() error {
	if f.retryDelay == retryBackoff.MaxDelay {
		if len(f.requests) > 0 {
			return nil // Late replies can still complete the fetch, until progressTimeout.
		}
		return f.newUnavailableError("too few shards answered")
	}
	if f.retryTime.IsZero() {
		f.retryTime = f.now.Add(retryBackoff.GetNextDelay(f.retryDelay))
	}
	if !f.checkDeadline(f.retryTime) {
		return nil
	}
	if f.check.MayBeOutdated() && !f.check.IsLookupRunning() {
		f.startLookup() // The slivers may be missing because the blob has been deleted.
	}
	f.retryDelay = retryBackoff.GetNextDelay(f.retryDelay)
	f.retryTime, f.wakeTime, f.failedShards = time.Time{}, f.now, committee.ShardSet{}
	isBusy := map[*node]bool{}
	for _, r := range f.requests {
		isBusy[r.peer.node] = true
	}
	maps.DeleteFunc(f.excluded, func(key holderKey, _ bool) bool { return !isBusy[key.node] })
	maps.DeleteFunc(f.askedNodes, func(key *node, _ bool) bool { return !isBusy[key] })
	return nil
}

func (f *fetch) newUnavailableError(reason string) error {
	if f.lastError != nil {
		reason += "; last failure: " + f.lastError.Error()
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, reason)
}

// startTask runs task on its own goroutine, and then the function that it returns on the fetch's goroutine.
func (f *fetch) startTask(task func() (apply func() error)) {
	f.tasks.Go(func() { f.inbox.pushEvent(event{apply: task()}) })
}
