package fetch

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// ChunkStripeCount consecutive stripes have the same cache owner.
	ChunkStripeCount = route.ChunkSize / blob.DefaultStripeSize
	// A peer is asked while it adds at most minOverheadLimit to a fetch, or Request.NodeDelay if that is more.
	minOverheadLimit = 2 * time.Millisecond
	// It may also add outlierFactor times as much as the median of medianPeerCount others, up to timeoutNodeTimes fetches
	// from the nodes. In a launch all peers are slow together, and skipping them would overload the nodes too.
	outlierFactor, medianPeerCount = 4, 7
	// maxOverheadSample is the sample of a failure. It bounds the probes that a recovered peer needs.
	maxOverheadSample = 200 * time.Millisecond
	// A sample has at least minSampleWeight in a peer's overhead, and replaces a mean that is maxSampleAge old.
	minSampleWeight = 1.0 / 8
	maxSampleAge    = 500 * time.Millisecond
	// probeIntervalPerPeer times the gateway count separates the empty fills that measure a peer which is being skipped.
	probeIntervalPerPeer = 8 * time.Millisecond
	// FastPeers probes a peer that it skips after 1/slowProbeDivisor of the time since that peer was last fast, and at least
	// every maxSlowProbeInterval. So a short delay is soon forgotten, and peers that are always distant cost few probes.
	slowProbeDivisor     = 4
	maxSlowProbeInterval = 30 * time.Second
)

// PeerConfig lets gateways fill their caches from each other, so that the nodes send a popular stripe once instead of
// once per gateway.
type PeerConfig struct {
	Endpoint *rpc.Endpoint
	// SelfID is this gateway's key in membership.RoutingState.FillAddresses.
	SelfID string
	// GetView returns a view whenever the gateway has a committee.
	GetView func() *membership.View
	// IsLinkLimited reports whether the nodes' uplinks are the bottleneck. Otherwise a fill would only add a hop.
	IsLinkLimited func() bool
	// IsUplinkLimited, unless nil, reports whether this gateway's own uplink is a bottleneck. It then delegates misses.
	IsUplinkLimited func() bool
}

// Peers is the Source of the other gateways. Rendezvous hashing gives each stripe one cache owner among them, so a
// gateway that joins or leaves moves only its own share. Gateways that disagree on the members fetch some twice.
type Peers struct {
	config PeerConfig
	now    func() time.Time
	table  atomic.Pointer[peerTable]
}

type peerTable struct {
	view        *membership.View
	peers       []*peer
	connectOnce sync.Once
}

// peer is another gateway, or this one.
type peer struct {
	*Peers
	target rpc.Target
	seed   route.Seed
	// overhead is what a fill takes beyond the peer's own wait for the nodes.
	overhead ewma.AtomicDuration
	// silenceTime is when the first request since the last acknowledgement was sent, or nil.
	silenceTime atomic.Pointer[time.Time]
	sampleTime  atomic.Pointer[time.Time]
	// fastTime is when a sample was last at most minOverheadLimit, or else when the peer joined.
	fastTime atomic.Pointer[time.Time]
	// stall is nil unless a fill has failed after the peer acknowledged it. Probes do not show such a fault.
	stall atomic.Pointer[peerStall]
}

// peerStall is the backoff from a peer that answers, but does not deliver.
type peerStall struct {
	lostTime   time.Duration // that the last failed fill took
	retryDelay time.Duration
	retryTime  time.Time
}

var stallBackoff = wait.Backoff{MinDelay: time.Second, MaxDelay: 30 * time.Second}

// recordStall follows a failed fill that took lostTime.
func (p *peer) recordStall(lostTime time.Duration) {
	delay := cmp.Or(p.stall.Load(), &peerStall{retryDelay: stallBackoff.MinDelay}).retryDelay
	p.stall.Store(&peerStall{lostTime, delay, time.Now().Add(delay)})
}

