package control

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// watchDuration is how long agents keep measuring traffic after a call to GetLiveStatus.
	watchDuration = 15 * time.Second
	// maxTrafficKeyCount limits the classes and the latency buckets in a heartbeat.
	maxTrafficKeyCount = 128
)

// LiveStatus is the status with the cluster's current traffic.
type LiveStatus struct {
	Status
	// SentBytesPerSecond is the sum over nodes and gateways, by traffic class.
	SentBytesPerSecond map[string]float64 `json:"sent_bytes_per_second"`
	ReadsPerSecond     float64            `json:"reads_per_second"`
	// ReadP50Seconds and ReadP99Seconds are interpolated within histogram buckets. They are 0 without reads.
	ReadP50Seconds float64 `json:"read_p50_seconds"`
	ReadP99Seconds float64 `json:"read_p99_seconds"`
}

// GetLiveStatus returns the status and the traffic. Agents start to measure at the first call,
// so the traffic is empty for a few seconds.
func (c *Controller) GetLiveStatus(ctx context.Context) (LiveStatus, error) {
	t, err := c.getTerm()
	if err != nil {
		return LiveStatus{}, err
	}
	live := LiveStatus{SentBytesPerSecond: map[string]float64{}}
	if live.Status, err = c.GetStatus(ctx); err != nil {
		return live, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.heartbeats.watchedAt = time.Now()
	reads := map[float64]float64{}
	for peer, s := range t.sessions {
		if s.traffic == nil || s.isDown() {
			continue
		}
		for class, rate := range s.traffic.SentBytes {
			live.SentBytesPerSecond[class] += rate
		}
		if peer.Role == identity.RoleGateway {
			for duration, rate := range s.traffic.Reads {
				reads[duration] += rate
			}
		}
	}
	for _, edge := range t.edges {
		if time.Since(edge.seenAt) <= downTimeout {
			for duration, rate := range edge.Reads {
				reads[duration] += rate
			}
		}
	}
	live.ReadsPerSecond = reads[math.MaxFloat64]
	live.ReadP50Seconds, live.ReadP99Seconds = estimateQuantile(reads, 0.5), estimateQuantile(reads, 0.99)
	return live, nil
}

// estimateQuantile interpolates in cumulative buckets. In the unbounded last one it returns the lower bound.
func estimateQuantile(buckets map[float64]float64, quantile float64) float64 {
	rank := quantile * buckets[math.MaxFloat64]
	var lowerBound, lowerCount float64
	for _, upperBound := range slices.Sorted(maps.Keys(buckets)) {
		count := buckets[upperBound]
		if rank == 0 || upperBound == math.MaxFloat64 {
			break
		}
		if count >= rank {
			return lowerBound + (upperBound-lowerBound)*(rank-lowerCount)/(count-lowerCount)
		}
		lowerBound, lowerCount = upperBound, count
	}
	return lowerBound
}

// isTrafficValid keeps one faulty node or edge from making the sums unbounded or not a number.
func isTrafficValid(traffic *membership.Traffic) bool {
	if traffic == nil {
		return true
	}
	for class, rate := range traffic.SentBytes {
		if isInRange := rate >= 0 && rate < math.MaxInt64; !isInRange || len(class) > committee.MaxNameLength {
			return false
		}
	}
	for duration, rate := range traffic.Reads {
		if isInRange := rate >= 0 && rate < math.MaxInt64 && duration >= 0 && duration <= math.MaxFloat64; !isInRange {
			return false
		}
	}
	return max(len(traffic.SentBytes), len(traffic.Reads)) <= maxTrafficKeyCount
}
