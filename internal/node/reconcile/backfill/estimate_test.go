package backfill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

func TestUnscannedPairsAreExtrapolatedFromTheScannedRange(t *testing.T) {
	params := blob.Params{PartitionCount: 4}
	// Partition 1 has the first bytes 0x40 to 0x7f.
	require.Equal(t, 300, estimateUnscannedCount(params, nil, blob.ID{0x50}, 100))
	require.Equal(t, 200, estimateUnscannedCount(params, &blob.ID{0x50}, blob.ID{0x60}, 100))
	require.Zero(t, estimateUnscannedCount(params, &blob.ID{0x60}, blob.ID{0x7f, 0xff}, 100))
	require.Zero(t, estimateUnscannedCount(params, nil, blob.ID{0x40}, 100))
}
