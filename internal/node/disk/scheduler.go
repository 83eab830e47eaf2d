// Package disk is what a store needs of a disk beyond vfs.FS: a scheduler under which background work
// yields to clients, direct I/O, and hole punching.
package disk

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/ewma"
	"github.com/vanterra/gimbal/internal/base/wait"
)

// journal/design/disk-scheduler.md has the measurements behind these values.
const (
	// MaxRequestSize and minRequestSize bound GetRequestSize.
	MaxRequestSize = 4 << 20
	minRequestSize = 256 << 10
	maxConcurrency = 8
	// A background request should take idleQuantum while no client uses the disk. Otherwise it should take
	// sharedQuantum, which urgency raises to urgentQuantum.
	idleQuantum                  = 10 * time.Millisecond
	sharedQuantum, urgentQuantum = 500 * time.Microsecond, 2 * time.Millisecond
	// Clients count as using the disk for activityWindow after a request that took at least minDeviceTime.
	// A faster one has not reached a device.
	activityWindow, minDeviceTime = time.Second, 30 * time.Microsecond
	// After a request that overran sharedQuantum, or with urgency urgentTolerance, the next leaves the disk to busy
	// clients for up to yieldFactor times the excess. So one is in flight at least a quarter of the time.
	urgentTolerance = 8 * time.Millisecond
	yieldFactor     = 3
	// maxIdleCredit is the most surplus idle time that later requests may use. Timers fire a millisecond late, which
	// is several times the duration of a request.
	maxIdleCredit = 2 * time.Millisecond
	// maxCountedDuration bounds the pause that follows a request in which the disk hung or the process was stopped.
	maxCountedDuration = time.Second
	// Under a rate limit, requests are fast until its burst is spent, and then stall with the clients' requests. So the
	// idle time is at least stallShare of the slowest recent transfer, which decays with stallTimeConstant.
	stallShare        = 0.25
	stallTimeConstant = 500 * time.Millisecond
)

// Priority orders the background requests that wait.
type Priority int

// Requests of one priority run in the order of arrival.
const (
	// Low is for a repair that replaces a slow copy, and takes many reads for each that it saves.
	Low Priority = iota - 1
	// Normal is for handover, compaction, scrub and the return of space.
	Normal
	// Urgent is for any other repair.
	Urgent
)

// Scheduler shares one disk. Foreground requests never wait in it. While there are any, background
// requests run one at a time, are short, and leave the disk idle in between, until SetUrgency relaxes that.
// The zero value is ready for use.
type Scheduler struct {
	foregroundCount atomic.Int64
	// foregroundTime is the end of the latest foreground request that reached the device.
	foregroundTime atomic.Pointer[time.Time]

	mutex        sync.Mutex // guards the fields below
	waiters      []*waiter  // by priority, then by arrival
	runningCount int
	runningBytes int
	urgency      float64
	// extraConcurrency and sizeShift adapt to the duration of requests.
	extraConcurrency, sizeShift int
	// excessTime is the overrun of the latest background request, which ended at finishedAt.
	excessTime time.Duration
	finishedAt time.Time
	// idleUntil is when the disk will have had the idle time that the background requests owe it, also if no client
	// of this process waits.
	idleUntil time.Time
	stallTime ewma.DecayingValue
}

type waiter struct {
	priority Priority
	admitted chan struct{}
	// queuedBytes is size plus the sizes of the requests that were running at the admission.
	size, queuedBytes int
}

// RunForeground runs a request that a client waits for.
func (s *Scheduler) RunForeground(request func() error) error {
	s.foregroundCount.Add(1)
	defer s.foregroundCount.Add(-1)
	startedAt := time.Now()
	err := request()
	if elapsed := time.Since(startedAt); elapsed >= minDeviceTime {
		s.foregroundTime.Store(new(startedAt.Add(elapsed)))
	}
	return err
}

// RunBackground runs request, which transfers size bytes, when it has its turn. It returns the error
// of ctx if that ends first. request must not call RunBackground.
func (s *Scheduler) RunBackground(ctx context.Context, priority Priority, size int, request func() error) error {
	self := &waiter{priority: priority, admitted: make(chan struct{}), size: size}
	s.addWaiter(self)
	defer s.removeWaiter(self)
	select {
	case <-self.admitted:
	case <-ctx.Done():
		return ctx.Err()
	}
	if !s.yieldToForeground(ctx) {
		return ctx.Err()
	}
	// A sync is slow on any disk, and so is a request that was queued deep while no client used it.
	mayStall, startedAt := size > 0 && s.isShared(), time.Now()
	err := request()
	s.recordRequest(size, self.queuedBytes, min(time.Since(startedAt), maxCountedDuration), mayStall)
	return err
}

// SetUrgency shifts the disk from clients' latency, at 0, to the background's rate, at 1.
func (s *Scheduler) SetUrgency(urgency float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.urgency = urgency
}

// applyUrgency interpolates between sharedQuantum and urgentValue. The caller holds s.mutex.
func (s *Scheduler) applyUrgency(urgentValue time.Duration) time.Duration {
	return sharedQuantum + time.Duration(s.urgency*float64(urgentValue-sharedQuantum))
}

