package upload

import (
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/gateway/upload/spool"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
	"github.com/vanterra/gimbal/internal/wire"
)

// testParams has f = 1. Nodes 0 to 3 own one shard each, and node 4 is standby.
var testParams = blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: blob.DefaultStripeSize}

// fakeNode verifies and acknowledges like a node, but has no disk and never repairs, so that tests
// see only what the uploader sent. harness.mutex guards it.
type fakeNode struct {
	id      committee.NodeID
	records map[blob.ID]blob.Record
	pairs   map[blob.ID]committee.ShardSet
	uploads map[uint64]*fakeUpload
	// beforeCall, if set, may delay or fail a call.
	beforeCall  func(ctx context.Context, method uint8) error
	storedBytes int
	lookupCount int
	// isDenying makes it call every blob abandoned in its replies to transfers.
	isDenying bool
}

type fakeUpload struct {
	metadata   *blob.Metadata
	groupCount int
	activeTime time.Time
}

type harness struct {
	*committeetest.Cluster
	t        *testing.T
	fs       vfs.FS
	network  *rpctest.Network
	agent    *membership.Agent
	uploader *Uploader
	mutex    sync.Mutex
	nodes    []*fakeNode
}

// runInBubble runs test in virtual time, and then requires that no memory or spool file is left.
func runInBubble(t *testing.T, test func(t *testing.T, h *harness)) {
	runWithParams(t, testParams, 5, test)
}

func runWithParams(t *testing.T, params blob.Params, nodeCount int, test func(t *testing.T, h *harness)) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork(1)
		h := &harness{Cluster: committeetest.New(t, params, nodeCount), t: t, fs: vfs.NewMem(), network: network}
		for index := range nodeCount {
			h.startNode(network, committeetest.GetNodeID(index))
		}
		self := identity.Peer{Role: identity.RoleGateway, ID: "g0"}
		var err error
		h.agent, err = membership.NewAgent(membership.Config{FS: h.fs, Directory: "/agent", ClusterKey: h.ClusterPublicKey, Self: self})
		require.NoError(t, err)
		require.NoError(t, h.agent.InstallCommittee(h.Committee.Bytes()))
		endpoint := rpc.NewEndpoint(rpc.Config{Network: network.NewHost(self)})
		defer endpoint.Close()
		client := wire.NewClient(endpoint, h.agent)
		defer client.Close()
		h.uploader, err = New(Config{Client: client, Agent: h.agent, WriterKey: h.WriterKey, FS: h.fs, SpoolDirectory: "/spool"})
		require.NoError(t, err)
		defer h.uploader.Close()

		test(t, h)

		time.Sleep(maxBackgroundTime + time.Second)
		require.True(t, h.uploader.encodingBudget.TryAcquire(spool.EncodingMemory))
		require.Zero(t, testutil.ToFloat64(h.uploader.metrics.backgroundWrites))
		require.True(t, h.uploader.backlog.budget.TryAcquire("", stragglerMemory))
		names, err := h.fs.List("/spool")
		require.NoError(t, err)
		require.Empty(t, names)
	})
}

// setSpoolFS replaces the file system of the uploads that follow.
func (h *harness) setSpoolFS(fs vfs.FS) {
	var err error
	h.uploader.spooler, err = spool.New(spool.Config{
		FS: fs, Directory: "/spool", EncodingBudget: h.uploader.encodingBudget,
		ReceivedBytes: h.uploader.metrics.receivedBytes, Logger: h.uploader.config.Logger,
	})
	require.NoError(h.t, err)
}

