package identity_test

import (
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestRenewedCertificateServesNewHandshakes(t *testing.T) {
	authority, directory := newAuthority(t), t.TempDir()
	node := issueIdentity(t, authority, nodePeer)
	require.NoError(t, node.Save(directory))
	require.False(t, node.IsRenewalDue(time.Now()))
	require.True(t, node.IsRenewalDue(time.Now().Add(identity.CertificateLifetime/2+time.Hour)))
	server := node.GetServerTLSConfig()

	renamed, err := authority.Sign(identity.Credential{Peer: gatewayPeer}, node.GetCertificate().PublicKey)
	require.NoError(t, err)
	require.ErrorContains(t, node.ReplaceCertificate(directory, renamed.Certificate), "expected node/n0 of epoch 0")
	foreign, err := newAuthority(t).Sign(node.Credential, node.GetCertificate().PublicKey)
	require.NoError(t, err)
	require.ErrorContains(t, node.ReplaceCertificate(directory, foreign.Certificate), "not from this cluster's authority")

	renewed, err := authority.Sign(node.Credential, node.GetCertificate().PublicKey)
	require.NoError(t, err)
	require.NoError(t, node.ReplaceCertificate(directory, renewed.Certificate))
	served, err := server.GetCertificate(nil)
	require.NoError(t, err)
	require.Equal(t, renewed.Certificate, served.Leaf.Raw)
	loaded, err := identity.Load(directory)
	require.NoError(t, err)
	require.Equal(t, renewed.Certificate, loaded.GetCertificate().Raw)
}

// signAt renews the certificate of self on a controller whose clock shows now.
func signAt(t *testing.T, authority *identity.Authority, self *identity.Identity, now time.Time) (encoded []byte) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		grant, err := authority.Sign(self.Credential, self.GetCertificate().PublicKey)
		require.NoError(t, err)
		encoded = grant.Certificate
	})
	return encoded
}

func TestControllerWithAWrongClockLocksNobodyOut(t *testing.T) {
	const day = 24 * time.Hour
	authority, directory := newAuthority(t), t.TempDir()
	node := issueIdentity(t, authority, nodePeer)
	require.NoError(t, node.Save(directory))
	require.ErrorContains(t, node.ReplaceCertificate(directory, signAt(t, authority, node, time.Now().Add(-400*day))), "clock")
	require.NoError(t, node.ReplaceCertificate(directory, signAt(t, authority, node, time.Now().Add(40*day))))

	restarted, err := identity.Load(directory)
	require.NoError(t, err)
	_, err = restarted.GetCertificate().Verify(x509.VerifyOptions{Roots: node.GetServerTLSConfig().ClientCAs})
	require.NoError(t, err)
}

// The signer and the holder share the wrong clock, as for a controller's own certificate or a node on its machine.
func TestRenewalRefusesAnEarlierExpiryWhileTheLocalClockIsBehind(t *testing.T) {
	authority, directory := newAuthority(t), t.TempDir()
	node := issueIdentity(t, authority, nodePeer)
	require.NoError(t, node.Save(directory))
	original, wrongTime := node.GetCertificate().Raw, time.Now().Add(-400*24*time.Hour)
	expired := signAt(t, authority, node, wrongTime)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(wrongTime))
		require.ErrorContains(t, node.ReplaceCertificate(directory, expired), "clock")
	})
	restarted, err := identity.Load(directory)
	require.NoError(t, err)
	require.Equal(t, original, restarted.GetCertificate().Raw)
	require.Equal(t, original, node.GetCertificate().Raw)
}
