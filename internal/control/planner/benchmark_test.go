package planner_test

import (
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/planner"
)

// BenchmarkPeers reports the peers per node and the committee size after long sequences of plans.
// Run it with -benchtime 1x.
func BenchmarkPeers(b *testing.B) {
	churn := func(c *plannedCluster, random *rand.Rand, rotation planner.Request) {
		for range 300 {
			nodes := c.getServingNodes()
			drained := []committee.NodeID{nodes[random.IntN(len(nodes))]}
			for _, request := range []planner.Request{{Drain: drained}, rotation, {Activate: drained}} {
				c.planAll(request, func() {})
			}
		}
	}
	for _, scenario := range []struct {
		name                       string
		servingCount, standbyCount int
		run                        func(*plannedCluster, *rand.Rand)
	}{
		{"Initial", 1000, 100, func(*plannedCluster, *rand.Rand) {}},
		{"Replace", 1000, 100, func(c *plannedCluster, _ *rand.Rand) { c.repeatPlan(replaceTenth, 300) }},
		{"Reshuffle", 1000, 0, func(c *plannedCluster, _ *rand.Rand) { c.repeatPlan(reshuffleTenth, 300) }},
		{"ReplaceWithChurn", 1000, 100, func(c *plannedCluster, random *rand.Rand) { churn(c, random, replaceTenth) }},
		{"ReshuffleWithChurn", 1000, 0, func(c *plannedCluster, random *rand.Rand) { churn(c, random, reshuffleTenth) }},
		{"GrowAtOnce", 100, 900, func(c *plannedCluster, _ *rand.Rand) {
			c.repeatPlan(planner.Request{Activate: getNodeIDs(100, 1000)}, 1)
		}},
		{"GrowByTens", 100, 900, func(c *plannedCluster, _ *rand.Rand) {
			for first := 100; first < 1000; first += 10 {
				c.repeatPlan(planner.Request{Activate: getNodeIDs(first, first+10)}, 1)
			}
		}},
		{"ShrinkAtOnce", 1400, 0, func(c *plannedCluster, random *rand.Rand) {
			nodes := c.getServingNodes()
			random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			c.repeatPlan(planner.Request{Drain: nodes[:400]}, 1)
		}},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			for b.Loop() {
				c := newDefaultCluster(b, scenario.servingCount, scenario.standbyCount, 5)
				scenario.run(c, rand.New(rand.NewPCG(1, 1)))
				mean, maximum := c.countPeers()
				b.ReportMetric(float64(mean), "mean-peers")
				b.ReportMetric(float64(maximum), "max-peers")
				b.ReportMetric(float64(len(c.current.Bytes())), "encoded-bytes")
				c.repeatPlan(reshuffleTenth, 3)
				mean, _ = c.countPeers()
				b.ReportMetric(float64(mean), "mean-peers-3-reshuffles-later")
			}
		})
	}
}

func (c *plannedCluster) repeatPlan(request planner.Request, count int) {
	for range count {
		c.planAll(request, func() {})
	}
}

// BenchmarkCommittee uses 1,000 nodes whose slots are fully shuffled, in mid-handover.
func BenchmarkCommittee(b *testing.B) {
	c := newDefaultCluster(b, 1000, 100, 5)
	c.planEpoch(planner.Request{Mode: planner.ModeReshuffle, Fraction: 1})
	c.planEpoch(replaceTenth)
	owner := c.current.GetSlot(9, 9).Owner
	for name, run := range map[string]func(){
		"GetSlot":        func() { c.current.GetSlot(9, 9) },
		"GetOwnedShards": func() { c.current.GetOwnedShards(owner, 9) },
		"Parse":          func() { _, _ = committee.Parse(c.current.Bytes(), c.keys.ClusterPublicKey) },
		"Plan":           func() { _, _ = planner.Plan(c.input) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(len(c.current.Bytes())), "encoded-bytes")
		})
	}
}

// BenchmarkPlan10000Nodes plans one epoch of 10,000 nodes in 5 zones, with 4,096 partitions. The checksum is that of its moves.
func BenchmarkPlan10000Nodes(b *testing.B) {
	params := blob.Params{ShardCount: 64, PartitionCount: blob.MaxPartitionCount, StripeSize: blob.DefaultStripeSize}
	c := newPlannedCluster(b, params, newMembers(11_000, 5), 10_000)
	c.planEpoch(replaceTenth)
	c.releaseSources()
	serving := c.getServingNodes()
	standby := slices.DeleteFunc(getNodeIDs(0, 11_000), func(node committee.NodeID) bool { return c.current.GetSlotCount(node) > 0 })
	var zone []committee.NodeID
	for _, node := range serving {
		if member, _ := c.current.GetMember(node); member.Zone == "zone0" {
			zone = append(zone, node)
		}
	}
	for _, scenario := range []struct {
		name    string
		request planner.Request
	}{
		{"Replace", replaceTenth}, {"Reshuffle", reshuffleTenth}, {"Evict100", planner.Request{Evict: serving[:100]}},
		{"Drain100", planner.Request{Drain: serving[:100]}}, {"Activate1000", planner.Request{Activate: standby}},
		{"EvictZone", planner.Request{Evict: zone}},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			input := c.input
			input.Previous, input.Request, input.Epoch = c.current, scenario.request, c.current.Epoch+1
			var result *planner.PlanResult
			for b.Loop() {
				var err error
				result, err = planner.Plan(input)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(len(result.Moves)), "moves")
			b.ReportMetric(float64(crc32.ChecksumIEEE(codec.Marshal(result.Moves))), "checksum")
		})
	}
}
