package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/membership"
)

// testParams gives f = 3. Node n<i> owns shard i, and n10 and n11 are standby.
var testParams = blob.Params{ShardCount: 10, PartitionCount: 2, StripeSize: 16 << 10}

// newInput returns a cluster in epoch 2 in which everything works.
func newInput(t *testing.T, edits ...func(*committee.Draft)) Input {
	return describeIntactCluster(committeetest.New(t, testParams, 12).AdvanceEpoch(edits...))
}

func describeIntactCluster(c *committee.Committee) Input {
	input := Input{
		Committee: c, EpochAge: time.Minute, Nodes: map[committee.NodeID]Node{},
		Gateways:    []Gateway{{ID: "g0", Epoch: c.Epoch}, {ID: "g1", Epoch: c.Epoch}},
		Controllers: []Controller{{ID: "c0", State: ControllerLeader}, {ID: "c1", State: ControllerFollower}},
	}
	for _, member := range c.Members {
		input.Nodes[member.ID] = Node{Epoch: c.Epoch}
	}
	return input
}

// editNodes applies edit to the nodes with the indexes in [0, count), with the slots of that index.
func (i Input) editNodes(count int, edit func(node *Node, slots SlotSet)) {
	for index := range count {
		node := i.Nodes[committeetest.GetNodeID(index)]
		edit(&node, newSlotSet(index))
		i.Nodes[committeetest.GetNodeID(index)] = node
	}
}

func newSlotSet(shards ...int) SlotSet {
	return SlotSet{0: committee.NewShardSet(shards...), 1: committee.NewShardSet(shards...)}
}

func requireVerdict(t *testing.T, input Input, state State, spareShardCount int, warnings ...string) {
	t.Helper()
	verdict := Evaluate(input)
	require.Equal(t, state, verdict.Health, verdict.Warnings)
	require.Equal(t, spareShardCount, verdict.SpareShardCount, verdict.Warnings)
	require.Equal(t, append([]string{}, warnings...), verdict.Warnings)
}

func TestEachKindOfNodeFailureCountsAgainstF(t *testing.T) {
	for _, test := range []struct {
		edit          func(*Node, SlotSet)
		cause, flag   string
		ofFour, ofAll State
	}{
		{func(n *Node, _ SlotSet) { n.IsDown = true }, "down", "", WritesUnavailable, ReadsUnavailable},
		{
			func(n *Node, _ SlotSet) { n.IsUnreachableFromGateways = true },
			"unreachable from the gateways", FlagUnreachable, WritesUnavailable, ReadsUnavailable,
		},
		{
			func(n *Node, _ SlotSet) { n.IsUnreachableFromPeers = true },
			"unreachable from other nodes", FlagUnreachable, Degraded, Degraded,
		},
		{
			func(n *Node, _ SlotSet) { n.IsQuarantined = true },
			"quarantined for serving wrong data", FlagQuarantined, Degraded, Degraded,
		},
		{
			func(n *Node, _ SlotSet) { n.IsReadOnly = true },
			"refusing writes", FlagReadOnly, WritesUnavailable, WritesUnavailable,
		},
		{
			func(n *Node, _ SlotSet) { n.Epoch = 0 },
			"the store is not open", FlagStoreClosed, WritesUnavailable, ReadsUnavailable,
		},
		{
			func(n *Node, _ SlotSet) { n.Epoch = 1 },
			"still in epoch 1, while the cluster is in epoch 2", FlagLagging, WritesUnavailable, WritesUnavailable,
		},
		{
			func(n *Node, slots SlotSet) { n.UnsyncedSlots, n.AwaitedSlots = slots, slots },
			"acknowledging no writes until the index has synced", FlagUnsynced, WritesUnavailable, WritesUnavailable,
		},
		{
			func(n *Node, slots SlotSet) { n.MissingSlots = slots },
			"missing data that must be rebuilt from other shards", FlagMissingData, Degraded, ReadsUnavailable,
		},
	} {
		t.Run(test.cause, func(t *testing.T) {
			input := newInput(t)
			requireVerdict(t, input, Healthy, 3)
			input.editNodes(2, test.edit)
			requireVerdict(t, input, Degraded, 1, "nodes n0, n1: "+test.cause)
			require.Equal(t, 1, Evaluate(input).ToleratedNodeFailures)
			require.Equal(t, test.flag != "", slices.Contains(Evaluate(input).NodeFlags["n1"], test.flag))

			for _, step := range []struct {
				count    int
				expected State
			}{{3, Degraded}, {4, test.ofFour}, {6, test.ofFour}, {7, test.ofAll}} {
				input.editNodes(step.count, test.edit)
				verdict := Evaluate(input)
				require.Equal(t, step.expected, verdict.Health, "%d nodes", step.count)
				require.Zero(t, verdict.SpareShardCount)
				require.Zero(t, verdict.ToleratedNodeFailures)
			}
		})
	}
}

