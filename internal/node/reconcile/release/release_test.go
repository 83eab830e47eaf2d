package release

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/node/reconcile/antientropy"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment/assignmenttest"
	"github.com/vanterra/gimbal/internal/node/reconcile/backfill"
	"github.com/vanterra/gimbal/internal/node/reconcile/gc"
	"github.com/vanterra/gimbal/internal/node/store"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
	"github.com/vanterra/gimbal/internal/wire"
)

var testParams = blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 16 << 10}

// startMockOwner serves as a node that reports its slots in c as attempted. It confirms every pair outside
// refusedIDs, unless isFailing reports true for the request.
func startMockOwner(
	t *testing.T, network *rpctest.Network, c *committee.Committee, owner committee.NodeID, isFailing func() bool,
	refusedIDs []blob.ID,
) {
	host := network.NewHost(identity.Peer{Role: identity.RoleNode, ID: string(owner)})
	listener, err := host.Listen(string(owner))
	require.NoError(t, err)
	endpoint, stamp := rpc.NewEndpoint(rpc.Config{Network: host}), wire.Stamp{Epoch: c.Epoch}
	t.Cleanup(endpoint.Close)
	handleCall := func(_ context.Context, call *rpc.Call) error {
		if call.Method == wire.MethodGetProgress {
			return call.Send(
				codec.Marshal(
					wire.ProgressReply{
						Stamp:     stamp,
						Attempted: map[int]committee.ShardSet{0: c.GetOwnedShards(owner, 0)},
					},
				),
			)
		}
		if isFailing() {
			return errors.New("injected failure")
		}
		var request wire.ConfirmRequest
		if err := codec.Unmarshal(call.Header, &request); err != nil {
			return err
		}
		reply := wire.ConfirmReply{Stamp: stamp}
		for _, item := range request.Items {
			reply.IsReleasable = append(reply.IsReleasable, !slices.Contains(refusedIDs, item.ID))
		}
		return call.Send(codec.Marshal(reply))
	}
	go func() { _ = endpoint.Serve(listener, handleCall) }()
}

// newTestReleaser returns the Releaser of a node whose shards 0 and 1 have moved to the mock owner n4.
func newTestReleaser(t *testing.T, source *store.Store, isFailing func() bool, refusedIDs ...blob.ID) *Releaser {
	cluster := committeetest.New(t, testParams, 4, func(draft *committee.Draft) { draft.Slots[0][1].Owner = "n0" })
	cluster.MoveOwner("n4", 0, 1)
	node, network := assignmenttest.NewNode(t, cluster, "n0", source), rpctest.NewNetwork(1)
	startMockOwner(t, network, cluster.Committee, "n4", isFailing, refusedIDs)
	endpoint := rpc.NewEndpoint(
		rpc.Config{Network: network.NewHost(identity.Peer{Role: identity.RoleNode, ID: "n0"})},
	)
	t.Cleanup(endpoint.Close)
	node.Client = wire.NewClient(endpoint, node.Agent)
	t.Cleanup(node.Client.Close)
	return New(Config{
		Node: node, Collector: gc.New(node, time.Hour), Syncer: antientropy.New(antientropy.Config{Node: node}),
		Backfiller: backfill.New(backfill.Config{Node: node}),
	})
}

func TestSlotIsReleasedOnlyAfterAllItsPagesWereOffered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := assignmenttest.OpenStore(t, testParams)
		assignmenttest.StorePairs(t, source, testParams, 0, 2*wire.MaxPageRecords+1)
		assignmenttest.StorePairs(t, source, testParams, 1, 1)
		_, err := source.MergeRecords(blob.Record{Generation: 1})
		require.NoError(t, err)

		requestCount := 0
		r := newTestReleaser(t, source, func() bool {
			requestCount++
			return requestCount == 3
		})
		releaseSlots := func() error {
			return r.releaseToOwner(t.Context(), r.GetRoles(), "n4", []assignment.Slot{{Shard: 0}, {Shard: 1}})
		}

		startTime := time.Now()
		require.ErrorContains(t, releaseSlots(), "injected failure")
		require.EqualValues(t, 2, source.GetUsage().PairCount, "the two confirmed pages must be deleted")
		require.WithinRange(t, time.Now(), startTime.Add(releaseGrace), startTime.Add(releaseGrace+time.Second))
		require.True(t, r.getReleasedShards(r.GetRoles().GetEpoch(), 0).IsEmpty())
		require.Equal(t, committee.NewShardSet(0, 1), r.getUnreleasedShards(r.GetRoles(), 0))
		require.True(t, r.hasIndex(0))

		require.NoError(t, releaseSlots())
		require.Zero(t, source.GetUsage().PairCount)
		require.False(t, r.hasIndex(0))
	})
}

