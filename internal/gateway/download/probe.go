package download

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// A node is probed at most once per probeIntervalSlivers of its sliver times, within these bounds.
	probeIntervalSlivers = 25
	minProbeInterval     = 250 * time.Millisecond
	maxProbeInterval     = 2 * time.Second
	// minSlowSeconds is the smallest excess time per sliver for which a node counts as slow.
	minSlowSeconds = 0.0005
	probeTimeout   = 5 * time.Second
)

// sendProbes follows a successful fetch. It requests one sliver from each new suspect, and from idle nodes that look slow
// in s: the first, and the holder of the blob's copy. Reads avoid such nodes, so without probes their recovery would go unnoticed.
func (f *fetch) sendProbes(s *selector) {
	size := f.estimateSliverSize(0)
	if 2*size < f.fullSliverSize && f.layout.GetStripeCount() > 1 {
		return // The short last sliver of a blob is a poor sample.
	}
	slowSeconds := 1.5*f.getSliverTime().Seconds() + minSlowSeconds
	copyShard, hasProbed := wire.GetCopyShard(f.placement.committee.Params, f.ID), false
	for i, candidate := range f.placement.holders {
		e := s.estimates[candidate.index]
		sliverSeconds := e.secondsPerByte * float64(f.fullSliverSize)
		interval := min(max(toDuration(probeIntervalSlivers*sliverSeconds), minProbeInterval), maxProbeInterval)
		isDue := e.isUntested || e.delay+sliverSeconds > slowSeconds && (!hasProbed || candidate.shard == copyShard)
		if s.penalties[i] >= alternatePenalty || !isDue || !candidate.node.claimProbe(f.now, interval) {
			continue
		}
		if !f.trySpend(size) {
			return
		}
		f.startProbe(candidate, size)
		hasProbed = hasProbed || !e.isUntested
	}
}

// hasUntestedSuspicion requires the mutex.
func (n *node) hasUntestedSuspicion(now time.Time) bool {
	return now.Before(n.suspicionEnd) && n.probeTime.Before(n.suspicionEnd.Add(-suspicionTimeout))
}

// claimProbe reports whether the node is idle and its estimate older than interval, and then restarts the interval. A new
// suspicion is tested at once: it sends the reads of the node's whole copies to the slivers, whose stragglers become suspects too.
func (n *node) claimProbe(now time.Time, interval time.Duration) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.transferCount > 0 || !n.hasUntestedSuspicion(now) && now.Sub(wait.GetLaterTime(n.probeTime, n.sampleTime)) < interval {
		return false
	}
	n.probeTime = now
	return true
}

// startProbe sends a request that is only metered. It outlives the fetch, so its inbox is a closed one.
func (f *fetch) startProbe(target holder, size int) {
	f.downloader.metrics.probes.Inc()
	r := &request{downloader: f.downloader, inbox: new(inbox), maxPartCount: 2, maxSliverSize: f.fullSliverSize, isProbe: true}
	r.meter.startRequest(target.node, f.now, rpc.ClassRead, size)
	call := f.downloader.config.Client.Endpoint.Start(wire.GetTarget(target.member), rpc.Request{
		Method: wire.MethodRead, Class: rpc.ClassRead, Priority: f.now.UnixNano(),
		Header: codec.Marshal(wire.ReadRequest{
			ID: f.ID, FirstStripe: f.FirstStripe, StripeCount: 1, Masks: []wire.StripeMask{{Shard: target.shard, Stripes: 1}},
		}),
	}, r)
	time.AfterFunc(probeTimeout, call.Cancel)
}

// slowFactor is how many times slower than the typical node a node must be for the status page to list it.
const slowFactor = 4

func (d *Downloader) getSlowNodes() (slowNodes []committee.NodeID) {
	typical := d.stats.Load().secondsPerByte
	for id, state := range d.routes.Load().nodes {
		state.mutex.Lock()
		excessSeconds := (state.getSecondsPerByte(typical) - slowFactor*typical) * overdueBytes
		if (state.isStalled || excessSeconds > minSlowSeconds) && time.Since(state.probeTime) < 2*probeTimeout {
			slowNodes = append(slowNodes, id)
		}
		state.mutex.Unlock()
	}
	slices.Sort(slowNodes)
	return slowNodes
}
