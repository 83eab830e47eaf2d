package bandwidth

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// mockQueue is a FIFO in the sending host. With a rate of 0 it holds nothing.
type mockQueue struct {
	bytesPerSecond float64
	mutex          sync.Mutex
	idleTime       time.Time
	maxDelay       time.Duration
}

type mockSocket struct {
	Socket
	queue     *mockQueue
	size      int
	drainTime time.Time
}

func (s *mockSocket) GetBacklog() int {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	return min(s.size, int(max(time.Until(s.drainTime), 0).Seconds()*s.queue.bytesPerSecond))
}

func (s *mockSocket) writeBytes(size int) {
	backlog, q := s.GetBacklog(), s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.bytesPerSecond > 0 {
		delay := max(time.Until(q.idleTime), 0) + getTransferTime(size, q.bytesPerSecond)
		q.idleTime, q.maxDelay = time.Now().Add(delay), max(q.maxDelay, delay)
		s.size, s.drainTime = backlog+size, q.idleTime
	}
}

// uploadThrough sends 200 KB through each queue at once, and returns the virtual time that each took.
func uploadThrough(t *testing.T, queues ...*mockQueue) []time.Duration {
	durations := make([]time.Duration, len(queues))
	synctest.Test(t, func(*testing.T) {
		uplink, startTime := NewUplink(), time.Now()
		defer uplink.Close()
		var senders sync.WaitGroup
		for index, queue := range queues {
			time.Sleep(100 * time.Microsecond)
			senders.Go(func() {
				socket, resumed := &mockSocket{queue: queue}, make(chan struct{}, 1)
				sender := &Sender{Socket: socket, Resume: func() { resumed <- struct{}{} }}
				for size := 200_000; size > 0; {
					grant := uplink.RequestWrite(sender, Urgency{Class: ClassWrite}, size)
					if size -= grant.Size; grant.Size == 0 {
						<-resumed
						continue
					}
					socket.writeBytes(grant.Size)
					uplink.FinishWrite(sender, grant, grant.Size, size > 0)
				}
				durations[index] = time.Since(startTime)
			})
		}
		senders.Wait()
	})
	return durations
}

func TestQueueOfOneSlowReceiverHoldsUpNoOtherUpload(t *testing.T) {
	durations := uploadThrough(t, &mockQueue{bytesPerSecond: 500_000}, &mockQueue{}, &mockQueue{}, &mockQueue{})
	require.Greater(t, durations[0], 300*time.Millisecond)
	for _, duration := range durations[1:] {
		require.Less(t, duration, 2*probeInterval)
	}
}

func TestUploadsKeepASharedQueueShort(t *testing.T) {
	shared := &mockQueue{bytesPerSecond: 6e6}
	var queues []*mockQueue
	for range 32 {
		queues = append(queues, shared)
	}
	uploadThrough(t, queues...)
	require.Less(t, shared.maxDelay, 8*time.Millisecond)
}
