package wire

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	clockSamplePeriod = time.Minute
	clockRetryDelay   = 5 * time.Second
	// clockSampleTimeout also bounds how far a sample lags behind the nodes' clocks.
	clockSampleTimeout = time.Second
	// MaxClockSpread is the largest difference between two clocks, or bounds of the time, that counts as agreement.
	MaxClockSpread = 2 * time.Second
)

// ExpiryClock is a gateway's wall clock, corrected while it is behind the nodes' clocks. Without it, such a
// gateway would serve expired blobs. A clock that is ahead needs no correction: only votes make a blob absent.
type ExpiryClock struct {
	client      *Client
	getWallTime func() time.Time
	sample      atomic.Pointer[clockSample]
}

type clockSample struct {
	ClockReading
	// wallTime is the wall clock at arrivalTime.
	wallTime time.Time
	// hasQuorum means that 2f + 1 shards voted, so that the reading lies between two honest ones.
	hasQuorum bool
}

// NewExpiryClock returns a clock whose caller must call Run.
func NewExpiryClock(client *Client, getWallTime func() time.Time) *ExpiryClock {
	return &ExpiryClock{client: client, getWallTime: getWallTime}
}

// GetTime returns the later of the wall clock and the nodes' time. Before the first sample it returns a time after
// every expiry but blob.NoExpiry, so that the nodes vote on each blob that has one. It is safe for concurrent use.
func (c *ExpiryClock) GetTime() time.Time {
	maxTime := time.UnixMilli(blob.NoExpiry - 1)
	if sample := c.sample.Load(); sample != nil {
		if nodeTime := sample.GetTimeAt(time.Now()); nodeTime.Before(maxTime) {
			return wait.GetLaterTime(c.getWallTime(), nodeTime)
		}
	}
	return maxTime
}

// GetEarliestTime returns the earlier of the wall clock and the nodes' time, or the Unix epoch before the first sample.
// A lifetime that counts from it does not end late. It is safe for concurrent use.
func (c *ExpiryClock) GetEarliestTime() time.Time {
	sample := c.sample.Load()
	if sample == nil {
		return time.UnixMilli(0)
	}
	earliest := slices.MinFunc([]time.Time{c.getWallTime(), sample.GetTimeAt(time.Now())}, time.Time.Compare)
	return wait.GetLaterTime(earliest, time.UnixMilli(0))
}

// GetTimeBounds returns GetEarliestTime and GetTime, unless a quorum has shown the wall clock to be wrong. It then returns the
// bounds of the nodes' time alone. It is safe for concurrent use.
func (c *ExpiryClock) GetTimeBounds() (earliest, latest time.Time) {
	sample := c.sample.Load()
	earliest, latest = c.GetEarliestTime(), c.GetTime()
	if latest.Sub(earliest) <= MaxClockSpread || sample == nil || !sample.hasQuorum || c.mayHaveMissedTime(sample) {
		return earliest, latest
	}
	earliest = sample.GetTimeAt(time.Now())
	return earliest, earliest.Add(clockSampleTimeout)
}

// mayHaveMissedTime reports whether the wall clock has outrun the monotonic one since sample, as it does in a suspension of the machine.
func (c *ExpiryClock) mayHaveMissedTime(sample *clockSample) bool {
	return c.getWallTime().Round(0).Sub(sample.wallTime)-time.Since(sample.arrivalTime) > clockSampleTimeout
}

// Run samples the nodes' time until ctx ends, from the first committee on.
func (c *ExpiryClock) Run(ctx context.Context) {
	if c.client.agent.WaitForEpoch(ctx, 1); ctx.Err() != nil {
		return
	}
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		if c.takeSample(ctx) == nil {
			sample := c.sample.Load()
			for delay = 0; time.Since(sample.arrivalTime) < clockSamplePeriod && !c.mayHaveMissedTime(sample) && ctx.Err() == nil; {
				wait.Sleep(ctx, time.Second)
			}
		} else if c.sample.Load() != nil {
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
	tally, err := c.client.Lookup(ctx, LookupRequest{ID: id}, func(t *Tally) bool {
		return len(t.clocks) >= t.Committee.Params.GetQuorum()
	})
	// Reads need only f + 1 shards. A liar among so few can put the sample ahead, but no further than having none.
	if err == nil || c.sample.Load() == nil && len(tally.clocks) >= tally.Committee.Params.GetDecodeThreshold() {
		reading := ClockReading{nodeTime: tally.GetNodeTime(), arrivalTime: time.Now()}
		c.sample.Store(&clockSample{ClockReading: reading, wallTime: c.getWallTime().Round(0), hasQuorum: err == nil})
	}
	return err
}
