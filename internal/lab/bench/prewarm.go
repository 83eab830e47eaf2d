package bench

import (
	"context"
	"errors"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/membership"
)

const prewarmTimeout = 10 * time.Minute

// prewarmCrowd returns once the caches have the crowd's blobs, which they keep for the rest of the benchmark.
func (b *bench) prewarmCrowd(ctx context.Context) error {
	if b.Placement.IsDistributed() || b.workload == nil {
		return errors.New("crowd.prewarm needs a workload and a single host")
	}
	request := control.PrewarmRequest{Blobs: map[blob.ID]membership.Prewarm{}, Duration: control.MaxPrewarmDuration}
	for _, item := range b.workload.GetCrowdBlobs() {
		request.Blobs[item.ID] = membership.Prewarm{Size: item.Size}
	}
	ctx, cancel := context.WithTimeout(ctx, prewarmTimeout)
	defer cancel()
	startTime := time.Now()
	_, err := b.testbed.Cluster.Admin.Prewarm(ctx, request)
	b.Logger.Info("prewarmed the crowd's blobs", "after", time.Since(startTime).Round(time.Millisecond), "error", err)
	return err
}
