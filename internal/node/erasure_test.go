package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

func (f *handlerFixture) callAsGateway(t *testing.T, method uint8, header any, payload []byte) {
	_, err := f.sendRequest(identity.RoleGateway, rpc.Request{
		Method: method, Class: rpc.ClassControl, Header: codec.Marshal(header), Payload: [][]byte{payload},
	})
	require.NoError(t, err)
}

func (f *handlerFixture) deleteBlob(t *testing.T) {
	tombstone := f.record
	tombstone.Generation = 1
	f.callAsGateway(t, wire.MethodCommit, wire.CommitRequest{Epoch: f.Committee.Epoch, Record: f.SignRecord(tombstone)}, nil)
}

func (f *handlerFixture) storeCopy(t *testing.T) {
	f.callAsGateway(t, wire.MethodStoreCopy, wire.StoreCopyRequest{ID: f.record.ID, Lease: []byte("lease")}, []byte("content"))
}

func (f *handlerFixture) hasCopy() bool {
	_, err := f.node.service.Load().copies.ReadCopy(f.record.ID, 0, 1)
	return err == nil
}

func TestCopyIsRemovedAtOnce(t *testing.T) {
	for name, trigger := range map[string]func(*testing.T, *handlerFixture){
		"after a deletion": func(t *testing.T, f *handlerFixture) { f.deleteBlob(t) },
		"if it arrives after the deletion": func(t *testing.T, f *handlerFixture) {
			f.deleteBlob(t)
			time.Sleep(time.Second)
			f.storeCopy(t)
		},
		"once its node is no source of the moved slot": func(t *testing.T, f *handlerFixture) {
			next := f.AdvanceEpoch(func(draft *committee.Draft) { draft.Members = committeetest.NewMembers(2) },
				committeetest.MoveShards("n1", wire.GetCopyShard(handlerParams, f.record.ID)))
			require.NoError(t, f.node.config.Agent.InstallCommittee(next.Bytes()))
			time.Sleep(time.Second)
			require.True(t, f.hasCopy(), "a source still serves it")
			next = f.AdvanceEpoch(func(draft *committee.Draft) {
				slot := &draft.Slots[handlerParams.GetPartition(f.record.ID)][wire.GetCopyShard(handlerParams, f.record.ID)]
				slot.Sources, slot.Voter = nil, slot.Owner
			})
			require.NoError(t, f.node.config.Agent.InstallCommittee(next.Bytes()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startNode(t)
				f.storeBlob(t)
				f.storeCopy(t)
				require.True(t, f.hasCopy())
				trigger(t, f)
				time.Sleep(time.Second)
				require.False(t, f.hasCopy())
			})
		})
	}
}

func TestRefusedWriteOfAnotherOwnerDoesNotKeepDeletedPairs(t *testing.T) {
	other := blob.Reference{Owner: "other"}
	for name, testCase := range map[string]struct {
		request           wire.LookupRequest
		expectedPairCount int
	}{
		"recommit without a record":  {wire.LookupRequest{NeedsLiveRecord: true}, 0},
		"reference to a public blob": {wire.LookupRequest{NeedsLiveRecord: true, Audience: &other.Owner}, handlerParams.ShardCount},
		"upload":                     {wire.LookupRequest{}, handlerParams.ShardCount},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startNode(t)
				f.storeBlob(t)
				request := testCase.request
				request.ID, request.Reference, request.IsPending = f.record.ID, other, true
				f.callAsGateway(t, wire.MethodLookup, request, nil)
				f.deleteBlob(t)
				time.Sleep(5 * time.Second)
				entry, err := f.node.service.Load().store.GetEntry(f.record.ID)
				require.NoError(t, err)
				require.Len(t, entry.Pairs, testCase.expectedPairCount)
			})
		})
	}
}

// shrinkingFS reports freeBytes as its free space.
type shrinkingFS struct {
	vfs.FS
	freeBytes *atomic.Int64
}

func (f shrinkingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(f.freeBytes.Load())}, nil
}

func TestCopyYieldsItsSpaceToPairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var freeBytes atomic.Int64
		freeBytes.Store(1 << 30)
		f := startNodeOnFS(t, shrinkingFS{vfs.NewMem(), &freeBytes})
		f.storeBlob(t)
		f.storeCopy(t)
		time.Sleep(time.Minute)
		require.True(t, f.hasCopy())
		freeBytes.Store(f.node.service.Load().store.GetUsage().StoredBytes / 4)
		time.Sleep(15 * time.Second)
		require.False(t, f.hasCopy())
	})
}

// The controller plans moves and conversions with the reported space, to which copies yield.
func TestReportCountsCopiesAsFreeSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var freeBytes atomic.Int64
		freeBytes.Store(1 << 30)
		f := startNodeOnFS(t, shrinkingFS{vfs.NewMem(), &freeBytes})
		f.storeBlob(t)
		time.Sleep(5 * time.Second)
		expectedBytes := f.node.GetReport().FreeBytes
		f.storeCopy(t)
		freeBytes.Add(-4096) // The copy takes one block.
		time.Sleep(5 * time.Second)
		require.True(t, f.hasCopy())
		require.Equal(t, expectedBytes, f.node.GetReport().FreeBytes)
	})
}

func TestReportOmitsTheCopiesOfAMovedSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startNode(t)
		f.storeBlob(t)
		f.storeCopy(t)
		time.Sleep(time.Second)
		shard := wire.GetCopyShard(handlerParams, f.record.ID)
		next := f.AdvanceEpoch(func(draft *committee.Draft) { draft.Members = committeetest.NewMembers(2) }, committeetest.MoveShards("n1", shard))
		require.NoError(t, f.node.config.Agent.InstallCommittee(next.Bytes()))
		time.Sleep(time.Second)
		next = f.AdvanceEpoch(func(draft *committee.Draft) {
			slot := &draft.Slots[handlerParams.GetPartition(f.record.ID)][shard]
			slot.Sources, slot.Voter = nil, slot.Owner
		})
		require.NoError(t, f.node.config.Agent.InstallCommittee(next.Bytes()))
		time.Sleep(time.Second)
		require.False(t, f.hasCopy())
		require.Zero(t, f.node.service.Load().copyKeeper.GetCopyBytes())
	})
}
