package bandwidth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testCopySize = 200_000

var copyUrgency = Urgency{Class: ClassRead, IndivisibleSize: testCopySize}

// runLimitedUplink passes an uplink that has measured bytesPerSecond, and a function that writes once on a new connection.
func runLimitedUplink(t *testing.T, bytesPerSecond float64, test func(uplink *Uplink, tryWrite func(Urgency, int) int)) {
	synctest.Test(t, func(*testing.T) {
		uplink, queue := NewUplink(), &mockQueue{bytesPerSecond: bytesPerSecond}
		defer uplink.Close()
		uplink.meter.rate, uplink.meter.isCalibrated, uplink.meter.limitedAt = bytesPerSecond, true, time.Now()
		test(uplink, func(head Urgency, size int) int {
			socket := &mockSocket{queue: queue}
			sender := &Sender{Socket: socket}
			grant := uplink.RequestWrite(sender, head, size)
			if grant.Size == 0 {
				uplink.WithdrawRequest(sender)
			} else {
				socket.writeBytes(grant.Size)
				uplink.FinishWrite(sender, grant, grant.Size, false)
			}
			return grant.Size
		})
	})
}

func TestOnlySmallReadsOvertakeAnIndivisibleWrite(t *testing.T) {
	runLimitedUplink(t, 20e6, func(uplink *Uplink, tryWrite func(Urgency, int) int) {
		require.Equal(t, testCopySize, tryWrite(copyUrgency, testCopySize))
		time.Sleep(time.Millisecond)
		require.InDelta(t, testCopySize-20_000, uplink.MeasureIndivisibleBacklog(), 1)
		require.Zero(t, tryWrite(copyUrgency, testCopySize))
		require.Zero(t, tryWrite(Urgency{Class: ClassStream}, 9000))
		sliverCount := 0
		for sliverCount < 100 && tryWrite(Urgency{Class: ClassRead}, 9000) > 0 {
			sliverCount++
		}
		require.Equal(t, 5, sliverCount, "slivers still wait for a backlog of 2 ms of their own")

		time.Sleep(12 * time.Millisecond)
		require.Zero(t, uplink.MeasureIndivisibleBacklog())
		require.Equal(t, testCopySize, tryWrite(copyUrgency, 4*testCopySize), "the replies behind the copy are not part of its write")
		time.Sleep(12 * time.Millisecond)
		require.Equal(t, MaxWriteSize, tryWrite(Urgency{Class: ClassRead, IndivisibleSize: 4 * testCopySize}, 4*testCopySize))
	})
}

func TestSlowLinkDividesEveryWrite(t *testing.T) {
	runLimitedUplink(t, 12.5e6, func(uplink *Uplink, tryWrite func(Urgency, int) int) {
		require.Equal(t, 25_000, tryWrite(copyUrgency, testCopySize))
		require.Zero(t, uplink.MeasureIndivisibleBacklog())
	})
}