// claimFill allows one fill per retry delay of a stall. A stall does not count while fetches from the nodes, which take
// nodeTime, are about as slow.
func (p *peer) claimFill(now time.Time, nodeTime time.Duration) bool {
	stall := p.stall.Load()
	if stall == nil || stall.lostTime <= timeoutNodeTimes*nodeTime {
		return true
	}
	delay := stallBackoff.GetNextDelay(stall.retryDelay)
	return !now.Before(stall.retryTime) && p.stall.CompareAndSwap(stall, &peerStall{stall.lostTime, delay, now.Add(delay)})
}

// NewPeers returns the Source. now is the wall clock, for expiry.
func NewPeers(config PeerConfig, now func() time.Time) *Peers {
	p := &Peers{config: config, now: now}
	p.table.Store(&peerTable{})
	return p
}

// FastPeers is the Source of the peers that add at most minOverheadLimit. Only they go before a whole copy, which also
// takes one request and costs no second gateway's time. journal/design/copies-before-fills.md has the measurements.
type FastPeers struct{ Peers *Peers }

// SelectAttempt implements Source.
func (p FastPeers) SelectAttempt(request Request, nodeTime time.Duration) Attempt {
	return p.Peers.selectFill(request, nodeTime, minOverheadLimit)
}

// SelectAttempt implements Source.
func (p *Peers) SelectAttempt(request Request, nodeTime time.Duration) Attempt {
	return p.selectFill(request, nodeTime, maxOverheadSample)
}

func (p *Peers) selectFill(request Request, nodeTime, maxOverhead time.Duration) Attempt {
	table := p.getTable()
	table.connectOnce.Do(func() { // A launch then needs no handshakes.
		for _, other := range table.peers {
			if other.target.ID != p.config.SelfID {
				p.config.Endpoint.KeepConnected(other.target, rpc.ClassRead)
			}
		}
	})
	// A peer may still hold a result that this gateway's own write has replaced.
	if !p.config.IsLinkLimited() || time.Since(request.ChangeTime) < MaxResultAge {
		return nil
	}
	isAdmitted := func(other *peer) bool {
		if other.overhead.GetMean() <= maxOverhead {
			return table.admitFill(other, request, nodeTime)
		}
		now := time.Now()
		table.sendProbeIfDue(other, now, min(now.Sub(*other.fastTime.Load())/slowProbeDivisor, maxSlowProbeInterval))
		return false
	}
	if holderID := request.delegation.gatewayID; holderID != "" {
		index := slices.IndexFunc(table.peers, func(other *peer) bool { return other.target.ID == holderID })
		if index >= 0 && isAdmitted(table.peers[index]) {
			return recall{table.peers[index]}
		}
	} else if !request.IsRouted {
		owner := table.findOwner(request.ID, request.FirstStripe)
		if owner != nil && owner.target.ID != p.config.SelfID && isAdmitted(owner) {
			return owner
		}
	}
	return nil
}

// admitFill reports whether asking p is expected to be worth its overhead. Otherwise it may probe p.
func (t *peerTable) admitFill(p *peer, request Request, nodeTime time.Duration) bool {
	limit, now := max(request.NodeDelay, minOverheadLimit), time.Now()
	overhead := p.overhead.GetMean()
	if overhead > limit {
		limit = max(limit, min(outlierFactor*t.getMedianOverhead(p), timeoutNodeTimes*nodeTime))
	}
	if overhead > limit {
		t.sendProbeIfDue(p, now, 0)
		return false
	}
	return p.getSilence(now) <= timeoutNodeTimes*max(limit, nodeTime) && p.claimFill(now, nodeTime)
}

// sendProbeIfDue probes p if no acknowledgement is awaited, and its last sample is older than minInterval and than its
// share of the gateway's probes.
func (t *peerTable) sendProbeIfDue(p *peer, now time.Time, minInterval time.Duration) {
	interval := max(probeIntervalPerPeer*time.Duration(len(t.peers)), minInterval)
	if p.silenceTime.Load() == nil && now.Sub(*p.sampleTime.Load()) > interval {
		p.sendProbe()
	}
}

