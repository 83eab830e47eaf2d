package etcdstore

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
)

// waitForClusterVersion waits until server has applied the version that etcd sets after each start. It holds its membership
// lock while it writes that, so a test's Put would otherwise wait for the test's own lock of the database.
func waitForClusterVersion(t *testing.T, server *runningMember) {
	require.Eventually(t, func() bool {
		current := server.ClusterVersion()
		return current != nil && version.Cluster(current.String()) == version.Cluster(version.Version)
	}, testTimeout, 20*time.Millisecond)
}

func TestMemberWithBlockedWritesReportsNoLeader(t *testing.T) {
	t.Parallel()
	for name, isLeader := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			members := startMembers(t, 3)
			writeValue(t, members, "value")
			waitForValue(t, members, "value")
			index := slices.IndexFunc(members, func(member *testMember) bool { return member.store.IsLeader() == isLeader })
			stalled := members[max(index, 0)].store
			server := stalled.running.Load()
			waitForClusterVersion(t, server)
			// etcd holds this lock during the fsync of its database.
			transaction := server.Backend().BatchTx()
			transaction.LockOutsideApply()
			unlock := sync.OnceFunc(transaction.Unlock)
			defer unlock()
			require.Eventually(t, func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, _ = server.Put(ctx, &etcdserverpb.PutRequest{Key: []byte("other")}) // It times out in the blocked apply loop.
				status := stalled.getStatus()
				return !status.HasLeader && !status.IsLeader && server.Leader() != 0
			}, testTimeout, 20*time.Millisecond)
			unlock()
			require.Eventually(t, stalled.IsInQuorum, testTimeout, 20*time.Millisecond)
		})
	}
}

func TestLeaderWithABlockedDatabaseTransfersItsLeadership(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "first")
	waitForValue(t, members, "first")
	index := max(0, slices.IndexFunc(members, func(member *testMember) bool { return member.store.IsLeader() }))
	server := members[index].store.running.Load()
	waitForClusterVersion(t, server)
	transaction := server.Backend().BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := server.Put(ctx, &etcdserverpb.PutRequest{Key: []byte("other")})
	require.Error(t, err)
	writeValue(t, slices.Concat(members[:index], members[index+1:]), "last")
}

func TestLeaderThatBlocksWhileItWritesTheClusterVersionIsReplaced(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "first")
	waitForValue(t, members, "first")
	index := max(0, slices.IndexFunc(members, func(member *testMember) bool { return member.store.IsLeader() }))
	server := members[index].store.running.Load()
	waitForClusterVersion(t, server)
	// etcd holds both locks during that write.
	membershipLock := server.Cluster().(sync.Locker)
	membershipLock.Lock()
	defer membershipLock.Unlock()
	transaction := server.Backend().BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	go func() { _, _ = server.Put(t.Context(), &etcdserverpb.PutRequest{Key: []byte("other")}) }()
	require.Eventually(t, server.isStalled, testTimeout, 20*time.Millisecond)
	writeValue(t, slices.Concat(members[:index], members[index+1:]), "last")
}
