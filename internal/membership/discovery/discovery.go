// Package discovery keeps a gateway's committee and policy current through the nodes, which
// forward both, renews the policy's age, and decides whether the gateway is ready.
package discovery

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/route"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// checkpointPartition is the partition whose owners store a policy before the controller reports it as stored.
	checkpointPartition = 0
	// maxSampleCount limits the other nodes, and the gateways, that one round asks.
	maxSampleCount = 32
	// maxPeerCount limits the gateways with which a gateway compares its probes.
	maxPeerCount = 8

	exchangeTimeout = 2 * time.Second
	// lateExchangeTimeout applies after a round without a quorum, since the gateway's own link or cores may be the cause.
	lateExchangeTimeout = 2 * exchangeTimeout
	// roundInterval leaves time for a round that times out, and for the next one, within membership.MaxPolicyAge.
	roundInterval = 2 * time.Second
	// retryInterval follows a round that reached fewer than 2f + 1 shards.
	retryInterval = 500 * time.Millisecond
	// isolationDelay exceeds the time that a controller needs to report a silent node as down.
	// With a shorter one, an outage of the nodes would first look like the isolation of every gateway.
	isolationDelay = 20 * time.Second
)

var (
	errRevoked     = errors.New("the gateway's certificate is revoked")
	errNoCommittee = errors.New("the gateway has not received a committee")
	errNoPolicy    = errors.New("the gateway has not received the current tokens and blocklist")
	errIsolated    = errors.New("the gateway has not reached f + 1 of the shards that are reported as up")
)

// Config configures a Monitor.
type Config struct {
	Endpoint *rpc.Endpoint
	Agent    *membership.Agent
	// SeedAddresses are nodes to ask besides the members of the held committee.
	SeedAddresses []string
	Random        *rand.Rand
}

// Monitor asks the nodes for the versions of their documents in rounds, and fetches the newer ones. It is safe for concurrent use.
type Monitor struct {
	config Config
	// reachesShards is the result of the latest round, and isRoutable the verdict that follows from all rounds.
	reachesShards, isRoutable atomic.Bool
	// failsProbes means that the owners of all but f shards of checkpointPartition have failed their latest probe.
	failsProbes atomic.Bool
	// hasWorkingPeer means that a gateway reached the shards and passed its probes in the latest query of queryPeers.
	hasWorkingPeer atomic.Bool

	firstRoundEnded chan struct{}

	// Only Run uses the fields below.
	hasReachedShards bool
	// lacksQuorum and lacksWitnesses mean that the latest round reached under 2f + 1, and under f + 1, witness shards with a policy.
	lacksQuorum, lacksWitnesses bool
	transferTimeout             time.Duration
	// isolatedAt is the start of the rounds that have missed shards reported as up, or zero.
	isolatedAt time.Time
}

// NewMonitor returns a monitor whose caller must call Run.
func NewMonitor(config Config) *Monitor {
	return &Monitor{config: config, firstRoundEnded: make(chan struct{}), transferTimeout: minTransferTimeout}
}

// WaitForFirstRound returns once the agent has the newest documents among the nodes in reach, lateExchangeTimeout has passed, or ctx ends.
func (m *Monitor) WaitForFirstRound(ctx context.Context) {
	select {
	case <-m.firstRoundEnded:
	case <-time.After(lateExchangeTimeout):
	case <-ctx.Done():
	}
}

// CheckReadiness returns the reason why a load balancer should avoid the gateway, or nil.
// An outage of the whole cluster is no reason: no other gateway would do better.
func (m *Monitor) CheckReadiness() error {
	switch agent := m.config.Agent; {
	case agent.IsRevoked():
		return errRevoked
	case agent.GetView() == nil:
		return errNoCommittee
	case !agent.HasPolicy() && (m.reachesShards.Load() || !agent.HasRenewedPolicy()):
		return errNoPolicy
	case !m.isRoutable.Load():
		return errIsolated
	}
	return nil
}