func (h *harness) startNode(network *rpctest.Network, id committee.NodeID) {
	node := &fakeNode{
		id: id, records: map[blob.ID]blob.Record{}, pairs: map[blob.ID]committee.ShardSet{}, uploads: map[uint64]*fakeUpload{},
	}
	h.nodes = append(h.nodes, node)
	host := network.NewHost(identity.Peer{Role: identity.RoleNode, ID: string(id)})
	listener, err := host.Listen(string(id))
	require.NoError(h.t, err)
	endpoint := rpc.NewEndpoint(rpc.Config{Network: host})
	h.t.Cleanup(endpoint.Close)
	go func() {
		_ = endpoint.Serve(listener, func(ctx context.Context, call *rpc.Call) error {
			var beforeCall func(context.Context, uint8) error
			h.editState(func() { beforeCall = node.beforeCall })
			if beforeCall != nil {
				if err := beforeCall(ctx, call.Method); err != nil {
					return err
				}
			}
			var reply any
			var err error
			h.editState(func() { reply, err = node.handleCall(h.agent.GetView().Committee, call) })
			if err != nil {
				return err
			}
			return call.Send(codec.Marshal(reply))
		})
	}()
}

// editState changes or reads the nodes under their lock.
func (h *harness) editState(change func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change()
}

// interceptCalls runs action before each call of method on the given nodes.
func (h *harness) interceptCalls(method uint8, action func(context.Context) error, nodeIndexes ...int) {
	h.editState(func() {
		for _, index := range nodeIndexes {
			h.nodes[index].beforeCall = func(ctx context.Context, called uint8) error {
				if called != method {
					return nil
				}
				return action(ctx)
			}
		}
	})
}

func delayBy(duration time.Duration) func(context.Context) error {
	return func(ctx context.Context) error {
		wait.Sleep(ctx, duration)
		return ctx.Err()
	}
}

func failCall(context.Context) error { return errors.New("injected failure") }

func (n *fakeNode) handleCall(c *committee.Committee, call *rpc.Call) (any, error) {
	stamp, owned := wire.Stamp{Epoch: c.Epoch}, c.GetOwnedShards(n.id, 0)
	switch call.Method {
	case wire.MethodLookup:
		var request wire.LookupRequest
		err := codec.Unmarshal(call.Header, &request)
		n.lookupCount++
		return n.buildVote(request, stamp, owned), err
	case wire.MethodVerifyPairs:
		var request wire.VerifyRequest
		err := codec.Unmarshal(call.Header, &request)
		return wire.VerifyReply{Stamp: stamp, Intact: n.pairs[request.ID].Intersect(request.Shards)}, err
	case wire.MethodKeepUpload:
		var request wire.KeepUploadRequest
		err := codec.Unmarshal(call.Header, &request)
		n.findUpload(request.UploadID)
		return stamp, err
	case wire.MethodAbortUpload:
		var request wire.KeepUploadRequest
		err := codec.Unmarshal(call.Header, &request)
		delete(n.uploads, request.UploadID)
		return stamp, err
	case wire.MethodStore:
		return n.handleStore(call, stamp, owned)
	case wire.MethodCommit:
		var request wire.CommitRequest
		err := codec.Unmarshal(call.Header, &request)
		return n.handleCommit(request, stamp, owned), errors.Join(err, c.VerifyRecord(request.Record))
	}
	return nil, errors.ErrUnsupported
}

// getRecordKey returns the key in fakeNode.records, which is id for the legacy reference.
func getRecordKey(id blob.ID, reference blob.Reference) blob.ID {
	key := reference.GetKey()
	subtle.XORBytes(id[:], id[:], key[:])
	return id
}

func (n *fakeNode) buildVote(request wire.LookupRequest, stamp wire.Stamp, owned committee.ShardSet) *wire.Vote {
	vote := &wire.Vote{Stamp: stamp, Clock: time.Now().UnixMilli(), Authoritative: owned, Held: n.pairs[request.ID]}
	if record, isKnown := n.records[getRecordKey(request.ID, request.Reference)]; isKnown {
		vote.Record, vote.IsLive = &record, record.IsLive(time.Now())
	}
	return vote
}

// findUpload returns an open upload and restarts its idle timeout, or returns nil.
func (n *fakeNode) findUpload(uploadID uint64) *fakeUpload {
	open := n.uploads[uploadID]
	if open == nil || time.Since(open.activeTime) >= wire.UploadIdleTimeout {
		return nil
	}
	open.activeTime = time.Now()
	return open
}

