package etcdstore

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
)

func TestLeaderIsReplacedOnlyIfItLacksTheFormatOfTheState(t *testing.T) {
	members := createMembers(t, 3)
	var outdated atomic.Pointer[Store]
	for _, member := range members {
		member.config.GetStateFormat = func(state []byte) int {
			format, _ := strconv.Atoi(string(state))
			return format
		}
		member.wrapHandler = func(store http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != statusPath || store != outdated.Load() {
					store.ServeHTTP(w, r)
					return
				}
				status := outdated.Load().getStatus()
				status.Format = committee.LatestFormat - 1
				_ = json.NewEncoder(w).Encode(status)
			})
		}
		member.start()
	}
	writeValue(t, members, strconv.Itoa(committee.LatestFormat-1))
	require.Eventually(t, func() bool {
		index := slices.IndexFunc(members, func(member *testMember) bool { return member.store.IsLeader() })
		if index >= 0 {
			outdated.Store(members[index].store)
		}
		return index >= 0
	}, testTimeout, 20*time.Millisecond)
	for _, member := range members {
		require.False(t, member.store.isLeaderOutdated(t.Context(), member.store.running.Load()))
	}

	writeValue(t, members, strconv.Itoa(committee.LatestFormat))
	isSuccessor := func(member *testMember) bool { return member.store != outdated.Load() && member.store.IsLeader() }
	require.Eventually(t, func() bool { return slices.ContainsFunc(members, isSuccessor) }, testTimeout, 20*time.Millisecond)
}
