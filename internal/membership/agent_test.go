package membership_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

var testParams = blob.Params{ShardCount: 4, PartitionCount: 2, StripeSize: 256 << 10}

func newAgent(t *testing.T, cluster *committeetest.Cluster, fs vfs.FS) *membership.Agent {
	agent, err := membership.NewAgent(membership.Config{
		FS: fs, Directory: "/m", ClusterKey: cluster.ClusterPublicKey, Self: identity.Peer{Role: identity.RoleNode, ID: "n0"},
	})
	require.NoError(t, err)
	return agent
}

func applyDocuments(agent *membership.Agent, documents membership.Documents) error {
	return agent.ApplyReply(membership.HeartbeatReply{Documents: documents})
}

func TestPublishedViewSurvivesPowerLoss(t *testing.T) {
	cluster, fs := committeetest.New(t, testParams, 4), vfs.NewCrashableMem()
	agent := newAgent(t, cluster, fs)
	require.Nil(t, agent.GetView())
	changed, first := agent.GetChangeSignal(), cluster.Committee
	partitions := committee.PartitionSet{}.With(1)
	require.NoError(t, applyDocuments(agent, membership.Documents{
		Committee:  cluster.AdvanceEpoch().Bytes(),
		Acceptance: membership.SignDocument(cluster.ClusterKey, membership.Acceptance{Epoch: 2, Node: "n0", Partitions: partitions}),
	}))
	<-changed

	agent = newAgent(t, cluster, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.NoError(t, agent.InstallCommittee(first.Bytes()))
	require.EqualValues(t, 2, agent.GetView().Committee.Epoch)
	require.Equal(t, partitions, agent.GetView().AcceptedPartitions)
}

func TestAcceptanceAndAdviceAreBoundToTheirEpoch(t *testing.T) {
	cluster := committeetest.New(t, testParams, 4)
	agent := newAgent(t, cluster, vfs.NewMem())
	require.NoError(t, agent.ApplyReply(membership.HeartbeatReply{
		Documents:    membership.Documents{Committee: cluster.Committee.Bytes()},
		RoutingState: &membership.RoutingState{Epoch: 1, DownNodes: map[committee.NodeID]bool{"n1": true}},
	}))
	accept := func(epoch uint64, node committee.NodeID) committee.PartitionSet {
		acceptance := membership.Acceptance{Epoch: epoch, Node: node, Partitions: committee.PartitionSet{}.With(0)}
		require.NoError(t, applyDocuments(agent, membership.Documents{Acceptance: membership.SignDocument(cluster.ClusterKey, acceptance)}))
		return agent.GetView().AcceptedPartitions
	}
	require.Empty(t, accept(1, "n1"))
	require.Empty(t, accept(2, "n0"))
	require.NotEmpty(t, accept(1, "n0"))
	require.True(t, agent.GetView().RoutingState.IsSlotComplete(0, 0))

	require.NoError(t, agent.InstallCommittee(cluster.AdvanceEpoch().Bytes()))
	require.Empty(t, accept(1, "n0"))
	require.False(t, agent.GetView().RoutingState.IsSlotComplete(0, 0))
	require.True(t, agent.GetView().RoutingState.IsDown("n1"))
}

func TestFailingDiskHoldsBackCommitteesButNotTheBlocklist(t *testing.T) {
	cluster := committeetest.New(t, testParams, 4)
	failure := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	agent := newAgent(t, cluster, errorfs.Wrap(vfs.NewMem(), failure))
	failure.On()
	policy := membership.Policy{Version: 1, Blocklist: membership.Blocklist{{1}}}
	require.ErrorIs(t, applyDocuments(agent, membership.Documents{
		Committee: cluster.Committee.Bytes(), Policy: membership.SignDocument(cluster.ClusterKey, policy),
	}), errorfs.ErrInjected)
	require.Nil(t, agent.GetView())
	require.True(t, agent.IsBlocked(blob.ID{1}))
}

func TestAbandonedEpochIsNotInstalled(t *testing.T) {
	cluster := committeetest.New(t, testParams, 4)
	agent := newAgent(t, cluster, vfs.NewMem())
	checkpoint := membership.SignDocument(cluster.ClusterKey, membership.Checkpoint{Revision: 5, Epoch: 1, ReservedEpoch: 3})
	require.NoError(t, applyDocuments(agent, membership.Documents{Committee: cluster.Committee.Bytes(), Checkpoint: checkpoint}))
	older := membership.SignDocument(cluster.ClusterKey, membership.Checkpoint{Revision: 4, Epoch: 1, ReservedEpoch: 2})
	require.Error(t, applyDocuments(agent, membership.Documents{Checkpoint: older}))
	require.ErrorContains(t, agent.InstallCommittee(cluster.AdvanceEpoch().Bytes()), "abandoned")
	require.NoError(t, agent.InstallCommittee(cluster.AdvanceEpoch().Bytes()))
}

func TestDamagedFileCountsAsAbsent(t *testing.T) {
	cluster, fs := committeetest.New(t, testParams, 4), vfs.NewMem()
	require.NoError(t, newAgent(t, cluster, fs).InstallCommittee(cluster.Committee.Bytes()))
	require.NoError(t, durable.WriteFile(fs, "/m/committee", []byte("damaged")))
	require.Nil(t, newAgent(t, cluster, fs).GetView())
}

// FuzzParseDocument checks that only the signed bytes of the right type parse.
func FuzzParseDocument(f *testing.F) {
	cluster := committeetest.New(f, testParams, 4)
	valid := membership.SignDocument(cluster.ClusterKey, membership.Policy{Version: 1})
	f.Add(valid)
	f.Add(membership.SignDocument(cluster.ClusterKey, membership.Checkpoint{Revision: 1}))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := membership.ParseDocument[membership.Policy](data, cluster.ClusterPublicKey)
		require.Equal(t, string(data) == string(valid), err == nil)
	})
}

