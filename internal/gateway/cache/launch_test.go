package cache

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

// replayLaunch returns the share of the crowd's late reads that reach the nodes. Its 300 blobs of one entry each get two
// thirds of the reads, one every 1.8 s. The caches together hold entryCount entries. It must run in a synctest bubble.
func replayLaunch(gatewayCount, entryCount int) float64 {
	const blobSize = 3 << 20
	var heldBytes atomic.Int64
	var caches []*Cache
	for range gatewayCount {
		caches = append(caches, New(int64(entryCount*entryOverhead/gatewayCount), &heldBytes))
	}
	var readBlob func(gatewayIndex, number int) (isFromNodes bool)
	readBlob = func(gatewayIndex, number int) (isFromNodes bool) {
		id, origin := blob.ID{byte(number), byte(number >> 8)}, Origin{}
		if stripe := caches[gatewayIndex].GetStripe(id, 0); stripe != nil {
			stripe.Release()
			return false
		}
		if isFromNodes = gatewayIndex == number%gatewayCount; !isFromNodes {
			isFromNodes, origin = readBlob(number%gatewayCount, number), Origin{IsCopy: true, FilledSize: blobSize}
		}
		caches[gatewayIndex].AddStripe(id, 0, nil, &blob.RangeProof{BlobSize: blobSize}, origin).Release()
		return isFromNodes
	}
	random, missCount := rand.New(rand.NewPCG(1, 1)), 0
	const roundCount, countedRoundCount = 10_000, 5000
	for round := range roundCount {
		time.Sleep(12 * time.Millisecond)
		readBlob(random.IntN(gatewayCount), 300+int(850*math.Pow(random.Float64(), 1/0.3)))
		for range 2 {
			if round >= 2000 && readBlob(random.IntN(gatewayCount), random.IntN(300)) && round >= roundCount-countedRoundCount {
				missCount++
			}
		}
	}
	return float64(missCount) / (2 * countedRoundCount)
}

func TestCrowdThatFitsTheCachesStaysInThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Less(t, replayLaunch(1, 420), 0.04)
		require.Less(t, replayLaunch(2, 420), 0.15)
	})
}

func TestCrowdThatExceedsTheCachesKeepsMostOfThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Less(t, replayLaunch(2, 210), 0.45, "caches that held only the crowd would miss 0.3 of its reads")
	})
}

func TestPinnedStripesOutlastAnyUseOfOthers(t *testing.T) {
	var heldBytes atomic.Int64
	c, pinnedID := New(10*entryOverhead, &heldBytes), blob.ID{1}
	readOthers := func() {
		for index := range 2000 {
			c.AddStripe(blob.ID{2}, index%20, nil, nil, Origin{}).Release()
			c.GetStripe(blob.ID{2}, index%20).Release()
		}
	}
	countPinned := func() (count int) {
		for index := range 3 {
			if stripe := c.GetStripe(pinnedID, index); stripe != nil {
				count++
				stripe.Release()
			}
		}
		return count
	}
	held := c.AddStripe(pinnedID, 0, nil, nil, Origin{StreamedSize: 1 << 30})
	c.AddStripe(pinnedID, 1, nil, nil, Origin{}).Release()
	c.SetPinFilter(func(id blob.ID, _ int) bool { return id == pinnedID })
	c.KeepStripe(held)
	c.KeepStripe(held)
	held.Release()
	c.AddStripe(pinnedID, 2, nil, nil, Origin{StreamedSize: 1 << 30}).Release()
	readOthers()
	require.Equal(t, 3, countPinned())
	c.SetPinFilter(nil)
	readOthers()
	require.Zero(t, countPinned())
	require.Zero(t, heldBytes.Load())
}
