package control

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

var (
	testParams     = blob.Params{ShardCount: 16, PartitionCount: 4, StripeSize: 256 << 10}
	testClusterKey = ed25519.NewKeyFromSeed([]byte("0123456789abcdef0123456789abcdef"))
	testPublicKey  = testClusterKey.Public().(ed25519.PublicKey)
)

const (
	testToken     = "first secret"
	testSlotBytes = 1 << 30
)

// testCluster runs a controller and real agents in a synctest bubble. The nodes hold no data:
// they only report the progress that the test allows.
type testCluster struct {
	t              *testing.T
	config         Config
	store          *controltest.MemoryStore
	controller     atomic.Pointer[Controller]
	stopController func()
	processes      map[committee.NodeID]*testProcess
	gateway        *testProcess
	// latency is the highest delay of a heartbeat or its reply, in nanoseconds.
	latency atomic.Int64

	mutex sync.Mutex
	// The fields below record everything that a controller has stored or sent.
	snapshots   []*snapshot
	committees  map[uint64]*committee.Committee
	acceptances map[uint64]map[committee.NodeID]committee.PartitionSet
	sentEpochs  map[uint64]bool
}

// progress is how far a node gets in every handover.
type progress int32

const (
	progressReleased progress = iota
	progressCopied
	progressSynced
	progressNone
)

type testProcess struct {
	cluster  *testCluster
	peer     identity.Peer
	fs       vfs.FS
	registry *prometheus.Registry
	agent    *membership.Agent
	progress atomic.Int32
	// isCutOff drops its heartbeats without closing a connection.
	isCutOff atomic.Bool
	// diskSlotCount, unless 0, is the size of its disk, in slots of testSlotBytes.
	diskSlotCount atomic.Int64
	// isFormat2 makes its heartbeats those of 81d8f49.
	isFormat2 atomic.Bool
	// isMarkHeld keeps its store in format 1.
	isMarkHeld atomic.Bool
	// editHeartbeat, unless nil, modifies each heartbeat before the controller receives it.
	editHeartbeat atomic.Pointer[func(*membership.Heartbeat)]
	// credential, unless nil, is the certificate with which its heartbeats are authenticated.
	credential atomic.Pointer[identity.Credential]
	// storeReply is the latest one that it has received.
	storeReply atomic.Pointer[membership.StoreReply]
	stop       func()
}

func runClusterTest(t *testing.T, servingCount, standbyCount int, editConfig func(*Config), test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			t: t, store: &controltest.MemoryStore{}, processes: map[committee.NodeID]*testProcess{},
			committees: map[uint64]*committee.Committee{}, acceptances: map[uint64]map[committee.NodeID]committee.PartitionSet{},
			sentEpochs: map[uint64]bool{},
		}
		c.config = Config{ClusterKey: testClusterKey, Genesis: newTestGenesis(servingCount, standbyCount)}
		if editConfig != nil {
			editConfig(&c.config)
		}
		c.startController()
		for _, member := range c.config.Genesis.Members {
			c.processes[member.ID] = c.newProcess(identity.Peer{Role: identity.RoleNode, ID: string(member.ID)})
		}
		c.gateway = c.newProcess(identity.Peer{Role: identity.RoleGateway, ID: "g0"})
		defer func() {
			c.stopController()
			c.gateway.stop()
			for _, process := range c.processes {
				process.stop()
			}
		}()
		c.waitForHandover()
		test(t, c)
	})
}

func newTestGenesis(servingCount, standbyCount int) Genesis {
	genesis := Genesis{
		Params: testParams, Members: committeetest.NewMembers(servingCount + standbyCount),
		WriterKeys: []committee.WriterKey{{PublicKey: testPublicKey}},
		Tokens:     map[blob.Hash]membership.Token{membership.HashToken(testToken): {Name: "initial", CanDelete: true}},
		Format:     committee.LatestFormat,
	}
	for _, member := range genesis.Members[servingCount:] {
		genesis.Standby = append(genesis.Standby, member.ID)
	}
	return genesis
}

