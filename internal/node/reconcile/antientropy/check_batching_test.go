package antientropy

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/wire"
)

func TestChecksOfAllPartitionsShareCalls(t *testing.T) {
	const partitionCount = 2 * wire.MaxPageRecords
	for _, testCase := range []struct {
		node              committee.NodeID
		expectedCallCount int
	}{{"current", 2}, {"d74b435e", partitionCount}, {"failing", 2}} {
		t.Run(string(testCase.node), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// The epoch of a reply identifies its request.
				newReply := func(request wire.CheckRequest) wire.CheckReply {
					return wire.CheckReply{Stamp: wire.Stamp{Epoch: uint64(request.Partition)}}
				}
				var callCount atomic.Int32
				batcher := newCheckBatcher(func(ctx context.Context, node committee.NodeID, request wire.CheckRequest) (wire.CheckReply, error) {
					if node == "paused" {
						wait.Sleep(ctx, time.Hour)
						return wire.CheckReply{}, ctx.Err()
					}
					callCount.Add(1)
					assert.Less(t, len(request.BatchedRequests), wire.MaxPageRecords)
					reply := newReply(request)
					switch node {
					case "failing":
						return reply, errors.New("connection refused")
					case "current":
						for _, batched := range request.BatchedRequests {
							reply.BatchedReplies = append(reply.BatchedReplies, newReply(batched))
						}
					}
					return reply, nil
				})
				go batcher.requestCheck(t.Context(), "paused", wire.CheckRequest{})
				var callers sync.WaitGroup
				for partition := range partitionCount {
					callers.Go(func() {
						request := wire.CheckRequest{Partition: partition, Records: make([]blob.Record, 1)}
						reply, isAnswered := batcher.requestCheck(t.Context(), testCase.node, request)
						if assert.Equal(t, testCase.node != "failing", isAnswered) && isAnswered {
							assert.EqualValues(t, partition, reply.Epoch)
						}
					})
				}
				synctest.Wait()
				startTime := time.Now()
				go batcher.runSenders(t.Context())
				callers.Wait()
				require.EqualValues(t, testCase.expectedCallCount, callCount.Load())
				require.Less(t, time.Since(startTime), assignment.ControlCallTimeout, "virtual time: the paused peer delayed another")
			})
		})
	}
}
