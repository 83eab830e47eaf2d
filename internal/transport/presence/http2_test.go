package presence

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestPingTimesOutOnlyAfterTheProgressEnds(t *testing.T) {
	for progressDuration, expected := range map[time.Duration]time.Duration{
		0: acknowledgementTimeout, 20 * time.Second: 20*time.Second + acknowledgementTimeout, time.Hour: maxPingTime,
	} {
		synctest.Test(t, func(t *testing.T) {
			stream, client := net.Pipe()
			defer client.Close()
			startTime := time.Now()
			server := NewHTTP2Conn(stream, func() int { return int(max(0, progressDuration-time.Since(startTime)).Milliseconds()) })
			require.ErrorIs(t, server.ConfirmPeer(t.Context()), ErrUnconfirmed)
			require.Equal(t, expected, time.Since(startTime))
		})
	}
}

func TestPingSplitsNoFrameOrHeaderBlock(t *testing.T) {
	var output bytes.Buffer
	writer := http2.NewFramer(&output, nil)
	require.NoError(t, writer.WriteSettings())
	require.NoError(t, writer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("a")}))
	require.NoError(t, writer.WriteContinuation(1, true, []byte("b")))
	require.NoError(t, writer.WriteData(1, true, make([]byte, 20)))
	for offset := range output.Len() + 1 {
		synctest.Test(t, func(t *testing.T) {
			stream, client := net.Pipe()
			server := NewHTTP2Conn(stream, nil)
			go func() {
				defer server.Close()
				_, _ = server.Write(output.Bytes()[:offset])
				server.requestPing()
				time.Sleep(time.Second)
				for data := range slices.Chunk(output.Bytes()[offset:], 4) {
					_, _ = server.Write(data)
				}
			}()
			var types []http2.FrameType
			reader := http2.NewFramer(nil, client)
			frame, err := reader.ReadFrame()
			for ; err == nil; frame, err = reader.ReadFrame() {
				types = append(types, frame.Header().Type)
			}
			require.ErrorIs(t, err, io.EOF)
			require.ElementsMatch(t, []http2.FrameType{http2.FrameHeaders, http2.FrameContinuation, http2.FrameData, http2.FramePing}, types[1:])
		})
	}
}
