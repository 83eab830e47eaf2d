package s3

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/port/porttest"
)

func TestDeadGatewayDoesNotHideTheSilenceOfAnother(t *testing.T) {
	deadURL := "http://" + porttest.ReserveAddress(t, "127.0.0.1")
	paused := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer paused.Close()
	running := httptest.NewServer(http.NotFoundHandler())
	defer running.Close()
	isSilent := func(timeout time.Duration, fallbackURLs ...string) bool {
		return newSilenceDetector(client.Config{URL: deadURL, FallbackURLs: fallbackURLs}, timeout).isSilent()
	}
	require.True(t, isSilent(readProbeTimeout, paused.URL))
	require.False(t, isSilent(time.Minute, paused.URL, running.URL))
	require.False(t, isSilent(time.Minute))
}
