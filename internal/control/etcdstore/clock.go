package etcdstore

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

// isClockWrong reports whether the certificates of a majority are outside their validity by this member's clock.
// It dials anew, because established connections keep working while every new caller is refused.
func (s *Store) isClockWrong(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	dialer := tls.Dialer{Config: s.config.Identity.GetClientTLSConfig(identity.Peer{Role: identity.RoleController})}
	var group sync.WaitGroup
	var expiredCount atomic.Int32
	for _, member := range s.config.Members {
		if member == s.self {
			continue
		}
		group.Go(func() {
			connection, err := dialer.DialContext(ctx, "tcp", member.APIAddress)
			if err == nil {
				connection.Close()
			} else if invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); isInvalid && invalid.Reason == x509.Expired {
				expiredCount.Add(1)
			}
		})
	}
	group.Wait()
	return int(expiredCount.Load()) > len(s.config.Members)/2
}
