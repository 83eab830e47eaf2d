// Package https loads the certificate of a public listener.
package https

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/vanterra/gimbal/internal/base/textfile"
)

const certificateReloadInterval = time.Second

// CertificateLoader serves a public certificate from files that another program may replace.
type CertificateLoader struct {
	certificateFile, keyFile string
	logger                   *slog.Logger
	failureLog               rate.Sometimes

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Time
}

// NewCertificateLoader fails unless the files hold a pair that is valid now.
func NewCertificateLoader(certificateFile, keyFile string, logger *slog.Logger) (*CertificateLoader, error) {
	loader := &CertificateLoader{
		certificateFile: certificateFile, keyFile: keyFile, logger: logger,
		failureLog: rate.Sometimes{Interval: time.Minute},
	}
	return loader, loader.loadFiles()
}

func (l *CertificateLoader) loadFiles() error {
	l.loadTime = time.Now()
	certificate, err := loadKeyPair(l.certificateFile, l.keyFile)
	if err != nil {
		return fmt.Errorf("load --tls-cert %q and --tls-key %q: %w", l.certificateFile, l.keyFile, err)
	}
	if leaf := certificate.Leaf; l.loadTime.Before(leaf.NotBefore) || l.loadTime.After(leaf.NotAfter) {
		return fmt.Errorf("--tls-cert %s is expired or not yet valid: it is valid from %s to %s",
			l.certificateFile, leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	l.certificate = &certificate
	return nil
}

// loadKeyPair is tls.LoadX509KeyPair, except that it checks every certificate of the chain and skips no malformed one.
func loadKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	chain, chainError := textfile.ReadFile(certificateFile)
	key, keyError := textfile.ReadFile(keyFile)
	if err := errors.Join(chainError, keyError); err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return pair, err
	}
	if len(pair.Certificate) != bytes.Count(chain, []byte("-----BEGIN CERTIFICATE-----")) {
		return pair, errors.New("a PEM block of the chain is damaged")
	}
	for index, encoded := range pair.Certificate {
		if _, err := x509.ParseCertificate(encoded); err != nil {
			return pair, fmt.Errorf("certificate %d of the chain is damaged: %w", index+1, err)
		}
	}
	return pair, nil
}

// GetCertificate keeps the last good pair while the files are unreadable, mismatched or not valid now.
func (l *CertificateLoader) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.loadTime) >= certificateReloadInterval {
		if err := l.loadFiles(); err != nil {
			l.failureLog.Do(func() { l.logger.Warn("keeping the previous HTTPS certificate", "error", err) })
		}
	}
	return l.certificate, nil
}
