package httpserver

import (
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

// Like Java's client, this one ignores RST_STREAM until it has sent its body.
func TestRefusedHTTP2UploadCanSendItsBody(t *testing.T) {
	sendRefusedUpload(t, 8*maxBufferedBodySize, 0)
}

// sendRefusedUpload requires windows for bodySize bytes, and reports whether it read a reset while it waited for one.
func sendRefusedUpload(t *testing.T, bodySize int, roundTripTime time.Duration) (isReset bool) {
	getCertificate, clientConfig := newCertificate(t)
	server := startServer(t, Config{GetCertificate: getCertificate, Handler: http.NotFoundHandler()})
	clientConfig.NextProtos = []string{http2Protocol}
	c := dialAddress(t, server.GetAddress(), clientConfig)
	_, err := io.WriteString(c, http2.ClientPreface)
	require.NoError(t, err)
	framer, payload := http2.NewFramer(c, c), make([]byte, 16<<10)
	require.NoError(t, framer.WriteSettings())
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte(putHeaders), EndHeaders: true}))
	windowSizes := []int{initialWindowSize, maxBufferedBodySize} // By stream ID.
	delayedSize := 0                                             // sentSize at the latest delay.
	for sentSize := 0; sentSize < bodySize; sentSize += len(payload) {
		if isBlocked := min(windowSizes[0], windowSizes[1]) < sentSize+len(payload); isBlocked && sentSize >= delayedSize+maxBufferedBodySize {
			delayedSize = sentSize
			time.Sleep(roundTripTime)
		}
		for min(windowSizes[0], windowSizes[1]) < sentSize+len(payload) {
			frame, err := framer.ReadFrame()
			require.NoError(t, err, "sentSize=%d", sentSize)
			isReset = isReset || frame.Header().Type == http2.FrameRSTStream
			if update, isUpdate := frame.(*http2.WindowUpdateFrame); isUpdate {
				windowSizes[update.StreamID] += int(update.Increment)
			}
		}
		require.NoError(t, framer.WriteData(1, false, payload))
	}
	return isReset
}

func TestResetAfterAResponseIsDelayed(t *testing.T) {
	const update, data, reset = http2.FrameWindowUpdate, http2.FrameData, http2.FrameRSTStream
	const dataFrame = "\x00\x00\x02\x00\x00\x00\x00\x00\x03ab"
	for name, test := range map[string]struct {
		code       http2.ErrCode
		endsStream bool
		// splitOffset is the number of bytes of dataFrame that are written before resetDelay elapses.
		splitOffset int
		expected    []http2.FrameType
	}{
		"open body":        {splitOffset: len(dataFrame), expected: []http2.FrameType{update, update, data, reset}},
		"incomplete frame": {splitOffset: len(dataFrame) - 1, expected: []http2.FrameType{update, update, data, reset}},
		"complete body":    {endsStream: true, expected: []http2.FrameType{update, update, data}},
		"stream error":     {code: http2.ErrCodeInternal, expected: []http2.FrameType{reset, reset, data}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var stream bufferConn
				c := newInputLimitedConn(&stream, &windowBudget{})
				c.hasSentSettings = true
				stream.input.WriteString(http2.ClientPreface)
				clientFramer, serverFramer := http2.NewFramer(&stream.input, &stream.output), http2.NewFramer(c, nil)
				require.NoError(t, clientFramer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndHeaders: true}))
				_, _ = io.ReadAll(c)
				require.NoError(t, serverFramer.WriteRSTStream(1, test.code))
				require.NoError(t, clientFramer.WriteData(1, test.endsStream, nil))
				_, _ = io.ReadAll(c)
				require.NoError(t, serverFramer.WriteRSTStream(1, http2.ErrCodeStreamClosed))
				_, _ = io.WriteString(c, dataFrame[:test.splitOffset])
				time.Sleep(resetDelay)
				synctest.Wait()
				if test.splitOffset < len(dataFrame) {
					_, _ = io.WriteString(c, dataFrame[test.splitOffset:])
				}
				var types []http2.FrameType
				var codes []http2.ErrCode
				for stream.output.Len() > 0 {
					frame, err := clientFramer.ReadFrame()
					require.NoError(t, err)
					types = append(types, frame.Header().Type)
					if resetFrame, isReset := frame.(*http2.RSTStreamFrame); isReset {
						codes = append(codes, resetFrame.ErrCode)
						require.Equal(t, test.code, codes[0])
					}
				}
				require.Equal(t, test.expected, types)
				require.Empty(t, c.delayedResets)
			})
		})
	}
}

func (c *bufferConn) SetWriteDeadline(time.Time) error { return nil }

// Node.js never frees the bytes that are unsent at a reset, so its session fails after a few such refusals.
func TestRefusedHTTP2UploadOverALongRoundTripIsSentBeforeItsReset(t *testing.T) {
	knownbug.ExpectFailure(t, 3017)
	require.False(t, sendRefusedUpload(t, 3<<20, 100*time.Millisecond), "the stream was reset with unsent bytes")
}
