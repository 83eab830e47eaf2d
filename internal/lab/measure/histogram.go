package measure

import (
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// bucketGrowth is the ratio of consecutive bucket bounds, and so the precision of a quantile.
	bucketGrowth = 1.01
	// Infinite is the latency of a failed request.
	Infinite       = time.Duration(math.MaxInt64)
	infiniteBucket = math.MaxUint16
)

// Histogram counts durations in logarithmic buckets. It is sparse, and merges without loss.
type Histogram map[uint16]int64

// Add counts one duration, which may be Infinite.
func (h Histogram) Add(duration time.Duration) {
	if duration == Infinite {
		h[infiniteBucket]++
		return
	}
	microseconds := max(float64(duration)/float64(time.Microsecond), 1)
	h[uint16(math.Ceil(math.Log(microseconds)/math.Log(bucketGrowth)))]++
}

// Merge adds the counts of other.
func (h Histogram) Merge(other Histogram) {
	for bucket, count := range other {
		h[bucket] += count
	}
}

// GetCount returns the number of durations, infinite ones included.
func (h Histogram) GetCount() (total int64) {
	for _, count := range h {
		total += count
	}
	return total
}

// GetFailureCount returns the number of infinite durations.
func (h Histogram) GetFailureCount() int64 { return h[infiniteBucket] }

// GetQuantile returns the nearest-rank quantile in milliseconds, rounded up to its bucket's bound.
// It is +Inf if that request failed, and NaN for an empty histogram.
func (h Histogram) GetQuantile(quantile float64) float64 {
	remaining := int64(math.Ceil(quantile*float64(h.GetCount()) - 1e-9))
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if remaining -= h[bucket]; remaining > 0 {
			continue
		}
		if bucket == infiniteBucket {
			return math.Inf(1)
		}
		return math.Pow(bucketGrowth, float64(bucket)) / 1000
	}
	return math.NaN()
}
