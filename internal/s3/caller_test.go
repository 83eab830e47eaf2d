package s3

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

type recordingConnection struct {
	clientConnection
	probeTimes []time.Time
	// output has a dot for each probe, and the data of each Write.
	output string
}

func (c *recordingConnection) ConfirmPeer(context.Context) error {
	c.probeTimes = append(c.probeTimes, time.Now())
	c.output += "."
	return nil
}

func (c *recordingConnection) Write(data []byte) (int, error) {
	c.output += string(data)
	return len(data), nil
}

func TestSlowUploadWithExpectSendsBytesEveryMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := &recordingConnection{}
		stop := startKeepAlive(t.Context(), connection, true)
		time.Sleep(time.Hour + time.Second)
		stop()
		require.Equal(t, strings.Repeat("....HTTP/1.1 100 Continue\r\n\r\n", 14)+"..", connection.output)
	})
}

func TestInterimResponsesContinueAndThenCloseTheConnection(t *testing.T) {
	for duration, responseCount := range map[time.Duration]int{49 * time.Second: 0, 59 * time.Second: 1, time.Hour + time.Second: 72} {
		synctest.Test(t, func(t *testing.T) {
			connection, isClosing := &recordingConnection{}, false
			stop := startInterimResponses(t.Context(), connection, time.Now(), func() { isClosing = true })
			time.Sleep(duration)
			stop()
			const header = "HTTP/1.1 100 Continue\r\nX-Accel-Buffering: no\r\n"
			require.Equal(t, strings.Repeat(header+"\r\n", min(responseCount, 1))+
				strings.Repeat(header+"X-Padding: "+strings.Repeat("0", 8131)+"\r\n\r\n", responseCount), connection.output)
			require.Equal(t, responseCount > 0, isClosing)
		})
	}
}

func TestFirstInterimResponseCountsTheTimeSinceStartTime(t *testing.T) {
	for _, elapsed := range []time.Duration{20 * time.Second, 55 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			connection := &recordingConnection{}
			stop := startInterimResponses(t.Context(), connection, time.Now().Add(-elapsed), func() {})
			time.Sleep(59*time.Second - elapsed)
			stop()
			require.Equal(t, interimHeader+"\r\n"+paddedInterimResponse, connection.output)
		})
	}
}

func TestCompletionSendsAByteEveryTenSecondsWhileItReadsItsParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, startTime := &recordingConnection{}, time.Now()
		(&completion{}).waitForBlobID(t.Context(), connection)
		require.Equal(t, 35*time.Second, time.Since(startTime))
		require.Len(t, connection.probeTimes, 4)
		for i, probeTime := range connection.probeTimes {
			require.Equal(t, time.Duration(i)*10*time.Second, probeTime.Sub(startTime))
		}
	})
}

func TestSlowUploadSendsABytePerMinuteAndLeavesTwoConfirmations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, previousTime := &recordingConnection{}, time.Now()
		stop := startKeepAlive(t.Context(), connection, false)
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
		stop := startKeepAlive(t.Context(), connection, false)
		time.Sleep(10 * time.Minute)
		stop()
		require.Less(t, time.Since(connection.probeTimes[len(connection.probeTimes)-1]), time.Minute)
	})
}

func TestOnlyUsersOfPythonHTTPClientGetUnrequestedInterimResponses(t *testing.T) {
	for userAgent, expected := range map[string]bool{
		"Boto3/1.26.27 Python/3.11.2 Botocore/1.29.27": true, "aws-cli/2.9.19 Python/3.11.2": true,
		"python-requests/2.28.1": true, "Python-urllib/3.11": true, "python-urllib3/1.26.12": true,
		"python-httpx/0.27.0": false, "node": false, "curl/7.88.1": false, "Go-http-client/2.0": false, "": false,
	} {
		require.Equal(t, expected, usesPythonHTTPClient(userAgent), userAgent)
	}
}
