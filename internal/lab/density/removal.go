package density

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
)

const (
	removalReadRate = 500
	// expiryGrace is how long nodes keep an expired blob, and a second more.
	expiryGrace = 31 * time.Second
)

// measureRemoval compares reads before ExpiringCount blobs expire or are deleted with the worst Window after that.
func (r *run) measureRemoval(ctx context.Context) error {
	if r.ExpiringCount == 0 {
		return nil
	}
	name, removeBlobs := "deletion", r.deleteBlobs
	if r.DeleterCount == 0 {
		// Expired blobs are collected only in an epoch that starts after their grace period.
		name, removeBlobs = "expiry", r.startEmptyEpoch
		wait.SleepUntil(ctx, time.UnixMilli(r.corpus.expiresAt).Add(expiryGrace))
	}
	if err := r.waitForFirstScan(ctx); err != nil {
		return err
	}
	r.printResult(name+"_control_p99_ms", r.measureControl(ctx, removalReadRate))
	before, startTime, worstP99 := readUsage(r.nodes...), time.Now(), 0.0
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return removeBlobs(taskContext) })
	tasks.Go(func() (err error) {
		worstP99, err = r.readUntilErased(taskContext)
		return err
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	r.printResult(name+"_worst_p99_ms", worstP99)
	r.printResult(name+"_seconds", (time.Since(startTime) - r.Window).Seconds())
	writtenBytes := readUsage(r.nodes...).writtenBytes - before.writtenBytes
	r.printResult(name+"_written_per_erased_byte", writtenBytes/readMetric(ctx, "gimbal_store_erased_bytes_total", r.nodes...))
	return nil
}

// readUntilErased returns the p99 of the worst Window. The store erases and compacts after the collection, so the last
// Window is one in which nothing has progressed.
func (r *run) readUntilErased(ctx context.Context) (worstP99 float64, _ error) {
	var progress float64
	err := waitUntil(ctx, func() bool {
		p99 := r.measureWindow(ctx, removalReadRate)
		r.Logger.Info("reads during the collection", "p99_ms", p99)
		worstP99 = max(worstP99, p99)
		collectedCount := readMetric(ctx, `gimbal_reconcile_deleted_pairs_total{reason="collected"}`, r.nodes...)
		previousProgress := progress
		progress = collectedCount + readMetric(ctx, "gimbal_store_erased_bytes_total", r.nodes...) +
			readMetric(ctx, "gimbal_store_compacted_bytes_total", r.nodes...)
		return int(collectedCount) >= r.ExpiringCount*r.Params.ShardCount && progress == previousProgress
	})
	return worstP99, err
}

// deleteBlobs deletes the ExpiringCount blobs with DeleterCount concurrent requests.
func (r *run) deleteBlobs(ctx context.Context) error {
	gateway, err := client.New(client.Config{URL: r.cluster.GetManifest().Gateways[0].URL, Token: r.cluster.Token})
	if err != nil {
		return err
	}
	defer gateway.Close()
	startTime := time.Now()
	deleters, ctx := errgroup.WithContext(ctx)
	deleters.SetLimit(r.DeleterCount)
	for index := 0; index < r.ExpiringCount && ctx.Err() == nil; index++ {
		id := blob.ID(blob.Sum(r.corpus.getContent(r.MissedCount + index)))
		deleters.Go(func() error { return gateway.Delete(ctx, id) })
	}
	err = deleters.Wait()
	r.printResult("deletions_per_second", float64(r.ExpiringCount)/time.Since(startTime).Seconds())
	return err
}
