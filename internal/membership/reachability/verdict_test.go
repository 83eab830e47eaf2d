package reachability_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/membership/reachability"
)

type verdicts = map[committee.NodeID]reachability.Verdict

func newCommittee(t require.TestingT, servingCount, standbyCount int) *committee.Committee {
	params, members := blob.GetDefaultParams(), committeetest.NewMembers(servingCount+standbyCount)
	var serving []committee.NodeID
	for _, member := range members[:servingCount] {
		serving = append(serving, member.ID)
	}
	plan, err := planner.Plan(planner.PlanInput{
		Epoch: 1, Params: params, Members: members, Request: planner.Request{Activate: serving},
	})
	require.NoError(t, err)
	return committeetest.New(t, params, 1).Sign(plan.Draft)
}

// probeUntilStable lets every node probe as instructed. isFailed says whether a probe is reported as failed.
func probeUntilStable(c *committee.Committee, isFailed func(from, to committee.NodeID) bool) (result verdicts) {
	suspects := map[committee.NodeID]bool{}
	for range 3 {
		reports := reachability.Reports{Nodes: map[committee.NodeID]reachability.Report{}}
		for _, member := range c.Members {
			probed := slices.Concat(
				reachability.GetLinkedNodes(c, member.ID), reachability.GetEscalationTargets(c, member.ID, suspects))
			failed := slices.DeleteFunc(probed, func(node committee.NodeID) bool { return !isFailed(member.ID, node) })
			reports.Nodes[member.ID] = reachability.Report{Unreachable: failed}
		}
		result, suspects = reachability.JudgeReports(c, reports), map[committee.NodeID]bool{}
		for node := range result {
			suspects[node] = true
		}
	}
	return result
}

func listEvictable(result verdicts) (nodes []committee.NodeID) {
	for node, verdict := range result {
		if verdict.JustifiesEviction() {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func TestCutInEitherDirectionNamesOnlyTheCutNodes(t *testing.T) {
	for _, servingCount := range []int{4, 16, 100} {
		c := newCommittee(t, servingCount, 2)
		cut := []committee.NodeID{"n1", committeetest.GetNodeID(servingCount)}
		for _, isFailed := range []func(from, to committee.NodeID) bool{
			func(from, to committee.NodeID) bool { return slices.Contains(cut, to) && from != to },
			func(from, to committee.NodeID) bool { return slices.Contains(cut, from) && from != to },
		} {
			result := probeUntilStable(c, isFailed)
			require.ElementsMatch(t, cut, listEvictable(result))
			for node, verdict := range result {
				require.Equal(t, slices.Contains(cut, node), !verdict.IsReachable(), "node %s of %d", node, servingCount)
			}
		}
	}
}

func TestOnlyTheMinorityOfASplitIsEvictable(t *testing.T) {
	c := newCommittee(t, 16, 0)
	for minorityCount, expectedCount := range map[int]int{4: 4, 6: 6, 8: 0} {
		isInMinority := func(node committee.NodeID) bool {
			return slices.ContainsFunc(c.Members[:minorityCount], func(m committee.Member) bool { return m.ID == node })
		}
		evictable := listEvictable(probeUntilStable(c, func(from, to committee.NodeID) bool {
			return isInMinority(from) != isInMinority(to)
		}))
		require.Len(t, evictable, expectedCount)
		require.Empty(t, slices.DeleteFunc(evictable, isInMinority))
	}
}

func TestLyingNodesCannotEvictAnHonestNode(t *testing.T) {
	c := newCommittee(t, 16, 2)
	rapid.Check(t, func(t *rapid.T) {
		nodeIDs := rapid.Map(rapid.IntRange(0, 17), committeetest.GetNodeID)
		reports := reachability.Reports{Nodes: map[committee.NodeID]reachability.Report{}}
		// Five nodes own at most 20 shards, and f is 21.
		for _, liar := range rapid.SliceOfN(nodeIDs, 1, 5).Draw(t, "liars") {
			reports.Nodes[liar] = reachability.Report{Unreachable: rapid.SliceOfN(nodeIDs, 1, 30).Draw(t, "accused")}
		}
		for _, node := range listEvictable(reachability.JudgeReports(c, reports)) {
			require.Contains(t, reports.Nodes, node)
		}
	})
}

func TestGatewayReports(t *testing.T) {
	c := newCommittee(t, 16, 2)
	failed, isolated := reachability.Report{Unreachable: []committee.NodeID{"n3"}}, reachability.Report{
		Unreachable: []committee.NodeID{"n3"}, IsIsolated: true,
	}
	type gateways = map[string]reachability.Report
	for name, test := range map[string]struct {
		gateways                             gateways
		isReachable, isUnusable, isEvictable bool
	}{
		"isolated gateways": {gateways: gateways{"a": isolated, "b": isolated}, isReachable: true},
		"one of two":        {gateways: gateways{"a": failed, "b": {}}},
		"the only gateway":  {gateways: gateways{"a": failed}, isUnusable: true},
		"two of four":       {gateways: gateways{"a": failed, "b": failed, "c": {}, "d": isolated}},
		"two of three":      {gateways: gateways{"a": failed, "b": failed, "c": {}}, isUnusable: true, isEvictable: true},
	} {
		verdict := reachability.JudgeReports(c, reachability.Reports{Gateways: test.gateways})["n3"]
		require.Equal(t, test.isReachable, verdict.IsReachable(), name)
		require.Equal(t, test.isUnusable, verdict.IsUnusable(), name)
		require.Equal(t, test.isEvictable, verdict.JustifiesEviction(), name)
	}
}

func TestRoutineProbesDoNotGrowWithTheCluster(t *testing.T) {
	c := newCommittee(t, 1000, 100)
	linkCount, maxLinkCount := 0, 0
	for _, member := range c.Members[:100] {
		count := len(reachability.GetLinkedNodes(c, member.ID))
		linkCount, maxLinkCount = linkCount+count, max(maxLinkCount, count)
	}
	require.LessOrEqual(t, linkCount, 700)
	require.LessOrEqual(t, maxLinkCount, 16)
}
