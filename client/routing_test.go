package client

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRedirectKeepsTheTokenOnlyWithinTheOrigin(t *testing.T) {
	for location, expected := range map[string]string{
		"https://first.invalid/moved": "Bearer secret", "http://first.invalid/moved": "",
		"https://first.invalid:8443/moved": "", "https://other.first.invalid/moved": "",
	} {
		var authorization string
		transport := roundTripperFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Path != "/moved" {
				return &http.Response{StatusCode: http.StatusTemporaryRedirect, Header: http.Header{"Location": {location}}}, nil
			}
			authorization = request.Header.Get("Authorization")
			return &http.Response{StatusCode: http.StatusNoContent}, nil
		})
		c, err := New(Config{URL: "https://first.invalid", Token: "secret", HTTPClient: &http.Client{Transport: transport}})
		require.NoError(t, err)
		require.NoError(t, c.Delete(t.Context(), ID{}))
		require.Equal(t, expected, authorization, location)
	}
}

func TestDeleteRequiresStatus204(t *testing.T) {
	c, err := New(Config{URL: "http://first.invalid", HTTPClient: &http.Client{Transport: respondWith(http.StatusOK, "")}})
	require.NoError(t, err)
	require.ErrorContains(t, c.Delete(t.Context(), ID{}), "status is 200, expected 204")
}

func TestRefusalSelectsTheFallbackUnlessItReportsOverload(t *testing.T) {
	for code, expectedHost := range map[string]string{"unavailable": "second.invalid", "overloaded": "first.invalid"} {
		var hosts []string
		_, err := recordAttempts(t, Config{FallbackURLs: []string{"http://second.invalid"}}, func(request *http.Request) (*http.Response, error) {
			if hosts = append(hosts, request.URL.Host); len(hosts) > 1 {
				return &http.Response{StatusCode: http.StatusOK}, nil
			}
			return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(strings.NewReader(`{"code":"` + code + `"}`))}, nil
		})
		require.NoError(t, err)
		require.Equal(t, []string{"first.invalid", expectedHost}, hosts)
	}
}
