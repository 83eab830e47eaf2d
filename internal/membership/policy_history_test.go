package membership_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/gimbal/internal/base/codec"
	_ "github.com/vanterra/gimbal/internal/base/propertytest"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
)

func newIDs(first, end int) (ids []blob.ID) {
	for index := first; index < end; index++ {
		ids = append(ids, blob.ID(blob.Sum(fmt.Append(nil, index))))
	}
	return ids
}

func TestBlocklistIsEncodedLikeTheMapOfFormat1(t *testing.T) {
	type format1Policy struct {
		Version   uint64           `cbor:"1,keyasint"`
		Blocklist map[blob.ID]bool `cbor:"2,keyasint,omitempty"`
	}
	universe := newIDs(0, 400)
	rapid.Check(t, func(t *rapid.T) {
		var policy membership.Policy
		expected := format1Policy{Blocklist: map[blob.ID]bool{}}
		for range 3 {
			added := append(rapid.SliceOf(rapid.SampledFrom(universe)).Draw(t, "added"), universe[:rapid.IntRange(0, 300).Draw(t, "count")]...)
			removed := rapid.SliceOf(rapid.SampledFrom(universe)).Draw(t, "removed")
			policy.Blocklist = policy.Blocklist.WithChanges(added, removed)
			for _, id := range added {
				expected.Blocklist[id] = true
			}
			maps.DeleteFunc(expected.Blocklist, func(id blob.ID, _ bool) bool { return slices.Contains(removed, id) })
			require.Equal(t, codec.Marshal(expected), codec.Marshal(policy))
			var decoded membership.Policy
			require.NoError(t, codec.Unmarshal(codec.Marshal(expected), &decoded))
			require.False(t, slices.ContainsFunc(universe, func(id blob.ID) bool { return decoded.Blocklist.Has(id) != expected.Blocklist[id] }))
		}
	})
}

