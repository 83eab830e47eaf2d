package control

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// followerStore never leads.
type followerStore struct{ controltest.MemoryStore }

func (*followerStore) IsLeader() bool { return false }

type apiFixture struct {
	t         testing.TB
	authority *identity.Authority
	// addresses names a closed port, a follower and the leader.
	addresses []string
}

func newAPIFixture(t *testing.T) *apiFixture {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	f := &apiFixture{t: t, authority: authority}
	for _, store := range []StateStore{nil, &followerStore{}, &controltest.MemoryStore{}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		f.addresses = append(f.addresses, listener.Addr().String())
		if store == nil {
			defer listener.Close()
			continue
		}
		controller, err := New(Config{StateStore: store, ClusterKey: testClusterKey, Genesis: newTestGenesis(1, 0)})
		require.NoError(t, err)
		t.Cleanup(startGoroutine(t, controller.Run))
		server := httptest.NewUnstartedServer(controller.NewHandler())
		server.Listener.Close()
		server.Listener = tls.NewListener(listener, f.issueIdentity(identity.RoleController, "c0").GetServerTLSConfig())
		server.Start()
		t.Cleanup(server.Close)
	}
	return f
}

func (f *apiFixture) issueIdentity(role identity.Role, id string) *identity.Identity {
	self, err := f.authority.Issue(identity.Peer{Role: role, ID: id})
	require.NoError(f.t, err)
	return self
}

func (f *apiFixture) newClient(role identity.Role, id string) *Client {
	client := NewClient(f.issueIdentity(role, id), f.addresses)
	f.t.Cleanup(client.Close)
	return client
}

func TestClientsFindTheLeader(t *testing.T) {
	f := newAPIFixture(t)
	agent, err := membership.NewAgent(membership.Config{
		FS: vfs.NewMem(), Directory: "/m", ClusterKey: testPublicKey,
		Controller: f.newClient(identity.RoleNode, "n0"), Self: identity.Peer{Role: identity.RoleNode, ID: "n0"},
	})
	require.NoError(t, err)
	stopAgent := startGoroutine(t, func(ctx context.Context) error { return agent.Run(ctx, nil) })
	defer stopAgent()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	admin := f.newClient(identity.RoleAdmin, identity.RootOperator.ID)
	result, err := admin.Rotate(ctx, RotateRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 2, result.Epoch)
	listing, err := admin.ChangePolicy(ctx, PolicyChange{Block: []blob.ID{{7}}})
	require.NoError(t, err)
	require.Equal(t, []blob.ID{{7}}, listing.Blocked)
	backup, err := admin.GetBackup(ctx)
	require.NoError(t, err)
	_, err = admin.RestoreBackup(ctx, backup)
	require.NoError(t, err)
	backup.Checkpoint[0]++
	_, err = admin.RestoreBackup(ctx, backup)
	require.ErrorContains(t, err, "not signed by the cluster key")

	stopAgent()
	_, err = admin.WaitForStatus(ctx, func(s Status) bool { return s.Nodes[0].State == NodeDown })
	require.NoError(t, err)
}

func TestEndpointsCheckRoleAndSize(t *testing.T) {
	f := newAPIFixture(t)
	getStatusCode := func(client *Client, path string, body []byte) int {
		_, err := client.postBody(t.Context(), "https://"+f.addresses[2]+path, "", body)
		var refusal *remoteError
		require.ErrorAs(t, err, &refusal)
		return refusal.status
	}
	for _, role := range agentRoles {
		for _, path := range []string{
			statusEndpoint.path, liveStatusEndpoint.path, rotateEndpoint.path, changeEndpoint.path,
			policyEndpoint.path, backupEndpoint.path, restoreEndpoint.path,
		} {
			require.Equal(t, http.StatusForbidden, getStatusCode(f.newClient(role, "n0"), path, []byte("{}")), path)
		}
	}
	admin := f.newClient(identity.RoleAdmin, identity.RootOperator.ID)
	require.Equal(t, http.StatusForbidden, getStatusCode(admin, heartbeatEndpoint.path, nil))
	require.Equal(t, http.StatusBadRequest, getStatusCode(admin, rotateEndpoint.path, []byte("{")))
	oversized := append(bytes.Repeat([]byte(" "), maxMessageSize), "{}"...)
	require.Equal(t, http.StatusBadRequest, getStatusCode(admin, rotateEndpoint.path, oversized))

	_, err := f.newClient(identity.RoleGateway, "n0").ExchangeHeartbeat(t.Context(), membership.Heartbeat{Incarnation: 1, Report: &membership.NodeReport{}})
	require.ErrorIs(t, err, ErrInvalid, "a gateway cannot report for a node")
}

// FuzzHeartbeat checks that no heartbeat of a node stops the controller or changes the epoch.
func FuzzHeartbeat(f *testing.F) {
	f.Add(codec.Marshal(membership.Heartbeat{Format: 2, IsPoll: true, Incarnation: 2, Sequence: 1, Collected: &membership.Documents{Committee: []byte{1}}}))
	f.Add(codec.Marshal(membership.Heartbeat{
		Format: 2,
		IsPoll: true, Incarnation: 2, Sequence: 1, FaultReports: []membership.FaultReport{{Node: "n1"}},
		Traffic: &membership.Traffic{SentBytes: map[string]float64{"read": 1}},
		Report:  &membership.NodeReport{Epoch: 1, StoredBytes: -1, IncompleteSlots: map[int]committee.ShardSet{-1: committee.NewShardSet(0)}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var heartbeat membership.Heartbeat
		if codec.Unmarshal(data, &heartbeat) != nil {
			return
		}
		runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
			node := c.processes["n0"]
			node.stop()
			if _, err := c.controller.Load().ServeHeartbeat(t.Context(), node.peer, heartbeat); err != nil {
				require.ErrorIs(t, err, ErrInvalid)
			}
			time.Sleep(time.Second)
			status, err := c.controller.Load().GetLiveStatus(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, 1, status.Epoch)
			require.Empty(t, findNode(status.Status, "n1").Flags)
			_, err = jsonFormat.marshal(status)
			require.NoError(t, err)
		})
	})
}

// Bug 6144: the error said only that no controller had answered.
func TestRotateThatTimesOutSaysThatItMayStart(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for the timeout of the withdrawal")
	}
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	client := NewClient(newAPIFixture(t).issueIdentity(identity.RoleAdmin, "admin"), []string{silent.Addr().String()})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = client.Rotate(ctx, RotateRequest{})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, "may still start")
}
