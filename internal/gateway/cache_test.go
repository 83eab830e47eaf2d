package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/bufferpool"
)

// runWithFullCache runs test on a cache of 100 stripes whose main queue holds stripes 0 to 88.
func runWithFullCache(t *testing.T, test func(c *cache, addStripes func(first, end int, origin stripeOrigin))) {
	synctest.Test(t, func(*testing.T) {
		const size = 4096
		c := newCache(100*(size+entryOverhead), &blobFilter{})
		addStripes := func(first, end int, origin stripeOrigin) {
			for index := first; index < end; index++ {
				buffer := newStripeBuffer(bufferpool.Get(size), nil, &memoryBudget{})
				c.addStripe(cacheKey{stripe: index}, buffer, origin)
				buffer.release()
			}
		}
		addStripes(0, 89, stripeOrigin{isShared: true})
		addStripes(89, 101, stripeOrigin{})
		require.Equal(t, 89, c.main.entries.Len())
		test(c, addStripes)
	})
}

func countCachedStripes(c *cache, first, end int) (count int) {
	for index := first; index < end; index++ {
		if c.getEntry(cacheKey{stripe: index}) != nil {
			count++
		}
	}
	return count
}

func TestEarlyReturnsEnlargeProbationForAWhile(t *testing.T) {
	runWithFullCache(t, func(c *cache, addStripes func(int, int, stripeOrigin)) {
		addStripes(1000, 1020, stripeOrigin{})
		addStripes(1000, 1002, stripeOrigin{})
		addStripes(2000, 2040, stripeOrigin{})
		require.Equal(t, 40, countCachedStripes(c, 2000, 2040))

		time.Sleep(10 * earlyReturnTime)
		addStripes(3000, 3200, stripeOrigin{})
		require.LessOrEqual(t, countCachedStripes(c, 3000, 3200), 12)
	})
}

func TestOnlyHotCopiesStay(t *testing.T) {
	runWithFullCache(t, func(c *cache, addStripes func(int, int, stripeOrigin)) {
		addStripes(1000, 1002, stripeOrigin{isCopy: true})
		require.Equal(t, 2, countCachedStripes(c, 1000, 1002))
		require.Equal(t, 1, countCachedStripes(c, 1000, 1001))
		addStripes(2000, 3000, stripeOrigin{isCopy: true})
		require.Equal(t, 1, countCachedStripes(c, 1000, 1001))
		require.Zero(t, countCachedStripes(c, 1001, 1002))
		require.GreaterOrEqual(t, countCachedStripes(c, 0, 89), 80)
	})
}
