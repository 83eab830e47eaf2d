package etcdstore

import (
	"net"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestMajorityWithAWipedMemberElectsALeader(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "first")
	waitForValue(t, members, "first")
	members[2].stop()
	members[1].stop()
	members[1].wipeDisk()
	members[1].start()
	writeValue(t, members[:2], "second")
	members[2].start()
	waitForValue(t, members, "second")
}

func TestMemberThatCannotStartLeavesTheLeaderAlone(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "first")
	waitForValue(t, members, "first")
	members[2].stop()
	writeValue(t, members[:2], "second")
	waitForValue(t, members[:2], "second")
	listener, err := net.Listen("tcp", members[2].store.self.PeerAddress)
	require.NoError(t, err)
	defer listener.Close()

	const startCount = 5
	firstTerm := members[0].store.running.Load().Term()
	for range startCount {
		require.ErrorContains(t, members[2].store.Run(t.Context()), "address already in use")
	}
	require.Less(t, members[0].store.running.Load().Term(), firstTerm+startCount)
}

func TestRaftTrafficIgnoresTheProxyVariable(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "http://proxy.invalid:3128")
	t.Setenv("NO_PROXY", "")
	_, err := New(Config{Identity: issueController(t), Members: []Member{{ID: "c0"}}})
	require.NoError(t, err)
	peerTransport, err := transport.NewTransport(transport.TLSInfo{}, time.Second)
	require.NoError(t, err)
	proxy, err := peerTransport.Proxy(&http.Request{URL: &url.URL{Scheme: "https", Host: "controller.invalid:7500"}})
	require.NoError(t, err)
	require.Nil(t, proxy)
}

func issueController(t *testing.T) *identity.Identity {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	self, err := authority.Issue(identity.Peer{Role: identity.RoleController, ID: "c0"})
	require.NoError(t, err)
	return self
}

func TestLeaderYieldsToAFollowerWithMoreCallers(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "first")
	waitForValue(t, members, "first")
	follower := members[slices.IndexFunc(members, func(member *testMember) bool { return !member.store.IsLeader() })]
	follower.callerCount.Store(4)
	require.Eventually(t, follower.store.IsLeader, testTimeout, 20*time.Millisecond)
}

func TestLeaderYieldsToAFollowerWithFewerCallersThatItNeeds(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "first")
	waitForValue(t, members, "first")
	follower := members[slices.IndexFunc(members, func(member *testMember) bool { return !member.store.IsLeader() })]
	for _, member := range members {
		if member.store.IsLeader() {
			member.callerCount.Store(4)
			member.needsCallers.Store(true)
		}
	}
	follower.callerCount.Store(3)
	require.Eventually(t, follower.store.IsLeader, testTimeout+callerComparisonInterval, 20*time.Millisecond)
}

func TestYieldsBackOffUntilNoCallerIsNeeded(t *testing.T) {
	var backoff yieldBackoff
	var yieldIndexes []int
	for index := range 13 {
		if backoff.recordComparison(index != 10) {
			yieldIndexes = append(yieldIndexes, index)
		}
	}
	require.Equal(t, []int{1, 4, 9, 12}, yieldIndexes)
}

func TestWitnessQuorumOutranksTheCallerCount(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "first")
	waitForValue(t, members, "first")
	index := slices.IndexFunc(members, func(member *testMember) bool { return member.store.IsLeader() })
	withQuorum, withoutQuorum := members[index], members[(index+1)%len(members)]
	withQuorum.reachesReplica.Store(true)
	withoutQuorum.callerCount.Store(4)
	require.False(t, withQuorum.store.isBetterConnected(withoutQuorum.store.getStatus()))
	require.Eventually(t, withoutQuorum.store.IsLeader, testTimeout+callerComparisonInterval, 20*time.Millisecond, "it may reach all")
	require.Eventually(t, withQuorum.store.IsLeader, testTimeout, 20*time.Millisecond)
}
