package etcdstore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A paused or cut-off member keeps its generation, and may hold entries that the majority has lost.
func TestRestartedMajorityLeavesItsGeneration(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "value")
	waitForValue(t, members, "value")
	generation := members[0].store.readGeneration()
	for _, member := range members {
		member.stop()
	}
	for _, member := range members[1:] {
		member.start()
	}
	waitForValue(t, members[1:], "value")
	require.NotEqual(t, generation, members[1].store.readGeneration())
}

func TestNewGenerationTakesTheLatestValueOfAMajority(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "first")
	waitForValue(t, members, "first")
	members[0].stop()
	// The writes exceed etcd's snapshot count.
	for index := range 100 {
		writeValue(t, members[1:], fmt.Sprint("value ", index))
	}
	writeValue(t, members[1:], "last")
	// A follower may not yet know that its last entry is committed.
	follower := members[1+slices.IndexFunc(members[1:], func(member *testMember) bool { return !member.store.IsLeader() })]
	follower.stop()
	members[1].stop()
	members[2].stop()
	members[0].start()
	follower.start()
	waitForValue(t, []*testMember{members[0], follower}, "last")
}

// Such a member would resume its log, which may have been rolled back.
func TestMemberOlderThan81d8f49IsNoPartOfAMajority(t *testing.T) {
	members := createMembers(t, 3)
	members[0].start()
	members[1].serveConstantStatus(memberStatus{IsEmpty: true})
	store := members[0].store
	require.Eventually(t, func() bool { return len(store.fetchMemberStatuses(t.Context()).mismatched) == 1 }, testTimeout, 20*time.Millisecond)
	require.Never(t, func() bool { return store.running.Load() != nil }, 4*checkInterval, 20*time.Millisecond)
}
