package download

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// progressTimeout ends a fetch that has received nothing new for this long.
	progressTimeout = 10 * time.Second
	// When every holder has failed, a fetch asks them again, up to maxRetryCount times with doubling delays.
	firstRetryDelay = 50 * time.Millisecond
	maxRetryCount   = 5
)

// fetch is the state of one call of Fetch or Stat. Only the calling goroutine accesses it, except for inbox.
type fetch struct {
	Request
	downloader *Downloader
	sink       Sink
	ctx        context.Context
	cancel     context.CancelFunc
	tasks      sync.WaitGroup // the lookup and the audits
	inbox      inbox

	now          time.Time // read once per iteration of the loop
	progressTime time.Time
	wakeTime     time.Time // when the loop must run again without an event

	placement *placement
	layout    blob.Layout // Size is valid if hasLayout
	hasLayout bool
	// acceptedRecord is the record that the sink received, if hasLayout.
	acceptedRecord blob.Record
	existence      existence

	stripes    []stripe // by offset from FirstStripe
	incomplete uint64   // mask of the stripes that the sink still lacks
	audited    uint64   // mask of the stripes that an audit is recovering
	proofs     []proof  // unverified
	verifier   *blob.StripeVerifier

	requests   []*request // that have not ended
	isStarted  bool       // the first slivers have been requested
	excluded   map[holderKey]bool
	inquired   map[*node]bool
	retryCount int
	retryTime  time.Time // zero unless a retry is scheduled
	lastError  error
}

func newFetch(ctx context.Context, d *Downloader, request Request, sink Sink) *fetch {
	f := &fetch{
		Request: request, downloader: d, sink: sink, now: time.Now(), placement: d.getPlacement(request.ID),
		stripes: make([]stripe, request.StripeCount), incomplete: getLowBits(request.StripeCount),
	}
	f.ctx, f.cancel = context.WithCancel(ctx)
	f.inbox.ready = make(chan struct{}, 1)
	f.progressTime = f.now
	f.layout.Params = f.placement.committee.Params
	if request.Record != nil && request.Record.ID == request.ID {
		f.existence.record = request.Record
	}
	return f
}

func (f *fetch) close() {
	f.inbox.close()
	f.cancel()
	for _, r := range f.requests {
		if !r.isEnded {
			r.call.Cancel()
		}
	}
	f.tasks.Wait()
	for offset := range f.stripes {
		f.stripes[offset].releaseSlivers()
	}
}

func (f *fetch) run() error {
	timer := time.NewTimer(progressTimeout)
	defer timer.Stop()
	var events []event
	for f.ctx.Err() == nil {
		if isDone, err := f.advance(); isDone || err != nil {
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
		events = f.inbox.drain(events)
		for _, e := range events {
			if err := f.handleEvent(e); err != nil {
				return err
			}
		}
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, context.Cause(f.ctx))
}

// advance does everything that the current state allows, and sets wakeTime.
func (f *fetch) advance() (isDone bool, err error) {
	f.wakeTime = f.now.Add(progressTimeout)
	f.requests = slices.DeleteFunc(f.requests, func(r *request) bool { return r.isEnded })
	for _, r := range f.requests {
		if !r.isLate && !f.now.Before(r.getLateTime()) {
			f.markLate(r)
		}
	}
	isLive := f.isLive()
	if isLive && !f.hasLayout {
		f.acceptRecord(*f.existence.record)
	}
	f.verifyProofs()
	isShort := false
	if isLive || !f.isStarted {
		isShort = !f.requestSlivers()
	}
	f.decodeStripes()
	if isLive && f.incomplete == 0 && f.isDeletionChecked() {
		return true, nil
	}
	if !f.sendInquiries() {
		isShort = true
	}
	if f.needsLookup(isShort) {
		f.startLookup(isShort)
	}
	for _, r := range f.requests {
		if !r.isLate {
			f.wakeAt(r.getLateTime())
		}
	}
	if f.hasPassed(f.progressTime.Add(progressTimeout)) {
		return false, f.newUnavailableError(fmt.Sprint("no progress for ", progressTimeout))
	}
	if isShort {
		return false, f.scheduleRetry()
	}
	return false, nil
}

// hasPassed reports whether deadline has passed, and otherwise runs the loop again when it does.
func (f *fetch) hasPassed(deadline time.Time) bool {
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
	f.isStarted = true
	demands := f.getDemands()
	if len(demands) == 0 {
		return true
	}
	holders := slices.DeleteFunc(slices.Clone(f.placement.holders), func(h holder) bool { return f.excluded[h.getKey()] })
	masks := f.downloader.selectHolders(holders, demands, f.layout.DecodeThreshold())
	for i, first := range holders {
		var batch []wire.StripeMask
		for j := i; j < len(holders) && (batch != nil || masks[i] != 0); j++ {
			if holders[j].peer == first.peer && masks[j] != 0 {
				batch, masks[j] = append(batch, wire.StripeMask{Shard: holders[j].shard, Stripes: masks[j]}), 0
			}
		}
		if batch != nil {
			f.sendRequest(first.peer, batch)
		}
	}
	return len(f.getDemands()) == 0
}

func (f *fetch) getDemands() (demands []demand) {
	for offset := range iterateBits(f.incomplete &^ f.audited) {
		taken := f.stripes[offset].received.Union(f.stripes[offset].expected)
		if count := f.layout.DecodeThreshold() - taken.Count(); count > 0 {
			demands = append(demands, demand{offset: offset, count: count, taken: taken})
		}
	}
	return demands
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
	if f.retryCount >= maxRetryCount {
		if len(f.requests) > 0 {
			return nil // Late replies can still complete the fetch, until progressTimeout.
		}
		return f.newUnavailableError("too few shards answered")
	}
	if f.retryTime.IsZero() {
		f.retryTime = f.now.Add(firstRetryDelay << f.retryCount)
	}
	if !f.hasPassed(f.retryTime) {
		return nil
	}
	f.retryCount++
	f.retryTime, f.wakeTime = time.Time{}, f.now
	isBusy := map[*node]bool{}
	for _, r := range f.requests {
		isBusy[r.peer.node] = true
	}
	maps.DeleteFunc(f.excluded, func(key holderKey, _ bool) bool { return !isBusy[key.node] })
	maps.DeleteFunc(f.inquired, func(key *node, _ bool) bool { return !isBusy[key] })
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
	f.tasks.Go(func() { f.inbox.push(event{apply: task()}) })
}
