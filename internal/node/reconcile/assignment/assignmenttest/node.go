// Package assignmenttest builds the node and the store on which the reconciler's parts are tested.
package assignmenttest

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// OpenStore returns an empty store in memory, which is closed at the end of the test.
func OpenStore(t testing.TB, params blob.Params) *store.Store {
	return OpenStoreOnFS(t, params, vfs.NewMem())
}

// OpenStoreOnFS is OpenStore for the new or existing store in fileSystem.
func OpenStoreOnFS(t testing.TB, params blob.Params, fileSystem vfs.FS) *store.Store {
	opened, err := store.Open(store.Config{FS: fileSystem, Directory: "/store", Params: params})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

// NewNode returns node self in the current epoch of cluster. It has no client.
func NewNode(t testing.TB, cluster *committeetest.Cluster, self committee.NodeID, index *store.Store) *assignment.Node {
	agent, err := membership.NewAgent(membership.Config{
		FS: vfs.NewMem(), Directory: "/agent", ClusterKey: cluster.ClusterPublicKey,
		Self: identity.Peer{Role: identity.RoleNode, ID: string(self)},
	})
	require.NoError(t, err)
	require.NoError(t, agent.InstallCommittee(cluster.Committee.Bytes()))
	return assignment.NewNode(assignment.Config{
		Self: self, Store: index, Agent: agent, Now: time.Now, Logger: slog.New(slog.DiscardHandler),
		GetCoreDelay: func() time.Duration { return 0 },
	})
}

// StorePairs stores the pair of shard for pairCount blobs, and returns their IDs. The content of each is its index.
func StorePairs(t testing.TB, target *store.Store, params blob.Params, shard, pairCount int) (ids []blob.ID) {
	encoder, err := erasure.NewCodec(params)
	require.NoError(t, err)
	writers := make([]*store.PairWriter, pairCount)
	for index := range writers {
		metadata, pairGroups, err := encoder.EncodeBlob(binary.BigEndian.AppendUint32(nil, uint32(index)))
		require.NoError(t, err)
		writers[index], err = target.CreatePair(metadata, shard, 0)
		require.NoError(t, err)
		require.NoError(t, writers[index].WriteGroup(0, pairGroups[0][params.GetSliverIndex(metadata.GetID(), shard)]))
		ids = append(ids, metadata.GetID())
	}
	require.NoError(t, errors.Join(target.CommitPairs(writers, nil)...))
	return ids
}
