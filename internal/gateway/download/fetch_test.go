package download

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	testSize      = 5*4096 + 100
	testMaxFaulty = 5
)

// runWithCluster runs test in a bubble, on 16 nodes with one shard each and 16 standby nodes.
func runWithCluster(t *testing.T, name string, test func(*testing.T, *testCluster)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { test(t, newTestCluster(t, testParams, 32, testSize)) })
	})
}

func TestFetchDeliversExactlyTheRange(t *testing.T) {
	for _, size := range []int{0, 1, 4096, 4097, 70 * 4096} {
		for _, nodeCount := range []int{1, 5, 16} {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, testParams, nodeCount, size)
				for _, stripes := range [][2]int{{0, 0}, {0, 1}, {0, 64}, {1, 1}, {3, 64}, {69, 5}, {70, 1}, {1 << 30, 2}} {
					for _, record := range []*blob.Record{nil, &c.record} {
						request := Request{FirstStripe: stripes[0], StripeCount: stripes[1], Record: record}
						require.NoError(t, c.fetchRange(request), "size %d, %d nodes, stripes %v", size, nodeCount, stripes)
					}
				}
				require.Empty(t, c.getQuarantinedIndexes())
			})
		}
	}
}

func TestInvalidRangeIsRefused(t *testing.T) {
	runWithCluster(t, "range", func(t *testing.T, c *testCluster) {
		for _, request := range []Request{{FirstStripe: -1}, {StripeCount: -1}, {StripeCount: wire.MaxReadStripes + 1}} {
			require.ErrorContains(t, c.fetchRange(request), "invalid range")
		}
	})
}

func TestRequestsToOneNodeAreBatched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, testParams, 2, testSize)
		require.NoError(t, c.fetchRange(Request{StripeCount: 6, Record: &c.record}))
		readCount, sliverCount := c.countTraffic(2)
		require.GreaterOrEqual(t, sliverCount, 6*(testMaxFaulty+1))
		require.LessOrEqual(t, readCount, 2)
	})
}

func TestReadSurvivesTwoThirdsOfShardsUnavailable(t *testing.T) {
	for name, fault := range map[string]func(*behavior){
		"silent":  func(b *behavior) { b.isSilent = true },
		"failing": func(b *behavior) { b.isFailing = true },
		"slow":    func(b *behavior) { b.delay = time.Hour },
		"wiped":   func(b *behavior) { b.record, b.held, b.isUnsynced, b.isStale = nil, committee.ShardSet{}, true, true },
	} {
		runWithCluster(t, name, func(t *testing.T, c *testCluster) {
			c.editNodes(0, 2*testMaxFaulty, fault)
			c.requireOutcome(nil)
			c.editNodes(0, 2*testMaxFaulty+1, fault)
			require.ErrorIs(t, c.fetchRange(Request{StripeCount: 1}), ErrUnavailable)
			c.editAllNodes(fault)
			require.ErrorIs(t, c.fetchRange(Request{StripeCount: 1}), ErrUnavailable)
			require.Empty(t, c.getQuarantinedIndexes())
		})
	}
}

func TestReadWaitsForNodesThatAreOnlySlowOrRestarting(t *testing.T) {
	runWithCluster(t, "slow", func(_ *testing.T, c *testCluster) {
		c.editAllNodes(func(b *behavior) { b.delay = 4 * time.Second })
		c.requireOutcome(nil)
	})
	runWithCluster(t, "restarting", func(_ *testing.T, c *testCluster) {
		c.editAllNodes(func(b *behavior) { b.isFailing = true })
		time.AfterFunc(300*time.Millisecond, func() { c.editAllNodes(func(b *behavior) { b.isFailing = false }) })
		c.requireOutcome(nil)
	})
}

