package download

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/transport/rpc/rpctest"
	"github.com/vanterra/gimbal/internal/wire"
)

// testParams has f = 5 and small stripes.
var testParams = blob.Params{ShardCount: 16, PartitionCount: 1, StripeSize: 4096}

// testCluster is a Downloader and mock nodes that hold one blob. It must be created in a synctest bubble.
type testCluster struct {
	*committeetest.Cluster
	t          *testing.T
	agent      *membership.Agent
	downloader *Downloader
	network    *rpctest.Network
	nodes      []*mockNode
	clockSkew  time.Duration
	*storedBlob
}

type storedBlob struct {
	content  []byte
	metadata *blob.Metadata
	groups   [][][]byte
	record   blob.Record
}

// behavior is the state and the faults of a mock node.
type behavior struct {
	committee *committee.Committee
	record    *blob.Record
	held      committee.ShardSet

	isStale, isUnsynced bool
	isSilent, isFailing bool
	delay               time.Duration // before each sliver
	statusDelay         time.Duration
	// The edits change copies of the replies.
	editSliver, editProof, editPair func([]byte) []byte
	editHeader                      func(*wire.SliverHeader)
}

type mockNode struct {
	id   committee.NodeID
	blob *storedBlob

	mutex sync.Mutex
	behavior
	readCount, sliverCount, sliverBytes int
}

// newTestCluster stores a blob of size bytes on the first ShardCount nodes. Any others are standby.
func newTestCluster(t *testing.T, params blob.Params, nodeCount, size int) *testCluster {
	c := &testCluster{Cluster: committeetest.New(t, params, nodeCount), t: t, network: rpctest.NewNetwork(1)}
	c.storedBlob = newStoredBlob(t, c.Cluster, size)
	for _, member := range c.Committee.Members {
		node := &mockNode{id: member.ID, blob: c.storedBlob}
		node.behavior = behavior{committee: c.Committee, record: &c.record, held: c.Committee.GetOwnedShards(member.ID, 0)}
		c.nodes = append(c.nodes, node)
		startEndpoint(t, c.network, identity.Peer{Role: identity.RoleNode, ID: string(member.ID)}, node.handleCall)
	}
	c.downloader = startDownloader(t, c.Cluster, c.network, "g0")
	c.downloader.config.Now = func() time.Time { return time.Now().Add(c.clockSkew) }
	c.agent = c.downloader.config.Agent
	return c
}

