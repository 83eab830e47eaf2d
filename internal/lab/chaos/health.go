package chaos

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/lab/history"
)

const (
	// verdictDelay is how long the health verdict may lag behind a change.
	verdictDelay    = 30 * time.Second
	probeSize       = 1000
	probeRetryDelay = time.Second
)

// newProbeBlobs returns the content of one new blob in each partition. No other client uses them.
func (s *scheduler) newProbeBlobs() [][]byte {
	contents := make([][]byte, params.PartitionCount)
	for partition := range contents {
		for contents[partition] == nil || params.GetPartition(blob.ID(blob.Sum(contents[partition]))) != partition {
			contents[partition] = s.newProbeContent(probeSize)
		}
	}
	return contents
}

// sendProbes reports whether a request of kind succeeds for each content. They go to the gateway without a cache.
func (s *scheduler) sendProbes(ctx context.Context, kind history.Kind, contents [][]byte) bool {
	var hasFailed atomic.Bool
	var probes sync.WaitGroup
	for _, content := range contents {
		probes.Go(func() {
			probe := history.Operation{Kind: kind, Owner: s.workload.owners[0]}
			if !s.workload.sendRequest(ctx, probe, content, content).HasSucceeded() {
				hasFailed.Store(true)
			}
		})
	}
	probes.Wait()
	return !hasFailed.Load()
}

// observeService returns what clients get, with Degraded for everything that works.
func (s *scheduler) observeService(ctx context.Context) health.State {
	switch {
	case !s.sendProbes(ctx, history.Get, s.savedProbeBlobs):
		return health.ReadsUnavailable
	case !s.sendProbes(ctx, history.Put, s.newProbeBlobs()):
		return health.WritesUnavailable
	}
	return health.Degraded
}

// verifyVerdict requires that the status agrees with what clients get, and counts every shard of the
// injected faults, within verdictDelay. The faults must be of owners, and last.
func (s *scheduler) verifyVerdict(ctx context.Context) error {
	maxSpareCount := max(0, params.GetMaxFaulty()-countFailedShards(s.faults))
	for deadline := time.Now().Add(verdictDelay); ; {
		isLastAttempt := time.Now().After(deadline)
		err := s.observeCluster(ctx)
		if err == nil {
			verdict, observed := s.status.Verdict, s.observeService(ctx)
			if len(s.faults) == 0 && observed == health.Degraded {
				observed = health.Healthy
			}
			if verdict.Health == observed && verdict.SpareShardCount == maxSpareCount {
				s.Logger.Info("the verdict is right", "health", observed, "spare_shards", maxSpareCount)
				s.result.VerdictCounts[observed]++
				return nil
			}
			err = fmt.Errorf("the status says %s with %d spare shards, expected %s with %d; warnings: %q",
				verdict.Health, verdict.SpareShardCount, observed, maxSpareCount, verdict.Warnings)
		}
		if isLastAttempt || !wait.Sleep(ctx, probeRetryDelay) {
			return fmt.Errorf("%s after the last change: %w", verdictDelay, err)
		}
	}
}
