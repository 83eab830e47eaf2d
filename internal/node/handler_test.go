package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/blob/merkle"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
	"github.com/vanterra/gimbal/internal/wire"
)

var handlerParams = blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.MinStripeSize}

// handlerFixture is one node that owns every shard, and so needs no peer to become authoritative.
type handlerFixture struct {
	*committeetest.Cluster
	node    *Node
	network *rpctest.Network
	record  blob.Record
	// requests has a valid request for each method, in an order in which they succeed.
	requests []rpc.Request
	// clockStall is the duration for which the node's next reader of the clock stalls after reading it.
	clockStall atomic.Int64
}

func (f *handlerFixture) readClock() time.Time {
	defer time.Sleep(time.Duration(f.clockStall.Swap(0)))
	return time.Now()
}

// startNode must run in a synctest bubble.
func startNode(t *testing.T) *handlerFixture { return startNodeOnFS(t, vfs.NewMem()) }

func startNodeOnFS(t *testing.T, fs vfs.FS) *handlerFixture {
	f := newHandlerFixture(t)
	self := identity.Peer{Role: identity.RoleNode, ID: "n0"}
	agent, err := membership.NewAgent(membership.Config{FS: fs, Directory: "/agent", ClusterKey: f.ClusterPublicKey, Self: self})
	require.NoError(t, err)
	require.NoError(t, agent.InstallCommittee(f.Committee.Bytes()))
	f.network = rpctest.NewNetwork(1)
	host := f.network.NewHost(self)
	listener, err := host.Listen(self.ID)
	require.NoError(t, err)
	endpoint := rpc.NewEndpoint(rpc.Config{Network: host})
	f.node = New(Config{
		ID: "n0", SigningKey: committeetest.GetSigningKey("n0"), FS: fs, Directory: "/store", Now: f.readClock, Endpoint: endpoint, Agent: agent,
	})
	var tasks sync.WaitGroup
	tasks.Go(func() { _ = endpoint.Serve(listener, f.node.Handle) })
	tasks.Go(func() { _ = f.node.Run(t.Context()) })
	t.Cleanup(func() { endpoint.Close(); tasks.Wait() })
	time.Sleep(time.Second)
	// The committee names the node as a voter, and its store is empty.
	f.node.applyStoreReply(membership.StoreReply{IsLossDeclared: true})
	time.Sleep(5 * time.Second)
	return f
}

