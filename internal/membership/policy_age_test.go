package membership_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestHungDiskKeepsNoGatewayOrEdgeFromAdoptingDocuments(t *testing.T) {
	for _, role := range []identity.Role{identity.RoleGateway, identity.RoleEdge} {
		synctest.Test(t, func(t *testing.T) {
			cluster, memory, resumed := committeetest.New(t, testParams, 4), vfs.NewMem(), make(chan struct{})
			hungDisk := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate {
					<-resumed
				}
				return nil
			}))
			agent, err := membership.NewAgent(membership.Config{
				FS: hungDisk, Directory: "/m", ClusterKey: cluster.ClusterPublicKey, Self: identity.Peer{Role: role, ID: "p0"},
			})
			require.NoError(t, err)
			for version := range byte(3) {
				policy := membership.Policy{Version: uint64(version) + 1, Blocklist: membership.Blocklist{{version}}}
				require.NoError(t, agent.InstallPolicy(membership.SignDocument(cluster.ClusterKey, policy)))
				require.NoError(t, agent.InstallCommittee(cluster.AdvanceEpoch().Bytes()))
				require.True(t, agent.IsBlocked(blob.ID{version}))
			}

			close(resumed)
			synctest.Wait()
			restarted := newAgent(t, cluster, memory)
			require.True(t, restarted.IsBlocked(blob.ID{2}))
			require.Equal(t, cluster.Committee.Epoch, restarted.GetCommittee().Epoch)
		})
	}
}

func TestRequestsShareOneWaitForARenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := committeetest.New(t, testParams, 4)
		agent := newAgent(t, cluster, vfs.NewMem())
		require.NoError(t, agent.InstallPolicy(membership.SignDocument(cluster.ClusterKey, membership.Policy{Version: 1})))
		require.False(t, agent.WaitForPolicy(), "before the first confirmation")
		requestTime := time.Now()
		agent.RenewPolicy(requestTime)
		time.Sleep(membership.MaxPolicyAge)
		agent.RenewPolicy(requestTime)
		require.False(t, agent.HasPolicy(), "a late reply counts from its request")

		go func() {
			<-agent.GetRenewalSignal()
			agent.RenewPolicy(time.Now())
		}()
		require.True(t, agent.WaitForPolicy())

		time.Sleep(membership.MaxPolicyAge)
		startTime := time.Now()
		for range 10 {
			require.False(t, agent.WaitForPolicy())
		}
		require.Less(t, time.Since(startTime), time.Second)
	})
}