func newStoredBlob(t *testing.T, cluster *committeetest.Cluster, size int) *storedBlob {
	b := &storedBlob{content: make([]byte, size)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(b.content)
	encoder, err := erasure.NewCodec(cluster.Params)
	require.NoError(t, err)
	b.metadata, b.groups, err = encoder.EncodeBlob(b.content)
	require.NoError(t, err)
	b.record = cluster.SignRecord(blob.Record{ID: b.metadata.GetID(), Size: int64(size), MetadataHash: b.metadata.GetHash(), ExpiresAt: blob.NoExpiry})
	return b
}

func startDownloader(t *testing.T, cluster *committeetest.Cluster, network *rpctest.Network, id string) *Downloader {
	self := identity.Peer{Role: identity.RoleGateway, ID: id}
	agent, err := membership.NewAgent(membership.Config{FS: vfs.NewMem(), Directory: "state", ClusterKey: cluster.ClusterPublicKey, Self: self})
	require.NoError(t, err)
	require.NoError(t, agent.InstallCommittee(cluster.Committee.Bytes()))
	client := wire.NewClient(startEndpoint(t, network, self, nil), agent)
	t.Cleanup(client.Close)
	return New(Config{Client: client, Agent: agent, SelfID: id, Seed: uint64(id[len(id)-1])})
}

// startEndpoint serves handler, unless it is nil, at the address self.ID.
func startEndpoint(t *testing.T, network *rpctest.Network, self identity.Peer, handler rpc.Handler) *rpc.Endpoint {
	host := network.NewHost(self)
	endpoint := rpc.NewEndpoint(rpc.Config{Network: host})
	t.Cleanup(endpoint.Close)
	if handler != nil {
		listener, err := host.Listen(self.ID)
		require.NoError(t, err)
		go func() { _ = endpoint.Serve(listener, handler) }()
	}
	return endpoint
}

// editNodes changes the behavior of the nodes with indexes from first up to, but excluding, end.
func (c *testCluster) editNodes(first, end int, edit func(*behavior)) {
	for _, node := range c.nodes[first:end] {
		node.mutex.Lock()
		edit(&node.behavior)
		node.mutex.Unlock()
	}
}

func (c *testCluster) editAllNodes(edit func(*behavior)) { c.editNodes(0, len(c.nodes), edit) }

// signVariant returns the blob's record with another generation and expiry.
func (c *testCluster) signVariant(generation uint32, expiresAt int64) *blob.Record {
	record := c.record
	record.Generation, record.ExpiresAt = generation, expiresAt
	record = c.SignRecord(record)
	return &record
}

// countTraffic returns and resets the numbers of read requests and sent slivers of the nodes below index end.
func (c *testCluster) countTraffic(end int) (readCount, sliverCount int) {
	for _, node := range c.nodes[:end] {
		node.mutex.Lock()
		readCount, sliverCount = readCount+node.readCount, sliverCount+node.sliverCount
		node.readCount, node.sliverCount = 0, 0
		node.mutex.Unlock()
	}
	return readCount, sliverCount
}

func (c *testCluster) getQuarantinedIndexes() (indexes []int) {
	for index, mock := range c.nodes {
		if state := c.downloader.routes.Load().nodes[mock.id]; state != nil && time.Now().Before(state.quarantineEnd) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

type discardSink struct{}

func (discardSink) OnRecord(blob.Record) int               { return wire.MaxReadStripes }
func (discardSink) OnDeferral()                            {}
func (discardSink) OnLookup()                              {}
func (discardSink) OnStripe(int, []byte, *blob.RangeProof) {}

// checkingSink fails the test on any call that the Sink contract forbids.
type checkingSink struct {
	discardSink
	cluster   *testCluster
	hasRecord bool
	stripes   []int
}

func (s *checkingSink) OnRecord(record blob.Record) int {
	require.False(s.cluster.t, s.hasRecord)
	require.NoError(s.cluster.t, s.cluster.Committee.VerifyRecord(record))
	require.False(s.cluster.t, record.IsTombstone())
	s.hasRecord = true
	return wire.MaxReadStripes
}

func (s *checkingSink) OnStripe(index int, data []byte, _ *blob.RangeProof) {
	layout := s.cluster.metadata.GetLayout()
	require.True(s.cluster.t, s.hasRecord)
	require.True(s.cluster.t, bytes.Equal(s.cluster.content[layout.GetStripeOffset(index):][:layout.GetStripeLength(index)], data))
	s.stripes = append(s.stripes, index)
}

// fetchRange fetches a range and checks that a successful fetch delivered exactly its stripes.
func (c *testCluster) fetchRange(request Request) error {
	request.ID, request.Class, request.StartTime = c.record.ID, rpc.ClassRead, time.Now()
	sink := &checkingSink{cluster: c}
	if _, err := c.downloader.Fetch(c.t.Context(), request, sink); err != nil {
		return err
	}
	var expected []int
	for index := request.FirstStripe; index < min(request.FirstStripe+request.StripeCount, c.metadata.GetLayout().GetStripeCount()); index++ {
		expected = append(expected, index)
	}
	require.True(c.t, sink.hasRecord)
	require.ElementsMatch(c.t, expected, sink.stripes)
	return nil
}

// requireOutcome checks several fetches and stats, since each selects other nodes. expected may be nil.
func (c *testCluster) requireOutcome(expected error) {
	c.t.Helper()
	for range 10 {
		require.ErrorIs(c.t, c.fetchRange(Request{StripeCount: wire.MaxReadStripes}), expected)
		_, err := c.downloader.Fetch(c.t.Context(), Request{ID: c.record.ID}, discardSink{})
		require.ErrorIs(c.t, err, expected)
	}
}

func (n *mockNode) handleCall(ctx context.Context, call *rpc.Call) error {
	n.mutex.Lock()
	b := n.behavior
	if call.Method == wire.MethodRead {
		n.readCount++
	}
	n.mutex.Unlock()
	if b.isSilent {
		<-ctx.Done()
	}
	if b.isFailing || b.isSilent {
		return errors.New("injected failure")
	}
	if b.statusDelay > 0 {
		wait.Sleep(ctx, b.statusDelay)
	}
	stamp := wire.Stamp{Epoch: b.committee.Epoch}
	switch call.Method {
	case wire.MethodRead:
		return n.handleRead(ctx, call, b)
	case wire.MethodReadCopy:
		call.MarkIndivisible()
		return call.QueueParts(nil, rpc.Reply{}, rpc.Reply{Payload: n.blob.content})
	case wire.MethodGetPair:
		return n.handleGetPair(call, b)
	case wire.MethodLookup:
		vote := wire.Vote{Stamp: stamp, Record: b.record, IsLive: b.record != nil && b.record.IsLive(time.Now()), IsFresh: !b.isStale, Held: b.held}
		if !b.isUnsynced {
			vote.Authoritative = b.committee.GetOwnedShards(n.id, 0)
		}
		return call.Send(codec.Marshal(vote))
	}
	return call.Send(codec.Marshal(wire.CommitteeExchange{Stamp: stamp}), b.committee.Bytes())
}

func (n *mockNode) handleRead(ctx context.Context, call *rpc.Call, b behavior) error {
	var request wire.ReadRequest
	if err := codec.Unmarshal(call.Header, &request); err != nil {
		return err
	}
	layout := n.blob.metadata.GetLayout()
	stripeCount := min(request.StripeCount, layout.GetStripeCount()-request.FirstStripe)
	status := wire.ReadStatus{Stamp: wire.Stamp{Epoch: b.committee.Epoch}, IsFresh: !b.isStale}
	isLive := b.record != nil && b.record.IsLive(time.Now())
	switch {
	case isLive:
		status.State, status.LiveUntil = wire.StatePublic, b.record.ExpiresAt
	case b.isUnsynced:
		status.State = wire.StateUnknown
	default:
		status.State = wire.StateNone
	}
	isForged := b.record != nil && b.record.Signature == [64]byte{}
	if request.WithRecord && (isLive || isForged) {
		status.Record = b.record
	}
	for _, mask := range request.Masks {
		if !b.held.Has(mask.Shard) {
			status.Missing = append(status.Missing, mask.Shard)
		}
	}
	var proof []byte
	if request.WithProof && stripeCount > 0 && !b.held.IsEmpty() {
		proof, _ = blob.ReadProof(bytes.NewReader(n.blob.metadata.Bytes()), layout, request.FirstStripe, stripeCount)
	}
	err := call.Send(codec.Marshal(status), applyEdit(b.editProof, proof))
	for _, mask := range request.Masks {
		for offset := range iterateBits(mask.Stripes) {
			if err == nil && offset < stripeCount && b.held.Has(mask.Shard) {
				err = n.sendSliver(ctx, call, b, wire.SliverHeader{Shard: mask.Shard, Stripe: request.FirstStripe + offset})
			}
		}
	}
	return err
}

func (n *mockNode) sendSliver(ctx context.Context, call *rpc.Call, b behavior, header wire.SliverHeader) error {
	if b.delay > 0 && !wait.Sleep(ctx, b.delay) {
		return ctx.Err()
	}
	layout := n.blob.metadata.GetLayout()
	group := layout.GetGroup(header.Stripe)
	first, _ := layout.GetGroupStripes(group)
	pairGroup := n.blob.groups[group][layout.GetSliverIndex(n.blob.record.ID, header.Shard)]
	data := pairGroup[layout.GetRangePrimarySize(first, header.Stripe-first):][:layout.GetPrimarySize(header.Stripe)]
	if b.editHeader != nil {
		b.editHeader(&header)
	}
	n.mutex.Lock()
	n.sliverCount, n.sliverBytes = n.sliverCount+1, n.sliverBytes+len(data)
	n.mutex.Unlock()
	return call.Send(header.AppendTo(nil), applyEdit(b.editSliver, data))
}

func (n *mockNode) handleGetPair(call *rpc.Call, b behavior) error {
	var request wire.PairRequest
	if err := codec.Unmarshal(call.Header, &request); err != nil {
		return err
	}
	layout, payload := n.blob.metadata.GetLayout(), n.blob.metadata.Bytes()
	if request.Parts == wire.PartPrimaries {
		payload = n.blob.groups[request.Group][layout.GetSliverIndex(request.ID, request.Shard)][:layout.GetGroupPrimarySize(request.Group)]
	}
	reply := wire.PairReply{Stamp: wire.Stamp{Epoch: b.committee.Epoch}, IsMissing: !b.held.Has(request.Shard)}
	return call.Send(codec.Marshal(reply), applyEdit(b.editPair, payload))
}

func applyEdit(edit func([]byte) []byte, data []byte) []byte {
	if edit == nil || len(data) == 0 {
		return data
	}
	return edit(slices.Clone(data))
}

func flipBit(data []byte) []byte {
	data[0] ^= 1
	return data
}
