package control

import "sync/atomic"

// sharedBuild lets concurrent callers share one build of the status, whose cost is linear in the slots. So any number of
// them takes at most one core from the epochs and heartbeats.
type sharedBuild struct {
	startCount atomic.Uint64
	// semaphore serialises the builds, and guards result.
	semaphore chan struct{}
	result    Status
}

func newSharedBuild() *sharedBuild { return &sharedBuild{semaphore: make(chan struct{}, 1)} }

// getResult returns the result of a build that began after the call. The caller must not modify its slices and maps.
func (s *sharedBuild) getResult(build func() Status) Status {
	previousCount := s.startCount.Load()
	s.semaphore <- struct{}{}
	defer func() { <-s.semaphore }()
	if s.startCount.CompareAndSwap(previousCount, previousCount+1) {
		s.result = build()
	}
	return s.result
}
