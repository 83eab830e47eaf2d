package route

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newTestKey(index int) Key { return NewKey(sha256.Sum256(fmt.Append(nil, index)), index%3) }

func newGateways(count int) (gateways []*Gateway, seeds []Seed) {
	for index := range count {
		gateways = append(gateways, NewGateway(fmt.Sprint("g", index)))
		seeds = append(seeds, gateways[index].seed)
	}
	return gateways, seeds
}

func TestAddedGatewayTakesOnlyItsOwnShare(t *testing.T) {
	const keyCount = 9000
	_, seeds := newGateways(9)
	ownedCounts := make([]int, len(seeds))
	for index := range keyCount {
		before, after := newTestKey(index).RankSeeds(seeds[:8])[0], newTestKey(index).RankSeeds(seeds)[0]
		require.Contains(t, []int{before, 8}, after)
		ownedCounts[after]++
	}
	for _, count := range ownedCounts {
		require.InDelta(t, keyCount/len(seeds), count, 120)
	}
}

func TestSelectorAvoidsABadOwnerUnlessAllAreBad(t *testing.T) {
	for name, impair := range map[string]func(*Selector, *Gateway){
		"unreachable": func(s *Selector, g *Gateway) { s.SetBaseState(g, StateUnreachable) },
		"suspended":   (*Selector).SuspendGateway,
		"slow":        func(s *Selector, g *Gateway) { addLatencies(s, g, time.Second) },
		"overloaded": func(s *Selector, g *Gateway) {
			for range loadMargin + 1 {
				s.BeginRequest(g)
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var selector Selector
			gateways, seeds := newGateways(3)
			key := newTestKey(0)
			ranks := key.RankSeeds(seeds)
			for _, gateway := range gateways {
				addLatencies(&selector, gateway, time.Millisecond)
			}
			impair(&selector, gateways[ranks[0]])
			index, state := selector.SelectGateway(key, gateways, nil)
			require.Equal(t, ranks[1], index, name)
			require.Equal(t, StateHealthy, state, name)

			impair(&selector, gateways[ranks[1]])
			impair(&selector, gateways[ranks[2]])
			if name == "slow" {
				time.Sleep(minSuspension)
			}
			index, _ = selector.SelectGateway(key, gateways, nil)
			require.Equal(t, ranks[0], index, name)
			index, _ = selector.SelectGateway(key, gateways, gateways)
			require.Equal(t, -1, index, name)
		})
	}
}

func addLatencies(selector *Selector, gateway *Gateway, latency time.Duration) {
	for range 30 {
		selector.AddLatency(gateway, latency)
	}
}

func TestSuspensionDoublesWhileTheGatewayKeepsFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var selector Selector
		gateway := NewGateway("g0")
		for _, expected := range []time.Duration{minSuspension, 2 * minSuspension, 4 * minSuspension} {
			selector.SuspendGateway(gateway)
			time.Sleep(expected - 1)
			require.Equal(t, StateSuspended, selector.GetState(gateway))
			time.Sleep(time.Nanosecond)
			require.Equal(t, StateHealthy, selector.GetState(gateway))
		}
	})
}

func TestHedgesAreAShareOfTheRequests(t *testing.T) {
	var selector Selector
	gateway, hedgeCount := NewGateway("g0"), 0
	for range 1000 {
		if selector.BeginRequest(gateway); selector.ClaimHedge() {
			hedgeCount++
		}
	}
	require.InDelta(t, maxHedgeCount+1000*hedgeShare, hedgeCount, 1)
}

// A diverted read is a miss, and a hit ends before a miss that began with it. Neither must look like a slow gateway.
func TestEqualGatewaysKeepTheirKeysAlthoughHitsAndMissesDiffer(t *testing.T) {
	for _, missLatency := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const readCount = 10_000
			var selector Selector
			var reads sync.WaitGroup
			gateways, seeds := newGateways(8)
			random, divertedCount := rand.New(rand.NewPCG(1, 2)), 0
			for index := range readCount {
				key, latency := newTestKey(index), missLatency
				selected, _ := selector.SelectGateway(key, gateways, nil)
				if selected != key.RankSeeds(seeds)[0] {
					divertedCount++
				} else if random.IntN(2) == 0 {
					latency = time.Millisecond
				}
				latency = time.Duration(float64(latency) * math.Exp(random.NormFloat64()/2))
				selector.BeginRequest(gateways[selected])
				reads.Go(func() {
					time.Sleep(latency)
					selector.AddLatency(gateways[selected], latency)
					selector.EndRequest(gateways[selected])
				})
				time.Sleep(time.Millisecond)
			}
			reads.Wait()
			require.Less(t, divertedCount, readCount/20, "missLatency %s", missLatency)
		})
	}
}
