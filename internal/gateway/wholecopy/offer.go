package wholecopy

import (
	"context"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

const (
	// Copies beyond these limits are not sent. The holder then decodes them from the slivers.
	maxOfferCount = 1024
	maxOfferBytes = 32 << 20
	offerTimeout  = 10 * time.Second
)

// offer is a copy on its way to the holder. Its content is from bufferpool.
type offer struct {
	lease   lease.Lease
	content []byte
}

// OfferCopy sends a whole copy of a small blob in the background. A quorum must have
// held record in epoch with nothing higher reserved, as a certificate shows. readContent fills its argument.
func (s *Source) OfferCopy(record blob.Record, epoch uint64, readContent func([]byte) error) {
	key, current := s.getKey()
	size := record.Size
	if key == nil || size == 0 || size > wire.GetMaxCopySize(current.Params) || !s.offerMemory.TryAcquire(size) {
		return
	}
	queued := offer{lease: lease.Lease{Record: record, Epoch: epoch}, content: bufferpool.Get(int(size))}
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
