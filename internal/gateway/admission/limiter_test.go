package admission

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
)

// enqueueTicket enqueues a ticket of 1 MiB from the address 192.0.2.host.
func enqueueTicket(t *testing.T, l *Limiter, host byte) *Ticket {
	client := netip.AddrFrom4([4]byte{192, 0, 2, host})
	ticket := &Ticket{Client: client, Cost: 1 << 20, Deadline: time.Now().Add(probeInterval / 2)}
	require.NoError(t, l.Enqueue(ticket))
	return ticket
}

// runWithFullWindow runs test while minFetchCount tickets of host 1 fill the window.
func runWithFullWindow(t *testing.T, test func(t *testing.T, l *Limiter, admitted []*Ticket)) {
	synctest.Test(t, func(t *testing.T) {
		l := New(1<<30, nil)
		var admitted []*Ticket
		for range minFetchCount {
			admitted = append(admitted, enqueueTicket(t, l, 1))
		}
		require.Zero(t, l.GetState().WaitingCount)
		test(t, l, admitted)
	})
}

func TestTicketIsRefusedAtItsDeadline(t *testing.T) {
	runWithFullWindow(t, func(t *testing.T, l *Limiter, _ []*Ticket) {
		for _, expected := range []time.Duration{probeInterval / 2, OverloadTimeout} {
			startTime := time.Now()
			_, err := l.Wait(t.Context(), enqueueTicket(t, l, 1))
			require.ErrorIs(t, err, ErrOverloaded)
			require.Equal(t, expected, time.Since(startTime))
		}
	})
}

func TestDeferralAndLookupLeaveTheWindow(t *testing.T) {
	for _, markTicket := range []func(*Limiter, *Ticket){(*Limiter).MarkDeferred, (*Limiter).MarkLookup} {
		runWithFullWindow(t, func(t *testing.T, l *Limiter, admitted []*Ticket) {
			waiting := enqueueTicket(t, l, 1)
			require.True(t, waiting.HasWaited())
			markTicket(l, admitted[0])
			for _, ticket := range append(admitted, waiting) {
				require.Zero(t, l.GetState().WaitingCount)
				l.Finish(ticket, true, 0)
			}
			require.Zero(t, l.deferredBytes)
			require.Zero(t, l.Memory.UsedBytes.Load())
			require.Zero(t, l.GetState().ClientCount)
		})
	}
}

func TestClientWithLessInFlightGoesFirst(t *testing.T) {
	runWithFullWindow(t, func(t *testing.T, l *Limiter, admitted []*Ticket) {
		heavy, light := enqueueTicket(t, l, 1), enqueueTicket(t, l, 2)
		l.Finish(admitted[0], false, 0)
		_, err := l.Wait(t.Context(), light)
		require.NoError(t, err)
		_, err = l.Wait(t.Context(), heavy)
		require.ErrorIs(t, err, ErrOverloaded)
	})
}

func TestOverloadSuspendsDeferralUntilItEnds(t *testing.T) {
	runWithFullWindow(t, func(t *testing.T, l *Limiter, admitted []*Ticket) {
		getNextGrant := func() Grant {
			ticket := enqueueTicket(t, l, 1)
			grant, err := l.Wait(t.Context(), ticket)
			require.NoError(t, err)
			l.Finish(ticket, true, 0)
			return grant
		}
		_, err := l.Wait(t.Context(), enqueueTicket(t, l, 1))
		require.ErrorIs(t, err, ErrOverloaded)
		for _, ticket := range admitted {
			l.Finish(ticket, true, 0)
		}
		require.False(t, getNextGrant().MayDefer)
		time.Sleep(overloadDuration)
		require.True(t, getNextGrant().MayDefer)
	})
}

func TestStuckStreamsDelayOnlyStreamsAndForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, startTime := New(1<<30, nil), time.Now()
		var stream *Ticket
		for index := range minStreamFetchCount + 1 {
			stream = &Ticket{Cost: 1 << 20, IsStarted: true, IsStream: true, Deadline: startTime.Add(time.Second)}
			require.NoError(t, l.Enqueue(stream))
			require.Equal(t, index == minStreamFetchCount, stream.HasWaited())
		}
		require.False(t, enqueueTicket(t, l, 1).HasWaited())
		_, err := l.Wait(t.Context(), stream)
		require.NoError(t, err)
		require.Equal(t, time.Second, time.Since(startTime))
	})
}

// coreModel is a gateway with one core, on which a fetch takes fetchCoreTime after a round trip to the nodes.
type coreModel struct {
	limiter *Limiter

	mutex    sync.Mutex
	workTime time.Duration // includes the work that lasts until idleTime
	idleTime time.Time
}

const fetchCoreTime, roundTripTime = time.Millisecond, 20 * time.Millisecond

func (m *coreModel) getCoreTime() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.workTime - max(time.Until(m.idleTime), 0)
}

func (m *coreModel) runFetch(ctx context.Context, host byte) (isAdmitted bool) {
	ticket := &Ticket{Client: netip.AddrFrom4([4]byte{192, 0, 2, host}), Cost: 1 << 20, Deadline: time.Now().Add(500 * time.Millisecond)}
	if m.limiter.Enqueue(ticket) != nil {
		return false
	}
	if _, err := m.limiter.Wait(ctx, ticket); err != nil {
		return false
	}
	time.Sleep(roundTripTime)
	m.mutex.Lock()
	m.workTime += fetchCoreTime
	m.idleTime = wait.GetLaterTime(m.idleTime, time.Now()).Add(fetchCoreTime)
	delay := time.Until(m.idleTime)
	m.mutex.Unlock()
	time.Sleep(delay)
	m.limiter.Finish(ticket, true, 0)
	return true
}

func TestDominantClientIsLimitedOnlyIfItsDemandExceedsTheCores(t *testing.T) {
	const duration = 10 * time.Second
	for _, demand := range []float64{0.7, 0.8, 0.9, 3} {
		synctest.Test(t, func(t *testing.T) {
			model, random := &coreModel{}, rand.New(rand.NewPCG(1, 2))
			model.limiter = New(1<<30, model.getCoreTime)
			var refusalCounts [2]atomic.Int32
			var fetches sync.WaitGroup
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
				host := byte(min(random.IntN(20), 1))
				fetches.Go(func() {
					if !model.runFetch(t.Context(), host) {
						refusalCounts[host].Add(1)
					}
				})
				time.Sleep(time.Duration(random.ExpFloat64() * float64(fetchCoreTime) / demand))
			}
			fetches.Wait()
			require.Zero(t, refusalCounts[0].Load())
			if demand < 1 {
				require.Zero(t, refusalCounts[1].Load(), "demand %v", demand)
			} else {
				require.InDelta(t, 0.55, model.getCoreTime().Seconds()/duration.Seconds(), 0.15, "the core has idle time")
			}
		})
	}
}
