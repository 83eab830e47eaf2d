package download

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxProofSize covers the stripes of one request and two subtrees on each level of the tree.
const maxProofSize = (wire.MaxReadStripes + 2*32) * blob.HashSize

var errMalformedReply = errors.New("malformed read reply")

// request is one read call to one node. One without slivers is called a status request.
type request struct {
	downloader            *Downloader
	meter                 meter
	peer                  *peer
	inbox                 *inbox
	call                  *rpc.PendingCall
	committee             *committee.Committee // under which the request was sent
	withRecord, withProof bool
	isProbe               bool // no fetch handles its end

	// These fields belong to the fetch's goroutine.
	pending      []wire.StripeMask // slivers that are neither received nor abandoned
	predicted    time.Duration
	progressTime time.Time
	checkTime    time.Time // before which it cannot be late
	hasStatus    bool
	hasSliver    bool
	isLate       bool // its slivers are no longer expected, though they are used if they arrive
	isEnded      bool

	// These fields belong to the connection's goroutine. They bound what a faulty node can make the fetch retain.
	partCount, maxPartCount int
	maxSliverSize           int
}

// OnPart implements rpc.Receiver.
func (r *request) OnPart(part rpc.Part) {
	if r.partCount++; r.maxPartCount == 0 {
		part.Release()
		return
	}
	e, err := r.parsePart(part)
	if err != nil {
		part.Release()
		r.maxPartCount = 0
		err = fmt.Errorf("%w: part %d: %w", errMalformedReply, r.partCount, err)
		r.inbox.pushEvent(event{request: r, isEnd: true, err: err})
		return
	}
	now := time.Now()
	if !r.meter.hasPart && r.meter.outstanding == &r.meter.node.readBytes {
		r.downloader.responseTimes.addSample(now.Sub(r.meter.sendTime))
	}
	r.meter.countPart(now, part)
	r.downloader.arrivalNanoseconds.Store(int64(now.Sub(r.downloader.creationTime)))
	r.inbox.pushEvent(e)
}

func (r *request) parsePart(part rpc.Part) (e event, err error) {
	e = event{request: r, part: part}
	if r.partCount > r.maxPartCount || len(part.Header)+len(part.Payload) > r.maxSliverSize+maxProofSize {
		return e, errors.New("unrequested or too long")
	}
	if r.partCount > 1 {
		e.sliver, err = wire.ParseSliverHeader(part.Header)
		return e, err
	}
	e.status = new(wire.ReadStatus)
	return e, codec.Unmarshal(part.Header, e.status)
}

// OnDone implements rpc.Receiver.
func (r *request) OnDone(err error) {
	if r.meter.finishRequest(time.Now(), err != nil); err != nil && r.isProbe {
		r.meter.node.markStalled()
	}
	r.inbox.pushEvent(event{request: r, isEnd: true, err: err})
}

// isAwaited reports whether the fetch still expects the status of r.
func (r *request) isAwaited() bool { return !r.hasStatus && !r.isLate && !r.isEnded }

// isOverdue reports whether the fetch has stopped waiting for the status of r.
func (r *request) isOverdue() bool { return !r.hasStatus && r.isLate && !r.isEnded }

// sendRequest sends an assignment. If withContent is set, it also asks for the record and the proof while the fetch
// lacks them.
func (f *fetch) sendRequest(chosen assignment, withContent bool) {
	target, masks := chosen.peer, chosen.masks
	r := &request{
		downloader: f.downloader, peer: target, inbox: &f.inbox, pending: masks,
		withRecord: withContent && f.check.GetRecord() == nil, withProof: withContent && f.needsProof(),
		predicted: min(chosen.duration, maxPredictedTime), progressTime: f.now,
		checkTime:    f.now.Add(f.getHedgeDelay(0) / stragglerDelayDivisor),
		maxPartCount: 1, maxSliverSize: f.fullSliverSize,
	}
	r.meter.startRequest(target.node, f.now, f.Class, chosen.byteCount)
	f.downloader.budget.addRequestedBytes(f.now, chosen.byteCount)
	f.wakeAt(r.checkTime)
	for _, mask := range masks {
		r.maxPartCount += bits.OnesCount64(mask.Stripes)
		for offset := range iterateBits(mask.Stripes) {
			f.stripes[offset].expected = f.stripes[offset].expected.With(mask.Shard)
		}
	}
	class := f.Class
	if len(masks) == 0 {
		class = rpc.ClassControl
	}
	f.requests, f.sentCount = append(f.requests, r), f.sentCount+1
	f.downloader.metrics.requests.Inc()
	header := wire.ReadRequest{
		ID: f.ID, FirstStripe: f.FirstStripe, StripeCount: f.StripeCount, Masks: masks,
		WithRecord: r.withRecord, WithProof: r.withProof,
	}
	r.committee = f.placement.committee
	f.check.PrepareRequest(&header)
	r.call = f.downloader.config.Client.Endpoint.StartInlineIfIdle(wire.GetTarget(target.member), rpc.Request{
		Method: wire.MethodRead, Class: class, Priority: f.StartTime.UnixNano(), Header: codec.Marshal(header),
	}, r)
}

