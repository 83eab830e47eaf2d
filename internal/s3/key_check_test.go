package s3

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/versity/versitygw/auth"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// tokenTransport answers every request with the description of a token.
type tokenTransport struct {
	token client.TokenInfo
}

func (g tokenTransport) RoundTrip(*http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	err := json.NewEncoder(response).Encode(g.token)
	return response.Result(), err
}

// newTestAccounts returns accounts with the access key "key", whose token gateway describes. No request leaves the process.
func newTestAccounts(t *testing.T, gateway tokenTransport) *accounts {
	database, err := catalog.Open(t.Context(), catalogtest.NewSQLiteLocation(t))
	require.NoError(t, err)
	t.Cleanup(func() { database.Close() })
	require.NoError(t, database.CreateKey(t.Context(), catalog.Key{AccessKey: "key", SecretKey: "secret", Owner: "owner", Token: "token"}))
	config := client.Config{URL: "http://127.0.0.1", Token: "token", HTTPClient: &http.Client{Transport: gateway}}
	silence := newSilenceDetector(config, time.Second)
	silence.hasAnswered.Store(true)
	return &accounts{ctx: t.Context(), catalog: database, silence: silence, gateways: &gateways{
		config: config, readHTTPClient: config.HTTPClient, readSilence: silence, logger: slog.New(slog.DiscardHandler),
	}}
}

func TestSignedTokenGivesNoAccessKey(t *testing.T) {
	for issuer, expected := range map[string]error{"": nil, "shop": auth.ErrNoSuchUser} {
		a := newTestAccounts(t, tokenTransport{token: client.TokenInfo{Owner: "owner", CanDelete: true, Issuer: issuer}})
		_, err := a.GetUserAccount("key")
		require.Equal(t, expected, err, "an existing key")
		_, err = CreateKey(t.Context(), a.catalog, a.gateways.config)
		require.Equal(t, expected == nil, err == nil, "a new key: %v", err)
	}
}

func TestKeyThatCannotBeCheckedCountsAsRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTestAccounts(t, tokenTransport{token: client.TokenInfo{Owner: "owner", CanDelete: true}})
		account, err := a.GetUserAccount("key")
		require.NoError(t, err)
		require.NoError(t, a.catalog.Close())
		isRevoked := make(chan bool, 1)
		go func() { isRevoked <- a.waitForRevocation(t.Context(), account) }()
		time.Sleep(maxUnconfirmedDuration)
		require.Empty(t, isRevoked)
		time.Sleep(keyCheckInterval)
		require.Len(t, isRevoked, 1)
		require.True(t, <-isRevoked)
	})
}

func TestRequestDoesNotJoinAnExpiredKeyCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTestAccounts(t, tokenTransport{})
		require.NoError(t, a.catalog.DeleteKey(t.Context(), "key"))
		// This check has read the key before its deletion, and waits for a slow gateway.
		a.checks.DoChan("key", func() (any, error) {
			result := checkedKey{expiresAt: time.Now().Add(keyCheckInterval)}
			time.Sleep(2 * keyCheckInterval)
			return result, nil
		})
		time.Sleep(keyCheckInterval + time.Second)
		require.ErrorIs(t, a.waitForKeyCheck("key", 0), auth.ErrNoSuchUser)
	})
}
