// Package discovery keeps a gateway's committee and policy current through the nodes, which
// forward both, and decides whether the gateway is ready.
package discovery

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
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

	exchangeTimeout = 2 * time.Second
	roundInterval   = 5 * time.Second
	// retryInterval follows a round that reached fewer than 2f + 1 shards.
	retryInterval = 500 * time.Millisecond
	// isolationDelay exceeds the time that a controller needs to report a silent node as down.
	// With a shorter one, an outage of the nodes would first look like the isolation of every gateway.
	isolationDelay = 20 * time.Second
	// maxPolicyAge equals fetch.MaxResultAge, after which a gateway that reaches no node serves nothing from its cache either.
	maxPolicyAge = 25 * time.Second
)

var (
	errRevoked     = errors.New("the gateway's certificate is revoked")
	errNoCommittee = errors.New("the gateway has not received a committee")
	errNoPolicy    = errors.New("the gateway has not received the tokens and the blocklist")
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

// Monitor asks the nodes for their documents in rounds. It is safe for concurrent use.
type Monitor struct {
	config Config
	// reachesShards is the result of the latest round, and isRoutable the verdict that follows from all rounds.
	reachesShards, isRoutable atomic.Bool

	// policyTime is the start of the latest round in which a node or a controller answered, or nil.
	policyTime atomic.Pointer[time.Time]

	firstRoundEnded, roundDue chan struct{}

	// Only Run uses the fields below.
	hasReachedShards bool
	// isolatedAt is the start of the rounds that have missed shards reported as up, or zero.
	isolatedAt time.Time
}

// NewMonitor returns a monitor whose caller must call Run.
func NewMonitor(config Config) *Monitor {
	return &Monitor{config: config, firstRoundEnded: make(chan struct{}), roundDue: make(chan struct{}, 1)}
}

// WaitForFirstRound returns once the agent has the newest documents among the nodes in reach, or ctx ends.
func (m *Monitor) WaitForFirstRound(ctx context.Context) {
	select {
	case <-m.firstRoundEnded:
	case <-ctx.Done():
	}
}

// CheckReadiness returns the reason why a load balancer should avoid the gateway, or nil.
// An outage of the whole cluster is no reason: no other gateway would do better, and caches still serve.
func (m *Monitor) CheckReadiness() error {
	switch agent := m.config.Agent; {
	case agent.IsRevoked():
		return errRevoked
	case agent.GetView() == nil:
		return errNoCommittee
	case !agent.HasPolicy():
		return errNoPolicy
	case !m.isRoutable.Load():
		return errIsolated
	}
	return nil
}

// IsPolicyOutdated reports whether the gateway may have missed a block or a revocation for over maxPolicyAge. After a
// pause or a partition, reads and writes of the nodes can succeed before the next round has ended.
func (m *Monitor) IsPolicyOutdated() bool {
	policyTime := m.policyTime.Load()
	if policyTime == nil {
		return !m.config.Agent.HasControllerContact()
	}
	if wait.GetAge(*policyTime) <= maxPolicyAge {
		return false
	}
	wait.SendSignal(m.roundDue) // The timer of Run misses a suspension of the machine, and a step of the wall clock.
	return true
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
		return wire.ServeExchange(m.config.Agent, call, wire.CommitteeExchange{ReachesShards: m.reachesShards.Load()})
	}
}

