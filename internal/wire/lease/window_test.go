package lease

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowIncludesThePreviousEra(t *testing.T) {
	require.EqualValues(t, 76, GetWindowStart(newCommittee(100)), "a committee without an era")
	for _, test := range []struct {
		firstEpochs   []uint64
		expectedStart uint64
	}{{nil, 0}, {[]uint64{50}, 0}, {[]uint64{10, 20, 50}, 20}, {[]uint64{80, 90, 95}, 76}} {
		current := newCommittee(100)
		current.FirstEpochs, current.EraStartTime = test.firstEpochs, time.Unix(1, 0)
		require.Equal(t, test.expectedStart, GetWindowStart(current), "FirstEpochs=%v", test.firstEpochs)
	}
}

// A node loads its list in the order of the blob IDs.
func TestOverflowDropsTheEarliestEpochsInAnyOrder(t *testing.T) {
	const epochCount, countPerEpoch = 16, MaxRevocationCount / 8
	var list List
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(epochCount * countPerEpoch) {
		list.AddRecord(newTombstone(index, uint64(index/countPerEpoch)), newCommittee(epochCount))
	}
	page := list.GetPage(0)
	require.EqualValues(t, 8, page.MinEpoch)
	require.Len(t, page.Revocations, MaxRevocationCount)
}
