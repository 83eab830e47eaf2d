package download

import (
	"time"

	"github.com/vanterra/gimbal/internal/codec"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

var (
	// A request is hedged when its node has been silent for the hedge delay, or when it has taken that much longer
	// than overrunFactor times the prediction. The delay grows with the sliver time on slow links.
	minHedgeDelay     = time.Duration(tune("HEDGE_MS", 20) * 1e6)
	hedgeDelaySlivers = tune("HEDGE_SLIVERS", 8)
	overrunFactor     = time.Duration(tune("OVERRUN", 3))
)

const (
	// streamDelayFactor stretches both limits for streams, which wait behind all other reads.
	streamDelayFactor = 5
	// requestTimeout is the silence after which a request is replaced even if the budget is spent.
	requestTimeout = 600 * time.Millisecond

	// One fetch per probeScanInterval looks for a node to probe.
	probeScanInterval = 5 * time.Millisecond
	// A node is probed at most once per probeIntervalSlivers of its sliver times, within these bounds.
	probeIntervalSlivers = 25
	minProbeInterval     = 250 * time.Millisecond
	maxProbeInterval     = 2 * time.Second
	// minSlowSeconds is the smallest excess time per sliver for which a node counts as slow.
	minSlowSeconds = 0.0005
	probeTimeout   = 5 * time.Second
)

// hedgeRequests marks the requests that have fallen behind as late, and cancels those that are no longer needed.
func (f *fetch) hedgeRequests() {
	for _, r := range f.requests {
		switch {
		case r.isEnded:
		case r.isLate:
			if len(r.pending) > 0 && f.countPendingBytes(r) == 0 {
				r.call.Cancel()
				f.endRequest(r, nil)
			} else {
				f.wakeAt(f.now.Add(requestTimeout)) // Its end does not wake the fetch.
			}
		case f.now.Before(r.checkTime):
			f.wakeAt(r.checkTime)
		default:
			f.checkRequest(r)
		}
	}
}

// checkRequest marks r as late, or sets the time of its next check.
func (f *fetch) checkRequest(r *request) {
	delay := f.downloader.conditions.Load().hedgeDelay
	overrunTime := overrunFactor*r.predicted + delay
	if f.Class == rpc.ClassStream && r.meter.isTransfer {
		delay, overrunTime = streamDelayFactor*delay, streamDelayFactor*overrunTime
	}
	silence := f.now.Sub(getLaterTime(r.meter.sendTime, r.peer.node.getArrivalTime()))
	remaining := min(delay-silence, overrunTime-f.now.Sub(r.meter.sendTime))
	if remaining <= 0 || f.hasSlowedDown(r, delay) {
		// If no node at all has answered since the fetch began, other nodes would be no faster.
		isWorthwhile := f.downloader.arrivalNanoseconds.Load() >= int64(f.beginTime.Sub(f.downloader.creationTime))
		isTimedOut := silence >= requestTimeout || f.now.Sub(r.progressTime) >= requestTimeout+overrunTime
		if isTimedOut || isWorthwhile && f.trySpend(f.countPendingBytes(r)) {
			if silence >= delay {
				r.peer.node.markStalled()
			}
			f.markLate(r)
			return
		}
		remaining = delay
	}
	r.checkTime = f.now.Add(remaining)
	f.wakeAt(r.checkTime)
}

// hasSlowedDown reports whether the node's current rate predicts that other nodes would be faster by more than delay.
func (f *fetch) hasSlowedDown(r *request, delay time.Duration) bool {
	typical := f.downloader.conditions.Load().secondsPerByte
	current := r.peer.node.getEstimate(f.now, f.Class, typical).secondsPerByte
	return tuneSlowed > 0 && float64(f.countPendingBytes(r))*(current-float64(overrunFactor)*typical) > tuneSlowed*delay.Seconds()
}

func (f *fetch) trySpend(byteCount int) bool {
	isAllowed := byteCount == 0 || f.downloader.budget.trySpend(f.now, byteCount)
	if !isAllowed {
		f.downloader.metrics.budgetRefusals.Inc()
	}
	return isAllowed
}

// countPendingBytes returns the size of the slivers that r has not delivered and that the fetch can still use.
func (f *fetch) countPendingBytes(r *request) (byteCount int) {
	for _, mask := range r.pending {
		for offset := range iterateBits(mask.Stripes & f.incomplete) {
			byteCount += f.estimateSliverSize(offset)
		}
	}
	return byteCount
}

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// sendProbe follows a successful fetch. It updates the typical rate, and requests one sliver from an idle node that
// looks slow. Reads avoid such a node, so without probes its recovery would go unnoticed.
func (f *fetch) sendProbe() {
	d, elapsed := f.downloader, int64(f.now.Sub(f.downloader.creationTime))
	scanTime := d.nextScanNanoseconds.Load()
	if f.StripeCount == 0 || elapsed < scanTime || !d.nextScanNanoseconds.CompareAndSwap(scanTime, elapsed+int64(probeScanInterval)) {
		return
	}
	s := d.newSelector(f.placement, f.now, rpc.ClassRead, nil)
	d.conditions.Store(summarizeEstimates(s.estimates, f.fullSliverSize))
	size := f.estimateSliverSize(0)
	if 2*size < f.fullSliverSize && f.layout.StripeCount() > 1 || tuneProbe == 0 {
		return // The short last sliver of a blob is a poor sample.
	}
	slowSeconds := 1.5*f.getSliverTime().Seconds() + minSlowSeconds
	for i, candidate := range f.placement.holders {
		e := s.estimates[candidate.index]
		sliverSeconds := e.secondsPerByte * float64(f.fullSliverSize)
		interval := min(max(time.Duration(probeIntervalSlivers*sliverSeconds*float64(time.Second)), minProbeInterval), maxProbeInterval)
		if s.penalties[i] >= alternatePenalty || e.delay+sliverSeconds <= slowSeconds || !candidate.node.claimProbe(f.now, interval) {
			continue
		}
		if f.trySpend(size) {
			f.startProbe(candidate, size)
		}
		return
	}
}

var tuneProbe = tune("PROBE", 1)

// claimProbe reports whether the node is idle and its estimate older than interval, and then restarts the interval.
func (n *node) claimProbe(now time.Time, interval time.Duration) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.transferCount > 0 || now.Sub(getLaterTime(n.probeTime, n.sampleTime)) < interval {
		return false
	}
	n.probeTime = now
	return true
}

