package control

import (
	"context"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

var testAdmin = identity.Peer{Role: identity.RoleAdmin, ID: "alice"}

func newAdminCredential(name, key string, epoch uint64) identity.Credential {
	return identity.Credential{Peer: identity.Peer{Role: identity.RoleAdmin, ID: name}, EnrollmentEpoch: epoch, KeyHash: blob.Sum([]byte(key))}
}

// enrollAdmin lists name with a key that equals its name, as newCallerContext expects.
func (c *testCluster) enrollAdmin(name string) identity.Credential {
	c.t.Helper()
	return c.enrollAdminKey(name, name)
}

func (c *testCluster) enrollAdminKey(name, key string) identity.Credential {
	c.t.Helper()
	return newAdminCredential(name, key, requireCall(c, (*Controller).ApplyChange, Change{AddAdmin: name, AdminKey: []byte(key)}).Epoch)
}

func (c *testCluster) newCallerContext(caller identity.Peer) context.Context {
	return context.WithValue(c.t.Context(), callerKey{}, newAdminCredential(caller.ID, caller.ID, 0))
}

// requireAccess checks that the leader, a node and the gateway all answer credential with expected, which may be nil.
func (c *testCluster) requireAccess(credential identity.Credential, expected error) {
	c.t.Helper()
	time.Sleep(time.Second)
	_, err := c.controller.Load().ChangePolicy(context.WithValue(c.t.Context(), callerKey{}, credential), PolicyChange{})
	require.ErrorIs(c.t, err, expected)
	require.ErrorIs(c.t, c.processes["n3"].agent.CheckCredential(credential), expected)
	require.ErrorIs(c.t, c.gateway.agent.CheckCredential(credential), expected)
}

func TestOnlyTheListedKeyOfAnAdminHasAccess(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		c.requireAccess(newAdminCredential("alice", "unlisted", 1), membership.ErrUnlistedAdmin)
		first := c.enrollAdminKey("alice", "first")
		c.requireAccess(first, nil)
		c.requireAccess(newAdminCredential("alice", "unlisted", 1), membership.ErrUnlistedAdmin)
		_, err := retryCall(c, (*Controller).ApplyChange, Change{AddAdmin: "alice", AdminKey: []byte("second")})
		require.ErrorContains(t, err, "--replace")

		c.applyChange(Change{Revoke: []identity.Peer{testAdmin}})
		c.requireAccess(first, identity.ErrRevoked)
		c.requireAccess(c.enrollAdminKey("alice", "second"), nil)
		c.requireAccess(first, identity.ErrRevoked)
	})
}

func TestAdminLosesAccessWhileItsRevocationAwaitsAnEpoch(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		alice := c.enrollAdmin("alice")
		c.stopReplicaMajority()
		_, err := retryCall(c, (*Controller).ApplyChange, Change{Revoke: []identity.Peer{testAdmin}})
		require.ErrorContains(t, err, "queued")
		c.requireAccess(alice, identity.ErrRevoked)
		_, err = retryCall(c, (*Controller).ApplyChange, Change{AddAdmin: "alice", AdminKey: []byte("alice")})
		require.ErrorContains(t, err, "no epoch has started")
		require.True(t, requireCall(c, (*Controller).ApplyChange, Change{AddAdmin: "bob", AdminKey: []byte("bob")}).LacksReplicas)
	})
}

func TestFailedReplacementOfAnAdminsKeysRevokesNothing(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		alice := c.enrollAdmin("alice")
		c.stopReplicaMajority()
		_, err := retryCall(c, (*Controller).ApplyChange, Change{Revoke: []identity.Peer{testAdmin}, IsForced: true, IsReplacement: true})
		require.ErrorIs(t, err, ErrUnavailable)
		c.requireAccess(alice, nil)
		require.Empty(t, c.controller.Load().term.Load().getSnapshot().Changes.Revoke)
	})
}