// startGoroutine runs run until the returned function is called, which may happen more than once.
func startGoroutine(t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, run(ctx)) })
	return func() {
		cancel()
		group.Wait()
	}
}

func (c *testCluster) startController() {
	c.startControllerWithStore(recordingStore{c.store, c})
}

func (c *testCluster) startControllerWithStore(store StateStore) {
	config := c.config
	config.StateStore = store
	controller, err := New(config)
	require.NoError(c.t, err)
	c.controller.Store(controller)
	c.stopController = startGoroutine(c.t, controller.Run)
	synctest.Wait()
}

// restartController starts a controller whose disk holds store.
func (c *testCluster) restartController(store *controltest.MemoryStore) {
	c.stopController()
	c.store = store
	c.startController()
}

func (c *testCluster) newProcess(peer identity.Peer) *testProcess {
	process := &testProcess{cluster: c, peer: peer, fs: vfs.NewMem(), registry: prometheus.NewRegistry()}
	process.start()
	return process
}

func (p *testProcess) start() {
	agent, err := membership.NewAgent(membership.Config{FS: p.fs, Directory: "/m", ClusterKey: testPublicKey, Controller: p, Self: p.peer, Gatherer: p.registry})
	require.NoError(p.cluster.t, err)
	p.agent = agent
	var getReport func() membership.NodeReport
	if p.peer.Role == identity.RoleNode {
		getReport = func() membership.NodeReport { return p.buildReport(agent.GetView()) }
	}
	p.stop = startGoroutine(p.cluster.t, func(ctx context.Context) error { return agent.Run(ctx, getReport) })
}

func (p *testProcess) restart(fs vfs.FS) {
	p.stop()
	p.fs = fs
	p.start()
}

func (p *testProcess) setProgress(limit progress) {
	p.progress.Store(int32(limit))
	p.agent.ReportNow()
}

func (p *testProcess) buildReport(view *membership.View) membership.NodeReport {
	if view == nil {
		return membership.NodeReport{}
	}
	self, limit := committee.NodeID(p.peer.ID), progress(p.progress.Load())
	report := membership.NodeReport{
		Epoch: view.Committee.Epoch, Writable: true,
		IncompleteSlots: map[int]committee.ShardSet{}, HeldSlots: map[int]committee.ShardSet{},
	}
	if diskSlotCount := p.diskSlotCount.Load(); diskSlotCount > 0 {
		report.StoredBytes = int64(view.Committee.GetSlotCount(self)) * testSlotBytes
		report.FreeBytes = diskSlotCount*testSlotBytes - report.StoredBytes
	}
	report.StoreFormat = view.GetDueFormat()
	if p.isMarkHeld.Load() {
		report.StoreFormat = 1
	}
	for partition := range view.Committee.Params.PartitionCount {
		isAccepted := view.AcceptedPartitions.Has(partition)
		for shard := range view.Committee.Params.ShardCount {
			slot := view.Committee.GetSlot(partition, shard)
			isNew := slot.Owner == self && slot.Voter != self
			if isNew && limit <= progressSynced {
				report.SyncedPartitions = report.SyncedPartitions.With(partition)
			}
			isCopying := slot.Owner == self && len(slot.Sources) > 0 && limit > progressCopied
			if isCopying || isNew && (!isAccepted || limit > progressCopied) {
				report.IncompleteSlots[partition] = report.IncompleteSlots[partition].With(shard)
			}
			if limit > progressReleased && slices.Contains(slot.Sources, self) {
				report.HeldSlots[partition] = report.HeldSlots[partition].With(shard)
			}
		}
	}
	return report
}

