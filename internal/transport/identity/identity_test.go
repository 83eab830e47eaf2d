package identity_test

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

var (
	nodePeer    = identity.Peer{Role: identity.RoleNode, ID: "n0"}
	gatewayPeer = identity.Peer{Role: identity.RoleGateway, ID: "g0"}
)

func newAuthority(t *testing.T) *identity.Authority {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	return authority
}

func issueIdentity(t *testing.T, authority *identity.Authority, peer identity.Peer) *identity.Identity {
	issued, err := authority.Issue(peer)
	require.NoError(t, err)
	return issued
}

// runHandshake returns the client as the server authenticated it.
func runHandshake(t *testing.T, client, server *tls.Config) (identity.Peer, error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	require.NoError(t, err)
	defer listener.Close()
	clientConnection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientConnection.Close()
	go func() { _ = tls.Client(clientConnection, client).Handshake() }()
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	if err := connection.(*tls.Conn).Handshake(); err != nil {
		return identity.Peer{}, err
	}
	return identity.GetPeer(connection.(*tls.Conn).ConnectionState())
}

func TestHandshakeAuthenticatesBothSides(t *testing.T) {
	authority := newAuthority(t)
	server := issueIdentity(t, authority, nodePeer).GetServerTLSConfig()
	gateway := issueIdentity(t, authority, gatewayPeer)

	for _, expected := range []identity.Peer{nodePeer, {Role: identity.RoleNode}} {
		peer, err := runHandshake(t, gateway.GetClientTLSConfig(expected), server)
		require.NoError(t, err)
		require.Equal(t, gatewayPeer, peer)
	}
	for _, expected := range []identity.Peer{{Role: identity.RoleNode, ID: "n1"}, {Role: identity.RoleController, ID: "n0"}, {Role: identity.RoleController}} {
		_, err := runHandshake(t, gateway.GetClientTLSConfig(expected), server)
		require.Error(t, err, "expected server %s", expected)
	}

	foreign := issueIdentity(t, newAuthority(t), gatewayPeer).GetClientTLSConfig(nodePeer)
	foreign.RootCAs = gateway.GetClientTLSConfig(nodePeer).RootCAs
	_, err := runHandshake(t, foreign, server)
	require.ErrorContains(t, err, "unknown authority")
}

func TestIssueRejectsInvalidPeers(t *testing.T) {
	authority := newAuthority(t)
	for _, id := range []string{"", "N0", "a.b", "*", "-a", "../x"} {
		_, err := authority.Issue(identity.Peer{Role: identity.RoleNode, ID: id})
		require.ErrorContains(t, err, "invalid node ID")
	}
	_, err := authority.Issue(identity.Peer{ID: "n0"})
	require.ErrorContains(t, err, "unknown role")
}

func TestSavedFilesLoadAndArePrivate(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "nested", "process")
	require.NoError(t, newAuthority(t).Save(directory))
	authority, err := identity.LoadAuthority(directory)
	require.NoError(t, err)
	issued := issueIdentity(t, authority, nodePeer)
	require.NoError(t, issued.Save(directory))

	loaded, err := identity.Load(directory)
	require.NoError(t, err)
	require.Equal(t, nodePeer, loaded.Peer)
	require.Equal(t, issued.SigningKey, loaded.SigningKey)
	require.Equal(t, authority.ClusterKey.Public(), loaded.ClusterKey)

	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 7)
	for _, path := range append(paths, directory) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, path)
	}
}

func FuzzGetCredential(f *testing.F) {
	f.Add("node", "n0", "7")
	f.Add("controller", "../c0", "-1")
	f.Fuzz(func(t *testing.T, role, id, epoch string) {
		certificate := &x509.Certificate{Subject: pkix.Name{OrganizationalUnit: []string{role}, CommonName: id, SerialNumber: epoch}}
		credential, err := identity.GetCredential(tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{certificate}}})
		if err == nil {
			require.NoError(t, credential.Peer.Validate())
			require.Equal(t, []string{role, id}, []string{credential.Peer.Role.String(), credential.Peer.ID})
		}
	})
}