// Run runs rounds until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	endFirstRound := sync.OnceFunc(func() { close(m.firstRoundEnded) })
	for ctx.Err() == nil {
		// A gateway that is starting need not wait for its next round once it has a new view.
		var changed <-chan struct{}
		if !m.hasReachedShards {
			changed = m.config.Agent.GetChangeSignal()
		}
		delay := m.runRound(ctx)
		if delay > 0 {
			endFirstRound()
		}
		var roundDue <-chan struct{}
		if delay == roundInterval {
			roundDue = m.roundDue
		}
		select {
		case <-time.After(delay):
		case <-roundDue:
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// runRound returns the delay before the next round, which is 0 if a newer committee has cut this one short.
func (m *Monitor) runRound(ctx context.Context) time.Duration {
	agent, startTime := m.config.Agent, time.Now()
	current := agent.GetCommittee()
	var result queryResult
	if current != nil {
		result = m.queryReplicas(ctx, current)
	}
	isReachedByPeer, hasNodeAnswer := false, result.reachedCount > 0
	if !result.hasQuorum && !agent.HasControllerContact() && agent.GetCommittee() == current {
		peers := m.selectOtherPeers(current)
		m.exchangeDocuments(ctx, peers, func(target rpc.Target, reply wire.CommitteeExchange) bool {
			isReachedByPeer = isReachedByPeer || target.Role == identity.RoleGateway && reply.ReachesShards
			hasNodeAnswer = hasNodeAnswer || target.Role == identity.RoleNode
			return agent.GetCommittee() != current
		})
	}
	if hasNodeAnswer || agent.HasControllerContact() {
		m.policyTime.Store(&startTime)
	}
	if agent.GetCommittee() != current {
		return 0
	}
	if current == nil {
		return retryInterval
	}
	if version, _ := agent.GetSignedPolicy(); result.hasQuorum && version >= current.PolicyVersion {
		agent.ConfirmPolicy()
	}
	agent.EndPolicySearch()
	isReached := result.reachedCount >= current.Params.GetDecodeThreshold()
	// A gateway that has reached nobody since its start has no cache to serve, even if the whole cluster is down.
	isUnconfirmed := !m.hasReachedShards && !agent.HasControllerContact()
	isRejected := result.rejectedCount >= current.Params.GetDecodeThreshold()
	m.recordReachability(isReached, isUnconfirmed || isRejected || isReachedByPeer || agent.HasControllerContact() && areShardsUp(agent.GetView()))
	if !result.hasQuorum {
		return retryInterval
	}
	return roundInterval
}

// queryResult is what the owners of checkpointPartition answered.
type queryResult struct {
	reachedCount int
	// rejectedCount is the number of shards whose owners run, but reject this gateway's connections.
	rejectedCount int
	// hasQuorum means that 2f + 1 shards are in the queried epoch, and have a policy but no newer one.
	hasQuorum bool
}

func (m *Monitor) queryReplicas(ctx context.Context, current *committee.Committee) (result queryResult) {
	var targets []rpc.Target
	for _, member := range current.Members {
		if current.GetOwnedPartitions(member.ID).Has(checkpointPartition) {
			targets = append(targets, wire.GetTarget(member))
		}
	}
	voteCount := 0
	countShards := func(target rpc.Target) int {
		return current.GetOwnedShards(committee.NodeID(target.ID), checkpointPartition).Count()
	}
	rejectingTargets := m.exchangeDocuments(ctx, targets, func(target rpc.Target, reply wire.CommitteeExchange) bool {
		shardCount := countShards(target)
		result.reachedCount += shardCount
		version, _ := m.config.Agent.GetSignedPolicy()
		// A node without a policy may have lost the newest one.
		claimed := reply.PolicyVersion
		if reply.Epoch == current.Epoch && claimed != nil && 0 < *claimed && *claimed <= version {
			voteCount += shardCount
		}
		result.hasQuorum = voteCount >= current.Params.GetQuorum()
		return result.hasQuorum || m.config.Agent.GetCommittee() != current
	})
	for _, target := range rejectingTargets {
		result.rejectedCount += countShards(target)
	}
	return result
}

// selectOtherPeers returns the seeds, and samples of the nodes that are not checkpoint replicas and of the gateways.
func (m *Monitor) selectOtherPeers(current *committee.Committee) []rpc.Target {
	var seeds, nodes, gateways []rpc.Target
	for _, address := range m.config.SeedAddresses {
		seeds = append(seeds, rpc.Target{Role: identity.RoleNode, Address: address})
	}
	if current == nil {
		return seeds
	}
	for _, member := range current.Members {
		if !current.GetOwnedPartitions(member.ID).Has(checkpointPartition) {
			nodes = append(nodes, wire.GetTarget(member))
		}
	}
	for id, address := range m.config.Agent.GetView().RoutingState.FillAddresses {
		gateways = append(gateways, rpc.Target{Role: identity.RoleGateway, ID: id, Address: address})
	}
	return slices.Concat(seeds, m.sampleTargets(nodes), m.sampleTargets(gateways))
}

func (m *Monitor) sampleTargets(targets []rpc.Target) []rpc.Target {
	m.config.Random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
	return targets[:min(len(targets), maxSampleCount)]
}

// exchangeDocuments asks all targets at once. It installs the newer documents of each reply and then passes it
// to isDone, one reply at a time, until that returns true, every call has ended or exchangeTimeout has passed.
// It returns the targets that had rejected the connection by then.
func (m *Monitor) exchangeDocuments(
	ctx context.Context, targets []rpc.Target, isDone func(rpc.Target, wire.CommitteeExchange) bool,
) (rejectingTargets []rpc.Target) {
	agent := m.config.Agent
	version, history := agent.GetSignedPolicy()
	header := wire.CommitteeExchange{PolicyVersion: &version, PolicyID: history.GetID()}
	if current := agent.GetCommittee(); current != nil {
		header.Epoch = current.Epoch
	}
	request := rpc.Request{Method: wire.MethodExchangeCommittee, Class: rpc.ClassRead, Header: codec.Marshal(header)}

	type answer struct {
		target rpc.Target
		part   rpc.Part
		err    error
	}
	answers := make(chan answer, len(targets))
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	for _, target := range targets {
		group.Go(func() {
			part, err := m.config.Endpoint.Call(ctx, target, request)
			answers <- answer{target, part, err}
		})
	}
	for range targets {
		var reply wire.CommitteeExchange
		received := <-answers
		if errors.Is(received.err, rpc.ErrRejected) {
			rejectingTargets = append(rejectingTargets, received.target)
		}
		if received.err != nil || codec.Unmarshal(received.part.Header, &reply) != nil {
			continue
		}
		// An invalid document is not adopted, so its sender's epoch or version stays above the held one.
		if version, _ := agent.GetSignedPolicy(); reply.PolicyVersion != nil && *reply.PolicyVersion > version {
			_ = agent.InstallPolicy(reply.Policy)
		}
		if len(received.part.Payload) > 0 {
			_ = agent.InstallCommittee(received.part.Payload)
		}
		if isDone(received.target, reply) {
			break
		}
	}
	return rejectingTargets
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

func (m *Monitor) recordReachability(isReached, isReportedUp bool) {
	m.hasReachedShards = m.hasReachedShards || isReached
	if isReached || !isReportedUp {
		m.isolatedAt = time.Time{}
	} else if m.isolatedAt.IsZero() {
		m.isolatedAt = time.Now()
	}
	m.reachesShards.Store(isReached)
	m.isRoutable.Store(m.isolatedAt.IsZero() || m.hasReachedShards && time.Since(m.isolatedAt) < isolationDelay)
}
