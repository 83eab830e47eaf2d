package s3

import (
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

type failingListener struct {
	net.Listener
	failures []error
}

func (l *failingListener) Accept() (_ net.Conn, err error) {
	err, l.failures = l.failures[0], l.failures[1:]
	return nil, err
}

func TestListenerFailsOnlyOnceItIsClosed(t *testing.T) {
	listener := new(backend).wrapListener(&failingListener{failures: []error{syscall.EMFILE, nil, net.ErrClosed}})
	_, err := listener.Accept()
	require.NoError(t, err)
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}

// bufferRecorder is a connection without input that records the size of a read's buffer.
type bufferRecorder struct {
	net.Conn
	bufferSize int
}

func (r *bufferRecorder) Read(buffer []byte) (int, error) {
	r.bufferSize = len(buffer)
	return 0, io.EOF
}

// Only the limit on connections bounds the number of refused uploads that are being drained.
func TestDrainingFitsInTheMemoryOfAConnection(t *testing.T) {
	connection := &bufferRecorder{}
	drainConnection(connection)
	require.Positive(t, connection.bufferSize)
	require.Less(t, connection.bufferSize, connectionMemorySize)
}
