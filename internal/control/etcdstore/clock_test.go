package etcdstore

import (
	"crypto/tls"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The leader sees the same certificates as with a clock that is past their end.
func TestLeaderLeavesTheQuorumWhileOtherCertificatesAreExpired(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "first")
	waitForValue(t, members, "first")
	var expired *tls.Certificate
	// The clock of a bubble starts in the year 2000.
	synctest.Test(t, func(t *testing.T) {
		issued, err := members[0].authority.Issue(members[0].config.Identity.Peer)
		require.NoError(t, err)
		expired, err = issued.GetServerTLSConfig().GetCertificate(nil)
		require.NoError(t, err)
	})
	var leader *testMember
	require.Eventually(t, func() bool {
		if leader != nil && leader.store.running.Load() == nil {
			return true
		}
		if index := slices.IndexFunc(members, func(member *testMember) bool { return member.store.IsLeader() }); index >= 0 && members[index] != leader {
			for _, member := range members {
				member.apiCertificate.Store(expired)
			}
			leader = members[index]
			leader.apiCertificate.Store(nil)
		}
		return false
	}, testTimeout, 20*time.Millisecond)
	writeValue(t, members, "second")
	for _, member := range members {
		member.apiCertificate.Store(nil)
	}
	waitForValue(t, members, "second")
}