func TestCancellationEndsTheFetch(t *testing.T) {
	runWithCluster(t, "silent", func(t *testing.T, c *testCluster) {
		c.editAllNodes(func(b *behavior) { b.isSilent = true })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.downloader.Fetch(ctx, Request{ID: c.record.ID, StripeCount: 1}, discardSink{})
		require.ErrorIs(t, err, ErrUnavailable)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

// moveAllShards starts an epoch in which node 16+i owns shard i. Only the nodes learn of it.
func (c *testCluster) moveAllShards() {
	var moves []func(*committee.Draft)
	for shard := range 16 {
		moves = append(moves, committeetest.MoveShards(committeetest.GetNodeID(16+shard), shard))
	}
	next := c.AdvanceEpoch(moves...)
	c.editAllNodes(func(b *behavior) { b.committee = next })
}

// finishCopy moves the pairs to the new owners.
func (c *testCluster) finishCopy() {
	for shard := range 16 {
		c.editNodes(16+shard, 17+shard, func(b *behavior) { b.held, b.record, b.isStale = b.held.With(shard), &c.record, false })
		c.editNodes(shard, shard+1, func(b *behavior) { b.held, b.record, b.isStale = committee.ShardSet{}, nil, true })
	}
}

func TestMovingSlots(t *testing.T) {
	runWithCluster(t, "before and after the copy", func(t *testing.T, c *testCluster) {
		c.moveAllShards()
		require.NoError(t, c.agent.InstallCommittee(c.Committee.Bytes()))
		c.editNodes(16, 32, func(b *behavior) { b.record, b.isUnsynced, b.isStale = nil, true, true })
		c.requireOutcome(nil)
		c.finishCopy()
		c.requireOutcome(nil)

		require.NoError(t, c.agent.ApplyReply(membership.HeartbeatReply{RoutingState: &membership.RoutingState{Version: 1, Epoch: 2}}))
		synctest.Wait()
		c.countTraffic(16)
		require.NoError(t, c.fetchRange(Request{StripeCount: 6}))
		sourceReadCount, _ := c.countTraffic(16)
		require.Zero(t, sourceReadCount)
	})
	runWithCluster(t, "gateway with an old committee", func(_ *testing.T, c *testCluster) {
		c.moveAllShards()
		c.finishCopy()
		c.requireOutcome(nil)
	})
}

func TestNotFoundNeedsAnAuthoritativeQuorum(t *testing.T) {
	runWithCluster(t, "absent", func(_ *testing.T, c *testCluster) {
		c.editAllNodes(func(b *behavior) { b.record, b.held = nil, committee.ShardSet{} })
		c.editNodes(0, testMaxFaulty, func(b *behavior) { b.isSilent = true })
		c.requireOutcome(liveness.ErrNotFound)
		c.editNodes(15, 16, func(b *behavior) { b.isUnsynced = true })
		c.requireOutcome(ErrUnavailable)
	})
	runWithCluster(t, "absent while more than f owners fail", func(t *testing.T, c *testCluster) {
		c.editAllNodes(func(b *behavior) { b.record, b.held = nil, committee.ShardSet{} })
		c.editNodes(0, testMaxFaulty, func(b *behavior) { b.isFailing = true })
		c.requireOutcome(liveness.ErrNotFound)
		c.editNodes(0, testMaxFaulty+1, func(b *behavior) { b.isFailing = true })
		startTime := time.Now()
		c.requireOutcome(ErrUnavailable)
		require.Less(t, time.Since(startTime), 20*time.Millisecond, "no lookup polls the owners")
	})
	runWithCluster(t, "pending pairs are not served", func(_ *testing.T, c *testCluster) {
		c.editAllNodes(func(b *behavior) { b.record = nil })
		c.requireOutcome(liveness.ErrNotFound)
	})
	runWithCluster(t, "f missed the write and f deny it", func(_ *testing.T, c *testCluster) {
		c.editNodes(0, 2*testMaxFaulty, func(b *behavior) { b.record, b.held = nil, committee.ShardSet{} })
		c.requireOutcome(nil)
	})
}

func TestDeletionCheck(t *testing.T) {
	runWithCluster(t, "f stale nodes and f liars cannot serve a deleted blob", func(_ *testing.T, c *testCluster) {
		c.editNodes(0, testMaxFaulty, func(b *behavior) { b.isStale = true })
		c.editNodes(2*testMaxFaulty, 16, func(b *behavior) { b.record, b.held = c.signVariant(1, blob.NoExpiry), committee.ShardSet{} })
		c.requireOutcome(ErrUnavailable)
		c.editNodes(0, testMaxFaulty, func(b *behavior) { b.record = c.signVariant(1, blob.NoExpiry) })
		c.requireOutcome(liveness.ErrNotFound)
	})
	runWithCluster(t, "a known record does not skip the check", func(t *testing.T, c *testCluster) {
		c.editAllNodes(func(b *behavior) { b.record = c.signVariant(1, blob.NoExpiry) })
		require.ErrorIs(t, c.fetchRange(Request{StripeCount: 1, Record: &c.record}), liveness.ErrNotFound)
	})
	runWithCluster(t, "no node is fresh", func(_ *testing.T, c *testCluster) {
		c.editAllNodes(func(b *behavior) { b.isStale = true })
		c.editNodes(0, testMaxFaulty+1, func(b *behavior) { b.isSilent = true })
		c.requireOutcome(nil)
	})
	runWithCluster(t, "a tombstone from before a new upload", func(_ *testing.T, c *testCluster) {
		c.editAllNodes(func(b *behavior) { b.record = c.signVariant(2, blob.NoExpiry) })
		c.editNodes(0, 2*testMaxFaulty, func(b *behavior) { b.record, b.held = c.signVariant(1, blob.NoExpiry), committee.ShardSet{} })
		c.requireOutcome(nil)
	})
	runWithCluster(t, "an uncertified tombstone", func(_ *testing.T, c *testCluster) {
		c.editNodes(0, testMaxFaulty, func(b *behavior) { b.record = c.signVariant(1, blob.NoExpiry) })
		c.requireOutcome(nil)
	})
}

func TestExpiry(t *testing.T) {
	runWithCluster(t, "by the nodes' clocks", func(_ *testing.T, c *testCluster) {
		record := c.signVariant(0, time.Now().Add(time.Hour).UnixMilli())
		c.editAllNodes(func(b *behavior) { b.record = record })
		c.clockSkew = 48 * time.Hour
		c.requireOutcome(nil)
		c.clockSkew = 0
		time.Sleep(time.Hour)
		c.requireOutcome(liveness.ErrNotFound)
	})
	runWithCluster(t, "nodes that missed an extension", func(_ *testing.T, c *testCluster) {
		c.editNodes(0, 2*testMaxFaulty, func(b *behavior) { b.record = c.signVariant(0, 1) })
		c.requireOutcome(nil)
	})
}

func TestLiarsAreQuarantined(t *testing.T) {
	for name, lie := range map[string]func(*behavior){
		"wrong slivers":                    func(b *behavior) { b.editSliver = flipBit },
		"wrong slivers, pairs or metadata": func(b *behavior) { b.editSliver, b.editPair = flipBit, flipBit },
		"short slivers":                    func(b *behavior) { b.editSliver = func(data []byte) []byte { return data[1:] } },
		"long slivers":                     func(b *behavior) { b.editSliver = func([]byte) []byte { return make([]byte, 1<<20) } },
		"unrequested slivers":              func(b *behavior) { b.editHeader = func(h *wire.SliverHeader) { h.Stripe -= 100 } },
		"wrong proofs":                     func(b *behavior) { b.editProof = flipBit },
		"forged size":                      func(b *behavior) { b.record = &blob.Record{ID: b.record.ID, Size: 1, WriterKey: b.record.WriterKey} },
		"forged tombstone": func(b *behavior) {
			b.record = &blob.Record{ID: b.record.ID, Generation: 1, WriterKey: b.record.WriterKey}
		},
		"record of another blob": func(b *behavior) { b.record = &blob.Record{} },
	} {
		runWithCluster(t, name, func(t *testing.T, c *testCluster) {
			// The honest nodes are slower, so the liars' replies are used first. Only f+1 of them hold the blob.
			c.editAllNodes(func(b *behavior) { b.statusDelay = time.Millisecond })
			c.editNodes(0, testMaxFaulty, func(b *behavior) { b.statusDelay = 0; lie(b) })
			c.editNodes(testMaxFaulty, 2*testMaxFaulty, func(b *behavior) { b.record, b.held = nil, committee.ShardSet{} })
			c.requireOutcome(nil)
			require.NotEmpty(t, c.getQuarantinedIndexes())
			require.Subset(t, []int{0, 1, 2, 3, 4}, c.getQuarantinedIndexes())
		})
	}
}

func TestQuarantinedNodesAreALastResort(t *testing.T) {
	runWithCluster(t, "one fault", func(t *testing.T, c *testCluster) {
		c.editNodes(0, testMaxFaulty, func(b *behavior) { b.editSliver = flipBit })
		c.editNodes(testMaxFaulty, 16, func(b *behavior) { b.delay = time.Millisecond })
		for len(c.getQuarantinedIndexes()) < testMaxFaulty {
			require.NoError(t, c.fetchRange(Request{StripeCount: 6}))
		}
		synctest.Wait()
		c.countTraffic(testMaxFaulty)
		c.requireOutcome(nil)
		readCount, _ := c.countTraffic(testMaxFaulty)
		require.Zero(t, readCount)

		c.editNodes(0, testMaxFaulty, func(b *behavior) { b.editSliver = nil })
		c.editNodes(testMaxFaulty+1, 16, func(b *behavior) { b.isFailing = true })
		c.requireOutcome(nil)
	})
}

func TestNoWrongByteWithAnyNumberOfLiars(t *testing.T) {
	for _, liarCount := range []int{2*testMaxFaulty + 1, 16} {
		runWithCluster(t, fmt.Sprint(liarCount, " liars"), func(t *testing.T, c *testCluster) {
			c.editNodes(0, liarCount, func(b *behavior) { b.editSliver, b.editPair = flipBit, flipBit })
			require.ErrorIs(t, c.fetchRange(Request{StripeCount: 6}), ErrUnavailable)
		})
	}
}

func TestRefetchOfARangeAcrossGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 256 << 10}, 4, 5<<20-7)
		c.editNodes(0, 1, func(b *behavior) { b.editSliver = flipBit })
		c.editNodes(1, 3, func(b *behavior) { b.isFailing = true })
		time.AfterFunc(time.Millisecond, func() { c.editNodes(1, 2, func(b *behavior) { b.isFailing = false }) })
		require.NoError(t, c.fetchRange(Request{FirstStripe: 14, StripeCount: 8}))
		require.Equal(t, []int{0}, c.getQuarantinedIndexes())
	})
}
