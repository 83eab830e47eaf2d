package bench

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/scenario"
)

func TestFailuresReachExactlyFWithSourceAndReceiver(t *testing.T) {
	params := blob.Params{ShardCount: 16, PartitionCount: 4, StripeSize: blob.DefaultStripeSize}
	current := committeetest.New(t, params, 17).Move("n16", 3)
	for seed := range uint64(20) {
		nodeIDs, failedShardCount := selectFailures(current, rand.New(rand.NewPCG(seed, 0)))
		require.Equal(t, params.MaxFaulty(), failedShardCount)
		require.Subset(t, nodeIDs, []string{"n3", "n16"})
		require.Len(t, nodeIDs, params.MaxFaulty()+1, "the source and the receiver share a shard")
	}
}

func TestRoundsCoverTheEvent(t *testing.T) {
	const second = time.Second
	p := &player{bench: &bench{scenario: &scenario.Scenario{Duration: 30 * second}}}
	require.Equal(t, []round{{0, measure.Infinite}}, p.listRounds(scenario.Event{}))
	require.Equal(t, []round{{5 * second, 15 * second}, {15 * second, 20 * second}},
		p.listRounds(scenario.Event{At: 5 * second, Until: 20 * second, Every: 10 * second}))
	require.Equal(t, []round{{10 * second, 20 * second}, {20 * second, measure.Infinite}},
		p.listRounds(scenario.Event{At: 10 * second, Every: 10 * second}))
}