func TestPairWithANewRecordNeedsAnotherConfirmation(t *testing.T) {
	for _, isOwnerCutOff := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			source := assignmenttest.OpenStore(t, testParams)
			ids := assignmenttest.StorePairs(t, source, testParams, 0, 2)
			record := blob.Record{ID: ids[0], ExpiresAt: blob.NoExpiry}
			_, err := source.MergeRecords(record)
			require.NoError(t, err)
			startTime := time.Now()
			r := newTestReleaser(t, source, func() bool { return isOwnerCutOff && time.Since(startTime) > time.Second })
			releaseError := make(chan error)
			go func() {
				releaseError <- r.releaseToOwner(t.Context(), r.GetRoles(), "n4", []assignment.Slot{{Shard: 0}})
			}()

			time.Sleep(releaseGrace / 2)
			record.Reference, record.Signature[0] = blob.Reference{Owner: "alice"}, 1
			_, err = source.MergeRecords(record)
			require.NoError(t, err)
			require.Equal(t, isOwnerCutOff, <-releaseError != nil)
			entries, err := source.GetEntries(ids[:1])
			require.NoError(t, err)
			require.Equal(t, isOwnerCutOff, entries[0].GetShards().Has(0))
		})
	}
}

// The owner commits a record at this source while the source waits for the second confirmation of another blob.
func TestPairThatTheOwnerHasAcknowledgedOutlastsAnEarlierConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := assignmenttest.OpenStore(t, testParams)
		ids := assignmenttest.StorePairs(t, source, testParams, 0, 2)
		addReference := func(id blob.ID, owner string) {
			record := blob.Record{ID: id, ExpiresAt: blob.NoExpiry, Reference: blob.Reference{Owner: owner}}
			copy(record.Signature[:], owner)
			_, err := source.MergeRecords(record)
			require.NoError(t, err)
		}
		addReference(ids[0], "alice")
		const replyDelay = time.Second
		r := newTestReleaser(t, source, func() bool {
			time.Sleep(replyDelay)
			return false
		})
		releaseError := make(chan error)
		releaseSlot := func() {
			releaseError <- r.releaseToOwner(t.Context(), r.GetRoles(), "n4", []assignment.Slot{{Shard: 0}})
		}
		go releaseSlot()
		time.Sleep(releaseGrace)
		addReference(ids[1], "alice")
		time.Sleep(replyDelay * 3 / 2)

		addReference(ids[0], "bob")
		held, err := r.RetainPairs(ids[0], committee.NewShardSet(0, 1))
		require.NoError(t, err)
		require.Equal(t, committee.NewShardSet(0), held)
		require.NoError(t, <-releaseError)
		entry, err := source.GetEntry(ids[0])
		require.NoError(t, err)
		require.Equal(t, held, entry.GetShards())

		go releaseSlot()
		require.NoError(t, <-releaseError)
		require.Zero(t, source.GetUsage().PairCount)
	})
}

func TestOwnerRefusesTheRecordsOfANodeThatIsNoMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner := newTestReleaser(t, assignmenttest.OpenStore(t, testParams), func() bool { return false })
		_, err := owner.ConfirmPairs(t.Context(), "forgotten", wire.ConfirmRequest{})
		require.ErrorContains(t, err, "node forgotten is not a member")
	})
}
