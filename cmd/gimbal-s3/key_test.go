package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

func TestTokenFlagOverridesTheTokenFileVariable(t *testing.T) {
	directory := t.TempDir()
	tokenPath := filepath.Join(directory, "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte("operator"), 0o600))
	t.Setenv("GIMBAL_TOKEN_FILE", tokenPath)
	headers := make(chan string, 1)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		headers <- r.Header.Get("Authorization")
		w.WriteHeader(http.StatusUnauthorized)
	}))
	defer gateway.Close()
	var commands struct {
		globals
		Create createKeyCommand `cmd:""`
	}
	_, err := kong.Must(&commands).Parse([]string{
		"create", "--token=studio", "--gateway", gateway.URL, "--catalog", filepath.Join(directory, "catalog"),
	})
	require.NoError(t, err)
	require.ErrorIs(t, commands.Create.Run(t.Context(), &commands.globals), client.ErrUnauthorized)
	require.Equal(t, "Bearer studio", <-headers)
}
