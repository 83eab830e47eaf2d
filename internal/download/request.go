package download

import (
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxProofSize covers the stripes of one request and two subtrees on each level of the tree.
const maxProofSize = (wire.MaxReadStripes + 2*32) * blob.HashSize

var errMalformedReply = errors.New("malformed read reply")

// request is one read call to one node. One without slivers is called an inquiry.
type request struct {
	peer  *peer
	inbox *inbox
	call  *rpc.PendingCall
	// witnessed is the shards for which the node's status counts in the deletion check.
	witnessed             committee.ShardSet
	withRecord, withProof bool

	// These fields belong to the fetch's goroutine.
	pending      []wire.StripeMask // slivers that are neither received nor abandoned
	progressTime time.Time
	hasStatus    bool
	hasSliver    bool
	isLate       bool // its slivers are no longer expected, though they are used if they arrive
	isEnded      bool

	// These fields belong to the connection's goroutine. They bound what a faulty node can make the fetch retain.
	partCount, maxPartCount int
	maxSliverSize           int
}

// event is a reply part, the end of a request, or the result of a background task.
type event struct {
	request *request
	part    rpc.Part
	isEnd   bool
	err     error
	// apply, if set, is the whole event.
	apply func() error
}

// inbox passes events to a fetch without blocking the sender.
type inbox struct {
	mutex    sync.Mutex
	events   []event
	isClosed bool
	ready    chan struct{}
}

func (b *inbox) push(e event) {
	b.mutex.Lock()
	isClosed := b.isClosed
	if !isClosed {
		b.events = append(b.events, e)
	}
	b.mutex.Unlock()
	if isClosed {
		e.part.Release()
		return
	}
	select {
	case b.ready <- struct{}{}:
	default:
	}
}

// drain returns the queued events, and takes the memory of spare for the next ones.
func (b *inbox) drain(spare []event) []event {
	clear(spare)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	events := b.events
	b.events = spare[:0]
	return events
}

func (b *inbox) close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	for _, e := range b.events {
		e.part.Release()
	}
	b.events = nil
}

// OnPart implements rpc.Receiver.
func (r *request) OnPart(part rpc.Part) {
	r.partCount++
	if r.partCount <= r.maxPartCount && len(part.Header)+len(part.Payload) <= r.maxSliverSize+maxProofSize {
		r.inbox.push(event{request: r, part: part})
		return
	}
	part.Release()
	if r.maxPartCount > 0 {
		r.maxPartCount = 0
		r.inbox.push(event{request: r, isEnd: true, err: fmt.Errorf("%w: part %d is unrequested or too long", errMalformedReply, r.partCount)})
	}
}

// OnDone implements rpc.Receiver.
func (r *request) OnDone(err error) { r.inbox.push(event{request: r, isEnd: true, err: err}) }

// isAwaited reports whether the fetch still expects the status of r.
func (r *request) isAwaited() bool { return !r.hasStatus && !r.isLate && !r.isEnded }

// sendRequest asks target for the slivers in masks, and for the record and the proof while the fetch lacks them.
func (f *fetch) sendRequest(target *peer, masks []wire.StripeMask) {
	r := &request{
		peer: target, inbox: &f.inbox, witnessed: target.owned, pending: masks, progressTime: f.now,
		withRecord: f.existence.record == nil, withProof: f.needsProof(),
		maxPartCount: 1, maxSliverSize: blob.Layout{Params: f.layout.Params, Size: blob.MaxSize}.PrimarySize(0),
	}
	for _, mask := range masks {
		r.witnessed = r.witnessed.With(mask.Shard)
		r.maxPartCount += bits.OnesCount64(mask.Stripes)
		for offset := range iterateBits(mask.Stripes) {
			f.stripes[offset].expected = f.stripes[offset].expected.With(mask.Shard)
		}
	}
	class := f.Class
	if len(masks) == 0 {
		class = rpc.ClassControl
	}
	f.requests = append(f.requests, r)
	f.downloader.metrics.requests.Inc()
	r.call = f.downloader.config.Client.Endpoint.Start(wire.GetTarget(target.member), rpc.Request{
		Method: wire.MethodRead, Class: class, Priority: f.StartTime.UnixNano(),
		Header: codec.Marshal(wire.ReadRequest{
			ID: f.ID, FirstStripe: f.FirstStripe, StripeCount: f.StripeCount, Masks: masks,
			WithRecord: r.withRecord, WithProof: r.withProof,
		}),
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
		handlePart := f.handleSliver
		if !r.hasStatus {
			handlePart = f.handleStatus
		}
		if err := handlePart(r, e.part); err != nil {
			f.endRequest(r, fmt.Errorf("%w: %w", errMalformedReply, err))
		}
	}
	return nil
}

func (f *fetch) handleStatus(r *request, part rpc.Part) error {
	defer part.Release()
	var status wire.ReadStatus
	if err := codec.Unmarshal(part.Header, &status); err != nil {
		return err
	}
	r.hasStatus = true
	f.downloader.config.Client.ObserveEpoch(r.peer.member, status.Epoch)
	for i, mask := range r.pending {
		for _, shard := range status.Missing {
			if shard == mask.Shard {
				f.downloader.metrics.missingShards.Inc()
				f.abandonSlivers(r, mask)
				r.pending[i].Stripes = 0
				break
			}
		}
	}
	if r.withProof && len(part.Payload) > 0 && f.needsProof() {
		f.proofs = append(f.proofs, proof{r.peer, append([]byte(nil), part.Payload...)})
	}
	return f.countStatus(r, status)
}

func (f *fetch) handleSliver(r *request, part rpc.Part) error {
	f.downloader.metrics.sliverBytes.Add(float64(len(part.Payload)))
	var header wire.SliverHeader
	err := codec.Unmarshal(part.Header, &header)
	offset := header.Stripe - f.FirstStripe
	for i, mask := range r.pending {
		if err == nil && mask.Shard == header.Shard && offset >= 0 && mask.Stripes>>offset&1 == 1 {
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
	return errors.Join(err, fmt.Errorf("sliver of shard %d, stripe %d was not requested", header.Shard, header.Stripe))
}

// endRequest stops expecting anything from r.
func (f *fetch) endRequest(r *request, err error) {
	if err != nil {
		f.lastError = fmt.Errorf("node %s: %w", r.peer.member.ID, err)
		f.downloader.metrics.failedRequests.Inc()
	}
	if errors.Is(err, errMalformedReply) {
		r.call.Cancel()
		f.downloader.quarantine(r.peer, err)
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
