package rpc

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/tcp"
)

func newSocketPair(t *testing.T) (*socket, net.Conn) {
	listener, err := tcp.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.AcceptConn()
	require.NoError(t, err)
	receiver := newSocket(accepted)
	t.Cleanup(func() { receiver.Close(); sender.Close() })
	return receiver, sender
}

// A record that does not wake its reader blocks this test, because the sender waits until each one is read.
func TestSocketReturnsEachRecordOnceItsFragmentsHaveArrived(t *testing.T) {
	receiver, sender := newSocketPair(t)
	random := rand.New(rand.NewPCG(1, 0))
	records := make(chan []byte)
	go func() {
		defer close(records)
		for i := range 200 {
			size := random.IntN(1 << random.IntN(15))
			record := append(binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(size)), bytes.Repeat([]byte{byte(i)}, size)...)
			for rest := record; len(rest) > 0; time.Sleep(50 * time.Microsecond) {
				count, _ := sender.Write(rest[:1+random.IntN(len(rest))])
				rest = rest[count:]
			}
			records <- record
		}
	}()
	for range 200 {
		actual, err := receiver.readRecord()
		require.NoError(t, err)
		require.Equal(t, <-records, actual)
	}
}

func TestSocketFailsOnTruncatedAndOversizedRecords(t *testing.T) {
	for size, expected := range map[int]string{1000: io.EOF.Error(), maxRecordSize: "expected at most"} {
		receiver, sender := newSocketPair(t)
		_, err := sender.Write(binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(size)))
		require.NoError(t, err)
		time.AfterFunc(10*time.Millisecond, func() { sender.Close() })
		_, err = receiver.readRecord()
		require.ErrorContains(t, err, expected)
	}
}

func TestPolledSocketKeepsBoundedOutputUntilItsWriterSendsIt(t *testing.T) {
	polled, peer := newSocketPair(t)
	polled.isPolled = true
	for _, record := range []string{"first ", "second"} {
		_, err := polled.Write([]byte(record))
		require.NoError(t, err)
	}
	require.NoError(t, polled.sendKeptOutput())
	var err error
	for err == nil { // The peer is not reading, so a write to the kernel would block.
		_, err = polled.Write(make([]byte, maxRecordSize))
	}
	require.ErrorContains(t, err, "unsent")
	polled.Close()
	actual, err := io.ReadAll(peer)
	require.NoError(t, err)
	require.Equal(t, "first second", string(actual))
}
