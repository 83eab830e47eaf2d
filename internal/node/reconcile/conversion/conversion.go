// Package conversion rewrites the pairs of a node's slots in the storage layout of its policy. It keeps no durable
// state: the store counts the pairs of each layout, and replaces each pair atomically.
package conversion

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/repair"
	"github.com/vanterra/gimbal/internal/node/store"
)

const (
	pollInterval = 2 * time.Second
	// partitionConcurrency overlaps the disk and network waits of several partitions.
	partitionConcurrency = 2
)

// retryBackoff separates the passes over a partition that convert no pair, since each reads its index.
var retryBackoff = wait.Backoff{MinDelay: pollInterval, MaxDelay: 30 * time.Second}

var errLayoutChanged = errors.New("the policy has another layout")

// Converter converts the pairs of one node.
type Converter struct {
	*assignment.Node
	repairer *repair.Repairer
	// retries is by partition.
	retries []retryState
}

type retryState struct {
	delay time.Duration
	dueAt time.Time
}

// New returns a Converter that does nothing until Run.
func New(node *assignment.Node, repairer *repair.Repairer) *Converter {
	return &Converter{Node: node, repairer: repairer, retries: make([]retryState, node.Params.PartitionCount)}
}

// Run converts pairs until ctx ends.
func (c *Converter) Run(ctx context.Context) {
	var previous membership.StorageLayout
	for wait.Sleep(ctx, pollInterval) {
		c.repairer.ExpireClaims()
		layout := c.Agent.GetStorageLayout()
		if layout != previous {
			clear(c.retries)
		}
		previous = layout
		// A node without a policy, as after the loss of its documents, does not know the layout.
		if policyVersion, _ := c.Agent.GetSignedPolicy(); policyVersion > 0 && c.GetReport().UnconvertedPairCount > 0 {
			c.convertPartitions(ctx, layout)
			c.Agent.ReportNow()
		}
	}
}

// GetReport counts the pairs of former slots too. Those are not converted, since a release deletes them.
func (c *Converter) GetReport() membership.LayoutReport {
	layout := c.Agent.GetStorageLayout()
	counts := c.Store.GetLayoutCounts(committee.NewPartitionRange(0, c.Params.PartitionCount))
	return membership.LayoutReport{
		Layout: layout, UnconvertedPairCount: counts.GetUnconvertedCount(layout.IsLean()),
		ConvertiblePairCount: counts.FullPairCount + counts.LeanPairCount, OmittedBytes: counts.OmittedBytes,
	}
}

func (c *Converter) convertPartitions(ctx context.Context, layout membership.StorageLayout) {
	var workers errgroup.Group
	workers.SetLimit(partitionConcurrency)
	for partition := range c.retries {
		retry := &c.retries[partition]
		countUnconverted := func() int64 {
			return c.Store.GetLayoutCounts(committee.NewPartitionSet(partition)).GetUnconvertedCount(layout.IsLean())
		}
		previousCount := countUnconverted()
		if previousCount == 0 || time.Now().Before(retry.dueAt) || ctx.Err() != nil || c.Agent.GetStorageLayout() != layout {
			continue
		}
		workers.Go(func() error {
			if c.convertPartition(ctx, partition, layout); countUnconverted() < previousCount {
				*retry = retryState{}
			} else {
				retry.delay = retryBackoff.GetNextDelay(retry.delay)
				retry.dueAt = time.Now().Add(retry.delay)
			}
			return nil
		})
	}
	_ = workers.Wait() // They return no errors.
}

func (c *Converter) convertPartition(ctx context.Context, partition int, layout membership.StorageLayout) {
	for shard := range c.GetRoles().Partitions[partition].GetDesired().Intersect(c.Store.GetStoredShards(partition)).All() {
		err := c.Store.ConvertPairs(ctx, store.Conversion{
			Partition: partition, Shard: shard, IsLean: layout.IsLean(),
			AdmitBatch: func(byteCount int) error {
				if c.Agent.GetStorageLayout() != layout {
					return errLayoutChanged
				}
				return c.Client.Endpoint.WaitForCores(ctx, byteCount)
			},
			ComputeSecondaries: func(groups []*store.LeanGroup) {
				c.repairer.ComputeSecondaries(ctx, assignment.Slot{Partition: partition, Shard: shard}, groups)
			},
		})
		if err != nil {
			if ctx.Err() == nil && !errors.Is(err, errLayoutChanged) {
				c.LogStoreFailure("a conversion failed; it will be retried", "partition", partition, "layout", layout, "error", err)
			}
			return
		}
	}
}
