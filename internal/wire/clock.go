package wire

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/wait"
)

const (
	clockSamplePeriod = time.Minute
	clockRetryDelay   = 5 * time.Second
	// clockSampleTimeout also bounds how far a sample lags behind the nodes' clocks.
	clockSampleTimeout = time.Second
)

// ExpiryClock is a gateway's wall clock, corrected while it is behind the nodes' clocks. Without it, such a
// gateway would serve expired blobs. A clock that is ahead needs no correction: only votes make a blob absent.
type ExpiryClock struct {
	client      *Client
	getWallTime func() time.Time
	sample      atomic.Pointer[clockSample]
}

// clockSample is a time that an honest node's clock had reached at arrivalTime, which has a monotonic reading.
type clockSample struct{ nodeTime, arrivalTime time.Time }

// NewExpiryClock returns a clock that equals getWallTime until Run has taken a sample.
func NewExpiryClock(client *Client, getWallTime func() time.Time) *ExpiryClock {
	return &ExpiryClock{client: client, getWallTime: getWallTime}
}

// GetTime returns the later of the wall clock and the nodes' time. It is safe for concurrent use.
func (c *ExpiryClock) GetTime() time.Time {
	now := c.getWallTime()
	if sample := c.sample.Load(); sample != nil {
		return wait.GetLaterTime(now, sample.nodeTime.Add(time.Since(sample.arrivalTime)))
	}
	return now
}

// Run samples the nodes' time until ctx ends, from the first committee on.
func (c *ExpiryClock) Run(ctx context.Context) {
	for changed := c.client.agent.GetChangeSignal(); c.client.agent.GetView() == nil; changed = c.client.agent.GetChangeSignal() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		if delay = clockSamplePeriod; c.takeSample(ctx) != nil {
			delay = clockRetryDelay
		}
	}
}

// takeSample looks up an ID in a random partition, since every vote carries its node's clock.
func (c *ExpiryClock) takeSample(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, clockSampleTimeout)
	defer cancel()
	var id blob.ID
	binary.BigEndian.PutUint64(id[:], rand.Uint64())
	tally, err := c.client.Lookup(ctx, id, (*Tally).HasQuorum)
	if err == nil {
		c.sample.Store(&clockSample{nodeTime: tally.GetNodeTime(), arrivalTime: time.Now()})
	}
	return err
}
