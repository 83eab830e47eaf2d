package wholecopy

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

const (
	// Copies beyond these limits are not sent. A later miss makes up for that.
	maxOfferCount = 1024
	maxOfferBytes = 32 << 20
	offerTimeout  = 10 * time.Second

	// A refresh costs about ten reads of a copy. At refreshRate a second, 200 gateways renew the leases of 40 million
	// blobs daily and replace a tenth of their copies hourly, twice over.
	refreshRate     = 20
	maxRefreshCount = 64
	refreshTimeout  = time.Second
)

// offer is a copy on its way to the holder. Its content is from bufferpool.
type offer struct {
	lease   lease.Lease
	content []byte
}

// OfferCopy sends a whole copy of a small blob in the background, unless the nodes' links are the limit. A quorum must
// have held record in epoch with nothing higher reserved, as a certificate shows. readContent fills its argument.
func (s *Source) OfferCopy(record blob.Record, epoch uint64, readContent func([]byte) error) {
	if !s.config.Downloader.IsLinkLimited() {
		s.queueOffer(lease.Lease{Record: record, Epoch: epoch}, readContent)
	}
}

func (s *Source) queueOffer(granted lease.Lease, readContent func([]byte) error) {
	key, current := s.getKey()
	size := granted.Record.Size
	if key == nil || size == 0 || size > wire.GetMaxCopySize(current.Params) || !s.offerMemory.TryAcquire(size) {
		return
	}
	queued := offer{lease: granted, content: bufferpool.Get(int(size))}
	if readContent(queued.content) == nil {
		select {
		case s.offers <- queued:
			return
		default:
		}
	}
	s.releaseOffer(queued)
}

func (s *Source) releaseOffer(o offer) {
	s.offerMemory.Release(int64(len(o.content)))
	bufferpool.Put(o.content)
}

func (s *Source) runOffers(ctx context.Context) {
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case o := <-s.offers:
			waitGroup.Go(func() { s.sendOffer(ctx, o) })
		}
	}
}

func (s *Source) sendOffer(ctx context.Context, o offer) {
	defer s.releaseOffer(o)
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	key, current := s.getKey()
	id, params := o.lease.Record.ID, current.Params
	member, _ := current.GetMember(current.GetSlot(params.GetPartition(id), wire.GetCopyShard(params, id)).Owner)
	_, part, err := wire.Call[wire.Stamp](ctx, s.config.Client, member, wire.Request{
		Method: wire.MethodStoreCopy, Class: rpc.ClassWrite,
		Header: wire.StoreCopyRequest{ID: id, Lease: key.Seal(o.lease)}, Payload: [][]byte{o.content},
	})
	if part.Release(); err == nil {
		s.offeredBytes.Add(float64(len(o.content)))
	}
}

// refresh names a blob that needs a new copy, and a reader who may see it.
type refresh struct {
	id       blob.ID
	audience string
}

// scheduleRefresh does not block.
func (s *Source) scheduleRefresh(r refresh) {
	select {
	case s.refreshes <- r:
	default:
	}
}

func (s *Source) runRefreshes(ctx context.Context) {
	var waitGroup sync.WaitGroup
	defer waitGroup.Wait()
	var running sync.Map
	for limiter := rate.NewLimiter(refreshRate, 1); limiter.Wait(ctx) == nil; {
		select {
		case <-ctx.Done():
		case r := <-s.refreshes:
			if _, isRunning := running.LoadOrStore(r.id, true); !isRunning {
				waitGroup.Go(func() {
					defer running.Delete(r.id)
					s.refreshCopy(ctx, r)
				})
			}
		}
	}
}

// refreshCopy reads the blob from its slivers, and offers it with a new lease.
func (s *Source) refreshCopy(ctx context.Context, r refresh) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	_, current := s.getKey()
	sink := &contentSink{layout: blob.Layout{Params: current.Params}}
	result, err := s.config.Downloader.Fetch(ctx, download.Request{
		ID: r.id, Audience: r.audience, Class: rpc.ClassStream, StartTime: time.Now(),
		StripeCount: int(wire.GetMaxCopySize(current.Params)) / current.Params.StripeSize,
	}, sink)
	if err != nil || sink.content == nil {
		return
	}
	if granted, err := s.config.Revocations.ObtainLease(ctx, result.Record); err == nil {
		s.queueOffer(granted, func(content []byte) error {
			copy(content, sink.content)
			return nil
		})
	}
}

// contentSink is the download.Sink that assembles a blob, if it is small enough for a copy.
type contentSink struct {
	layout  blob.Layout
	content []byte
}

// OnRecord implements download.Sink.
func (k *contentSink) OnRecord(record blob.Record) (neededCount int) {
	if k.layout.Size = record.Size; record.Size > wire.GetMaxCopySize(k.layout.Params) {
		return 0
	}
	k.content = make([]byte, record.Size)
	return k.layout.GetStripeCount()
}

// OnLookup implements download.Sink.
func (*contentSink) OnLookup() {}

// OnDeferral implements download.Sink.
func (*contentSink) OnDeferral() {}

// OnStripe implements download.Sink.
func (k *contentSink) OnStripe(index int, data []byte, _ *blob.RangeProof) {
	if k.content != nil {
		copy(k.content[k.layout.GetStripeOffset(index):], data)
	}
	bufferpool.Put(data)
}