func (n *fakeNode) handleStore(call *rpc.Call, stamp wire.Stamp, owned committee.ShardSet) (*wire.StoreReply, error) {
	var request wire.StoreRequest
	if err := codec.Unmarshal(call.Header, &request); err != nil {
		return nil, err
	}
	if request.UnlessAbandoned && n.isDenying {
		return &wire.StoreReply{Stamp: stamp, IsAbandoned: true}, nil
	}
	if request.Group == 0 {
		metadata, err := blob.ParseMetadata(slices.Clone(call.Payload[:request.MetadataSize]))
		if err != nil {
			return nil, err
		}
		n.uploads[request.UploadID] = &fakeUpload{metadata: metadata, activeTime: time.Now()}
	}
	open, payload := n.findUpload(request.UploadID), call.Payload[request.MetadataSize:]
	if open == nil {
		return nil, errors.New("the upload is not open")
	}
	id, layout := open.metadata.GetID(), open.metadata.GetLayout()
	n.storedBytes += len(payload)
	for shard := range request.Shards.All() {
		size := layout.GetPairGroupSize(request.Group)
		if err := open.metadata.VerifyPairGroup(request.Group, layout.GetSliverIndex(id, shard), payload[:size]); err != nil {
			panic(err)
		}
		payload = payload[size:]
	}
	open.groupCount++
	reply := &wire.StoreReply{Stamp: stamp, IsComplete: open.groupCount == layout.GetGroupCount()}
	if reply.IsComplete {
		n.pairs[id] = n.pairs[id].Union(request.Shards)
		if request.WithVote {
			reply.Vote = n.buildVote(wire.LookupRequest{ID: id, Reference: request.Reference}, stamp, owned)
		}
	}
	return reply, nil
}

func (n *fakeNode) handleCommit(request wire.CommitRequest, stamp wire.Stamp, owned committee.ShardSet) wire.CommitReply {
	reply, record := wire.CommitReply{Stamp: stamp}, request.Record
	key := getRecordKey(record.ID, record.Reference)
	if current, isKnown := n.records[key]; isKnown && current.Supersedes(record) {
		reply.Newer = &current
	} else if n.records[key] = record; record.IsTombstone() {
		delete(n.pairs, record.ID)
	}
	if !record.IsTombstone() {
		reply.Missing = owned.Subtract(n.pairs[record.ID])
	}
	if shards := owned.Subtract(reply.Missing); !shards.IsEmpty() && request.Epoch == stamp.Epoch &&
		n.records[key].Generation == record.Generation {
		reply.Acknowledgement = new(committee.SignAcknowledgement(committeetest.GetSigningKey(n.id), record, stamp.Epoch, shards))
	}
	return reply
}

var getRandomBytes = sync.OnceValue(func() []byte {
	data := make([]byte, 48<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
})

func (h *harness) putBlob(content []byte, ttl time.Duration) (*committee.Certificate, error) {
	return h.uploader.Put(h.t.Context(), PutRequest{Body: bytes.NewReader(content), Terms: Terms{TTL: ttl}})
}

func (h *harness) putReference(name string, terms Terms) (*committee.Certificate, error) {
	target := Target{Reference: blob.Reference{Owner: "owner", Name: name}}
	return h.uploader.Put(h.t.Context(), PutRequest{Target: target, Terms: terms, Body: strings.NewReader("content")})
}

// requireCertified checks a result offline, and returns its record.
func (h *harness) requireCertified(certificate *committee.Certificate, err error) blob.Record {
	h.t.Helper()
	require.NoError(h.t, err)
	verified, err := committee.ParseCertificate(certificate.Bytes(), h.ClusterPublicKey)
	require.NoError(h.t, err)
	return verified.Record
}

// getHolders returns the indexes of the nodes that have both record and a pair.
func (h *harness) getHolders(record blob.Record) (indexes []int) {
	h.editState(func() {
		for index, node := range h.nodes {
			if node.records[getRecordKey(record.ID, record.Reference)] == record && !node.pairs[record.ID].IsEmpty() {
				indexes = append(indexes, index)
			}
		}
	})
	return indexes
}

func (h *harness) getStoredBytes() (total int) {
	h.editState(func() {
		for _, node := range h.nodes {
			total += node.storedBytes
		}
	})
	return total
}
