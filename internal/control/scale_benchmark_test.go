package control

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
	"github.com/vanterra/gimbal/internal/control/controltest"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/membership/reachability"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

var (
	scaleNodeCount      = flag.Int("scale.nodes", 10_000, "serving nodes of BenchmarkScale, which adds a tenth as standby and a fifth as gateways")
	scalePartitionCount = flag.Int("scale.partitions", blob.MaxPartitionCount, "partitions of BenchmarkScale")
)

// maxSimulatedCopyTime spreads the ends of a handover, so that the routing state keeps changing.
const maxSimulatedCopyTime = 20 * time.Second

// scaleCluster is a real controller with simulated agents. Those share the parsed committee and store nothing, so
// the process's CPU time is mostly the controller's. Replies are encoded, but not sent.
type scaleCluster struct {
	controller                 atomic.Pointer[Controller]
	serve                      heartbeatServer
	agents                     []*simulatedAgent
	sentBytes, checkpointBytes atomic.Int64
	// isPolicyPreloaded gives the agents the latest policy without a transfer.
	isPolicyPreloaded atomic.Bool
	committees        sync.Map // epoch to func() *simulatedEpoch
}

// simulatedEpoch is a committee and, by node, the slots that have moved to it.
type simulatedEpoch struct {
	*committee.Committee
	newSlots map[committee.NodeID]map[int]committee.ShardSet
}

type simulatedAgent struct {
	peer identity.Peer
	// epoch and policyVersion are those of the latest poll.
	epoch, policyVersion atomic.Uint64
	isAwaitingAcceptance atomic.Bool
	// servedBy is the latest controller that has recovered its state and collected the agent's.
	servedBy atomic.Pointer[Controller]
}

func (c *scaleCluster) getEpoch(number uint64, signed []byte) *simulatedEpoch {
	load, _ := c.committees.LoadOrStore(number, sync.OnceValue(func() *simulatedEpoch {
		parsed, _ := committee.Parse(signed, testPublicKey)
		epoch := &simulatedEpoch{parsed, map[committee.NodeID]map[int]committee.ShardSet{}}
		for partition, shards := range parsed.SelectSlots(func(slot committee.Slot) bool { return slot.Owner != slot.Voter }) {
			for shard := range shards.All() {
				owner := parsed.GetSlot(partition, shard).Owner
				slots := epoch.newSlots[owner]
				allocateMap(&slots)
				epoch.newSlots[owner], slots[partition] = slots, slots[partition].With(shard)
			}
		}
		return epoch
	}))
	return load.(func() *simulatedEpoch)()
}

func (c *scaleCluster) runAgent(ctx context.Context, agent *simulatedAgent) error {
	poll := membership.Heartbeat{Incarnation: rand.Uint64() | 1, IsPoll: true, Format: committee.LatestFormat, Probes: &reachability.Report{}}
	isNode, counter := agent.peer.Role == identity.RoleNode, committee.StoreCounter{Tag: rand.Uint64()}
	if !isNode {
		poll.FillAddress = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(rand.Uint32())}), uint16(1024+rand.N(60_000)))
	}
	var newSlots map[int]committee.ShardSet
	var synced committee.PartitionSet
	var copyEndTime time.Time
	var checkpoint []byte
	for ctx.Err() == nil {
		if poll.Sequence++; isNode {
			counter.Number++
			poll.Report = &membership.NodeReport{Epoch: poll.Epoch, Writable: true, SyncedPartitions: synced}
			poll.Report.StoreFormat, poll.Report.StoreCounter = committee.LatestFormat, counter
			if poll.AcceptedPartitions != synced || time.Now().Before(copyEndTime) {
				poll.Report.IncompleteSlots = newSlots
			}
		}
		agent.isAwaitingAcceptance.Store(poll.AcceptedPartitions != synced)
		agent.epoch.Store(poll.Epoch)
		agent.policyVersion.Store(poll.PolicyVersion)
		controller := c.controller.Load()
		requestContext, endRequest := context.WithCancel(ctx)
		reply, err := c.serve(requestContext, agent.peer, poll)
		c.sentBytes.Add(int64(len(codec.Marshal(reply))))
		c.checkpointBytes.Add(int64(len(reply.Documents.Checkpoint)))
		endRequest()
		if poll.Collected = nil; err != nil {
			wait.Sleep(ctx, wait.ApplyJitter(time.Second))
			continue
		}
		if reply.Collect != nil {
			poll.Collected = &membership.Documents{Checkpoint: checkpoint}
		} else if !reply.IsRecovering {
			agent.servedBy.Store(controller)
		}
		term, err := controller.getTerm()
		if err != nil {
			continue
		}
		// The reply may be of an earlier snapshot, whose documents the agent then gets again.
		latest := term.getSnapshot()
		if signed := reply.Documents.Committee; signed != nil && &signed[0] == &latest.documents.Committee[0] {
			poll.Epoch, poll.AcceptedPartitions, synced = latest.getEpoch(), committee.PartitionSet{}, committee.PartitionSet{}
			newSlots = c.getEpoch(poll.Epoch, signed).newSlots[committee.NodeID(agent.peer.ID)]
			for partition := range newSlots {
				synced = synced.With(partition)
			}
			copyEndTime = time.Now().Add(rand.N(maxSimulatedCopyTime))
		}
		if signed := reply.Documents.Acceptance; signed != nil {
			var acceptance membership.Acceptance
			if codec.Unmarshal(signed[ed25519.SignatureSize:], &acceptance) == nil && acceptance.Epoch == poll.Epoch {
				poll.AcceptedPartitions = acceptance.Partitions
			}
		}
		if signed := reply.Documents.Checkpoint; signed != nil {
			if checkpoint, poll.CheckpointHash = signed, latest.checkpointHash; &signed[0] != &latest.documents.Checkpoint[0] {
				poll.CheckpointHash = blob.Sum(signed)
			}
		}
		if update := reply.Documents.Policy; c.isPolicyPreloaded.Load() || update != nil && len(update) == len(latest.policyHistory.GetUpdate(poll.PolicyID)) {
			poll.PolicyVersion, poll.PolicyID = latest.policy.Version, latest.policyHistory.GetID()
		}
		if routing := reply.RoutingState; routing != nil {
			poll.RoutingStateVersion = routing.Version
			poll.Probes = &reachability.Report{Round: routing.Probes.Round, OwnerRound: routing.Probes.OwnerRound}
		}
	}
	return nil
}

