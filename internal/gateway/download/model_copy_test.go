package download

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// copyModel stands in for package wholecopy, whose copies all exist and have a lease.
type copyModel struct {
	sliverTime ewma.AtomicDuration
	copyCount  atomic.Int64
	// sampleTimes maps a *Downloader to the time.Time of its last fetch of slivers.
	sampleTimes sync.Map
}

var modelCopyContent = make([]byte, blob.DefaultStripeSize)

func (m *model) sendCopy(endpoint *rpc.Endpoint, call *rpc.Call) error {
	var request wire.CopyRequest
	if err := codec.Unmarshal(call.Header, &request); err != nil {
		return err
	}
	size := m.blobs[request.ID].blob.record.Size
	if size > request.GetSendableSize(endpoint) {
		return call.QueueParts(nil, rpc.Reply{})
	}
	call.MarkIndivisible()
	return call.QueueParts(nil, rpc.Reply{}, rpc.Reply{Payload: modelCopyContent[:size]})
}

// readCopy reports whether a copy has served request.
func (m *model) readCopy(ctx context.Context, downloader *Downloader, request Request) (isServed bool) {
	defer func() {
		if isServed {
			m.copyCount.Add(1)
		} else {
			m.sampleTimes.Store(downloader, time.Now())
		}
	}()
	if sampleTime, isKnown := m.sampleTimes.Load(downloader); !isKnown || time.Since(sampleTime.(time.Time)) >= 250*time.Millisecond {
		return false
	}
	holder, isFaster := downloader.SelectCopyHolder(request, m.sliverTime.GetMean())
	if !isFaster {
		return false
	}
	parts, err := downloader.ReadCopy(ctx, holder, request, max(3*m.sliverTime.GetMean(), holder.GetTimeout()))
	for _, part := range parts {
		part.Release()
	}
	isServed = err == nil && len(parts) == 2
	downloader.CountCopyResult(isServed)
	return isServed
}
