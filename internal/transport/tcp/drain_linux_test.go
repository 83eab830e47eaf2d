package tcp

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
)

func TestWaitUntilDrainedEndsAfterAStallOrOnceThePeerHasRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	require.NoError(t, sender.SetWriteDeadline(time.Now().Add(time.Second)))
	writtenSize, err := sender.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.True(t, WaitUntilDrained(sender, 10*time.Millisecond))

	isDrained := make(chan struct{})
	go func() {
		defer close(isDrained)
		assert.False(t, WaitUntilDrained(sender, time.Hour))
	}()
	time.Sleep(100 * time.Millisecond)
	require.False(t, wait.IsClosed(isDrained))
	_, err = io.CopyN(io.Discard, receiver, int64(writtenSize))
	require.NoError(t, err)
	<-isDrained
}