// waitForAgents returns the seconds from startTime until every agent satisfies isDone.
func (c *scaleCluster) waitForAgents(b *testing.B, startTime time.Time, isDone func(*simulatedAgent) bool) float64 {
	for slices.ContainsFunc(c.agents, func(agent *simulatedAgent) bool { return !isDone(agent) }) {
		require.Less(b, time.Since(startTime), 10*time.Minute)
		time.Sleep(20 * time.Millisecond)
	}
	return time.Since(startTime).Seconds()
}

// measureEpoch reports the times until all agents have the epoch and their acceptances, and waits for the handover.
func (c *scaleCluster) measureEpoch(b *testing.B, epoch uint64, startTime time.Time) {
	b.ReportMetric(c.waitForAgents(b, startTime, func(agent *simulatedAgent) bool { return agent.epoch.Load() >= epoch }), "s-delivered")
	b.ReportMetric(c.waitForAgents(b, startTime, func(agent *simulatedAgent) bool { return !agent.isAwaitingAcceptance.Load() }), "s-accepted")
	time.Sleep(maxSimulatedCopyTime + 2*membership.PollDuration)
	status, err := c.controller.Load().GetStatus(b.Context())
	require.NoError(b, err)
	require.True(b, status.IsRotationFinished(epoch))
	term, err := c.controller.Load().getTerm()
	require.NoError(b, err)
	b.ReportMetric(float64(len(term.getSnapshot().documents.Committee))/1e3, "KB-committee")
	b.ReportMetric(float64(len(term.getSnapshot().documents.Checkpoint))/1e3, "KB-checkpoint")
}

// runPhase runs one iteration of run, and reports the CPU time and the bytes of all replies.
func (c *scaleCluster) runPhase(b *testing.B, name string, run func(b *testing.B, startTime time.Time)) {
	b.Run(name, func(b *testing.B) {
		startCPUTime := getProcessCPUTime(b)
		for b.Loop() {
			run(b, time.Now())
		}
		b.ReportMetric((getProcessCPUTime(b) - startCPUTime).Seconds(), "s-CPU")
		b.ReportMetric(float64(c.sentBytes.Swap(0))/1e6, "MB-sent")
		b.ReportMetric(float64(c.checkpointBytes.Swap(0))/1e6, "MB-checkpoints")
	})
}

