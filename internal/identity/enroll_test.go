package identity_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/identity"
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
	require.ErrorContains(t, node.ReplaceCertificate(directory, renamed.Certificate), "expected {node/n0 0}")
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