func newHandlerFixture(t require.TestingT) *handlerFixture {
	f := &handlerFixture{Cluster: committeetest.New(t, handlerParams, 1)}
	epoch := f.AdvanceEpoch(func(draft *committee.Draft) { draft.Members = append(draft.Members, committeetest.NewMember("n1")) }).Epoch
	coder, err := erasure.NewCodec(handlerParams)
	require.NoError(t, err)
	metadata, pairGroups, err := coder.EncodeBlob(slices.Repeat([]byte("content"), 400))
	require.NoError(t, err)
	id, partitions := metadata.GetID(), committee.NewPartitionRange(0, 1)
	f.record = f.SignRecord(blob.Record{ID: id, Size: metadata.GetLayout().Size, MetadataHash: metadata.GetHash(), ExpiresAt: blob.NoExpiry})
	upload := slices.Clone(metadata.Bytes())
	for shard := range handlerParams.ShardCount {
		upload = append(upload, pairGroups[0][handlerParams.GetSliverIndex(id, shard)]...)
	}
	addRequest := func(method uint8, header any, payload []byte) {
		f.requests = append(f.requests, rpc.Request{Method: method, Class: rpc.ClassControl, Header: codec.Marshal(header), Payload: [][]byte{payload}})
	}
	addRequest(wire.MethodStore, wire.StoreRequest{Shards: committee.NewFullSet(4), MetadataSize: len(metadata.Bytes())}, upload)
	addRequest(wire.MethodCommit, wire.CommitRequest{Epoch: epoch, Record: f.record}, nil)
	addRequest(wire.MethodExchangeCommittee, wire.CommitteeExchange{}, f.Committee.Bytes())
	addRequest(wire.MethodRead, wire.ReadRequest{
		ID: id, StripeCount: 3, Masks: []wire.StripeMask{{Shard: 1, Stripes: 7}}, WithRecord: true, WithProof: true,
	}, nil)
	addRequest(wire.MethodLookup, wire.LookupRequest{ID: id, Reservation: new(f.SignRecord(blob.NewReservation(id, blob.Reference{}, 0)))}, nil)
	addRequest(wire.MethodGetDigests, wire.PartitionsRequest{Epoch: epoch, Partitions: partitions}, nil)
	addRequest(wire.MethodListRecords, wire.ListRequest{Queries: []merkle.Query{{Prefix: "0", Hash: &blob.Hash{}}}}, nil)
	addRequest(wire.MethodGetPair, wire.PairRequest{ID: id, Shard: 1, Parts: wire.PartMetadata | wire.PartPrimaries}, nil)
	addRequest(wire.MethodGetGroups, wire.GroupsRequest{Shard: 1, Items: []wire.GroupItem{{ID: id}}}, nil)
	addRequest(wire.MethodGetSymbols, wire.SymbolsRequest{Shard: 1, TargetShard: 2, WithSecondary: true, Items: []wire.GroupItem{{ID: id}}}, nil)
	addRequest(wire.MethodCheckRecords, wire.CheckRequest{Records: []blob.Record{f.record}}, nil)
	addRequest(wire.MethodGetProgress, wire.PartitionsRequest{Epoch: epoch, Partitions: partitions}, nil)
	addRequest(wire.MethodExchangeLeases, wire.ExchangeLeasesRequest{}, nil)
	addRequest(wire.MethodConfirmRecords, wire.ConfirmRecordsRequest{Records: []blob.Record{f.record}}, nil)
	addRequest(wire.MethodReportCopy, wire.ReportCopyRequest{ID: id}, nil)
	addRequest(wire.MethodStoreCopy, wire.StoreCopyRequest{ID: id, Lease: []byte("lease")}, []byte("content"))
	addRequest(wire.MethodReadCopy, wire.CopyRequest{ReadRequest: wire.ReadRequest{ID: id, StripeCount: 1}, MaxSize: 1 << 20}, nil)
	addRequest(wire.MethodListRevocations, wire.RevocationsRequest{Cursors: map[int]uint64{0: 1}}, nil)
	addRequest(wire.MethodListDenials, wire.DenialsRequest{}, nil)
	addRequest(wire.MethodListUnacknowledged, wire.UnacknowledgedRequest{Epoch: epoch}, nil)
	addRequest(wire.MethodClaimRepair, wire.ClaimRequest{PairClaim: wire.PairClaim{ID: id}, Action: wire.ClaimAcquire}, nil)
	addRequest(wire.MethodStoreRebuilt, wire.RebuiltRequest{PairClaim: wire.PairClaim{ID: id}}, upload[:len(metadata.Bytes())+len(pairGroups[0][0])])
	addRequest(wire.MethodKeepUpload, wire.KeepUploadRequest{}, nil)
	addRequest(wire.MethodAbortUpload, wire.KeepUploadRequest{}, nil)
	addRequest(wire.MethodListHoldings, wire.HoldingsRequest{}, nil)
	addRequest(wire.MethodVerifyPairs, wire.VerifyRequest{ID: id, Shards: committee.NewFullSet(4), EndGroup: 1}, nil)
	addRequest(wire.MethodCommitAtSource, wire.CommitRequest{Epoch: epoch, Record: f.record}, nil)
	addRequest(wire.MethodCheckEndedBlobs, wire.EndedBlobsRequest{IDs: []blob.ID{id}}, nil)
	addRequest(wire.MethodImportPair, wire.ImportPairRequest{ID: id}, upload[:len(metadata.Bytes())+len(pairGroups[0][0])])
	addRequest(wire.MethodImportRecords, wire.ImportRecordsRequest{Records: []blob.Record{f.record}, IsMerged: true}, nil)
	addRequest(wire.MethodConfirm, wire.ConfirmRequest{Shard: 1, Items: []wire.ConfirmItem{{ID: id, Record: &f.record}}}, nil)
	return f
}

// replyReceiver keeps the header of a reply's last part.
type replyReceiver struct {
	header []byte
	done   chan error
}

func (r *replyReceiver) OnPart(part rpc.Part) {
	r.header = slices.Clone(part.Header)
	part.Release()
}

