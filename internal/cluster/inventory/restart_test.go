package inventory

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
	"github.com/vanterra/gimbal/internal/wire"
)

// runRollingRestartTest serves one blob per partition from four nodes, of which the one with stoppedIndex fails each call.
func runRollingRestartTest(
	t *testing.T, test func(t *testing.T, endpoint *rpc.Endpoint, cluster *committeetest.Cluster, stoppedIndex *atomic.Int64),
) {
	synctest.Test(t, func(t *testing.T) {
		params := blob.Params{ShardCount: 4, PartitionCount: 256, StripeSize: 1 << 10}
		cluster := committeetest.New(t, params, 4)
		network, stoppedIndex := rpctest.NewNetwork(1), &atomic.Int64{}
		for index, member := range cluster.Committee.Members {
			host := network.NewHost(identity.Peer{Role: identity.RoleNode, ID: string(member.ID)})
			listener, err := host.Listen(member.Address)
			require.NoError(t, err)
			node := rpc.NewEndpoint(rpc.Config{Network: host})
			defer node.Close()
			go func() {
				_ = node.Serve(listener, func(ctx context.Context, call *rpc.Call) error {
					var request wire.ListRequest
					switch {
					case stoppedIndex.Load() == int64(index):
						return errors.New("stopped")
					case call.Method != wire.MethodListRecords || codec.Unmarshal(call.Header, &request) != nil:
						return newOwnerHandler(cluster.Committee, member.ID, blob.ID{1})(ctx, call)
					}
					record := cluster.SignRecord(blob.Record{ID: blob.ID{byte(request.Queries[0].Partition)}, ExpiresAt: blob.NoExpiry})
					return call.Send(codec.Marshal(wire.RecordPage{Records: []blob.Record{record}, AnswerCount: 1}))
				})
			}()
		}
		endpoint := rpc.NewEndpoint(rpc.Config{Network: network.NewHost(identity.RootOperator)})
		defer endpoint.Close()
		test(t, endpoint, cluster, stoppedIndex)
	})
}

func TestListingOutlastsARollingRestart(t *testing.T) {
	runRollingRestartTest(t, func(t *testing.T, endpoint *rpc.Endpoint, cluster *committeetest.Cluster, stoppedIndex *atomic.Int64) {
		recordCount := 0
		require.NoError(t, VisitRecords(t.Context(), endpoint, cluster.Committee, nil, func(blob.Record) error {
			synctest.Wait()
			recordCount++
			stoppedIndex.Store(int64(recordCount / 64))
			return nil
		}))
		require.Equal(t, 256, recordCount)
	})
}

func TestRiskSurveyCountsANodeThatHasReturned(t *testing.T) {
	runRollingRestartTest(t, func(t *testing.T, endpoint *rpc.Endpoint, cluster *committeetest.Cluster, stoppedIndex *atomic.Int64) {
		survey := RiskSurvey{Endpoint: endpoint, Committee: cluster.Committee, ClusterKey: cluster.ClusterPublicKey, MinShardCount: 4}
		visitCount := 0
		require.NoError(t, survey.VisitBlobs(t.Context(), func(blob.ID, ShardCounts) error {
			visitCount++
			stoppedIndex.Store(-1)
			time.Sleep(time.Minute)
			return nil
		}))
		require.Equal(t, 1, visitCount, "only the first partition lacks a shard")
	})
}
