package inventory

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

var fourShardParams = blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 1 << 10}

func failCall(context.Context, *rpc.Call) error { return errors.New("stopped") }

// newFixedHoldingsHandler sends holdings with the digest that newHolderHandler has for records, and passes other calls to next.
func newFixedHoldingsHandler(holdings []wire.Holding, records []blob.Record, next rpc.Handler) rpc.Handler {
	return func(ctx context.Context, call *rpc.Call) error {
		if call.Method != wire.MethodListHoldings {
			return next(ctx, call)
		}
		return call.Send(codec.Marshal(wire.HoldingsPage{IsSynced: true, Digest: codec.Marshal(records), Holdings: holdings}))
	}
}

// runSurvey returns the served shard counts below 3, and the finished survey. A member that is not in handlers fails each call.
func runSurvey(t *testing.T, current *committee.Committee, handlers map[committee.NodeID]rpc.Handler) (map[blob.ID]int, *RiskSurvey) {
	endpoint := serveMembers(t, current, func(node committee.NodeID) rpc.Handler {
		if handler := handlers[node]; handler != nil {
			return handler
		}
		return failCall
	})
	survey, shardCounts := RiskSurvey{Endpoint: endpoint, Committee: current, MinShardCount: 3}, map[blob.ID]int{}
	require.NoError(t, survey.VisitBlobs(t.Context(), func(id blob.ID, counts ShardCounts) error {
		shardCounts[id] = counts.Served
		return nil
	}))
	return shardCounts, &survey
}

func TestSurveyIgnoresShardsOutsideAHoldersSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := committeetest.New(t, fourShardParams, 4)
		records := []blob.Record{cluster.SignRecord(blob.Record{ID: blob.ID{1}, ExpiresAt: blob.NoExpiry})}
		holdings := []wire.Holding{{ID: blob.ID{1}, Shards: committee.NewFullSet(4)}}
		shardCounts, _ := runSurvey(t, cluster.Committee, map[committee.NodeID]rpc.Handler{
			"n0": newFixedHoldingsHandler(holdings, records, newHolderHandler(0, records)), "n1": newHolderHandler(1, records),
		})
		require.Equal(t, map[blob.ID]int{{1}: 2}, shardCounts)
	})
}

func TestSurveyOmitsABlobThatOneHolderListsWithoutARecord(t *testing.T) {
	for _, sendsIndex := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			cluster := committeetest.New(t, fourShardParams, 4)
			records := []blob.Record{cluster.SignRecord(blob.Record{ID: blob.ID{1}, ExpiresAt: blob.NoExpiry})}
			holdings := []wire.Holding{{ID: blob.ID{1}, Shards: committee.NewShardSet(0)}, {ID: blob.ID{0xff}}}
			indexHandler, expectedCount, expectedFailures := newHolderHandler(0, records), 2, []committee.NodeID{"n2", "n3"}
			if !sendsIndex {
				indexHandler, expectedCount, expectedFailures = failCall, 1, []committee.NodeID{"n0", "n2", "n3"}
			}
			shardCounts, survey := runSurvey(t, cluster.Committee, map[committee.NodeID]rpc.Handler{
				"n0": newFixedHoldingsHandler(holdings, records, indexHandler), "n1": newHolderHandler(1, records),
			})
			require.Equal(t, map[blob.ID]int{{1}: expectedCount}, shardCounts)
			require.Equal(t, expectedFailures, slices.Sorted(maps.Keys(survey.FailedNodes)))
		})
	}
}

func TestSurveyListsABlobWhoseRecordOnlyASourceHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := committeetest.New(t, fourShardParams, 4)
		current := cluster.AdvanceEpoch(committeetest.MoveShards("n4", 0))
		records := []blob.Record{cluster.SignRecord(blob.Record{ID: blob.ID{1}, ExpiresAt: blob.NoExpiry})}
		shardCounts, _ := runSurvey(t, current, map[committee.NodeID]rpc.Handler{
			"n0": newHolderHandler(0, records), "n4": newHolderHandler(0, nil),
		})
		require.Equal(t, map[blob.ID]int{{1}: 1}, shardCounts)
	})
}

// n0 claims a synced index without any blob, and the digest of the others.
func TestSurveyListsAnUnreadableBlobOrFailsBesideALyingHolder(t *testing.T) {
	for name, test := range map[string]struct {
		otherNodes                     []committee.NodeID
		expectedCounts                 map[blob.ID]int
		expectedUnlistedPartitionCount int
	}{
		"alone":                 {nil, map[blob.ID]int{}, 1},
		"beside an honest node": {[]committee.NodeID{"n1"}, map[blob.ID]int{{1}: 1}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := committeetest.New(t, fourShardParams, 4)
				records := []blob.Record{cluster.SignRecord(blob.Record{ID: blob.ID{1}, ExpiresAt: blob.NoExpiry})}
				handlers := map[committee.NodeID]rpc.Handler{"n0": newFixedHoldingsHandler(nil, records, newHolderHandler(0, nil))}
				for _, node := range test.otherNodes {
					handlers[node] = newHolderHandler(1, records)
				}
				shardCounts, survey := runSurvey(t, cluster.Committee, handlers)
				require.Equal(t, test.expectedCounts, shardCounts)
				require.Equal(t, test.expectedUnlistedPartitionCount, survey.UnlistedPartitionCount)
			})
		})
	}
}

func TestSurveyOmitsADroppedRecordThatOneHolderReplays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := committeetest.New(t, fourShardParams, 4, func(draft *committee.Draft) { draft.Era = blob.RetainedEraCount + 1 })
		saved := cluster.SignRecord(blob.Record{ID: blob.ID{1}, ExpiresAt: blob.NoExpiry})
		replayed := cluster.SignRecord(blob.Record{ID: blob.ID{2}, ExpiresAt: blob.NoExpiry})
		handlers := map[committee.NodeID]rpc.Handler{}
		for shard, records := range [][]blob.Record{{saved, replayed}, {saved}, {saved}, {saved}} {
			next := newHolderHandler(shard, records)
			if shard >= 2 {
				next = newFixedHoldingsHandler([]wire.Holding{{ID: saved.ID}}, records, next)
			}
			handlers[committeetest.GetNodeID(shard)] = func(ctx context.Context, call *rpc.Call) error {
				if call.Method != wire.MethodCheckRecords {
					return next(ctx, call)
				}
				var request wire.CheckRequest
				require.NoError(t, codec.Unmarshal(call.Header, &request))
				reply := wire.CheckReply{IsSynced: true}
				for _, record := range request.Records {
					reply.HasKey = append(reply.HasKey, slices.Contains(records, record))
				}
				return call.Send(codec.Marshal(reply))
			}
		}
		shardCounts, _ := runSurvey(t, cluster.Committee, handlers)
		require.Equal(t, map[blob.ID]int{saved.ID: 2}, shardCounts)
	})
}