// GetRequestSize returns the most bytes that a background request should transfer now.
func (s *Scheduler) GetRequestSize() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return minRequestSize << s.sizeShift
}

// getBatchCost returns the size that count reads of size bytes in all are taken to have, and GetRequestSize. The smallest
// request holds one read, and each doubling four times as many, so a disk with slow seeks gets one at a time.
func (s *Scheduler) getBatchCost(count, size int) (cost, limit int) {
	limit = s.GetRequestSize()
	scale := limit / minRequestSize
	return max(size, count*limit/min(scale*scale, maxBatchCount)), limit
}

// IsWithinRequest reports whether count reads of size bytes in all may be one background request.
func (s *Scheduler) IsWithinRequest(count, size int) bool {
	cost, limit := s.getBatchCost(count, size)
	return cost <= limit
}

// ReadInBackground performs reads as one background request. Its only error is that of ctx.
func (s *Scheduler) ReadInBackground(ctx context.Context, priority Priority, reads []Read) error {
	size := 0
	for _, read := range reads {
		size += len(read.Buffer)
	}
	cost, _ := s.getBatchCost(len(reads), size)
	return s.RunBackground(ctx, priority, cost, func() error {
		readBatch(reads)
		return nil
	})
}

// getForegroundIdleTime returns how long no foreground request has used the device.
func (s *Scheduler) getForegroundIdleTime() time.Duration {
	last := s.foregroundTime.Load()
	switch {
	case s.foregroundCount.Load() > 0:
		return 0
	case last == nil:
		return activityWindow
	}
	return time.Since(*last)
}

func (s *Scheduler) isShared() bool { return s.getForegroundIdleTime() < activityWindow }

// yieldToForeground waits for a pause in the foreground requests, unless the previous background request was
// short. A client's requests follow each other closely, so the pause must be a fraction of a request's time.
func (s *Scheduler) yieldToForeground(ctx context.Context) bool {
	s.mutex.Lock()
	pause, deadline := s.excessTime/4, s.finishedAt.Add(yieldFactor*s.excessTime)
	idleUntil := s.idleUntil
	s.mutex.Unlock()
	for {
		delay := max(time.Until(idleUntil), min(pause-s.getForegroundIdleTime(), time.Until(deadline)))
		if delay <= 0 || !wait.Sleep(ctx, delay) {
			return ctx.Err() == nil
		}
	}
}

func (s *Scheduler) recordRequest(size, queuedBytes int, duration time.Duration, mayStall bool) {
	isShared, quantum := s.isShared(), idleQuantum
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.excessTime, s.finishedAt = 0, time.Now(); isShared {
		stallTime := s.stallTime.GetValue(s.finishedAt, stallTimeConstant)
		if mayStall {
			stallTime = s.stallTime.SetValue(s.finishedAt, max(stallTime, float64(duration)))
		}
		// A disk that is never idle has a queue: below a rate limit, or with other processes on it.
		idleTime := time.Duration((1 - s.urgency) * max(float64(duration), stallShare*stallTime))
		credit := min(max(s.finishedAt.Sub(s.idleUntil)-duration, 0), maxIdleCredit)
		s.idleUntil = s.finishedAt.Add(idleTime - credit)
		quantum, s.excessTime = s.applyUrgency(urgentQuantum), max(0, duration-s.applyUrgency(urgentTolerance))
	}
	// Only a request near the limit tells how long the limit takes. Its duration may include all of queuedBytes.
	if limit := minRequestSize << s.sizeShift; size > limit/2 && duration*time.Duration(size) > quantum*3/2*time.Duration(queuedBytes) {
		s.sizeShift = max(s.sizeShift-1, 0)
	} else if size > limit/2 && duration < quantum*3/4 && limit < MaxRequestSize {
		s.sizeShift++
		return // A larger request is cheaper than another one.
	}
	// The first client request waits for everything that is in flight.
	if duration > quantum {
		s.extraConcurrency = max(s.extraConcurrency-1, 0)
	} else {
		s.extraConcurrency = min(s.extraConcurrency+1, maxConcurrency-1)
	}
}

func (s *Scheduler) addWaiter(added *waiter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := len(s.waiters)
	for index > 0 && s.waiters[index-1].priority < added.priority {
		index--
	}
	s.waiters = slices.Insert(s.waiters, index, added)
	s.admitWaiters()
}

// removeWaiter ends the request of removed, or its wait.
func (s *Scheduler) removeWaiter(removed *waiter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if wait.IsClosed(removed.admitted) {
		s.runningCount--
		s.runningBytes -= removed.size
	} else {
		s.waiters = slices.DeleteFunc(s.waiters, func(other *waiter) bool { return other == removed })
	}
	s.admitWaiters()
}

func (s *Scheduler) admitWaiters() {
	limit := 1 + s.extraConcurrency
	if s.isShared() {
		limit = 1 + int(s.urgency*float64(s.extraConcurrency))
	}
	for len(s.waiters) > 0 && s.runningCount < limit {
		s.runningCount++
		s.runningBytes += s.waiters[0].size
		s.waiters[0].queuedBytes = s.runningBytes
		close(s.waiters[0].admitted)
		s.waiters = slices.Delete(s.waiters, 0, 1)
	}
}