func (p *testProcess) ExchangeHeartbeat(ctx context.Context, heartbeat membership.Heartbeat) (reply membership.HeartbeatReply, err error) {
	p.cluster.delayMessage()
	defer p.cluster.delayMessage()
	if p.isFormat2.Load() {
		heartbeat.Format = 2
	}
	if edit := p.editHeartbeat.Load(); edit != nil {
		(*edit)(&heartbeat)
	}
	if credential := p.credential.Load(); credential != nil {
		ctx = context.WithValue(ctx, callerKey{}, *credential)
	}
	controller := p.cluster.controller.Load()
	if err = controller.checkCaller(ctx); err == nil && !p.isCutOff.Load() {
		reply, err = controller.ServeHeartbeat(ctx, p.peer, heartbeat)
	}
	if reply.Store != nil {
		p.storeReply.Store(reply.Store)
	}
	if p.isCutOff.Load() {
		return membership.HeartbeatReply{}, errors.New("cut off")
	}
	if signed := reply.Documents.Committee; signed != nil {
		p.cluster.recordSentCommittee(signed)
	}
	if signed := reply.Documents.Acceptance; signed != nil {
		p.cluster.recordAcceptance(signed)
	}
	return reply, err
}

func (c *testCluster) delayMessage() {
	time.Sleep(time.Duration(rand.Int64N(c.latency.Load() + 1)))
}

// recordingStore checks each committee that a controller stores.
type recordingStore struct {
	StateStore
	cluster *testCluster
}

func (s recordingStore) CompareAndSwap(ctx context.Context, version int64, data []byte) (int64, error) {
	var documents membership.Documents
	assert.NoError(s.cluster.t, codec.Unmarshal(data, &documents))
	if documents.Committee != nil {
		s.cluster.recordCommittee(documents.Committee)
		stored, _, err := parseSnapshot(documents, testPublicKey)
		assert.NoError(s.cluster.t, err)
		s.cluster.mutex.Lock()
		s.cluster.snapshots = append(s.cluster.snapshots, stored)
		s.cluster.mutex.Unlock()
	}
	return s.StateStore.CompareAndSwap(ctx, version, data)
}

