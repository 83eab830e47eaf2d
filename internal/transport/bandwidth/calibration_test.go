package bandwidth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// drainingSocket sends its backlog at drainingRate bytes per second.
type drainingSocket struct {
	Socket
	idleTime time.Time
}

const drainingRate = 20e6

func (s *drainingSocket) GetBacklog() int {
	return int(max(time.Until(s.idleTime), 0).Seconds() * drainingRate)
}

func TestUplinkReportsOnlyAMeasuredRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeSize = 13_000
		u, socket := NewUplink(), new(drainingSocket)
		defer u.Close()
		sender := &Sender{Socket: socket, Resume: func() {}}
		for range 100 {
			// Three small replies overlap, and then the link is idle.
			socket.idleTime = time.Now()
			for _, delay := range []time.Duration{0, minTimerDelay, 50 * time.Millisecond} {
				grant := u.RequestWrite(sender, Urgency{Class: ClassRead}, writeSize)
				socket.idleTime = socket.idleTime.Add(getTransferTime(grant.Size, drainingRate))
				u.FinishWrite(sender, grant, grant.Size, false)
				if rate := u.GetRate(); rate > 0 {
					require.InEpsilon(t, drainingRate, rate, 0.1)
				}
				time.Sleep(delay)
			}
		}
		require.NotZero(t, u.GetRate())
	})
}
