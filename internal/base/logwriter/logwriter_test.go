package logwriter

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLineIsWrittenBeforeWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		_, err := New(&output).Write([]byte("line\n"))
		require.NoError(t, err)
		require.Equal(t, "line\n", output.String())
	})
}

func TestStalledOutputDelaysOneWriteAndBoundsTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer, line, startTime := New(output), append(make([]byte, 1<<20-1), '\n'), time.Now()
		for range 2 * maxQueuedSize / len(line) {
			_, err := writer.Write(line)
			require.NoError(t, err)
		}
		require.Equal(t, stallTimeout, time.Since(startTime))
		time.AfterFunc(time.Second, func() { _ = output.Close() })
		size, err := io.Copy(io.Discard, reader)
		require.NoError(t, err)
		require.EqualValues(t, maxQueuedSize+len(line), size)
	})
}
