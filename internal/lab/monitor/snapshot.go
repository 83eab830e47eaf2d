package monitor

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/lab/measure"
	"github.com/vanterra/gimbal/internal/lab/network"
)

const (
	snapshotTimeout     = 3 * time.Second
	snapshotConcurrency = 8
)

// Snapshot is the counters of all nodes and their links at one time.
type Snapshot struct {
	uplinkBytes int64
	nodes       []nodeCounters
}

type nodeCounters struct {
	processID int
	values    counters
}

// TakeSnapshot reads the nodes among targets. One that does not answer has no counters.
func TakeSnapshot(ctx context.Context, links *network.Network, targets []Target) (Snapshot, error) {
	traffic, err := links.ReadTraffic()
	snapshot := Snapshot{uplinkBytes: network.SumTraffic(traffic).UplinkBytes, nodes: make([]nodeCounters, len(targets))}
	var group errgroup.Group
	group.SetLimit(snapshotConcurrency)
	for index, target := range targets {
		if target.Role != "node" {
			continue
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
			defer cancel()
			transport := target.newTransport()
			defer transport.CloseIdleConnections()
			values, _ := target.fetchCounters(ctx, transport) // The scenario may have stopped the node.
			snapshot.nodes[index] = nodeCounters{target.GetProcessID(), values}
			return nil
		})
	}
	_ = group.Wait() // No function fails.
	return snapshot, err
}

// GetTransfersSince compares two snapshots of the same targets. It omits what a node did before an exit.
func (s Snapshot) GetTransfersSince(before Snapshot) measure.Transfers {
	increase := measure.NewInterval()
	increase.Counters[measure.UplinkBytes] = float64(s.uplinkBytes - before.uplinkBytes)
	for index, node := range s.nodes {
		for counter, value := range node.values {
			if previous := before.nodes[index]; previous.processID == node.processID {
				value -= previous.values[counter]
			}
			increase.Counters[counter] += value
		}
	}
	return measure.Transfers{MovedBytes: increase.GetMovedBytes(), RestoredBytes: increase.Counters[measure.RestoredBytes]}
}
