package importer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// A call may take callTimeout, and a second more for each minCallRate bytes that the node reads or receives.
	callTimeout = 15 * time.Second
	minCallRate = 1 << 20
	// An operation is repeated every retryDelay until retryTimeout, which outlasts a node's restart or an epoch's start.
	retryDelay   = time.Second
	retryTimeout = 30 * time.Second
)

// clusterClient calls the nodes, and follows the epochs.
type clusterClient struct {
	config    Config
	committee atomic.Pointer[committee.Committee]
	refreshes singleflight.Group
	// failedNodes has the error of each node that has exhausted an operation's retries. It is not called again, so
	// that it costs one timeout and not one per pair.
	failedNodes sync.Map
}

func newClusterClient(config Config, current *committee.Committee) *clusterClient {
	client := &clusterClient{config: config}
	client.committee.Store(current)
	return client
}

func (c *clusterClient) callNode(
	ctx context.Context, current *committee.Committee, node committee.NodeID, request rpc.Request, byteCount int64, reply any,
) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout+time.Duration(byteCount/minCallRate)*time.Second)
	defer cancel()
	member, _ := current.GetMember(node)
	request.Class = rpc.ClassRepair
	part, err := c.config.Endpoint.Call(ctx, wire.GetTarget(member), request)
	if err != nil {
		return fmt.Errorf("node %s: %w", node, err)
	}
	defer part.Release()
	return codec.Unmarshal(part.Header, reply)
}

// retryOperation repeats operation with the latest committee until it succeeds, or has failed for retryTimeout.
func (c *clusterClient) retryOperation(ctx context.Context, operation func(*committee.Committee) error) error {
	err := operation(c.committee.Load())
	for deadline := time.Now().Add(retryTimeout); err != nil && time.Now().Before(deadline) && wait.Sleep(ctx, retryDelay); {
		_, _, _ = c.refreshes.Do("", func() (any, error) {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			if latest, err := c.config.GetCommittee(ctx); err == nil && latest.Epoch > c.committee.Load().Epoch {
				c.committee.Store(latest)
			}
			return nil, nil
		})
		err = operation(c.committee.Load())
	}
	return err
}