func TestStandbyNodeThatIsDownOnlyWarns(t *testing.T) {
	input := newInput(t)
	requireVerdict(t, input.WithStoppedNodes("n11"), Healthy, 3, "node n11: down")
	requireVerdict(t, input, Healthy, 3)
}

func TestDiskProblemsAreNamedAndQuoted(t *testing.T) {
	input := newInput(t)
	input.Nodes["n1"] = Node{Epoch: 2, IsReadOnly: true, Disk: membership.DiskFull}
	input.Nodes["n11"] = Node{IsReadOnly: true, Disk: membership.DiskFailed, DiskError: "sync:\nEIO"}
	requireVerdict(t, input, Degraded, 2, "node n1: the disk is full", "nodes n1, n11: refusing writes",
		`node n11: the disk has failed: "sync:\nEIO"`, "node n11: the store is not open")
	require.Equal(t, []string{FlagDiskFull, FlagReadOnly}, Evaluate(input).NodeFlags["n1"])
}

func TestLostBlobsAreCountedOnce(t *testing.T) {
	input := newInput(t)
	input.editNodes(7, func(n *Node, slots SlotSet) { n.LostSlots, n.LostBlobCounts = slots, map[int]int{0: 5, 1: 2} })
	verdict := Evaluate(input)
	require.Equal(t, ReadsUnavailable, verdict.Health)
	require.Equal(t, 7, verdict.LostBlobCount)
	require.Equal(t, "reads fail in 2 of 2 partitions: they need 4 shards, and the worst partition has 3",
		verdict.Warnings[0])
}

func TestLossReportsCountOnlyOnceMoreThanFShardsHaveFailed(t *testing.T) {
	input := newInput(t)
	input.editNodes(3, func(n *Node, slots SlotSet) { n.LostSlots, n.LostBlobCounts = slots, map[int]int{0: 5, 1: 2} })
	require.Equal(t, Degraded, Evaluate(input).Health)
	require.Zero(t, Evaluate(input).LostBlobCount)
	require.Equal(t, 7, Evaluate(input.WithStoppedNodes("n3")).LostBlobCount)
}

func TestHandoverIsAFailureOnlyWithAFaultyHolder(t *testing.T) {
	input := newInput(t, committeetest.MoveShards("n10", 0, 1), committeetest.MoveShards("n11", 2, 3))
	input.EpochAge = time.Second
	input.Nodes["n10"] = Node{Epoch: 1}
	input.Nodes["n11"] = Node{Epoch: 2, UnsyncedSlots: newSlotSet(2, 3), AwaitedSlots: newSlotSet(2, 3)}
	requireVerdict(t, input, Healthy, 3)
	input.editNodes(4, func(n *Node, slots SlotSet) { n.HeldSlots = slots })
	requireVerdict(t, input, Healthy, 3)
	requireVerdict(t, input.WithStoppedNodes("n11"), Degraded, 1, "node n11: down")
	require.Equal(t, 10, Evaluate(input.WithStoppedNodes("n11")).Partitions[0].Readable.Count())
	requireVerdict(t, input.WithStoppedNodes("n2"), Degraded, 2,
		"node n2: down", "node n11: acknowledging no writes until the index has synced",
		"node n11: missing data that must be rebuilt from other shards")

	input.EpochAge = time.Minute
	input.Nodes["n10"] = Node{Epoch: 2, UnsyncedSlots: newSlotSet(0, 1), AwaitedSlots: newSlotSet(0, 1)}
	requireVerdict(t, input, WritesUnavailable, 3,
		"writes fail in 2 of 2 partitions: they need 7 shards, and the worst partition has 6",
		"nodes n10, n11: acknowledging no writes until the index has synced")

	input.Nodes["n10"], input.Nodes["n11"] = Node{Epoch: 2}, Node{Epoch: 2}
	requireVerdict(t, input.WithStoppedNodes("n2"), Healthy, 3, "node n2: down")
}

