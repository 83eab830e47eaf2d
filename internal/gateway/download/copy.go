package download

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	copyMissWeight = 1.0 / 32
	// maxCopyRoundTrip limits the time that a blob of unknown size may lose to a declined request.
	maxCopyRoundTrip = 8 * time.Millisecond
	// The median size of blobs starts at initialReadSize, and a sample moves it by at most 1/sizeStepDivisor.
	initialReadSize = 128 << 10
	sizeStepDivisor = 16
	// The rate of copies is in nanoseconds per byte. It decays, so that copies are tried again on a path that was slow.
	minCopyRate          = 0.01
	copyRateWeight       = 1.0 / 8
	copyRateTimeConstant = 14400 * time.Millisecond
)

var errTooManyParts = errors.New("the reply has more parts than were requested")

// CopyHolder is the node that should have a blob's whole copy, chosen for one read.
type CopyHolder struct {
	peer *peer
	// expectedSize is the likely size of the read. Above maxSize the slivers are expected to be faster.
	expectedSize, maxSize int
	timeout               time.Duration
	// yieldTime is how much later than the read its copy ranks at the holder. A fetch of slivers waits for its slowest
	// node, so it would nearly always wait for some copy.
	yieldTime time.Duration
}

// GetMember returns the node.
func (h CopyHolder) GetMember() committee.Member { return h.peer.member }

// GetTimeout returns the time after which the holder is late.
func (h CopyHolder) GetTimeout() time.Duration { return h.timeout }

// SelectCopyHolder reports whether one request for the whole copy is expected to end at most wire.MaxCopyLinkTime later
// than a fetch of slivers, which takes sliverTime. The holder knows its own link best, and may still decline.
func (d *Downloader) SelectCopyHolder(request Request, sliverTime time.Duration) (CopyHolder, bool) {
	p, typical := d.getPlacement(request.ID), d.stats.Load()
	params := p.committee.Params
	shard := wire.GetCopyShard(params, request.ID)
	index := slices.IndexFunc(p.holders, func(h holder) bool { return h.shard == shard })
	if index < 0 || p.holders[index].isDown || p.holders[index].isQuarantined || p.holders[index].incomplete.Has(shard) {
		return CopyHolder{}, false
	}
	owner, now := p.holders[index].peer, time.Now()
	// Without the size, the holder may decline. That costs a round trip, which is too much on a long path.
	if request.Record == nil && d.isDistant(owner, typical) {
		return CopyHolder{}, false
	}
	e := owner.node.getCopyEstimate(now, request.Class, typical, d.copyRate.addSample(now, 0, 0, copyRateTimeConstant))
	missShare := d.copyMisses.addSample(now, 0, 0, missTimeConstant)
	transferSeconds := (1-missShare)*sliverTime.Seconds() + wire.MaxCopyLinkTime.Seconds() - e.delay
	holder := CopyHolder{
		peer: owner, expectedSize: d.readSizes.getMedian(), maxSize: int(min(transferSeconds/e.secondsPerByte, math.MaxInt32)),
	}
	if request.Record != nil {
		holder.expectedSize = int(request.Record.Size) - request.FirstStripe*params.StripeSize
	}
	holder.expectedSize = max(min(holder.expectedSize, request.StripeCount*params.StripeSize), 1)
	plannedTime := toDuration(overrunFactor * float64(holder.expectedSize) * e.secondsPerByte)
	if typical.linkRate > 0 {
		holder.yieldTime = toDuration(float64(holder.expectedSize) / typical.linkRate)
		if float64(holder.expectedSize) > typical.linkRate*wire.MaxCopyLinkTime.Seconds() {
			return holder, false
		}
		// A holder should decline for its queue only if the slivers are faster, also in their tail.
		plannedTime = min(max(2*sliverTime, wire.MaxCopyLinkTime), wire.LinkRateTolerance*wire.MaxCopyLinkTime)
		holder.maxSize = min(holder.maxSize, int(typical.linkRate*plannedTime.Seconds()))
	}
	if holder.timeout = typical.hedgeDelay + plannedTime; request.Class == rpc.ClassStream {
		holder.timeout *= streamDelayFactor
	}
	return holder, holder.maxSize >= holder.expectedSize
}

// isDistant reports whether the round trip to target is above maxCopyRoundTrip. The time of a reply includes this gateway's
// wait for a core, so it is only an upper bound. The kernel's measurement does not include that wait.
func (d *Downloader) isDistant(target *peer, typical *clusterStats) bool {
	if typical.latencySeconds <= maxCopyRoundTrip.Seconds() {
		return false
	}
	roundTrip := d.config.Client.Endpoint.GetRoundTrip(wire.GetTarget(target.member))
	return roundTrip == 0 || roundTrip > maxCopyRoundTrip
}

// sizeMedian tracks the median size of recent blobs. Concurrent samples may be lost.
type sizeMedian struct{ size atomic.Int64 }

func (m *sizeMedian) getMedian() int { return int(cmp.Or(m.size.Load(), initialReadSize)) }

func (m *sizeMedian) addSample(size int64) {
	median := int64(m.getMedian())
	step := median/sizeStepDivisor + 1
	m.size.Store(max(min(size, median+step), median-step, 1))
}

