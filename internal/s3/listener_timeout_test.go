package s3

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 10
		server, client := net.Pipe()
		defer server.Close()
		go func() {
			for range readCount {
				time.Sleep(clientTimeout / 2)
				_, _ = io.CopyN(io.Discard, client, 1)
			}
		}()
		writtenBytes, err := (&timeoutConnection{Conn: server}).Write(make([]byte, readCount+1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		time.Sleep(readCount * clientTimeout)
		require.Equal(t, readCount, writtenBytes)
	})
}
