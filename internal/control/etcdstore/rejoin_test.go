package etcdstore

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestRejoinedMemberIgnoresADelayedHeartbeatOfTheFormerLeader(t *testing.T) {
	members := startMembers(t, 3)
	// The writes exceed etcd's snapshot count.
	for range 150 {
		writeValue(t, members, "first")
	}
	waitForValue(t, members, "first")
	index := slices.IndexFunc(members, func(member *testMember) bool { return !member.store.IsLeader() })
	follower, server := members[index], members[index].store.running.Load()
	heartbeat := &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(server.Lead()), To: new(uint64(server.MemberID())),
		Term: new(server.Term()), Commit: new(server.CommittedIndex()),
	}
	follower.stop()
	follower.start()
	require.Eventually(t, func() bool {
		server = follower.store.running.Load()
		return server != nil
	}, testTimeout, time.Millisecond)
	require.NoError(t, server.Process(t.Context(), heartbeat))
	writeValue(t, members, "last")
	waitForValue(t, members, "last")
}
