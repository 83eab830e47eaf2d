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
	current := committeetest.New(t, params, 17).MoveOwner("n16", 3)
	for seed := range uint64(20) {
		nodeIDs, failedShardCount := selectFailures(current, rand.New(rand.NewPCG(seed, 0)))
		require.Equal(t, params.GetMaxFaulty(), failedShardCount)
		require.Subset(t, nodeIDs, []string{"n3", "n16"})
		require.Len(t, nodeIDs, params.GetMaxFaulty()+1, "the source and the receiver share a shard")
	}
}

func TestNginxGetsEveryGatewayAndTheLabsCache(t *testing.T) {
	adapted, err := adaptNginxFile(`proxy_cache_path /var/cache keys_zone=z:1m max_size=50g inactive=1m;
upstream any {
    server 127.0.0.1:8080 max_fails=3;
}
server {
    listen 80;
}`, []string{"a:1", "b:2"}, 2)
	require.NoError(t, err)
	for _, expected := range []string{"cache keys_zone=z:1m max_size=2000000 inactive", "server a:1 max_fails=3;\nserver b:2 max_fails=3;", "server {", "listen 7999"} {
		require.Contains(t, adapted, expected)
	}
	_, err = adaptNginxFile("server {}", nil, 2)
	require.ErrorContains(t, err, "no line matches")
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
