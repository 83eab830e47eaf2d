package cache

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
)

const testSize = 4096

func addStripes(c *Cache, first, end int, origin Origin) {
	for index := first; index < end; index++ {
		c.AddStripe(blob.ID{}, index, bufferpool.Get(testSize), nil, origin).Release()
	}
}

func countStripes(c *Cache, first, end int) (count int) {
	for index := first; index < end; index++ {
		if stripe := c.GetStripe(blob.ID{}, index); stripe != nil {
			stripe.Release()
			count++
		}
	}
	return count
}

func newTestCache() *Cache { return New(100*(testSize+entryOverhead), new(atomic.Int64)) }

// readStripes adds the stripes that are missing, and returns the number of hits.
func readStripes(c *Cache, first, end int, origin Origin) (hitCount int) {
	for index := first; index < end; index++ {
		if countStripes(c, index, index+1) == 1 {
			hitCount++
		} else {
			addStripes(c, index, index+1, origin)
		}
	}
	return hitCount
}

func TestScanDisplacesNothingThatWasReadTwice(t *testing.T) {
	c := newTestCache()
	addStripes(c, 0, 89, Origin{})
	countStripes(c, 0, 89)
	addStripes(c, 1000, 3000, Origin{})
	require.Equal(t, 89, countStripes(c, 0, 89))
}

func TestPopularCopiesStayBesideAScan(t *testing.T) {
	c := newTestCache()
	for range 3 {
		readStripes(c, 0, 100, Origin{})
	}
	random, hitCount := rand.New(rand.NewPCG(1, 0)), 0
	for step := range 3000 {
		index := 100 + random.IntN(75)
		if count := readStripes(c, index, index+1, Origin{IsCopy: true}); step >= 2000 {
			hitCount += count
		}
		if step%2 == 0 {
			addStripes(c, 1000+step, 1001+step, Origin{IsCopy: true})
		}
	}
	require.Greater(t, hitCount, 950)
}

func TestCopyIsEvictedBeforeOlderStripes(t *testing.T) {
	c := newTestCache()
	addStripes(c, 0, 60, Origin{})
	addStripes(c, 1000, 1060, Origin{IsCopy: true})
	require.Equal(t, 60, countStripes(c, 0, 60))
}

func TestEvictedStripeKeepsItsUsesUnlessItsStreamIsLarge(t *testing.T) {
	for streamedSize, expectedCount := range map[int64]int{0: 1, 50 * testSize: 0} {
		c := newTestCache()
		addStripes(c, 0, 100, Origin{IsShared: true})
		for range 3 {
			readStripes(c, 1000, 1001, Origin{StreamedSize: streamedSize})
		}
		require.Equal(t, expectedCount, countStripes(c, 1000, 1001))
	}
}

func TestHeldStripeIsFoundWithoutCapacity(t *testing.T) {
	var heldBytes atomic.Int64
	c := New(0, &heldBytes)
	stripe := c.AddStripe(blob.ID{}, 0, bufferpool.Get(testSize), nil, Origin{})
	require.Equal(t, 1, countStripes(c, 0, 1))
	require.EqualValues(t, testSize+entryOverhead, heldBytes.Load())
	stripe.Release()
	require.Zero(t, countStripes(c, 0, 1))
	require.Zero(t, heldBytes.Load())
}

func TestPrivateResultIsFoundOnlyByItsAudience(t *testing.T) {
	c := New(1<<20, new(atomic.Int64))
	c.AddResult(blob.Audience{Owner: "a"}, Result{Result: liveness.Result{IsPrivate: true}}, Origin{}).Release()
	require.NotNil(t, c.GetResult(blob.ID{}, blob.Audience{Owner: "a"}))
	require.Nil(t, c.GetResult(blob.ID{}, blob.Audience{Owner: "b"}))
	require.Nil(t, c.GetResult(blob.ID{}, blob.Audience{}))
	c.AddResult(blob.Audience{Owner: "a"}, Result{}, Origin{}).Release()
	require.False(t, c.GetResult(blob.ID{}, blob.Audience{}).IsPrivate)
	c.RemoveResults(blob.ID{}, blob.Audience{Owner: "b"})
	require.Nil(t, c.GetResult(blob.ID{}, blob.Audience{}))
	require.NotNil(t, c.GetResult(blob.ID{}, blob.Audience{Owner: "a"}))
}

func TestConcurrentUseKeepsContentAndAccounts(t *testing.T) {
	var heldBytes atomic.Int64
	const capacity = 20 * (testSize + entryOverhead)
	c := New(capacity, &heldBytes)
	var waitGroup sync.WaitGroup
	for seed := range uint64(8) {
		waitGroup.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 5000 {
				index := random.IntN(50)
				stripe := c.GetStripe(blob.ID{}, index)
				if stripe == nil {
					data := bufferpool.Get(testSize)[:1]
					data[0] = byte(index)
					stripe = c.AddStripe(blob.ID{}, index, data, nil, Origin{IsCopy: index%2 == 0})
				}
				assert.Equal(t, []byte{byte(index)}, stripe.Data)
				stripe.Release()
			}
		})
	}
	waitGroup.Wait()
	require.Zero(t, heldBytes.Load())
	require.LessOrEqual(t, c.GetSize(), int64(capacity))
}

func TestNewStripeEntersACacheOfMuchUsedOnes(t *testing.T) {
	c := newTestCache()
	for range 200 {
		readStripes(c, 0, 100, Origin{})
	}
	for range 10 {
		readStripes(c, 1000, 1001, Origin{})
	}
	require.Equal(t, 1, countStripes(c, 1000, 1001))
}
