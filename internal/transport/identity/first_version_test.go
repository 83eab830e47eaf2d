package identity

import (
	"crypto/rand"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The first version set NotBefore to 30 days before the signing, which is in the future of a clock that is 400 days behind.
func TestRenewalRefusesToShortenACertificateThatSeemsNotYetValid(t *testing.T) {
	const day = 24 * time.Hour
	authority, err := NewAuthority()
	require.NoError(t, err)
	self, err := authority.Issue(Peer{Role: RoleController, ID: "c0"})
	require.NoError(t, err)
	directory, shorter, template := t.TempDir(), self.GetCertificate().Raw, *self.GetCertificate()
	template.NotBefore, template.NotAfter = time.Now().Add(370*day), template.NotAfter.Add(400*day)
	encoded, err := x509.CreateCertificate(rand.Reader, &template, authority.certificate, template.PublicKey, authority.key)
	require.NoError(t, err)
	certificate, _, err := self.parseCertificate(encoded)
	require.NoError(t, err)
	self.certificate.Store(certificate)
	require.ErrorContains(t, self.ReplaceCertificate(directory, shorter), "clock")
}
