package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/rpc"
)

const (
	// maxBackgroundReads is the disk reads of lower classes that may run while clients do not wait for the disk.
	maxBackgroundReads = 8
	// While over maxSlowShare of clients' recent disk reads take over slowReadTime, each such read
	// restricts the lower classes for restrictionTime. A rare slow read is scheduling noise.
	maxSlowShare    = 0.2
	slowReadTime    = 2 * time.Millisecond
	restrictionTime = 100 * time.Millisecond
)

// diskScheduler gives clients' disk reads priority. They never wait here, and while they are slow the
// lower classes read one at a time, most urgent first. That one read is their floor.
type diskScheduler struct {
	mutex           sync.Mutex
	backgroundCount int
	slowShare       float64 // averaged over about 16 reads
	restrictedUntil time.Time
	waiters         []*diskWaiter // by class, then by arrival
}

type diskWaiter struct {
	class    rpc.Class
	admitted chan struct{}
}

// runRead calls read when class has its turn.
func (d *diskScheduler) runRead(ctx context.Context, class rpc.Class, read func() error) error {
	if class <= rpc.ClassStream {
		startedAt := time.Now()
		err := read()
		d.recordClientRead(time.Since(startedAt))
		return err
	}

	waiter := &diskWaiter{class, make(chan struct{})}
	d.mutex.Lock()
	index := len(d.waiters)
	for index > 0 && d.waiters[index-1].class > class {
		index--
	}
	d.waiters = slices.Insert(d.waiters, index, waiter)
	d.admitWaiters()
	d.mutex.Unlock()
	defer d.removeWaiter(waiter)
	select {
	case <-waiter.admitted:
		return read()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *diskScheduler) recordClientRead(duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.slowShare -= d.slowShare / 16
	if duration > slowReadTime {
		if d.slowShare += 1.0 / 16; d.slowShare > maxSlowShare {
			d.restrictedUntil = time.Now().Add(restrictionTime)
		}
	}
}

// removeWaiter ends the read of waiter, or its wait.
func (d *diskScheduler) removeWaiter(waiter *diskWaiter) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if index := slices.Index(d.waiters, waiter); index >= 0 {
		d.waiters = slices.Delete(d.waiters, index, index+1)
	} else {
		d.backgroundCount--
	}
	d.admitWaiters()
}

func (d *diskScheduler) admitWaiters() {
	limit := maxBackgroundReads
	if time.Now().Before(d.restrictedUntil) {
		limit = 1
	}
	for len(d.waiters) > 0 && d.backgroundCount < limit {
		close(d.waiters[0].admitted)
		d.waiters = slices.Delete(d.waiters, 0, 1)
		d.backgroundCount++
	}
}
