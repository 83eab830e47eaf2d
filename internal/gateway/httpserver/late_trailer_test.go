package httpserver

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func TestTrailerAfterARefusalKeepsTheHTTP2Connection(t *testing.T) {
	requireLateTrailerIsIgnored(t, false)
}

func TestSplitTrailerAfterARefusalKeepsTheHTTP2Connection(t *testing.T) {
	knownbug.ExpectFailure(t, 496)
	requireLateTrailerIsIgnored(t, true)
}

func requireLateTrailerIsIgnored(t *testing.T, hasContinuation bool) {
	getCertificate, clientConfig := newCertificate(t)
	server := startServer(t, Config{GetCertificate: getCertificate, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, r.Header.Get("Checksum"))
	})})
	clientConfig.NextProtos = []string{http2Protocol}
	c := dialAddress(t, server.GetAddress(), clientConfig)
	_, err := io.WriteString(c, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(c, c)
	readUntil := func(frameType http2.FrameType) http2.Frame {
		for {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			require.NotEqual(t, http2.FrameGoAway, frame.Header().Type)
			if frame.Header().Type == frameType {
				return frame
			}
		}
	}
	require.NoError(t, framer.WriteSettings())
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte(putHeaders), EndHeaders: true}))
	readUntil(http2.FrameRSTStream)

	// The request on stream 3 refers to the trailer's entry in the HPACK table.
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, streamID := range []uint32{1, 3} {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: "checksum", Value: "1234"}))
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: !hasContinuation, EndStream: true,
		}))
		if hasContinuation {
			require.NoError(t, framer.WriteContinuation(streamID, true, nil))
		}
		block.Reset()
		block.WriteString(putHeaders)
	}
	require.Equal(t, "1234", string(readUntil(http2.FrameData).(*http2.DataFrame).Data()))
}

func TestResponseWaitsOnlyForATrailerThatTheClientDeclared(t *testing.T) {
	trailers := make(chan http.Header, 1)
	getCertificate, clientConfig := newCertificate(t)
	server := startServer(t, Config{GetCertificate: getCertificate, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		trailers <- r.Trailer.Clone()
	})})
	c := &http.Client{Timeout: testTimeout, Transport: &http.Transport{TLSClientConfig: clientConfig, ForceAttemptHTTP2: true}}
	defer c.CloseIdleConnections()
	for expectedDelay, declared := range map[time.Duration]http.Header{0: nil, trailerDelay: {"Checksum": {"1234"}}} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "https://"+server.GetAddress().String(), strings.NewReader("content"))
		require.NoError(t, err)
		request.Trailer = declared
		response, err := c.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		received := &http.Request{Trailer: <-trailers}
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			waitForTrailer(received)
			require.Equal(t, expectedDelay, time.Since(startTime))
		})
	}
}
