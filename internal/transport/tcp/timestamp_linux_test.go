package tcp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSocketReportsTheArrivalAndNotTheRead(t *testing.T) {
	receiver, sender := newConnPair(t)
	require.Zero(t, receiver.GetReadDelay())

	// The kernel turns timestamps on in the background, so the first packets may lack one.
	const pause = 20 * time.Millisecond
	for attempt := 0; receiver.GetReadDelay() < pause/2; attempt++ {
		require.Less(t, attempt, 500, "no packet had its arrival time")
		sentAt := time.Now()
		_, err := sender.Write([]byte{1})
		require.NoError(t, err)
		time.Sleep(pause)
		_, err = receiver.Read(make([]byte, 1))
		require.NoError(t, err)
		require.LessOrEqual(t, receiver.GetReadDelay(), time.Since(sentAt)+pause)
	}
}
