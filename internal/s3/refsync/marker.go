package refsync

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// A marker ends with tombstones at a majority of its replicas, and a lookup needs the answers of a majority. So a lookup finds
// every completed end, and neither waits for one failed partition.

const (
	// replicaHedgeDelay precedes the request to a replica beyond the majority.
	replicaHedgeDelay = 250 * time.Millisecond
	// candidateHedgeDelay precedes the lookup of each further candidate for the next marker, up to maxCandidateCount.
	candidateHedgeDelay, maxCandidateCount = time.Second, 32
)

// HasMarkerEnded reports whether a replica of marker has a tombstone.
func HasMarkerEnded(ctx context.Context, cluster Cluster, marker catalog.Reference) (bool, error) {
	var isEnded atomic.Bool
	err := callMajority(ctx, marker, func(ctx context.Context, replica catalog.Reference) error {
		hasTombstone, err := cluster.HasTombstone(ctx, replica)
		if hasTombstone {
			isEnded.Store(true)
		}
		return err
	})
	if isEnded.Load() {
		return true, nil
	}
	return false, err
}

// ChooseNextMarker returns current with a later marker whose lookup has just succeeded. The markers would otherwise advance until
// one has a majority in failed partitions, and no grant could follow that.
func ChooseNextMarker(ctx context.Context, cluster Cluster, current *catalog.Checkpoint) (*catalog.Checkpoint, error) {
	index, err := callWithHedging(ctx, 1, maxCandidateCount, candidateHedgeDelay, func(ctx context.Context, index int) error {
		_, err := HasMarkerEnded(ctx, cluster, current.AdvanceMarker(index+1).GetMarker())
		return err
	})
	return current.AdvanceMarker(index + 1), err
}

// callMajority returns nil once call has succeeded for a majority of the replicas of marker.
func callMajority(ctx context.Context, marker catalog.Reference, call func(context.Context, catalog.Reference) error) error {
	replicas := catalog.ListMarkerReplicas(marker)
	_, err := callWithHedging(ctx, len(replicas)/2+1, len(replicas), replicaHedgeDelay, func(ctx context.Context, index int) error {
		return call(ctx, replicas[index])
	})
	return err
}

// callWithHedging starts requiredCount calls, and another after each failure and each delay, up to maxCount. It returns the index of
// the success that completes requiredCount, or the error that rules that out. The other calls are cancelled, and end first.
func callWithHedging(ctx context.Context, requiredCount, maxCount int, delay time.Duration, call func(context.Context, int) error) (int, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		index int
		err   error
	}
	results := make(chan result, maxCount)
	var startCount, successCount, failureCount int
	for targetCount := requiredCount; ; {
		for ; startCount < min(targetCount, maxCount); startCount++ {
			index := startCount
			calls.Go(func() { results <- result{index, call(ctx, index)} })
		}
		select {
		case <-time.After(delay):
			targetCount++
		case r := <-results:
			if r.err == nil {
				successCount++
			} else {
				failureCount++
				targetCount++
			}
			if successCount == requiredCount || failureCount > maxCount-requiredCount {
				return r.index, r.err
			}
		}
	}
}