func (r *replyReceiver) OnDone(err error) { r.done <- err }

// sendRequest returns the header of the reply's last part, or the node's refusal.
func (f *handlerFixture) sendRequest(role identity.Role, request rpc.Request) ([]byte, error) {
	endpoint := rpc.NewEndpoint(rpc.Config{Network: f.network.NewHost(identity.Peer{Role: role, ID: "n1"})})
	defer endpoint.Close()
	receiver := &replyReceiver{done: make(chan error, 1)}
	endpoint.Start(wire.GetTarget(committeetest.NewMember("n0")), request, receiver)
	select {
	case err := <-receiver.done:
		return receiver.header, err
	case <-time.After(time.Minute):
		return nil, context.DeadlineExceeded
	}
}

func (f *handlerFixture) storeBlob(t *testing.T) {
	for _, request := range f.requests[:2] {
		_, err := f.sendRequest(identity.RoleGateway, request)
		require.NoError(t, err)
	}
}

func TestEachMethodAdmitsOnlyItsRoles(t *testing.T) {
	const node, gateway, admin, controller = identity.RoleNode, identity.RoleGateway, identity.RoleAdmin, identity.RoleController
	expectedRoles := map[uint8][]identity.Role{
		wire.MethodExchangeCommittee: {node, gateway, admin, controller},
		wire.MethodRead:              {gateway}, wire.MethodStore: {gateway}, wire.MethodCommit: {gateway},
		wire.MethodLookup: {gateway, admin}, wire.MethodListRecords: {node, admin, gateway}, wire.MethodGetPair: {node, gateway},
		wire.MethodGetDigests: {node}, wire.MethodGetGroups: {node}, wire.MethodGetSymbols: {node},
		wire.MethodListHoldings: {admin}, wire.MethodListDenials: {admin}, wire.MethodVerifyPairs: {gateway}, wire.MethodKeepUpload: {gateway},
		wire.MethodAbortUpload: {gateway},
		wire.MethodReadCopy:    {gateway}, wire.MethodStoreCopy: {gateway}, wire.MethodListRevocations: {gateway},
		wire.MethodExchangeLeases: {gateway}, wire.MethodConfirmRecords: {gateway}, wire.MethodReportCopy: {gateway},
		wire.MethodGetProgress: {node}, wire.MethodConfirm: {node}, wire.MethodCommitAtSource: {node}, wire.MethodCheckRecords: {node, admin, gateway},
		wire.MethodListUnacknowledged: {node}, wire.MethodClaimRepair: {node}, wire.MethodStoreRebuilt: {node},
		wire.MethodImportPair: {admin}, wire.MethodImportRecords: {admin}, wire.MethodCheckEndedBlobs: {node},
	}
	synctest.Test(t, func(t *testing.T) {
		f := startNode(t)
		require.Len(t, f.requests, len(methods)+1, "every method needs a request here")
		for _, request := range f.requests {
			for _, role := range []identity.Role{node, gateway, admin, controller} {
				if _, err := f.sendRequest(role, request); slices.Contains(expectedRoles[request.Method], role) {
					require.NoError(t, err, "method %d, role %s", request.Method, role)
				} else {
					require.ErrorContains(t, err, "may not call", "method %d, role %s", request.Method, role)
				}
			}
		}
	})
}

func TestNodeCannotWriteARecordOrChangeTheCommittee(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startNode(t)
		f.storeBlob(t)
		nodeKey, tombstone := committeetest.GetSigningKey("n1"), f.record
		tombstone.Generation = 1
		draft := f.Committee.GetDraft()
		draft.Epoch++
		forged, err := committee.Sign(draft, nodeKey)
		require.NoError(t, err)
		for _, record := range []blob.Record{tombstone, tombstone.Sign(nodeKey)} {
			header := codec.Marshal(wire.ConfirmRequest{Items: []wire.ConfirmItem{{ID: record.ID, Record: &record}}})
			_, err = f.sendRequest(identity.RoleNode, rpc.Request{Method: wire.MethodConfirm, Header: header})
			require.ErrorContains(t, err, "invalid data")
		}
		_, err = f.sendRequest(identity.RoleNode, rpc.Request{
			Method: wire.MethodExchangeCommittee, Header: codec.Marshal(wire.CommitteeExchange{}), Payload: [][]byte{forged.Bytes()},
		})
		require.Error(t, err)
		f.requireBlobUnchanged(t)
	})
}

