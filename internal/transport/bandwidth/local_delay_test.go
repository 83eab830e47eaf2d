package bandwidth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLocalDelayOmitsTheSeparateQueuesOfOtherConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uplink := NewUplink()
		defer uplink.Close()
		writeOnce := func(queue *mockQueue) Grant {
			time.Sleep(100 * time.Microsecond)
			socket := &mockSocket{queue: queue}
			sender := &Sender{Socket: socket}
			grant := uplink.RequestWrite(sender, Urgency{Class: ClassWrite}, minQuantum)
			require.Equal(t, minQuantum, grant.Size)
			socket.writeBytes(grant.Size)
			uplink.FinishWrite(sender, grant, grant.Size, false)
			return grant
		}
		writeOnce(&mockQueue{bytesPerSecond: 1e6})
		require.Positive(t, writeOnce(&mockQueue{}).LocalDelay, "before a write has overtaken the backlog")
		require.Zero(t, writeOnce(&mockQueue{}).LocalDelay)
	})
}

type countingSocket struct {
	mockSocket
	callCount int
}

func (s *countingSocket) GetBacklog() int {
	s.callCount++
	return s.mockSocket.GetBacklog()
}

func TestWritesBesideSeparateQueuesShareMeasurementsOfTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uplink := NewUplink()
		defer uplink.Close()
		slowSocket := &countingSocket{mockSocket: mockSocket{queue: &mockQueue{bytesPerSecond: 1e5}}}
		const writeCount = 100
		for index := range writeCount {
			sender := &Sender{Socket: &mockSocket{queue: &mockQueue{}}}
			if index == 0 {
				sender.Socket = slowSocket
			}
			grant := uplink.RequestWrite(sender, Urgency{Class: ClassWrite}, minQuantum)
			require.Equal(t, minQuantum, grant.Size)
			if index == 0 {
				slowSocket.writeBytes(grant.Size)
			}
			uplink.FinishWrite(sender, grant, grant.Size, false)
			time.Sleep(100 * time.Microsecond)
		}
		require.Less(t, slowSocket.callCount, writeCount/10)
	})
}
