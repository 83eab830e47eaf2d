package s3

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

func TestSQLiteLifetimesNeedTheAgreementOfAGateway(t *testing.T) {
	for _, offset := range []time.Duration{-8 * 24 * time.Hour, 0, 8 * 24 * time.Hour} {
		gateway := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("Date", time.Now().Add(offset).UTC().Format(http.TimeFormat))
			_, _ = response.Write([]byte("{}"))
		}))
		defer gateway.Close()
		source, err := catalog.Open(t.Context(), catalogtest.NewSQLiteLocation(t))
		require.NoError(t, err)
		defer source.Close()
		cluster, err := newGateways(client.Config{URL: gateway.URL, Token: "token"}, slog.New(slog.DiscardHandler), source.RecordGatewayTime)
		require.NoError(t, err)
		require.True(t, cluster.updateClock(t.Context()))
		require.WithinDuration(t, time.Now().Add(min(offset, 0)), source.GetEarliestTime(), time.Hour)
		require.WithinDuration(t, time.Now().Add(max(offset, 0)), source.GetLatestTime(), time.Hour)
	}
}

// Bug 8685.
func TestErrorOfAProxyIsNoReadingOfAGatewayClock(t *testing.T) {
	proxy := httptest.NewServer(http.NotFoundHandler())
	defer proxy.Close()
	cluster, err := newGateways(client.Config{URL: proxy.URL, Token: "token"}, slog.New(slog.DiscardHandler), func(date time.Time) {
		t.Errorf("the date %s of an error was recorded", date)
	})
	require.NoError(t, err)
	require.False(t, cluster.updateClock(t.Context()))
}
