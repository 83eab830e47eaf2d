package client_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
)

func (g *fakeGateway) certifyReference(content []byte, name string, kind blob.Kind) http.HandlerFunc {
	record := blob.Record{
		ID: g.addBlob(content), Size: int64(len(content)), Reference: blob.Reference{Owner: "alice", Name: name},
	}
	return func(w http.ResponseWriter, _ *http.Request) { g.writeCertificate(w, record.WithRank(blob.Rank(kind))) }
}

func TestRefusalOfAClusterInFormat1IsErrFormatNotActivated(t *testing.T) {
	g, content := startFakeGateway(t), []byte("content")
	c, ctx, id, named := g.newClient(t), t.Context(), g.addBlob(content), client.WithReference("a")
	for _, call := range []func() (*client.Certificate, error){
		func() (*client.Certificate, error) { return c.PutBytes(ctx, content, named) },
		func() (*client.Certificate, error) {
			return c.PutBytes(ctx, content, client.WithVisibility(client.Private))
		},
		func() (*client.Certificate, error) { return c.Extend(ctx, id, time.Hour, named) },
		func() (*client.Certificate, error) { return c.GetCertificate(ctx, id, named) },
		func() (*client.Certificate, error) { return c.AddReference(ctx, id) },
		func() (*client.Certificate, error) { return c.Publish(ctx, id) },
		func() (*client.Certificate, error) { return nil, c.Delete(ctx, id, named) },
	} {
		g.addFaults(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"code":"format_not_activated"}`, http.StatusConflict)
		})
		_, err := call()
		require.ErrorIs(t, err, client.ErrFormatNotActivated)
		require.Len(t, g.takeRequestLines(), 1)
	}
}

func TestCertificateMustNameTheRequestedReferenceAndVisibility(t *testing.T) {
	g, content, name := startFakeGateway(t), []byte("content"), "a/b &é"
	c, id := g.newClient(t), g.addBlob(content)
	options := []client.Option{client.WithReference(name), client.WithVisibility(client.Private)}
	g.addFaults(g.certifyReference(content, name, blob.KindPrivate))
	certificate, err := c.PutBytes(t.Context(), content, options...)
	require.NoError(t, err)
	require.Equal(t, []any{"alice", name, client.Private},
		[]any{certificate.Owner, certificate.Reference, certificate.Visibility})
	require.Equal(t, []string{"PUT /v1/blobs?reference=a%2Fb+%26%C3%A9&visibility=private"},
		g.takeRequestLines())

	for _, wrong := range []http.HandlerFunc{
		g.certifyReference(content, name, blob.KindPublic), g.certifyReference(content, "other", blob.KindPrivate),
		g.certifyReference(content, name, blob.KindTombstone),
	} {
		g.addFaults(wrong, wrong)
		_, err = c.PutBytes(t.Context(), content, options...)
		require.ErrorIs(t, err, client.ErrInvalidCertificate)
		_, err = c.AddReference(t.Context(), id, options...)
		require.ErrorIs(t, err, client.ErrInvalidCertificate)
	}
	g.addFaults(g.certifyReference(content, name, blob.KindPrivate))
	_, err = c.Publish(t.Context(), id, client.WithReference(name))
	require.ErrorIs(t, err, client.ErrInvalidCertificate)
}

func TestInvalidReferenceOptionsSendNothing(t *testing.T) {
	g := startFakeGateway(t)
	for expectedMessage, option := range map[string]client.Option{
		"1025 bytes": client.WithReference(strings.Repeat("a", 1025)), "UTF-8": client.WithReference("\xe9"),
		`"Private"`: client.WithVisibility("Private"), "ttl is 0s": client.WithTTL(0),
	} {
		_, err := g.newClient(t).PutBytes(t.Context(), nil, option)
		require.ErrorContains(t, err, expectedMessage)
	}
	require.Empty(t, g.takeRequestLines())
}

func TestDeduplicationSendsOnlyContentThatIsMissing(t *testing.T) {
	g, content := startFakeGateway(t), []byte("content")
	c, probeLine := g.newClient(t), "POST "+"/v1/blobs/"+g.addBlob(content).String()+"/references"
	g.addFaults(g.certifyReference(content, "", blob.KindPublic), http.NotFound, g.storeBlob, refuseRequest)
	for _, expectedLines := range [][]string{
		{probeLine}, {probeLine, "PUT /v1/blobs"}, {probeLine, "PUT /v1/blobs"},
	} {
		_, err := c.PutBytes(t.Context(), content, client.WithDeduplication())
		require.NoError(t, err)
		require.Equal(t, expectedLines, g.takeRequestLines())
	}
}

func TestDeduplicationRequestsVerification(t *testing.T) {
	g, content := startFakeGateway(t), []byte("content")
	g.addFaults(g.certifyReference(content, "", blob.KindPublic))
	_, err := g.newClient(t).PutBytes(t.Context(), content, client.WithDeduplication())
	require.NoError(t, err)
	require.Equal(t, []string{"true"}, g.takeHeaders("X-Verify-Slivers"))
}

func TestReadSendsTheTokenOnlyForABlobThatMayBePrivate(t *testing.T) {
	g, content := startFakeGateway(t), newContent(5000)
	c, id, bearer := g.newClient(t), g.addBlob(content), "Bearer "+testToken
	g.addFaults(http.NotFound, g.interruptAfter(1000, false))
	actual, err := c.Get(t.Context(), id)
	require.NoError(t, err)
	require.Equal(t, content, actual)
	require.Equal(t, []string{"", bearer, bearer}, g.takeHeaders("Authorization"))

	_, err = c.Get(t.Context(), id, client.WithVisibility(client.Private))
	require.NoError(t, err)
	require.Equal(t, []string{bearer}, g.takeHeaders("Authorization"))

	g.addFaults(http.NotFound, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
	_, err = c.Stat(t.Context(), id)
	require.ErrorIs(t, err, client.ErrNotFound)
	require.ErrorIs(t, err, client.ErrUnauthorized)
}