func TestFormerOwnersLowerTheToleranceOnlyWhileTheyAreNeeded(t *testing.T) {
	// n0 takes shard 1, and gives shard 0 to n1.
	input := newInput(t, committeetest.MoveShards("n0", 1), committeetest.MoveShards("n1", 0))
	require.Equal(t, 3, Evaluate(input).ToleratedNodeFailures)
	input.Nodes["n0"] = Node{Epoch: 2, HeldSlots: newSlotSet(0)}
	input.Nodes["n1"] = Node{Epoch: 2, AwaitedSlots: newSlotSet(0)}
	require.Equal(t, 2, Evaluate(input).ToleratedNodeFailures)
}

func TestGatewaysAndControllersCount(t *testing.T) {
	for warning, edit := range map[string]func(Input){
		"gateway g1: down": func(i Input) { i.Gateways[1].IsDown = true },
		"gateway g1: still in epoch 1, while the cluster is in epoch 2": func(i Input) { i.Gateways[1].Epoch = 1 },
		"gateway g0: cannot reach node n4": func(i Input) {
			i.Gateways[0].UnreachableNodes = []committee.NodeID{"n4", "n11"}
		},
		"gateway g0: 2 of 50 recent reads failed":  func(i Input) { i.Gateways[0].Reads = ResponseCounts{50, 2} },
		"gateway g0: 1 of 10 recent writes failed": func(i Input) { i.Gateways[0].Writes = ResponseCounts{10, 1} },
		"controller c1: down":                      func(i Input) { i.Controllers[1].State = ControllerDown },
		"controller c1: outside the Raft quorum; check its --peer address and its log": func(i Input) {
			i.Controllers[1].State = ControllerOutsideQuorum
		},
	} {
		input := newInput(t)
		edit(input)
		requireVerdict(t, input, Degraded, 3, warning)
		require.Equal(t, Healthy, Evaluate(input).StorageHealth)
	}
	input := newInput(t)
	input.Gateways[0].IsDown, input.Gateways[1].IsDown = true, true
	requireVerdict(t, input, ReadsUnavailable, 3, "reads and writes fail: no gateway is up", "gateways g0, g1: down")
}

func TestNodesThatNoRunningGatewayReachesHaveFailed(t *testing.T) {
	input := newInput(t)
	input.Gateways[0].UnreachableNodes = []committee.NodeID{"n0", "n1", "n2", "n3", "n4", "n5", "n6"}
	input.Gateways[1].UnreachableNodes = []committee.NodeID{"n0"}
	requireVerdict(t, input, Degraded, 2,
		"gateway g0: cannot reach nodes n1, n2, n3, n4, n5, n6", "node n0: unreachable from the gateways")
	input.Gateways[1].IsDown = true
	require.Equal(t, ReadsUnavailable, Evaluate(input).Health)
}

func BenchmarkEvaluate1000Nodes(b *testing.B) {
	params := blob.Params{ShardCount: 64, PartitionCount: 256, StripeSize: 256 << 10}
	cluster := committeetest.New(b, params, 1000, func(draft *committee.Draft) {
		for partition, slots := range draft.Slots {
			for shard := range slots {
				slots[shard].Owner = committeetest.GetNodeID((shard*256 + partition) * 1000 / (64 * 256))
			}
		}
	})
	intact := describeIntactCluster(cluster.AdvanceEpoch())
	var stopped []committee.NodeID
	for index := range 50 {
		stopped = append(stopped, committeetest.GetNodeID(index))
	}
	for name, input := range map[string]Input{"intact": intact, "50-down": intact.WithStoppedNodes(stopped...)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Evaluate(input)
			}
		})
	}
}

func TestRestartedNodeCountsAsFailedUntilItsScanEnds(t *testing.T) {
	input := newInput(t)
	input.editNodes(1, func(node *Node, slots SlotSet) { node.AwaitedSlots, node.UnscannedSlots = slots, slots })
	requireVerdict(t, input, Degraded, 2, "node n0: still scanning the index for missing data")
}

func TestFilesThatANodeHasSetAsideAreAWarning(t *testing.T) {
	input := newInput(t)
	input.editNodes(1, func(node *Node, _ SlotSet) { node.HasUnknownFiles = true })
	requireVerdict(t, input, Healthy, 3, "node n0: unknown files are in store/lost+found; run 'gimbal import' on them, and delete them")
	require.Equal(t, []string{FlagLostFound}, Evaluate(input).NodeFlags["n0"])
}
