package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	renewalPath          = "/v1/identity/renew"
	renewalCheckInterval = time.Hour
	renewalTimeout       = 5 * time.Second
	maxCertificateSize   = 16 << 10
)

// maintainCertificate renews the certificate when that is due, and at once on SIGHUP, until ctx ends.
func (p *process) maintainCertificate(ctx context.Context) error {
	hangups := make(chan os.Signal, 1)
	// It stays registered after ctx ends, or SIGHUP would kill a gateway that is finishing its transfers.
	signal.Notify(hangups, syscall.SIGHUP)
	for isForced := false; ; {
		if isForced || p.identity.IsRenewalDue(time.Now()) {
			if err := RenewCertificate(ctx, p.identity, p.identityDirectory, p.config.ControllerAddresses); err != nil {
				p.logger.Warn("cannot renew the certificate", "error", err)
			} else {
				p.logger.Info("renewed the certificate", "expires_at", p.identity.GetCertificate().NotAfter)
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-hangups:
			isForced = true
		case <-time.After(renewalCheckInterval):
			isForced = false
		}
	}
}

// RenewCertificate replaces the certificate of self, whose files are in identityDirectory. It signs
// the new one itself if that directory holds the authority, and otherwise asks a controller.
func RenewCertificate(ctx context.Context, self *identity.Identity, identityDirectory string, controllerAddresses []string) error {
	authority, err := identity.LoadAuthority(identityDirectory)
	if err == nil {
		grant, err := authority.Sign(self.Credential, self.GetCertificate().PublicKey)
		if err != nil {
			return err
		}
		return self.ReplaceCertificate(identityDirectory, grant.Certificate)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	client := &http.Client{Timeout: renewalTimeout, Transport: &http.Transport{
		TLSClientConfig: self.GetClientTLSConfig(identity.Peer{Role: identity.RoleController}), DisableKeepAlives: true,
	}}
	failures := []error{errors.New("no controller renewed the certificate")}
	for _, address := range controllerAddresses {
		certificate, err := requestCertificate(ctx, client, address)
		if err == nil {
			return self.ReplaceCertificate(identityDirectory, certificate)
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

func requestCertificate(ctx context.Context, client *http.Client, address string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+renewalPath, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxCertificateSize))
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("controller %s answered %s: %q", address, response.Status, body)
	}
	return body, err
}

// newRenewalHandler certifies the name and key of the caller's current certificate again.
// It refuses a revoked caller, which it learns from the leader through client.
func newRenewalHandler(authority *identity.Authority, client *control.Client) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		current, err := client.GetCommittee(r.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		credential, err := identity.GetCredential(*r.TLS)
		if err == nil {
			err = credential.CheckRevocation(current.GetRevocationEpoch)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		grant, err := authority.Sign(credential, r.TLS.PeerCertificates[0].PublicKey)
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		_, _ = w.Write(grant.Certificate)
	}
}
