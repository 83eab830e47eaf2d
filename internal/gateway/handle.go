package gateway

import (
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/wait"
)

// stripeHandle is a read's hold on one stripe: a subscription to a fetch, or a reference to a buffer.
type stripeHandle struct {
	index  int
	fetch  *fetch
	buffer *stripeBuffer
}

// getFirstFetch returns the first fetch to which handles have a subscription, or nil.
func getFirstFetch(handles []stripeHandle) *fetch {
	for _, handle := range handles {
		if handle.fetch != nil {
			return handle.fetch
		}
	}
	return nil
}

// describeTimeout returns the error of a read that has given up waiting for f.
func (s *fetcher) describeTimeout(f *fetch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if f.sequence == 0 || f.ticket.admissionTime.Sub(f.ticket.enqueueTime) > targetDelay {
		return errOverloaded
	}
	return errNoProgress
}

// resolveHandles turns subscriptions to the finished, successful fetch f into references to its buffers.
func (s *fetcher) resolveHandles(f *fetch, handles []stripeHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for position := range handles {
		if handle := &handles[position]; handle.fetch == f {
			handle.fetch, handle.buffer = nil, f.stripes[handle.index-f.request.FirstStripe].retain()
			s.endSubscription(f)
		}
	}
}

// releaseHandles ends handles. If isRetryLikely, their admitted fetches continue for lingerDuration.
func (s *fetcher) releaseHandles(handles []stripeHandle, isRetryLikely bool) {
	isLocked := false
	for _, handle := range handles {
		f := handle.fetch
		if f == nil {
			handle.buffer.release()
			continue
		}
		if wait.IsClosed(f.done) && f.err != nil {
			continue // A failed fetch holds nothing, so a refusal needs no mutex.
		}
		if !isLocked {
			isLocked = true
			s.mutex.Lock()
		}
		if isRetryLikely && f.sequence != 0 && !f.isDetached && !f.ticket.isStream && !s.memory.isLow() {
			s.startLingering(f)
		}
		s.endSubscription(f)
	}
	if isLocked {
		s.mutex.Unlock()
	}
}

// startLingering holds a subscription to f until lingerDuration from now.
func (s *fetcher) startLingering(f *fetch) {
	if f.lingerTimer != nil {
		f.lingerTimer.Reset(lingerDuration)
		return
	}
	f.subscriptionCount++
	f.lingerTimer = time.AfterFunc(lingerDuration, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.stopLingering(f)
	})
}

func (s *fetcher) stopLingering(f *fetch) {
	if f.lingerTimer != nil {
		f.lingerTimer.Stop()
		f.lingerTimer = nil
		s.endSubscription(f)
	}
}

func (s *fetcher) endSubscription(f *fetch) {
	if f.subscriptionCount--; f.subscriptionCount == 0 {
		s.discardFetch(f)
	}
}

// discardFetch ends a fetch that has no subscription. A running one is discarded again when it finishes.
func (s *fetcher) discardFetch(f *fetch) {
	s.detachFetch(f)
	if f.ticket.queueElement != nil {
		s.admission.dequeueTicket(&f.ticket)
	}
	if f.cancel != nil {
		f.cancel()
	}
	for _, buffer := range f.stripes {
		buffer.release()
	}
	f.stripes = nil
}

func (s *fetcher) detachFetch(f *fetch) {
	if f.isDetached {
		return
	}
	f.isDetached = true
	id := f.request.ID
	s.shedder.knownBlobs.removeBlob(id)
	if s.fetches[id] = slices.DeleteFunc(s.fetches[id], func(other *fetch) bool { return other == f }); len(s.fetches[id]) == 0 {
		delete(s.fetches, id)
	}
}
