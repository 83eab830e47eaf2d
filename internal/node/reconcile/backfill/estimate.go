package backfill

import (
	"encoding/binary"
	"math"

	"github.com/vanterra/gimbal/internal/blob"
)

// maxEstimatedCount bounds the estimate of one partition, in case its IDs were chosen to be adjacent.
const maxEstimatedCount = 1 << 30

// estimateUnscannedCount extrapolates from the missingCount pairs that a scan found in (after, last] to
// the rest of the partition of last. IDs are hashes, and so uniform. after is nil at the partition's start.
func estimateUnscannedCount(params blob.Params, after *blob.ID, last blob.ID, missingCount int) int {
	// Partition p covers the positions from p to p + 1.
	getPosition := func(id blob.ID) float64 {
		return math.Ldexp(float64(binary.BigEndian.Uint64(id[:])), -64) * float64(params.PartitionCount)
	}
	partition := float64(params.GetPartition(last))
	start, end := partition, getPosition(last)
	if after != nil {
		start = getPosition(*after)
	}
	if end <= start {
		return 0
	}
	return int(min(float64(missingCount)*max(partition+1-end, 0)/(end-start), maxEstimatedCount))
}