func TestImportStoresNoAlteredPairAndNoForgedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startNode(t)
		request := f.requests[slices.IndexFunc(f.requests, func(r rpc.Request) bool { return r.Method == wire.MethodImportPair })]
		importPair := func(payload []byte) wire.PairState {
			header, err := f.sendRequest(identity.RoleAdmin, rpc.Request{Method: request.Method, Header: request.Header, Payload: [][]byte{payload}})
			require.NoError(t, err)
			var reply wire.ImportPairReply
			require.NoError(t, codec.Unmarshal(header, &reply))
			return reply.State
		}
		require.Equal(t, wire.PairUnknown, importPair(request.Payload[0]))
		require.Zero(t, f.node.service.Load().store.GetUsage().PairCount)
		f.storeBlob(t)
		for _, offset := range []int{60, len(request.Payload[0]) - 1} { // in the metadata, and in a sliver
			altered := slices.Clone(request.Payload[0])
			altered[offset]++
			require.Equal(t, wire.PairInvalid, importPair(altered))
		}
		require.Equal(t, wire.PairHeld, importPair(request.Payload[0]))

		tombstone := f.record
		tombstone.Generation = 1
		header := codec.Marshal(wire.ImportRecordsRequest{Records: []blob.Record{tombstone}, IsMerged: true})
		_, err := f.sendRequest(identity.RoleAdmin, rpc.Request{Method: wire.MethodImportRecords, Header: header})
		require.ErrorContains(t, err, "invalid data")
		f.requireBlobUnchanged(t)
	})
}

// After a loss of all indexes, a DELETE writes a legacy tombstone of a low generation, and then the caller's own.
func TestImportedLegacyRecordOverridesNoLaterDeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startNode(t)
		current, imported, legacyTombstone := f.node.service.Load(), f.record, f.record
		imported.Generation, legacyTombstone.Generation = 4, 1
		ownTombstone := blob.Record{ID: f.record.ID, Reference: blob.Reference{Owner: "alice"}, Epoch: 2}.WithRank(legacyTombstone.GetRank())
		for _, step := range []struct {
			tombstone    blob.Record
			isImportable bool
		}{{legacyTombstone, true}, {ownTombstone, false}} {
			_, err := current.store.MergeRecords(step.tombstone)
			require.NoError(t, err)
			isImportable, err := current.isImportableRecord(imported)
			require.NoError(t, err)
			require.Equal(t, step.isImportable, isImportable)
		}
	})
}

func (f *handlerFixture) requireBlobUnchanged(t *testing.T) {
	time.Sleep(5 * time.Second)
	header, err := f.sendRequest(identity.RoleGateway, rpc.Request{Method: wire.MethodLookup, Header: codec.Marshal(wire.LookupRequest{ID: f.record.ID})})
	require.NoError(t, err)
	var vote wire.Vote
	require.NoError(t, codec.Unmarshal(header, &vote))
	allShards := committee.NewFullSet(handlerParams.ShardCount)
	require.Equal(t, []any{f.Committee.Epoch, &f.record, allShards, allShards}, []any{vote.Epoch, vote.Record, vote.Held, vote.Authoritative})
}

// FuzzHandle checks that no request stops the node, goes unanswered or harms a stored blob.
func FuzzHandle(f *testing.F) {
	for _, request := range newHandlerFixture(f).requests {
		f.Add(request.Method, request.Header, request.Payload[0])
	}
	f.Fuzz(func(t *testing.T, method uint8, header, payload []byte) {
		synctest.Test(t, func(t *testing.T) {
			fixture := startNode(t)
			fixture.storeBlob(t)
			for _, role := range []identity.Role{identity.RoleGateway, identity.RoleNode, identity.RoleAdmin} {
				_, err := fixture.sendRequest(role, rpc.Request{Method: method, Header: header, Payload: [][]byte{payload}})
				require.NotErrorIs(t, err, context.DeadlineExceeded, "method %d got no answer", method)
			}
			fixture.requireBlobUnchanged(t)
		})
	})
}
