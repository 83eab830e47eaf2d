package bench

import (
	"context"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/load"
	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/monitor"
	"github.com/vanterra/gimbal/internal/lab/workload"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	repairTimeout = 5 * time.Minute
	// settledTime is how long the status must show no repair and the same stored bytes. It covers the nodes'
	// reports, and the expiry of workload.Expiring.
	settledTime = 3 * time.Second
	// maxBackgroundWrites is the certified writes that a gateway may still be sending when the upload continues.
	maxBackgroundWrites    = 16
	backgroundWritesMetric = "gimbal_upload_background_writes"
	throttlePollInterval   = 20 * time.Millisecond
)

// storeCorpus uploads this machine's share of the corpus, if it has one.
func (b *bench) storeCorpus(ctx context.Context) error {
	var share workload.Share
	if share.Index, share.Count = b.Placement.GetUploaderPosition(); share.Index < 0 {
		return nil
	}
	corpus := b.workload
	if corpus == nil {
		corpus = workload.New(b.scenario, b.Seed)
	}
	b.result.CorpusBytes = workload.SumSizes(corpus.Stored)
	b.Logger.Info("storing the corpus with links uncapped", "blobs", len(corpus.Stored), "mb",
		b.result.CorpusBytes/1e6)
	client := load.NewClient(load.Config{
		URLs: b.testbed.GetBlobURLs(), Token: b.testbed.Cluster.Token, Pool: corpus.Pool,
		WaitForCapacity: b.newUploadThrottle(),
	})
	defer client.Close()
	startTime := time.Now()
	err := client.UploadAll(ctx, slices.Concat(corpus.Expiring, corpus.Stored), share)
	b.result.LoadTime = time.Since(startTime)
	b.saveMetrics(ctx, "upload-metrics") // A restart of the gateways resets their counters.
	return err
}

// newUploadThrottle returns a load.Config.WaitForCapacity that limits the upload to the rate of the slowest node. At
// the rate of the quorum, gateways would leave a much slower node to repair, which takes longer.
func (b *bench) newUploadThrottle() func(context.Context) {
	gateways := slices.DeleteFunc(b.testbed.ListTargets(), func(target monitor.Target) bool {
		return target.Role != identity.RoleGateway.String()
	})
	uploadCount := 0
	return func(ctx context.Context) {
		if uploadCount++; len(gateways) == 0 || uploadCount%maxBackgroundWrites != 0 {
			return
		}
		gateway := gateways[uploadCount/maxBackgroundWrites%len(gateways)]
		for gateway.FetchGauge(ctx, backgroundWritesMetric) > maxBackgroundWrites {
			wait.Sleep(ctx, throttlePollInterval)
		}
	}
}

// waitForFirstRun waits for the set-up of all machines, and then for the repair of the shards that the upload missed.
// It sets startTime.
func (b *bench) waitForFirstRun(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout+repairTimeout)
	defer cancel()
	hostIndex, hostCount := b.Placement.GetPosition()
	if !b.isLeader() {
		b.startTime, err = receiveStartTime(ctx, b.Placement.GetBarrierAddress(), hostIndex)
		return err
	}
	barrier := startBarrier{hostCount: hostCount, logger: b.Logger}
	defer barrier.closeConnections()
	if hostCount > 1 {
		if err := barrier.waitForHosts(ctx, b.Placement.GetBarrierAddress()); err != nil {
			return err
		}
	}
	if b.result.RepairTime = b.waitForRepair(ctx); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	b.startTime = time.Now().Add(restartLead)
	return barrier.sendStartTime(b.startTime)
}

// waitForRepair returns how long repair took, or measure.Infinite after repairTimeout.
func (b *bench) waitForRepair(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	startTime := time.Now()
	for changeTime, logTime := startTime, startTime; wait.Sleep(ctx, b.getStatusPeriod()); {
		status, err := b.testbed.Cluster.Admin.GetStatus(ctx)
		if err != nil {
			continue
		}
		storedBytes := sumStoredBytes(status)
		incomplete := slices.DeleteFunc(status.Nodes, func(node control.NodeStatus) bool { return node.MissingPairs == 0 })
		if storedBytes != b.result.StoredBytes || !status.HandoverComplete || len(incomplete) > 0 {
			changeTime, b.result.StoredBytes = time.Now(), storedBytes
		}
		if time.Since(changeTime) >= settledTime {
			b.Logger.Info("no node lacks any of the corpus", "after", changeTime.Sub(startTime).Round(time.Second))
			return changeTime.Sub(startTime)
		}
		if time.Since(logTime) >= settledTime {
			logTime = time.Now()
			b.Logger.Info("waiting for the repair of the corpus", "incomplete_nodes", len(incomplete),
				"handover_complete", status.HandoverComplete, "stored_bytes", storedBytes)
		}
	}
	b.Logger.Warn("the repair of the corpus has not ended, so the report is void")
	return measure.Infinite
}
