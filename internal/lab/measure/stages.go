package measure

import (
	"maps"
	"math"
	"slices"
	"time"
)

// stageBucketGrowth is the ratio of the latencies that bound a bucket of a Breakdown.
const stageBucketGrowth = 1.05

// The stages of a read, whose durations add up to its latency.
const (
	// StageLag lasts from the scheduled send time until the generator starts the read.
	StageLag = iota
	// StageClient is the time until the status line that the server has not seen: the link, its accept queue, and retries.
	StageClient
	// StageEdge, StageGateway and StageNodes are the durations in Server-Timing.
	StageEdge
	StageGateway
	StageNodes
	// StageBody lasts from the status line to the last byte.
	StageBody
	StageCount
)

// StageNames has the name of each stage. Server-Timing uses the same ones.
var StageNames = [StageCount]string{"lag", "client", "edge", "gateway", "nodes", "body"}

// Stages has the duration of each stage.
type Stages [StageCount]time.Duration

// StageTotals is the sum of the stages of ReadCount reads.
type StageTotals struct {
	ReadCount, Milliseconds float64
	StageMilliseconds       [StageCount]float64
}

func (t StageTotals) add(other StageTotals, weight float64) StageTotals {
	t.ReadCount += weight * other.ReadCount
	t.Milliseconds += weight * other.Milliseconds
	for stage, milliseconds := range other.StageMilliseconds {
		t.StageMilliseconds[stage] += weight * milliseconds
	}
	return t
}

// BreakdownKey is the source in Server-Timing, and a bucket of latencies.
type BreakdownKey struct {
	Source string
	Bucket int
}

// Breakdown says where successful reads spent their time. It merges without loss.
type Breakdown map[BreakdownKey]StageTotals

// Add counts one read.
func (b Breakdown) Add(source string, stages Stages) {
	read := StageTotals{ReadCount: 1}
	for stage, duration := range stages {
		read.StageMilliseconds[stage] = 1000 * duration.Seconds()
		read.Milliseconds += read.StageMilliseconds[stage]
	}
	key := BreakdownKey{source, int(math.Log(max(1000*read.Milliseconds, 1)) / math.Log(stageBucketGrowth))}
	b[key] = b[key].add(read, 1)
}

// Merge adds the reads of other.
func (b Breakdown) Merge(other Breakdown) {
	for key, totals := range other {
		b[key] = b[key].add(totals, 1)
	}
}

// SumBetween returns the totals of the reads between two quantiles of latency, in all and by source. A bucket that
// contains a quantile counts in proportion.
func (b Breakdown) SumBetween(lowQuantile, highQuantile float64) (total StageTotals, bySource map[string]StageTotals) {
	bucketCounts, readCount := map[int]float64{}, 0.0
	for key, totals := range b {
		bucketCounts[key.Bucket] += totals.ReadCount
		readCount += totals.ReadCount
	}
	weights, rank := map[int]float64{}, 0.0
	for _, bucket := range slices.Sorted(maps.Keys(bucketCounts)) {
		count := bucketCounts[bucket]
		weights[bucket] = (min(rank+count, highQuantile*readCount) - max(rank, lowQuantile*readCount)) / count
		rank += count
	}
	bySource = map[string]StageTotals{}
	for key, totals := range b {
		if weight := weights[key.Bucket]; weight > 0 {
			total, bySource[key.Source] = total.add(totals, weight), bySource[key.Source].add(totals, weight)
		}
	}
	return total, bySource
}