// recordCommittee checks that an epoch has one committee, that a new one follows all others,
// and that its voters respect every acceptance sent so far.
func (c *testCluster) recordCommittee(signed []byte) {
	next, err := committee.Parse(signed, testPublicKey)
	assert.NoError(c.t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known := c.committees[next.Epoch]; known != nil {
		assert.Equal(c.t, known.Bytes(), signed, "epoch %d has two committees", next.Epoch)
		return
	}
	for epoch := range c.committees {
		assert.Less(c.t, epoch, next.Epoch)
	}
	c.committees[next.Epoch] = next
	c.checkVotersLocked(next)
}

// checkVotersLocked checks that each voter in next is the slot's latest accepted owner, or an owner
// whose acceptance was stored in a later epoch. Such an owner has synced since, so it lacks no
// certified record, even if its acceptance was never sent.
func (c *testCluster) checkVotersLocked(next *committee.Committee) {
	for partition := range next.Params.PartitionCount {
		for shard := range next.Params.ShardCount {
			voter := next.GetSlot(partition, shard).Voter
			owner, epoch := c.findAcceptedOwnerLocked(next.Epoch, partition, shard)
			isLaterOwner := func(s *snapshot) bool {
				return s.getEpoch() > epoch && s.getEpoch() < next.Epoch &&
					s.committee.GetSlot(partition, shard).Owner == voter && s.Acceptances[voter].Has(partition)
			}
			assert.True(c.t, voter == owner || slices.ContainsFunc(c.snapshots, isLaterOwner),
				"epoch %d names voter %q for slot %d/%d, but %q was accepted in epoch %d", next.Epoch, voter, partition, shard, owner, epoch)
		}
	}
}

// findAcceptedOwnerLocked returns the latest owner of a slot before endEpoch that may have acknowledged
// commits: its acceptance was sent, or a committee that was sent names it as the voter too.
func (c *testCluster) findAcceptedOwnerLocked(endEpoch uint64, partition, shard int) (owner committee.NodeID, ownerEpoch uint64) {
	for epoch, earlier := range c.committees {
		slot := earlier.GetSlot(partition, shard)
		hasAcceptance := c.acceptances[epoch][slot.Owner].Has(partition)
		if epoch > ownerEpoch && epoch < endEpoch && (hasAcceptance || c.sentEpochs[epoch] && slot.Voter == slot.Owner) {
			owner, ownerEpoch = slot.Owner, epoch
		}
	}
	return owner, ownerEpoch
}

func (c *testCluster) recordSentCommittee(signed []byte) {
	sent, err := committee.Parse(signed, testPublicKey)
	assert.NoError(c.t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sentEpochs[sent.Epoch] = true
}

// recordAcceptance checks that accepted partitions stay accepted, and that no committee
// that is already signed contradicts the acceptance.
func (c *testCluster) recordAcceptance(signed []byte) {
	acceptance, err := membership.ParseDocument[membership.Acceptance](signed, testPublicKey)
	assert.NoError(c.t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.acceptances[acceptance.Epoch] == nil {
		c.acceptances[acceptance.Epoch] = map[committee.NodeID]committee.PartitionSet{}
	}
	assert.Empty(c.t, c.acceptances[acceptance.Epoch][acceptance.Node].Subtract(acceptance.Partitions))
	c.acceptances[acceptance.Epoch][acceptance.Node] = acceptance.Partitions
	for epoch, later := range c.committees {
		if epoch > acceptance.Epoch {
			c.checkVotersLocked(later)
		}
	}
}

func (c *testCluster) getStatus() Status {
	c.t.Helper()
	return c.waitForStatus(func(Status) bool { return true })
}

func (c *testCluster) waitForStatus(isReached func(Status) bool) Status {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		synctest.Wait()
		status, err := c.controller.Load().GetStatus(c.t.Context())
		if err == nil && isReached(status) {
			return status
		}
		require.True(c.t, time.Now().Before(deadline), "status %+v, error %v", status, err)
	}
}

func (c *testCluster) waitForHandover() Status {
	c.t.Helper()
	return c.waitForStatus(func(status Status) bool { return status.IsRotationFinished(1) })
}

// retryCall repeats call while the controller is unavailable, as Client does.
func retryCall[Request, Reply any](c *testCluster, call func(*Controller, context.Context, Request) (Reply, error), request Request) (Reply, error) {
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(retryDelay) {
		reply, err := call(c.controller.Load(), c.t.Context(), request)
		if !errors.Is(err, ErrUnavailable) || time.Now().After(deadline) {
			return reply, err
		}
	}
}

func (c *testCluster) rotateEpoch(request RotateRequest) *committee.Committee {
	c.t.Helper()
	request.RequestID = rand.Uint64()
	result, err := retryCall(c, (*Controller).Rotate, request)
	require.NoError(c.t, err)
	return c.getCommittee(result.Epoch)
}

func (c *testCluster) applyChange(change Change) *committee.Committee {
	c.t.Helper()
	result, err := retryCall(c, (*Controller).ApplyChange, change)
	require.NoError(c.t, err)
	return c.getCommittee(result.Epoch)
}

func (c *testCluster) getCommittee(epoch uint64) *committee.Committee {
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.committees[epoch]
}

func (c *testCluster) setProgress(limit progress) {
	for _, process := range c.processes {
		process.setProgress(limit)
	}
	time.Sleep(time.Second)
}

func findNode(status Status, id committee.NodeID) NodeStatus {
	for _, node := range status.Nodes {
		if node.ID == id {
			return node
		}
	}
	return NodeStatus{}
}

// findMovedSlot returns the first slot that has a source.
func findMovedSlot(t *testing.T, c *committee.Committee) (slot committee.Slot, partition, shard int) {
	t.Helper()
	for partition := range c.Params.PartitionCount {
		for shard := range c.Params.ShardCount {
			if slot := c.GetSlot(partition, shard); len(slot.Sources) > 0 {
				return slot, partition, shard
			}
		}
	}
	require.FailNow(t, "no slot has a source")
	return slot, 0, 0
}