// BenchmarkScale runs a controller of 10,000 nodes, 1,000 standby nodes and 2,000 gateways. Run it with -benchtime 1x.
func BenchmarkScale(b *testing.B) {
	genesis, c := newTestGenesis(*scaleNodeCount, *scaleNodeCount/10), &scaleCluster{}
	genesis.Params = blob.Params{ShardCount: 64, PartitionCount: *scalePartitionCount, StripeSize: blob.DefaultStripeSize}
	for index := range genesis.Members {
		member := &genesis.Members[index]
		member.Address, member.Zone = fmt.Sprintf("storage-%d.example.com:%d", index/4, 7001+index%4), fmt.Sprint("zone-", index/4%5)
		c.agents = append(c.agents, &simulatedAgent{peer: identity.Peer{Role: identity.RoleNode, ID: string(member.ID)}})
	}
	for index := range *scaleNodeCount / 5 {
		id := fmt.Sprint("g", index)
		key := committeetest.GetSigningKey(committee.NodeID(id)).Public().(ed25519.PublicKey)
		genesis.WriterKeys = append(genesis.WriterKeys, committee.WriterKey{PublicKey: key, Gateway: id})
		c.agents = append(c.agents, &simulatedAgent{peer: identity.Peer{Role: identity.RoleGateway, ID: id}})
	}
	config := Config{StateStore: &controltest.MemoryStore{}, ClusterKey: testClusterKey, Genesis: genesis}
	startController := func() (stop func()) {
		controller, err := New(config)
		require.NoError(b, err)
		c.controller.Store(controller)
		stop = startGoroutine(b, controller.Run)
		b.Cleanup(stop)
		return stop
	}
	stopController := startController()
	c.serve = limitReplyBytes(func(ctx context.Context, peer identity.Peer, poll membership.Heartbeat) (membership.HeartbeatReply, error) {
		return c.controller.Load().ServeHeartbeat(ctx, peer, poll)
	})
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	for _, agent := range c.agents {
		b.Cleanup(startGoroutine(b, func(context.Context) error { return c.runAgent(ctx, agent) }))
	}
	c.runPhase(b, "create", func(b *testing.B, startTime time.Time) { c.measureEpoch(b, 1, startTime) })
	c.runPhase(b, "idle", func(*testing.B, time.Time) { time.Sleep(10 * time.Second) })
	for _, mode := range []planner.Mode{planner.ModeReplace, planner.ModeReshuffle} {
		c.runPhase(b, string(mode), func(b *testing.B, startTime time.Time) {
			request := RotateRequest{Mode: mode, RequestID: rand.Uint64()}
			leader, signTimes := c.controller.Load().term.Load(), make(chan time.Duration, 1)
			go func(previous uint64) {
				for leader.getSnapshot().getEpoch() == previous && ctx.Err() == nil {
					time.Sleep(10 * time.Millisecond)
				}
				signTimes <- time.Since(startTime)
			}(leader.getSnapshot().getEpoch())
			result, err := c.controller.Load().Rotate(b.Context(), request)
			for errors.Is(err, ErrUnavailable) {
				result, err = c.controller.Load().Rotate(b.Context(), request)
			}
			require.NoError(b, err)
			b.ReportMetric(time.Since(startTime).Seconds(), "s-answered")
			b.ReportMetric((<-signTimes).Seconds(), "s-signed")
			c.measureEpoch(b, result.Epoch, startTime)
		})
	}
	// In the scenario fleet, each machine with nodes polls the status until the epoch has started.
	c.runPhase(b, "polled", func(b *testing.B, startTime time.Time) {
		pollContext, stopPolls := context.WithCancel(ctx)
		var polls sync.WaitGroup
		for range len(genesis.Members) / 8 {
			polls.Go(func() {
				for ok := true; ok; ok = wait.Sleep(pollContext, time.Second) {
					status, _ := c.controller.Load().GetStatus(pollContext)
					_, _ = json.Marshal(status)
				}
			})
		}
		result, err := c.controller.Load().Rotate(b.Context(), RotateRequest{})
		b.ReportMetric(time.Since(startTime).Seconds(), "s-answered")
		stopPolls()
		polls.Wait()
		require.NoError(b, err)
		c.measureEpoch(b, result.Epoch, startTime)
	})
	c.runPhase(b, "status", func(b *testing.B, _ time.Time) {
		_, err := c.controller.Load().GetStatus(b.Context())
		require.NoError(b, err)
	})
	blockBlobs := func(b *testing.B, startTime time.Time, count int) {
		ids := make([]blob.ID, count)
		for index := range ids {
			ids[index] = blob.ID(blob.Sum(fmt.Append(nil, rand.Uint64())))
		}
		listing, err := c.controller.Load().ChangePolicy(b.Context(), PolicyChange{Block: ids})
		require.NoError(b, err)
		hasPolicy := func(agent *simulatedAgent) bool { return agent.policyVersion.Load() >= listing.Version }
		b.ReportMetric(c.waitForAgents(b, startTime, func(agent *simulatedAgent) bool {
			return agent.peer.Role == identity.RoleNode || hasPolicy(agent)
		}), "s-gateways")
		c.waitForAgents(b, startTime, hasPolicy)
	}
	for _, count := range []int{MaxBlockedCount - 1001, 1000, 1} {
		c.isPolicyPreloaded.Store(count > 1000)
		c.runPhase(b, fmt.Sprint("block-", count), func(b *testing.B, startTime time.Time) { blockBlobs(b, startTime, count) })
	}
	c.runPhase(b, "restart", func(b *testing.B, _ time.Time) {
		stopController()
		startController()
		c.waitForAgents(b, time.Now(), func(agent *simulatedAgent) bool { return agent.servedBy.Load() == c.controller.Load() })
	})
}