func FuzzBlocklist(f *testing.F) {
	f.Add([]byte{})
	f.Add(codec.Marshal(membership.Blocklist{{1}, {2}}))
	f.Add(codec.Marshal(membership.Blocklist{{2}, {1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var list membership.Blocklist
		if list.UnmarshalCBOR(data) == nil {
			require.Equal(t, data, codec.Marshal(list))
			require.True(t, slices.IsSortedFunc(list, blob.CompareIDs))
		}
	})
}

// signPolicies returns the histories of count policies, which each block one more than the 1,000 first IDs.
func signPolicies(cluster *committeetest.Cluster, count int) (histories []membership.PolicyHistory) {
	policy, history := membership.Policy{Blocklist: membership.Blocklist{}.WithChanges(newIDs(0, 1000), nil)}, membership.PolicyHistory{}
	for index := range count {
		policy.Version, policy.Blocklist = uint64(index+1), policy.Blocklist.WithChanges(newIDs(1000+index, 1001+index), nil)
		history = history.WithPolicy(membership.SignDocument(cluster.ClusterKey, policy))
		histories = append(histories, history)
	}
	return histories
}

func TestPolicyUpdatesAreSmallAndCanBeForwarded(t *testing.T) {
	cluster, disk := committeetest.New(t, testParams, 4), vfs.NewMem()
	histories, first, second := signPolicies(cluster, 100), newAgent(t, cluster, disk), newAgent(t, cluster, vfs.NewMem())
	updateAgent := func(agent *membership.Agent, source membership.PolicyHistory) (size int) {
		_, held := agent.GetSignedPolicy()
		update := source.GetUpdate(held.GetID())
		require.NoError(t, agent.InstallPolicy(update))
		_, held = agent.GetSignedPolicy()
		require.Equal(t, source.GetUpdate(0), held.GetUpdate(0))
		return len(update)
	}
	require.Greater(t, updateAgent(first, histories[0]), 35_000)
	updateAgent(second, histories[0])
	require.Less(t, updateAgent(first, histories[1]), 500)
	require.Less(t, updateAgent(first, histories[3]), 1000)
	_, forwarded := first.GetSignedPolicy()
	require.Less(t, updateAgent(second, forwarded), 1000)
	require.True(t, newAgent(t, cluster, disk).IsBlocked(newIDs(1003, 1004)[0]), "after a restart")

	// Replies to earlier requests of an agent that has advanced meanwhile.
	require.NoError(t, first.InstallPolicy(histories[3].GetUpdate(histories[0].GetID())))
	require.NoError(t, first.InstallPolicy(histories[5].GetUpdate(histories[0].GetID())))
	require.ErrorContains(t, first.InstallPolicy(histories[8].GetUpdate(histories[6].GetID())), "does not apply")
	version, _ := first.GetSignedPolicy()
	require.EqualValues(t, 6, version)

	require.Greater(t, updateAgent(first, histories[99]), 35_000, "the history no longer has the base")
}

func FuzzPolicyUpdate(f *testing.F) {
	cluster := committeetest.New(f, testParams, 4)
	histories := signPolicies(cluster, 2)
	update := histories[1].GetUpdate(histories[0].GetID())
	for offset := 0; offset < len(update); offset += 7 {
		changed := slices.Clone(update)
		changed[offset]++
		f.Add(changed)
	}
	f.Fuzz(func(t *testing.T, update []byte) {
		agent := newAgent(t, cluster, vfs.NewMem())
		require.NoError(t, agent.InstallPolicy(histories[0].GetUpdate(0)))
		_ = agent.InstallPolicy(update) // Only the resulting policy matters.
		version, held := agent.GetSignedPolicy()
		require.Equal(t, histories[version-1].GetUpdate(0), held.GetUpdate(0))
	})
}

// BenchmarkInstallBlock adds one ID to 200,000, in memory.
func BenchmarkInstallBlock(b *testing.B) {
	cluster := committeetest.New(b, testParams, 4)
	agent, err := membership.NewAgent(membership.Config{FS: vfs.NewMem(), Directory: "/m", ClusterKey: cluster.ClusterPublicKey})
	require.NoError(b, err)
	policy := membership.Policy{Blocklist: membership.Blocklist{}.WithChanges(newIDs(0, 200_000), nil)}
	require.NoError(b, agent.InstallPolicy(membership.SignDocument(cluster.ClusterKey, policy)))
	for b.Loop() {
		b.StopTimer()
		_, held := agent.GetSignedPolicy()
		policy.Version, policy.Blocklist = policy.Version+1, policy.Blocklist.WithChanges([]blob.ID{blob.ID(blob.Sum(fmt.Append(nil, "new", policy.Version)))}, nil)
		update := held.WithPolicy(membership.SignDocument(cluster.ClusterKey, policy)).GetUpdate(held.GetID())
		b.ReportMetric(float64(len(update)), "update-bytes")
		b.StartTimer()
		require.NoError(b, agent.InstallPolicy(update))
	}
}

// Bug 6143: such a node received the whole policy again every second.
func TestNodeThatCannotPersistItsPolicyRetriesWithoutATransfer(t *testing.T) {
	cluster, disk, failure := committeetest.New(t, testParams, 4), vfs.NewMem(), &errorfs.Toggle{Injector: errorfs.ErrInjected}
	history, agent := signPolicies(cluster, 1)[0], newAgent(t, cluster, errorfs.Wrap(disk, failure))
	failure.On()
	require.ErrorIs(t, applyDocuments(agent, membership.Documents{Policy: history.GetUpdate(0)}), errorfs.ErrInjected)
	_, held := agent.GetSignedPolicy()
	update := history.GetUpdate(held.GetID())
	require.Less(t, len(update), 100)
	require.Less(t, history.EstimateUpdateSize(held.GetID()), 100)

	failure.Off()
	require.NoError(t, applyDocuments(agent, membership.Documents{Policy: update}))
	require.True(t, newAgent(t, cluster, disk).IsBlocked(newIDs(0, 1)[0]), "after a restart")
}
