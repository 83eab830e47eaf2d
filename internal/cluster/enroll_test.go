package cluster_test

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/cluster"
	"github.com/vanterra/gimbal/internal/daemon"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func encodeJSON(t testing.TB, value any) *bytes.Reader {
	content, err := json.Marshal(value)
	require.NoError(t, err)
	return bytes.NewReader(content)
}

func newNodeRequest(t testing.TB, directory string) cluster.Request {
	request, err := cluster.NewRequest(directory, identity.RoleNode, cluster.ProcessSpec{ID: "n7", Address: "127.0.0.1:7410"})
	require.NoError(t, err)
	return request
}

func newGrant(t *testing.T, request cluster.Request) cluster.Grant {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	grant, err := cluster.NewGrant(authority, identity.Credential{Peer: request.GetPeer()}, request.ProcessSpec, []string{"127.0.0.1:7400"})
	require.NoError(t, err)
	return grant
}

func TestGrantCompletesOnlyItsOwnRequest(t *testing.T) {
	directory := t.TempDir()
	request, err := cluster.ReadRequest(encodeJSON(t, newNodeRequest(t, directory)))
	require.NoError(t, err)
	require.Equal(t, request, newNodeRequest(t, directory), "a repeated request keeps the keys")

	_, err = cluster.AcceptGrant(directory, encodeJSON(t, request))
	require.ErrorContains(t, err, "gimbal-grant-1")
	_, err = cluster.AcceptGrant(directory, encodeJSON(t, newGrant(t, newNodeRequest(t, t.TempDir()))))
	require.ErrorContains(t, err, "different private key")

	_, err = cluster.AcceptGrant(directory, encodeJSON(t, newGrant(t, request)))
	require.NoError(t, err)
	self, err := daemon.LoadIdentity(directory)
	require.NoError(t, err)
	require.Equal(t, request.GetPeer(), self.Peer)
	require.Equal(t, request.Keys.SigningKey, self.GetSigningPublicKey())

	_, err = cluster.AcceptGrant(directory, encodeJSON(t, newGrant(t, request)))
	require.ErrorContains(t, err, "another name or cluster")
	_, err = cluster.NewRequest(directory, identity.RoleGateway, cluster.ProcessSpec{ID: "g0"})
	require.ErrorContains(t, err, "already belongs to node/n7")
}

func TestInvalidRequestsAreRejected(t *testing.T) {
	for expectedCause, edit := range map[string]func(*cluster.Request){
		"expected node, gateway, edge or admin": func(r *cluster.Request) { r.Role = "controller" },
		"invalid node ID":                       func(r *cluster.Request) { r.ID = "../n7" },
		"cannot be dialed":                      func(r *cluster.Request) { r.Address = "0.0.0.0:7410" },
		"no keys":                               func(r *cluster.Request) { r.Keys = nil },
		"at most 65536 bytes":                   func(r *cluster.Request) { r.Keys.TLSKey = make([]byte, 1<<16) },
	} {
		request := newNodeRequest(t, t.TempDir())
		edit(&request)
		_, err := cluster.ReadRequest(encodeJSON(t, request))
		require.ErrorContains(t, err, expectedCause)
	}
}

func FuzzReadRequest(f *testing.F) {
	seed, _ := io.ReadAll(encodeJSON(f, newNodeRequest(f, f.TempDir())))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, content []byte) {
		if request, err := cluster.ReadRequest(bytes.NewReader(content)); err == nil {
			require.NoError(t, request.GetPeer().Validate())
			require.Positive(t, request.GetMember().Weight)
		}
	})
}