// ReachesShards reports whether f + 1 shards answered the latest round.
func (m *Monitor) ReachesShards() bool { return m.reachesShards.Load() }

// WrapHandler returns a handler that answers the monitors of other gateways, and passes every other call to next.
// It refuses those while the gateway does not reach the shards, so that other gateways do not wait for its fills.
func (m *Monitor) WrapHandler(next rpc.Handler) rpc.Handler {
	return func(ctx context.Context, call *rpc.Call) error {
		if call.Method != wire.MethodExchangeCommittee {
			if !m.reachesShards.Load() {
				return errIsolated
			}
			return next(ctx, call)
		}
		return wire.ServeExchange(m.config.Agent, call, wire.CommitteeExchange{ReachesShards: m.reachesShards.Load() && !m.failsProbes.Load()})
	}
}

// Run runs rounds until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	peerKey := route.Key(m.config.Random.Uint64())
	group.Go(func() { m.queryPeers(ctx, peerKey) })
	endFirstRound := sync.OnceFunc(func() { close(m.firstRoundEnded) })
	for ctx.Err() == nil {
		// A gateway that is starting need not wait for its next round once it has a new view.
		var changed <-chan struct{}
		if !m.hasReachedShards {
			changed = m.config.Agent.GetChangeSignal()
		}
		startTime := time.Now()
		if m.runRound(ctx) {
			continue
		}
		endFirstRound()
		delay := roundInterval - time.Since(startTime)
		// Rounds that ask all nodes are not repeated early while the policy is being renewed.
		if m.lacksQuorum && (!m.lacksWitnesses || !m.hasReachedShards || m.config.Agent.GetPolicyAge() >= roundInterval) {
			delay = retryInterval
		}
		select {
		case <-time.After(delay):
		case <-m.config.Agent.GetRenewalSignal():
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// runRound returns true if the next round must follow at once, with other targets.
func (m *Monitor) runRound(ctx context.Context) (isIncomplete bool) {
	agent, startTime := m.config.Agent, time.Now()
	current, lackedQuorum := agent.GetCommittee(), m.lacksQuorum
	replies := m.queryVersions(ctx, m.selectTargets(current), lackedQuorum)
	renewPolicy := func() {
		if m.getHeldDocuments().isConfirmedBy(replies) {
			agent.RenewPolicy(startTime)
		}
	}
	held := m.getHeldDocuments()
	if !countWitnessVotes(held, replies).hasQuorum(held) {
		renewPolicy()
		m.fetchNewerDocuments(ctx, replies)
		held = m.getHeldDocuments()
	}
	votes := countWitnessVotes(held, replies)
	if m.lacksQuorum = !votes.hasQuorum(held); !m.lacksQuorum {
		m.transferTimeout = minTransferTimeout
		if held.policyVersion >= held.committee.PolicyVersion {
			agent.ConfirmPolicy()
		}
	}
	renewPolicy()
	if held.committee != current || current == nil {
		return held.committee != current
	}
	threshold := current.Params.GetDecodeThreshold()
	m.lacksWitnesses = votes.currentCount+votes.newerCount < threshold
	failsAlone := m.failsProbesAlone(current)
	isReachedByPeer := failsAlone || slices.ContainsFunc(replies, isFromWorkingGateway)
	// A gateway that has reached nobody since its start has no cache to serve, even if the whole cluster is down.
	isUnconfirmed := !m.hasReachedShards && !agent.HasControllerContact()
	m.recordReachability(votes.reachedCount >= threshold, !failsAlone,
		isUnconfirmed || votes.rejectedCount >= threshold || isReachedByPeer || agent.HasControllerContact() && areShardsUp(agent.GetView()))
	return m.lacksQuorum && !lackedQuorum
}

// selectTargets returns the witnesses. Without their quorum and a controller, it adds the seeds, and samples of the
// gateways and of the other nodes. Without f + 1 witness shards it adds all nodes, since the policy then needs another partition.
func (m *Monitor) selectTargets(current *committee.Committee) []rpc.Target {
	var seeds, witnesses, nodes []rpc.Target
	for _, address := range m.config.SeedAddresses {
		seeds = append(seeds, rpc.Target{Role: identity.RoleNode, Address: address})
	}
	if current == nil {
		return seeds
	}
	agent := m.config.Agent
	isSearching := m.lacksWitnesses || m.lacksQuorum && !agent.HasControllerContact()
	for _, member := range current.Members {
		if current.GetOwnedPartitions(member.ID).Has(checkpointPartition) {
			witnesses = append(witnesses, wire.GetTarget(member))
		} else if isSearching {
			nodes = append(nodes, wire.GetTarget(member))
		}
	}
	if !isSearching {
		return witnesses
	}
	if !m.lacksWitnesses {
		nodes = m.sampleTargets(nodes)
	}
	return slices.Concat(witnesses, seeds, nodes, m.sampleTargets(m.listGateways()))
}

func (m *Monitor) listGateways() (gateways []rpc.Target) {
	for id, address := range m.config.Agent.GetView().RoutingState.FillAddresses {
		gateways = append(gateways, rpc.Target{Role: identity.RoleGateway, ID: id, Address: address})
	}
	return gateways
}

// queryPeers updates m.hasWorkingPeer until ctx ends. It asks the same gateways, which key selects, even while all is well:
// a handshake needs large packets, so a connection that is opened only after their loss has begun would fail.
func (m *Monitor) queryPeers(ctx context.Context, key route.Key) {
	getScore := func(target rpc.Target) uint64 { return key.GetScore(route.NewSeed(target.ID)) }
	for wait.Sleep(ctx, roundInterval) {
		if m.config.Agent.GetView() == nil {
			continue
		}
		peers := m.listGateways()
		slices.SortFunc(peers, func(a, b rpc.Target) int { return cmp.Compare(getScore(a), getScore(b)) })
		replies := m.queryVersions(ctx, peers[:min(len(peers), maxPeerCount)], false)
		m.hasWorkingPeer.Store(slices.ContainsFunc(replies, isFromWorkingGateway))
	}
}

func isFromWorkingGateway(reply versionReply) bool {
	return reply.target.Role == identity.RoleGateway && reply.reachesShards
}

func (m *Monitor) sampleTargets(targets []rpc.Target) []rpc.Target {
	m.config.Random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
	return targets[:min(len(targets), maxSampleCount)]
}

// areShardsUp reports whether the routing state of view lists f + 1 shards of checkpointPartition as up.
func areShardsUp(view *membership.View) bool {
	upCount := 0
	for shard := range view.Committee.Params.ShardCount {
		if !view.RoutingState.IsDown(view.Committee.GetSlot(checkpointPartition, shard).Owner) {
			upCount++
		}
	}
	return upCount >= view.Committee.Params.GetDecodeThreshold()
}

// failsProbesAlone updates m.failsProbes, and reports whether another gateway does better. Probes share the connections of reads,
// so they also fail on a path that loses only large packets, which the rounds never send.
func (m *Monitor) failsProbesAlone(current *committee.Committee) bool {
	shardCount := current.Params.ShardCount
	for _, node := range m.config.Agent.ListUnreachableNodes() {
		shardCount -= current.GetOwnedShards(node, checkpointPartition).Count()
	}
	m.failsProbes.Store(shardCount < current.Params.GetDecodeThreshold())
	// Without the shards, the round's own result suffices.
	return m.failsProbes.Load() && !m.lacksWitnesses && m.hasWorkingPeer.Load()
}

func (m *Monitor) recordReachability(isReached, passesProbes, isReportedUp bool) {
	m.hasReachedShards = m.hasReachedShards || isReached
	if isReached && passesProbes || !isReportedUp {
		m.isolatedAt = time.Time{}
	} else if m.isolatedAt.IsZero() {
		m.isolatedAt = time.Now()
	}
	m.reachesShards.Store(isReached)
	m.isRoutable.Store(m.isolatedAt.IsZero() || m.hasReachedShards && time.Since(m.isolatedAt) < isolationDelay)
}
