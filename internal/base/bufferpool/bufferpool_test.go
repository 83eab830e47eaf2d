package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachClassHasOneCapacity(t *testing.T) {
	capacities := map[int]int{}
	for size := 0; size < 1<<30; size += 1 + size/100 {
		class, capacity := getClass(size)
		require.GreaterOrEqual(t, capacity, size)
		require.LessOrEqual(t, capacity, max(minSize, size+size/8))
		if previous, isKnown := capacities[class]; isKnown {
			require.Equal(t, previous, capacity)
		}
		capacities[class] = capacity
	}
}

func TestPutIgnoresForeignCapacity(t *testing.T) {
	foreign := make([]byte, 1000)
	Put(foreign)
	Put(nil)
	buffer := Get(1000)
	require.Len(t, buffer, 1000)
	require.NotSame(t, &foreign[0], &buffer[0])
}
