package daemon

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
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

func TestUnboundDirectoryWithoutAnAcceptanceBelongsToTheOwnerOfItsSlots(t *testing.T) {
	cluster, directory := createUnboundDirectory(t)
	checkAsOwner := func(shard int) error {
		peer := identity.Peer{Role: identity.RoleNode, ID: string(cluster.Committee.GetSlot(0, shard).Owner)}
		return checkUnboundDirectory(&identity.Identity{Credential: identity.Credential{Peer: peer}, ClusterKey: cluster.ClusterPublicKey}, directory)
	}
	require.NoError(t, checkAsOwner(1))
	require.ErrorIs(t, checkAsOwner(2), store.ErrIncompatible)

	// A standby node has the same pairs once it has copied that slot in a notice period.
	standby := identity.Credential{Peer: identity.Peer{Role: identity.RoleNode, ID: "standby"}}
	require.NoError(t, checkUnboundDirectory(&identity.Identity{Credential: standby, ClusterKey: cluster.ClusterPublicKey}, directory))
}

func TestOwnerOfEmptyPartitionsAcceptsItsEarlyCopies(t *testing.T) {
	params := blob.Params{ShardCount: 4, PartitionCount: 2, StripeSize: blob.MinStripeSize}
	directory, self := t.TempDir(), committeetest.GetNodeID(4)
	config := store.Config{FS: vfs.Default, Directory: filepath.Join(directory, storeDirectory), Params: params}
	opened, err := store.Open(config)
	require.NoError(t, err)
	emptyPartition := 1 - params.GetPartition(assignmenttest.StorePairs(t, opened, params, 1, 1)[0])
	require.NoError(t, opened.Close())
	cluster := committeetest.New(t, params, 5, func(draft *committee.Draft) { draft.Slots[emptyPartition][0].Owner = self })
	peer := identity.Peer{Role: identity.RoleNode, ID: string(self)}
	require.ErrorIs(t, checkStoredSlots(peer, directory, cluster.Committee), store.ErrIncompatible, "without the node's partition")

	opened, err = store.Open(config)
	require.NoError(t, err)
	require.NoError(t, opened.MarkSynced(emptyPartition))
	require.NoError(t, opened.Close())
	require.NoError(t, checkStoredSlots(peer, directory, cluster.Committee))
}

func TestStandbyDoesNotBindTheUnboundDirectoryOfAnotherNode(t *testing.T) {
	knownbug.ExpectFailure(t, 4006)
	cluster, dataDirectory := createUnboundDirectory(t)
	claimAsNode := func(id string) error {
		directory, credential := t.TempDir(), identity.Credential{Peer: identity.Peer{Role: identity.RoleNode, ID: id}}
		require.NoError(t, vfs.Default.MkdirAll(filepath.Join(directory, IdentityDirectory), 0o700))
		locks, err := claimDirectories(&identity.Identity{Credential: credential, ClusterKey: cluster.ClusterPublicKey}, directory, dataDirectory)
		locks.release()
		return err
	}
	t.Log("result of the standby's start:", claimAsNode("standby"))
	require.NoError(t, claimAsNode(string(cluster.Committee.GetSlot(0, 1).Owner)))
}
