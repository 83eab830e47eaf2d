package daemon

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// createUnboundDirectory returns a data directory without an acceptance that has pairs of shard 1.
func createUnboundDirectory(t *testing.T) (*committeetest.Cluster, string) {
	params := blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.MinStripeSize}
	cluster, directory := committeetest.New(t, params, 4), t.TempDir()
	agent, err := membership.NewAgent(membership.Config{
		FS: vfs.Default, Directory: filepath.Join(directory, membershipDirectory), ClusterKey: cluster.ClusterPublicKey,
	})
	require.NoError(t, err)
	require.NoError(t, agent.InstallCommittee(cluster.Committee.Bytes()))
	opened, err := store.Open(store.Config{FS: vfs.Default, Directory: filepath.Join(directory, "store"), Params: params})
	require.NoError(t, err)
	assignmenttest.StorePairs(t, opened, params, 1, 3)
	require.NoError(t, opened.Close())
	return cluster, directory
}

func TestUnboundStoreIsBoundOnlyByTheNodeThatAdoptsIt(t *testing.T) {
	cluster, dataDirectory := createUnboundDirectory(t)
	claimAsNode := func(id string, isAdopted bool) error {
		directory, credential := t.TempDir(), identity.Credential{Peer: identity.Peer{Role: identity.RoleNode, ID: id}}
		require.NoError(t, vfs.Default.MkdirAll(filepath.Join(directory, IdentityDirectory), 0o700))
		self := &identity.Identity{Credential: credential, ClusterKey: cluster.ClusterPublicKey}
		locks, err := claimDirectories(self, directory, dataDirectory, isAdopted)
		locks.release()
		return err
	}
	owner := string(cluster.Committee.GetSlot(0, 1).Owner)
	require.ErrorContains(t, claimAsNode("standby", false), "--adopt-data-dir")
	require.ErrorContains(t, claimAsNode(owner, false), "--adopt-data-dir")
	require.NoError(t, claimAsNode(owner, true))
	require.NoError(t, claimAsNode(owner, false))
	require.ErrorContains(t, claimAsNode("standby", true), "belongs to")
}
