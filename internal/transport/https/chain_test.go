package https

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChainWithADamagedIntermediateIsRefused(t *testing.T) {
	for _, intermediate := range []string{
		"-----BEGIN CERTIFICATE-----\nAAAA\n",
		"-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n",
	} {
		path := filepath.Join(t.TempDir(), "pair.pem")
		writeKeyPair(t, path, time.Now().Add(-time.Hour), time.Now().Add(time.Hour))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append(content, intermediate...), 0o600))
		_, err = NewCertificateLoader(path, path, slog.New(slog.DiscardHandler))
		require.ErrorContains(t, err, "damaged")
	}
}
