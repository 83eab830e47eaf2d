package daemon

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const certificateReloadInterval = time.Second

// certificateLoader serves a gateway's public certificate from files that another program may replace.
type certificateLoader struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Time
}

func newCertificateLoader(certificateFile, keyFile string, logger *slog.Logger) (*certificateLoader, error) {
	loader := &certificateLoader{certificateFile: certificateFile, keyFile: keyFile, logger: logger}
	return loader, loader.loadFiles()
}

func (l *certificateLoader) loadFiles() error {
	l.loadTime = time.Now()
	certificate, err := tls.LoadX509KeyPair(l.certificateFile, l.keyFile)
	if err != nil {
		return fmt.Errorf("load --tls-cert %s and --tls-key %s: %w", l.certificateFile, l.keyFile, err)
	}
	l.certificate = &certificate
	return nil
}

// getCertificate keeps the last good pair while the files are unreadable or only one has been replaced.
func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.loadTime) >= certificateReloadInterval {
		if err := l.loadFiles(); err != nil {
			l.logger.Warn("keeping the previous HTTPS certificate", "error", err)
		}
	}
	return l.certificate, nil
}