func TestOldStateNeitherShrinksNorUndoesTheListOfAdmins(t *testing.T) {
	for name, applyOldState := range map[string]func(*testCluster, *controltest.MemoryStore, membership.Documents){
		"old store": func(c *testCluster, store *controltest.MemoryStore, _ membership.Documents) {
			c.restartController(store)
		},
		"empty store": func(c *testCluster, _ *controltest.MemoryStore, _ membership.Documents) {
			c.restartController(&controltest.MemoryStore{})
		},
		"old backup": func(c *testCluster, _ *controltest.MemoryStore, backup membership.Documents) {
			requireCall(c, (*Controller).RestoreBackup, backup)
		},
		"only the gateway keeps its disk": func(c *testCluster, _ *controltest.MemoryStore, _ membership.Documents) {
			c.restartOnEmptyDisks(getNodeIDs(0, 4))
			c.gateway.start()
			time.Sleep(15 * time.Second)
			c.applyChange(Change{DeclareLost: getNodeIDs(0, 4)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, 4, 0, nil, func(_ *testing.T, c *testCluster) {
				alice := c.enrollAdmin("alice")
				oldStore, oldBackup := c.store.Clone(), c.getBackup()
				c.applyChange(Change{Revoke: []identity.Peer{testAdmin}})
				bob := c.enrollAdmin("bob")
				applyOldState(c, oldStore, oldBackup)
				c.waitForStatus(func(status Status) bool { return !status.IsStalled })
				c.requireAccess(alice, identity.ErrRevoked)
				c.requireAccess(bob, nil)
			})
		})
	}
}

func TestLeaderWithAnOldListAsksAnUnlistedAdminToRetry(t *testing.T) {
	runClusterTest(t, 4, 0, nil, func(t *testing.T, c *testCluster) {
		oldStore := c.store.Clone()
		c.enrollAdmin("alice")
		c.gateway.stop()
		c.stopNodes(getNodeIDs(0, 4))
		c.restartController(oldStore)
		require.ErrorIs(t, c.controller.Load().checkCaller(c.newCallerContext(testAdmin)), ErrUnavailable)
	})
}

// editStoredState restarts the controller on a store whose checkpoint has the next revision and the given CBOR fields.
func (c *testCluster) editStoredState(fields map[int]any) {
	stored := c.controller.Load().term.Load().getSnapshot()
	var content map[int]any
	require.NoError(c.t, codec.Unmarshal(codec.Marshal(stored.state), &content))
	maps.Copy(content, fields)
	documents, store := stored.documents, &controltest.MemoryStore{}
	documents.Checkpoint = membership.SignDocument(testClusterKey, membership.Checkpoint{
		Revision: stored.revision + 1, Epoch: stored.getEpoch(), ReservedEpoch: stored.reservedEpoch, State: codec.Marshal(content),
	})
	_, err := store.CompareAndSwap(c.t.Context(), 0, codec.Marshal(documents))
	require.NoError(c.t, err)
	c.restartController(store)
}

func TestUpgradeListsTheAdminsThatFormat2Recorded(t *testing.T) {
	var controllerFormat atomic.Int64
	controllerFormat.Store(committee.ReferenceFormat)
	runClusterTest(t, 4, 0, func(config *Config) {
		config.Genesis.Format = committee.ReferenceFormat
		config.GetControllerFormat = func(context.Context) int { return int(controllerFormat.Load()) }
	}, func(t *testing.T, c *testCluster) {
		recorded, revoked := newAdminCredential("bob", "bob", 1), newAdminCredential("carol", "carol", 1)
		unrecorded := newAdminCredential("alice", "alice", 0)
		c.applyChange(Change{Revoke: []identity.Peer{revoked.Peer}, IsForced: true})
		c.editStoredState(map[int]any{
			66: map[string]bool{"bob": true, "carol": true},
			69: map[string]map[int]any{"bob": {1: recorded.KeyHash, 2: 1}, "carol": {1: revoked.KeyHash, 2: 1}},
		})
		c.requireAccess(unrecorded, nil)
		status, err := c.controller.Load().GetStatus(c.newCallerContext(testAdmin))
		require.NoError(t, err)
		require.Contains(t, strings.Join(status.Warnings, "\n"), "admin/alice is not on the list of admins")
		require.Equal(t, map[string]bool{"bob": true, "carol": true}, c.controller.Load().term.Load().getSnapshot().Format2AdminNames)

		controllerFormat.Store(committee.LatestFormat)
		c.waitForStatus(func(status Status) bool { return status.Format >= committee.AccessFormat })
		c.requireAccess(recorded, nil)
		c.requireAccess(revoked, identity.ErrRevoked)
		c.requireAccess(unrecorded, membership.ErrUnlistedAdmin)
		require.True(t, c.controller.Load().term.Load().getSnapshot().Admins["carol"].IsRevoked)
		c.requireAccess(c.enrollAdmin("alice"), nil)
	})
}
