package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/download"
)

// fetcher runs calls to the Downloader in the background.
type fetcher struct {
	downloader Downloader
	ctx        context.Context
	cancel     context.CancelFunc
	mutex      sync.Mutex // orders waitGroup.Go before close
	waitGroup  sync.WaitGroup
}

func newFetcher(config Config, _ *metrics) *fetcher {
	ctx, cancel := context.WithCancel(context.Background())
	return &fetcher{downloader: config.Downloader, ctx: ctx, cancel: cancel}
}

func (f *fetcher) close() {
	f.mutex.Lock()
	f.cancel()
	f.mutex.Unlock()
	f.waitGroup.Wait()
}

// fetch is one call to the Downloader. Without stripes it fetches only the record.
type fetch struct {
	request download.Request
	cancel  context.CancelFunc
	// progressTime is when the fetch last received something, in Unix nanoseconds.
	progressTime atomic.Int64

	hasRecord chan struct{} // closed once record is set
	record    blob.Record

	done    chan struct{} // closed once stripes and err are final
	stripes [][]byte
	err     error
}

func (f *fetcher) start(request download.Request) *fetch {
	ctx, cancel := context.WithCancel(f.ctx)
	result := &fetch{
		request: request, cancel: cancel, stripes: make([][]byte, request.StripeCount),
		hasRecord: make(chan struct{}), done: make(chan struct{}),
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if result.err = ctx.Err(); result.err != nil {
		close(result.done)
		return result
	}
	f.waitGroup.Go(func() {
		defer close(result.done)
		if request.StripeCount > 0 {
			result.err = f.downloader.Fetch(ctx, request, result)
		} else {
			result.record, result.err = f.downloader.Stat(ctx, request.ID)
		}
	})
	return result
}

// OnRecord implements download.Sink.
func (f *fetch) OnRecord(record blob.Record) {
	f.record = record
	f.progressTime.Store(time.Now().UnixNano())
	close(f.hasRecord)
}

// OnStripe implements download.Sink.
func (f *fetch) OnStripe(index int, data []byte) {
	f.stripes[index-f.request.FirstStripe] = data
	f.progressTime.Store(time.Now().UnixNano())
}