// probe is a request whose only purpose is to be metered. It outlives the fetch that sent it.
type probe struct {
	meter meter
	timer *time.Timer
}

func (f *fetch) startProbe(target holder, size int) {
	f.downloader.metrics.probes.Inc()
	p := new(probe)
	p.meter.start(target.node, f.now, rpc.ClassRead, size)
	calls := make(chan *rpc.PendingCall, 1)
	p.timer = time.AfterFunc(probeTimeout, func() { (<-calls).Cancel() })
	calls <- f.downloader.config.Client.Endpoint.Start(wire.GetTarget(target.member), rpc.Request{
		Method: wire.MethodRead, Class: rpc.ClassRead, Priority: f.now.UnixNano(),
		Header: codec.Marshal(wire.ReadRequest{
			ID: f.ID, FirstStripe: f.FirstStripe, StripeCount: 1, Masks: []wire.StripeMask{{Shard: target.shard, Stripes: 1}},
		}),
	}, p)
}

// OnPart implements rpc.Receiver.
func (p *probe) OnPart(part rpc.Part) {
	p.meter.countPart(time.Now(), part)
	part.Release()
}

// OnDone implements rpc.Receiver.
func (p *probe) OnDone(err error) {
	p.timer.Stop()
	p.meter.finish(time.Now(), err != nil)
	if err != nil {
		p.meter.node.markStalled()
	}
}
