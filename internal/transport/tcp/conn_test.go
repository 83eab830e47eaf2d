package tcp

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
)

func newConnPair(t *testing.T) (accepted, dialed *Conn) {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.AcceptConn()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = accepted.Close(), dialed.Close() })
	return accepted, dialed
}

func TestEveryKindOfWriteArrivesInOrder(t *testing.T) {
	sender, receiver := newConnPair(t)
	sender.SetMaxUnsentSize(16 << 10)
	content := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	go func() {
		defer sender.Close()
		random := rand.New(rand.NewPCG(1, 0))
		for rest := content; len(rest) > 0; {
			next := rest[:min(random.IntN(1<<random.IntN(21)), len(rest))]
			switch rest = rest[len(next):]; random.IntN(3) {
			case 0:
				sender.BeginBatch(100)
				_, _ = sender.Write(next)
			case 1:
				_, _ = sender.Write(next)
			case 2:
				_ = sender.WriteBody(next, random.IntN(2) == 0, random.IntN(2) == 0)
			}
		}
		_ = sender.Flush()
	}()
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, received))
}

func TestReusingASharedBufferDoesNotChangeWhatWasSent(t *testing.T) {
	sender, receiver := newConnPair(t)
	buffer := bufferpool.Get(64 << 10)
	if !bufferpool.CanShare(buffer) {
		t.Skip("this system does not share a buffer's pages")
	}
	expected := bytes.Repeat([]byte{1}, 32<<10)
	require.NoError(t, sender.WriteBody(buffer[:copy(buffer, expected)], true, false))
	bufferpool.PutShared(buffer)
	copy(buffer, bytes.Repeat([]byte{2}, len(buffer)))
	received := make([]byte, len(expected))
	_, err := io.ReadFull(receiver, received)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, received))
}

func TestReadReportsDeadlineAndEnd(t *testing.T) {
	receiver, sender := newConnPair(t)
	require.NoError(t, receiver.SetReadDeadline(time.Now()))
	_, err := receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.True(t, err.(net.Error).Timeout()) //nolint:errorlint // net/http asserts the type like this.
	require.False(t, receiver.HasPeerClosed())

	require.NoError(t, receiver.SetReadDeadline(time.Time{}))
	require.NoError(t, sender.CloseWrite())
	_, err = receiver.Read(make([]byte, 1))
	require.Equal(t, io.EOF, err)
	require.True(t, receiver.HasPeerClosed())
}