// getCopyEstimate is getEstimate for a whole copy. A sliver's time is mostly waiting for a core, or passes as one burst,
// so it does not measure the path. Unless links are limited only earlier copies do, whose mean is meanRate.
func (n *node) getCopyEstimate(now time.Time, class rpc.Class, typical *clusterStats, meanRate float64) estimate {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if linkRate := cmp.Or(float64(n.report.BytesPerSecond), typical.linkRate); linkRate > 0 {
		linkRate = max(linkRate, min(wire.LinkRateTolerance*linkRate, typical.linkRate))
		// The holder declines if it has a queue. What this gateway knows of that is outdated within one copy. The time of
		// one sliver shows the pauses of a process or a disk, if it is too long for a queue or for jitter.
		delay := typical.latencySeconds + n.getPenalty(now, typical)
		if sliverSeconds := n.latency.Seconds() + overdueBytes*n.getSecondsPerByte(typical.secondsPerByte); sliverSeconds > typical.hedgeDelay.Seconds() {
			delay += sliverSeconds
		}
		return estimate{delay: delay, secondsPerByte: 1 / linkRate}
	}
	rate := max(meanRate, n.copyRate.GetValue(now, copyRateTimeConstant), minCopyRate)
	return n.computeEstimate(now, class, typical, min(n.getSecondsPerByte(typical.secondsPerByte), rate/1e9))
}

// addCopySample records the time between the first part of a reply and its last, or its cancellation.
func (d *Downloader) addCopySample(n *node, duration time.Duration, size int) {
	now, rate := time.Now(), float64(duration)/float64(size)
	d.copyRate.addSample(now, rate, copyRateWeight, copyRateTimeConstant)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.copyRate.SetValue(now, rate)
}

// CountCopyResult reports whether the reply of a CopyHolder served its read.
func (d *Downloader) CountCopyResult(isHit bool) {
	sample := 1.0
	if isHit {
		sample = 0
	}
	d.copyMisses.addSample(time.Now(), sample, copyMissWeight, missTimeConstant)
}

// decayingMean is a moving average that also decays with time, so that copies are tried again.
type decayingMean struct {
	mutex sync.Mutex
	mean  ewma.DecayingValue
}

// addSample returns the new average.
func (m *decayingMean) addSample(now time.Time, sample, weight float64, timeConstant time.Duration) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.mean.AddSample(now, timeConstant, sample, weight)
}

// copyCall collects the reply to a wire.CopyRequest, so that its caller wakes only once.
type copyCall struct {
	meter meter
	parts []rpc.Part
	err   error
	done  chan struct{}
	// startTime is that of the first part, and size and duration are those of the later ones.
	startTime time.Time
	size      int
	duration  time.Duration
}

// OnPart implements rpc.Receiver.
func (c *copyCall) OnPart(part rpc.Part) {
	if len(c.parts) == cap(c.parts) {
		part.Release()
		c.err = errTooManyParts
		return
	}
	now := time.Now()
	if c.meter.countPart(now, part); len(c.parts) == 0 {
		c.startTime = now
	} else {
		c.size += len(part.Payload)
	}
	c.parts = append(c.parts, part)
}

// OnDone implements rpc.Receiver.
func (c *copyCall) OnDone(err error) {
	now := time.Now()
	c.duration = now.Sub(c.startTime)
	c.meter.finishRequest(now, err != nil)
	c.err = errors.Join(c.err, err)
	close(c.done)
}

// ReadCopy returns the unverified parts of the holder's reply, which the caller must release, also after an error. It
// gives up after timeout.
func (d *Downloader) ReadCopy(ctx context.Context, holder CopyHolder, request Request, timeout time.Duration) ([]rpc.Part, error) {
	c := &copyCall{parts: make([]rpc.Part, 0, 1+request.StripeCount), done: make(chan struct{})}
	c.meter.startRequest(holder.peer.node, time.Now(), request.Class, holder.expectedSize)
	call := d.config.Client.Endpoint.StartInline(wire.GetTarget(holder.peer.member), rpc.Request{
		Method: wire.MethodReadCopy, Class: request.Class, Priority: request.StartTime.Add(holder.yieldTime).UnixNano(),
		Header: codec.Marshal(wire.CopyRequest{MaxSize: uint32(holder.maxSize), ReadRequest: wire.ReadRequest{
			ID: request.ID, FirstStripe: request.FirstStripe, StripeCount: request.StripeCount,
			Audience: request.Audience.Owner,
		}}),
	}, c)
	isLate := false
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-c.done:
	case <-timer.C:
		isLate = true
	case <-ctx.Done():
	}
	if !wait.IsClosed(c.done) {
		call.Cancel()
		<-c.done
	}
	// If no other node has answered either, the delay may be this gateway's own.
	isHolderLate := isLate && c.err != nil && d.GetSilence() < timeout/2
	if isHolderLate && request.Class == rpc.ClassRead {
		d.reportLateNode(holder.peer, time.Now())
	} else if len(c.parts) > 0 {
		d.arrivalNanoseconds.Store(int64(time.Since(d.creationTime)))
	}
	switch {
	case c.err != nil && len(c.parts) == 0:
		if isHolderLate || !isLate && ctx.Err() == nil {
			holder.peer.node.markStalled()
		}
	case c.err != nil || c.size > 0:
		d.addCopySample(holder.peer.node, c.duration, max(c.size, holder.expectedSize))
	}
	return c.parts, c.err
}
