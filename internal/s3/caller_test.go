package s3

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/knownbug"
)

type recordingConnection struct {
	clientConnection
	probeTimes []time.Time
}

func (c *recordingConnection) ConfirmPeer(context.Context) error {
	c.probeTimes = append(c.probeTimes, time.Now())
	return nil
}

func TestSlowUploadSendsABytePerMinuteAndLeavesTwoConfirmations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, previousTime := &recordingConnection{}, time.Now()
		stop := startKeepAlive(t.Context(), connection)
		time.Sleep(time.Hour)
		stop()
		require.Len(t, connection.probeTimes, 4)
		for _, probeTime := range connection.probeTimes {
			require.Less(t, probeTime.Sub(previousTime), time.Minute)
			previousTime = probeTime
		}
	})
}

func TestUploadOfTenMinutesSendsABytePerMinute(t *testing.T) {
	knownbug.ExpectFailure(t, 351)
	synctest.Test(t, func(t *testing.T) {
		connection := &recordingConnection{}
		stop := startKeepAlive(t.Context(), connection)
		time.Sleep(10 * time.Minute)
		stop()
		require.Less(t, time.Since(connection.probeTimes[len(connection.probeTimes)-1]), time.Minute)
	})
}
