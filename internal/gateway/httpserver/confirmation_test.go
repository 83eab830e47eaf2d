package httpserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sync/errgroup"
)

func TestHTTP2ConfirmationDetectsADelayedReset(t *testing.T) {
	for _, expected := range []error{nil, context.Canceled} {
		results := make(chan error, 1)
		_, c := startHTTP2(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			results <- ConfirmRequest(t.Context(), r)
		}))
		c.sendGet(1, "/")
		var ping *http2.PingFrame
		for ping == nil {
			frame, err := c.ReadFrame()
			require.NoError(t, err)
			require.NotEqual(t, http2.FrameHeaders, frame.Header().Type, "the request was confirmed without a PING")
			ping, _ = frame.(*http2.PingFrame)
		}
		require.NoError(t, c.WritePing(true, [8]byte{1}))
		if expected != nil {
			require.NoError(t, c.WriteRSTStream(1, http2.ErrCodeCancel))
		}
		require.NoError(t, c.WritePing(true, ping.Data))
		require.Equal(t, expected, <-results)
	}
}

func TestHTTP2ConfirmationsDoNotCorruptConcurrentResponses(t *testing.T) {
	expected := bytes.Repeat([]byte("0123456789"), 20_000)
	getCertificate, clientConfig := newCertificate(t)
	server := startServer(t, Config{GetCertificate: getCertificate, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ConfirmRequest(t.Context(), r) == nil {
			w.Header().Set("X-Continued", string(expected[:40_000]))
			_, _ = w.Write(expected)
		}
	})})
	c := &http.Client{Transport: &http.Transport{TLSClientConfig: clientConfig, ForceAttemptHTTP2: true, MaxConnsPerHost: 1}}
	defer c.CloseIdleConnections()
	var requests errgroup.Group
	requests.SetLimit(16)
	for range 200 {
		requests.Go(func() error {
			response, err := c.Post("https://"+server.GetAddress().String(), "", nil)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if body, err := io.ReadAll(response.Body); response.ProtoMajor != 2 || !bytes.Equal(expected, body) {
				return errors.Join(errors.New("the response has another protocol or body than expected"), err)
			}
			return nil
		})
	}
	require.NoError(t, requests.Wait())
}