// handleEvent applies one event. An error ends the fetch.
func (f *fetch) handleEvent(e event) error {
	r := e.request
	switch {
	case e.apply != nil:
		return e.apply()
	case r.isEnded:
		e.part.Release()
	case e.isEnd:
		f.endRequest(r, e.err)
	default:
		r.progressTime = f.now
		var err error
		if e.status != nil {
			err = f.handleStatus(r, e.status, e.part)
		} else {
			err = f.handleSliver(r, e.sliver, e.part)
		}
		if err != nil {
			f.endRequest(r, fmt.Errorf("%w: %w", errMalformedReply, err))
		}
	}
	return nil
}

func (f *fetch) handleStatus(r *request, status *wire.ReadStatus, part rpc.Part) error {
	defer part.Release()
	r.hasStatus = true
	f.downloader.config.Client.ObserveEpoch(r.peer.member, status.Epoch)
	for i, mask := range r.pending {
		isMissing := slices.Contains(status.Missing, mask.Shard)
		if f.hasLayout || !isMissing {
			r.peer.node.countPair(f.now, r.peer.getRole(mask.Shard), isMissing)
		} else {
			f.earlyMisses = append(f.earlyMisses, holder{peer: r.peer, shard: mask.Shard})
		}
		if isMissing {
			f.downloader.metrics.missingShards.Inc()
			f.recordDelay("missing")
			f.abandonSlivers(r, mask)
			r.pending[i].Stripes = 0
		}
	}
	if r.withProof && len(part.Payload) > 0 && f.needsProof() {
		f.proofs = append(f.proofs, proof{r.peer, append([]byte(nil), part.Payload...)})
	}
	if !status.IsFresh || status.State == wire.StateUnknown || status.State == wire.StateNone {
		f.markAsked(r.peer.node) // Asking again would add nothing.
	}
	return f.check.AddStatus(r.committee, liveness.Status{ReadStatus: status, Sender: r.peer.member.ID, Shards: r.peer.held})
}

func (f *fetch) handleSliver(r *request, header wire.SliverHeader, part rpc.Part) error {
	f.sliverBytes += len(part.Payload)
	offset := header.Stripe - f.FirstStripe
	for i, mask := range r.pending {
		if mask.Shard == header.Shard && offset >= 0 && mask.Stripes>>offset&1 == 1 {
			r.pending[i].Stripes &^= 1 << offset
			r.hasSliver = true
			if !r.isLate {
				f.stripes[offset].expected = f.stripes[offset].expected.Without(mask.Shard)
			}
			f.addSliver(offset, sliver{sender: r.peer, shard: mask.Shard, part: part})
			return nil
		}
	}
	part.Release()
	return fmt.Errorf("sliver of shard %d, stripe %d was not requested", header.Shard, header.Stripe)
}

// endRequest stops expecting anything from r.
func (f *fetch) endRequest(r *request, err error) {
	if err != nil {
		f.lastError = fmt.Errorf("node %s: %w", r.peer.member.ID, err)
		f.failedShards = f.failedShards.Union(r.peer.owned)
		f.downloader.metrics.failedRequests.Inc()
		f.recordDelay("failed")
		r.peer.node.markStalled()
	}
	if errors.Is(err, errMalformedReply) {
		r.call.Cancel()
		f.downloader.quarantineNode(r.peer, err)
	} else if _, isRemote := errors.AsType[*rpc.RemoteError](err); isRemote {
		// A node with an empty disk refuses every call until it has a committee.
		f.downloader.config.Client.ObserveEpoch(r.peer.member, 0)
	}
	for _, mask := range r.pending {
		// While the size is unknown, the slivers that did not arrive may be past the end of the blob.
		if err == nil && r.hasSliver && !f.hasLayout {
			f.cancelExpectation(r, mask)
		} else {
			f.abandonSlivers(r, mask)
		}
	}
	r.isEnded, r.pending = true, nil
}

// markLate lets the fetch request the pending slivers of r elsewhere.
func (f *fetch) markLate(r *request) {
	f.downloader.metrics.lateRequests.Inc()
	f.recordDelay("hedged")
	for _, mask := range r.pending {
		f.abandonSlivers(r, mask)
	}
	r.isLate = true
}

// abandonSlivers stops expecting the slivers in mask and, if any is still needed, stops selecting their holder.
func (f *fetch) abandonSlivers(r *request, mask wire.StripeMask) {
	f.cancelExpectation(r, mask)
	if mask.Stripes&f.incomplete != 0 {
		f.excludeHolder(holderKey{r.peer.node, mask.Shard})
	}
}

func (f *fetch) cancelExpectation(r *request, mask wire.StripeMask) {
	if r.isLate {
		return
	}
	for offset := range iterateBits(mask.Stripes) {
		f.stripes[offset].expected = f.stripes[offset].expected.Without(mask.Shard)
	}
}
