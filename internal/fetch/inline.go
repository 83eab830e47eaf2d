package fetch

import "context"

// InlineAttempt is an Attempt that ends within Request.SilenceTimeout. The read that creates its fetch runs it, which
// saves three wake-ups.
type InlineAttempt interface {
	Attempt
	// AllowInline only marks the type.
	AllowInline()
}

// startFetch runs f on a goroutine, or leaves it to runInlineFetch. The caller holds the shard's mutex.
func (r *Reader) startFetch(ctx context.Context, f *fetch, request Request) {
	if _, isInline := f.attempt.(InlineAttempt); isInline && r.record == nil && !f.ticket.HasWaited() {
		f.isInline = true
		r.fetcher.waitGroup.Add(1)
		r.inlineFetch = func() {
			defer r.fetcher.waitGroup.Done()
			f.runRequest(ctx, request)
		}
		return
	}
	r.fetcher.waitGroup.Go(func() { f.runRequest(ctx, request) })
}

// runInlineFetch must follow every call that may create a fetch of stripes while the read has no record.
func (r *Reader) runInlineFetch() {
	if run := r.inlineFetch; run != nil {
		r.inlineFetch = nil
		run()
	}
}
