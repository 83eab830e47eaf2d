package etcdstore

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/knownbug"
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

func TestMemberResumesItsLogBesideAnEarlierRelease(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "value")
	waitForValue(t, members, "value")
	generation := members[0].store.readGeneration()
	for _, member := range members {
		member.stop()
	}
	members[1].serveConstantStatus(memberStatus{Generation: generation})
	members[0].start()
	require.Eventually(t, func() bool { return members[0].store.getStatus().Generation == generation }, testTimeout, 20*time.Millisecond)
}

func TestMemberJoinsTheOlderGenerationOfAnEarlierRelease(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "value")
	waitForValue(t, members, "value")
	for _, member := range members[1:] {
		member.stop()
	}
	members[1].serveConstantStatus(memberStatus{Generation: "older"})
	require.Eventually(t, func() bool { return members[0].store.getStatus().Generation == "older" }, testTimeout, 20*time.Millisecond)
}

func TestMemberDoesNotResumeItsLogIfOneReleaseHasAMajority(t *testing.T) {
	t.Parallel()
	for name, usesSeeds := range map[string]bool{"earlier release": false, "this release": true} {
		t.Run(name, func(t *testing.T) {
			members := startMembers(t, 3)
			writeValue(t, members, "value")
			waitForValue(t, members, "value")
			generation := members[0].store.readGeneration()
			for _, member := range members {
				member.stop()
			}
			members[1].serveConstantStatus(memberStatus{Generation: generation})
			members[2].serveConstantStatus(memberStatus{Generation: generation, UsesSeeds: usesSeeds})
			members[0].start()
			store := members[0].store
			isRunning := func() bool { return store.running.Load() != nil }
			require.Eventually(t, func() bool { return isRunning() || store.seed.Load().Value != nil }, testTimeout, 20*time.Millisecond)
			require.Never(t, isRunning, 4*checkInterval, 20*time.Millisecond)
		})
	}
}

// Each member reports no seeds, so the others resume their logs as they do beside an earlier release.
func TestRolledBackMajorityWithAnEarlierReleaseDoesNotCrash(t *testing.T) {
	knownbug.ExpectFailure(t, 308)
	members := createMembers(t, 3)
	for _, member := range members {
		member.wrapHandler = func(store http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != surveyPath {
					store.ServeHTTP(w, r)
					return
				}
				status := store.(*Store).getStatus()
				status.UsesSeeds = false
				_ = json.NewEncoder(w).Encode(status)
			})
		}
		member.start()
	}
	writeValue(t, members, "first")
	waitForValue(t, members, "first")
	majority, snapshots := members[1:], []string{t.TempDir(), t.TempDir()}
	for index, member := range majority {
		require.NoError(t, os.CopyFS(snapshots[index], os.DirFS(member.config.DataDirectory)))
	}
	for index := range 20 {
		writeValue(t, members, fmt.Sprint("value ", index))
	}
	waitForValue(t, members, "value 19")
	members[0].stop()
	for index, member := range majority {
		member.stop()
		member.wipeDisk()
		require.NoError(t, os.CopyFS(member.config.DataDirectory, os.DirFS(snapshots[index])))
	}
	for _, member := range majority {
		member.start()
	}
	writeValue(t, majority, "last")
	// A paused member continues with its log.
	paused := members[0].store
	go func() { _ = paused.runMember(t.Context(), paused.readGeneration()) }()
	waitForValue(t, members, "last")
}

// A member with a hung disk answers surveys, but never votes.
func TestMemberJoinsAnEarlierReleaseIfAMajorityWithoutItElectsNoLeader(t *testing.T) {
	t.Parallel()
	for name, usesSeeds := range map[string]bool{"earlier release hangs": false, "this release hangs": true} {
		t.Run(name, func(t *testing.T) {
			members := startMembers(t, 3)
			writeValue(t, members, "value")
			waitForValue(t, members, "value")
			generation := members[0].store.readGeneration()
			for _, member := range members {
				member.stop()
			}
			members[1].serveConstantStatus(memberStatus{Generation: generation})
			members[2].serveConstantStatus(memberStatus{Generation: generation, UsesSeeds: usesSeeds, HasLeader: !usesSeeds})
			members[0].start()
			require.Eventually(t, func() bool { return members[0].store.getStatus().Generation == generation }, testTimeout, 20*time.Millisecond)
		})
	}
}
