package https

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// writeKeyPair writes a self-signed certificate and its key to one file.
func writeKeyPair(t *testing.T, path string, notBefore, notAfter time.Time) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotBefore: notBefore, NotAfter: notAfter}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	content = append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestInvalidHTTPSCertificateDoesNotReplaceAValidOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		logger := slog.New(slog.NewTextHandler(&log, nil))
		path, now := filepath.Join(t.TempDir(), "pair.pem"), time.Now()
		writeKeyPair(t, path, now, now.Add(time.Hour))
		loader, err := NewCertificateLoader(path, path, logger)
		require.NoError(t, err)
		for _, start := range []time.Time{now.Add(-3 * time.Hour), now.Add(3 * time.Hour)} {
			writeKeyPair(t, path, start, start.Add(time.Hour))
			time.Sleep(certificateReloadInterval)
			certificate, err := loader.GetCertificate(nil)
			require.NoError(t, err)
			require.Equal(t, now.Add(time.Hour).Unix(), certificate.Leaf.NotAfter.Unix())
			_, err = NewCertificateLoader(path, path, logger)
			require.ErrorContains(t, err, "expired or not yet valid")
		}
		require.Contains(t, log.String(), "expired or not yet valid")
	})
}