func TestRemovedDirectoryIsCreatedAgain(t *testing.T) {
	cluster, fs := committeetest.New(t, testParams, 4), vfs.NewMem()
	agent := newAgent(t, cluster, fs)
	require.NoError(t, fs.RemoveAll("/m"))
	require.NoError(t, agent.InstallCommittee(cluster.Committee.Bytes()))
	require.NotNil(t, newAgent(t, cluster, fs).GetView())
}

func TestLowerFormatIsNeverAdopted(t *testing.T) {
	cluster := committeetest.New(t, testParams, 4)
	agent := newAgent(t, cluster, vfs.NewMem())
	require.NoError(t, agent.InstallCommittee(cluster.Committee.Bytes()))
	lower := cluster.AdvanceEpoch(func(draft *committee.Draft) { draft.Format, draft.ConfirmedFormat = 1, 1 }).Bytes()
	require.ErrorContains(t, agent.InstallCommittee(lower), "format 3 is active")
	require.ErrorContains(t, applyDocuments(agent, membership.Documents{Committee: lower}), "format 3 is active")
	require.EqualValues(t, 1, agent.GetCommittee().Epoch)
}

func TestCachedEncodingOfRoutingStateEqualsThePlainOne(t *testing.T) {
	for _, plain := range []membership.RoutingState{{Version: 1}, {
		Version: 2, Epoch: 3, DueFormat: 3, DownNodes: map[committee.NodeID]bool{"n1": true},
		IncompleteSlots: map[int]committee.ShardSet{4095: committee.NewShardSet(5)}, FillAddresses: map[string]string{"g0": "192.0.2.1:7"},
	}} {
		cached := *plain.WithCachedEncoding()
		require.Equal(t, codec.Marshal(plain), codec.Marshal(cached))
		announced := map[int]map[int]committee.NodeID{1: {2: "n3"}}
		plain.FillAddresses, plain.NextOwners, cached.FillAddresses, cached.NextOwners = nil, announced, nil, announced
		var decoded membership.RoutingState
		require.NoError(t, codec.Unmarshal(codec.Marshal(cached), &decoded))
		require.Equal(t, plain, decoded)
	}
}