// getMedianOverhead returns the median of up to medianPeerCount peers other than excluded, or 0 if there is none.
func (t *peerTable) getMedianOverhead(excluded *peer) time.Duration {
	overheads := make([]time.Duration, 0, medianPeerCount)
	for _, other := range t.peers {
		if other != excluded && other.target.ID != other.config.SelfID {
			if overheads = append(overheads, other.overhead.GetMean()); len(overheads) == medianPeerCount {
				break
			}
		}
	}
	if slices.Sort(overheads); len(overheads) == 0 {
		return 0
	}
	return overheads[(len(overheads)-1)/2]
}

// addSample gives sample more weight the older the previous one is.
func (p *peer) addSample(sample time.Duration) {
	now := new(time.Now())
	age := now.Sub(*p.sampleTime.Swap(now))
	if sample <= minOverheadLimit {
		p.fastTime.Store(now)
	}
	weight := min(max(age.Seconds()/maxSampleAge.Seconds(), minSampleWeight), 1)
	p.overhead.Store(ewma.UpdateMean(p.overhead.Load(), int64(min(sample, maxOverheadSample)), weight))
}

// getSilence returns for how long an acknowledgement has been awaited.
func (p *peer) getSilence(now time.Time) time.Duration {
	return now.Sub(*cmp.Or(p.silenceTime.Load(), &now))
}

func (p *peer) sendProbe() {
	now := time.Now()
	p.silenceTime.CompareAndSwap(nil, &now)
	p.config.Endpoint.Start(p.target, rpc.Request{
		Method: wire.MethodFill, Class: rpc.ClassRead, Priority: now.UnixNano(), Header: codec.Marshal(wire.FillRequest{}),
	}, probe{p, now})
}

// probe receives the reply to an empty fill.
type probe struct {
	peer     *peer
	sendTime time.Time
}

// OnPart implements rpc.Receiver.
func (probe) OnPart(part rpc.Part) { part.Release() }

// OnDone implements rpc.Receiver. An error from the peer is a round trip too.
func (p probe) OnDone(err error) {
	sample := 2 * time.Since(p.sendTime) // A fill with content takes about twice as long.
	if _, isRemote := errors.AsType[*rpc.RemoteError](err); err != nil && !isRemote {
		sample = maxOverheadSample
	}
	p.peer.addSample(sample)
	p.peer.silenceTime.Store(nil)
}

// FindOwner returns the ID of the gateway that caches a stripe for the others, or "" if no gateway offers fills.
func (p *Peers) FindOwner(id blob.ID, stripe int) string {
	if owner := p.getTable().findOwner(id, stripe); owner != nil {
		return owner.target.ID
	}
	return ""
}

func (t *peerTable) findOwner(id blob.ID, stripe int) (owner *peer) {
	key := route.NewKey(id, stripe/ChunkStripeCount)
	var bestScore uint64
	for _, candidate := range t.peers {
		if score := key.GetScore(candidate.seed); score >= bestScore {
			owner, bestScore = candidate, score
		}
	}
	return owner
}

func (p *Peers) getTable() *peerTable {
	view, current := p.config.GetView(), p.table.Load()
	if view == current.view {
		return current
	}
	known := make(map[rpc.Target]*peer, len(current.peers))
	for _, kept := range current.peers {
		known[kept.target] = kept
	}
	next := &peerTable{view: view}
	for id, address := range view.RoutingState.FillAddresses {
		target := rpc.Target{Role: identity.RoleGateway, ID: id, Address: address}
		if known[target] == nil {
			known[target] = &peer{Peers: p, target: target, seed: route.NewSeed(id)}
			known[target].sampleTime.Store(&time.Time{})
			known[target].fastTime.Store(new(time.Now()))
		}
		next.peers = append(next.peers, known[target])
	}
	p.table.CompareAndSwap(current, next)
	return next
}
