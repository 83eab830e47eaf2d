package fetch

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/cache"
)

// SetPinFilter calls cache.Cache.SetPinFilter.
func (s *Fetcher) SetPinFilter(isPinned cache.PinFilter) { s.cache.SetPinFilter(isPinned) }

// LoadRange brings a part of a blob into the cache, as a stream of owner that asks no other gateway.
func (s *Fetcher) LoadRange(ctx context.Context, id blob.ID, params blob.Params, owner string, part Range) error {
	r := s.NewReader(ctx, ReadRequest{
		ID: id, Params: params, Audience: blob.Audience{Owner: owner}, ArrivalTime: time.Now(), Expected: part, PrefersStream: true, IsRouted: true,
		GetRanges: func(size int64) []Range {
			part.Length = max(min(part.Length, size-part.Offset), 0)
			return []Range{part}
		},
	})
	defer r.Close()
	r.timeout = StreamTimeout
	if _, err := r.Open(); err != nil {
		return err
	}
	return r.WriteRange(cacheWriter{s.cache}, part)
}

// cacheWriter is the Writer of LoadRange. It is always drained, so it receives whole stripes.
type cacheWriter struct{ cache *cache.Cache }

func (cacheWriter) CheckAccess() error { return nil }

func (cacheWriter) IsDrained() bool { return true }

func (cacheWriter) WaitUntilDrained() (isDrained bool, _ error) { return true, nil }

func (w cacheWriter) WriteStripe(stripe *cache.Entry, _ []byte) error {
	w.cache.KeepStripe(stripe)
	return nil
}
