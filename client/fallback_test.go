package client_test

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

func TestExpiredTLSCertificateSelectsTheFallback(t *testing.T) {
	g := startFakeGateway(t)
	expired := httptest.NewUnstartedServer(g)
	expired.Config.ErrorLog = log.New(io.Discard, "", 0)
	expired.StartTLS()
	defer expired.Close()
	expired.Client().Transport.(*http.Transport).TLSClientConfig.Time = func() time.Time { return expired.Certificate().NotAfter.Add(time.Hour) }
	newClient := func(fallbackURLs ...string) *client.Client {
		return g.newClient(t, func(config *client.Config) {
			config.URL, config.FallbackURLs, config.HTTPClient = expired.URL, fallbackURLs, expired.Client()
		})
	}

	g.addFaults(refuseRequest)
	certificate, err := newClient(g.url).PutBytes(t.Context(), []byte("content"))
	require.NoError(t, err)
	_, err = newClient(g.url).Get(t.Context(), certificate.ID)
	require.NoError(t, err)

	_, err = newClient(g.url).Extend(t.Context(), client.ID{}, time.Hour)
	require.ErrorIs(t, err, client.ErrNotFound, "a failed handshake leaves no write indeterminate")

	for _, fallbackURLs := range [][]string{nil, {expired.URL}} {
		_, err = newClient(fallbackURLs...).Get(t.Context(), certificate.ID)
		require.ErrorAs(t, err, new(*tls.CertificateVerificationError))
		require.NotContains(t, err.Error(), "retry budget")
	}
}

func TestFailedDownloadFromTheFormerGatewayKeepsTheFallback(t *testing.T) {
	first, fallback, content := startFakeGateway(t), startFakeGateway(t), newContent(5000)
	id := first.addBlob(content)
	fallback.addBlob(content)
	c := first.newClient(t, func(config *client.Config) { config.FallbackURLs = []string{fallback.url} })
	first.addFaults(first.interruptAfter(0, false), refuseRequest)
	reader, err := c.OpenRange(t.Context(), id, 0, client.ToEnd)
	require.NoError(t, err)
	defer reader.Close()
	_, err = c.Stat(t.Context(), id)
	require.NoError(t, err)
	require.Len(t, first.takeRequestLines(), 2)

	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, content, actual)
	require.Empty(t, first.takeRequestLines())
}
