package control

import (
	"context"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/membership/reachability"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// roundTimeout is how long a rotation waits for the probes of the standby nodes.
const roundTimeout = reachability.ProbeTimeout + time.Second

// firstProbeDuration is how long after a process's start its periodic probes, and those of it, may take to fail.
const firstProbeDuration = 2 * roundTimeout

// probeRound is a request for fresh probes.
type probeRound struct {
	id          uint64
	requestedAt time.Time
}

// recordProbes keeps the newest probe report of the session.
func (s *session) recordProbes(heartbeat membership.Heartbeat) {
	if heartbeat.Probes != nil && heartbeat.Sequence > s.probeSequence {
		s.probeSequence, s.probes = heartbeat.Sequence, heartbeat.Probes
	}
}

// prober asks nodes and gateways for fresh probes, and waits for their reports.
type prober struct {
	*leaderState

	// probeRound is the latest request of areStandbyNodesProbed. Only the term's goroutine uses it.
	probeRound probeRound
	// ownerRound is the latest request of probeOwners. The mutex guards it.
	ownerRound probeRound
}

// addProbeRoutingState tells the probers what to probe, and the sources which owners they must not yet release to.
func (p *prober) addProbeRoutingState(routingState *membership.RoutingState, observed observation) {
	routingState.Probes = reachability.Request{Suspects: map[committee.NodeID]bool{}, Round: p.probeRound.id, OwnerRound: p.getOwnerRoundID()}
	routingState.UnreachableNodes = map[committee.NodeID]bool{}
	// Rounding keeps the start of each gateway from changing the routing state of all nodes.
	routingState.Probes.GatewayCount = 1 << bits.Len(uint(max(observed.gatewayCount, 1)-1))
	for id, verdict := range observed.verdicts {
		routingState.Probes.Suspects[id] = true
		if verdict.IsCutFromGateways {
			routingState.UnreachableNodes[id] = true
		}
	}
}

// areStandbyNodesProbed requests a round of probes unless one is recent, and reports whether that round has ended.
// Periodic probes alone would let a rotation hand slots to a node that failed seconds ago.
func (p *prober) areStandbyNodesProbed(current *snapshot) bool {
	age := time.Since(p.probeRound.requestedAt)
	if age > 2*roundTimeout {
		p.probeRound, age = probeRound{id: rand.Uint64() | 1, requestedAt: time.Now()}, 0
	}
	if age > roundTimeout {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isAwaited := func(s *session) bool {
		return s != nil && s.isUp() && s.probes != nil && s.probes.Round != p.probeRound.id
	}
	isNodeAwaited := func(node committee.NodeID) bool { return isAwaited(p.getNodeSessionLocked(node)) }
	hasStandby := false
	for _, member := range current.committee.Members {
		s := p.getNodeSessionLocked(member.ID)
		if current.committee.GetSlotCount(member.ID) > 0 || s == nil || s.isDown() {
			continue
		}
		hasStandby = true
		// A node that has just started is eligible only once it has opened its store.
		if s.report.Epoch != current.getEpoch() ||
			slices.ContainsFunc(append(reachability.GetPartners(current.committee, member.ID), member.ID), isNodeAwaited) {
			return false
		}
	}
	for peer, s := range p.sessions {
		if hasStandby && peer.Role == identity.RoleGateway && isAwaited(s) {
			return false
		}
	}
	return true
}

// waitForReconnection returns nil once a process that counts as down is known to be down.
func (p *prober) waitForReconnection(ctx context.Context) error {
	isMet, err := p.pollUntil(ctx, reconnectDuration, func() bool {
		return !p.isReconnectionAwaitedLocked(p.describeGatewaysLocked(p.current))
	})
	if err == nil && !isMet {
		return errReconnecting
	}
	return err
}

// probeOwners returns nil once the sessions show which owners run and who reaches them. It requests fresh probes,
// since a process that has just started has neither probed nor been probed.
func (p *prober) probeOwners(ctx context.Context) error {
	if err := p.waitForReconnection(ctx); err != nil {
		return err
	}
	ownerRound := p.startOwnerRound()
	isAwaited := func(s *session) bool {
		return s.probes == nil || s.probes.OwnerRound < ownerRound.id || s.probes.OwnerRound > p.ownerRound.id || s.createdAt.After(ownerRound.requestedAt)
	}
	// For a process that does not answer the owner round, its periodic probes must do.
	isRecent := func(s *session) bool { return time.Since(s.createdAt) < firstProbeDuration }
	isMet, err := p.pollUntil(ctx, callTimeout, func() bool {
		return !p.hasServingSessionLocked(isAwaited) || time.Since(ownerRound.requestedAt) > roundTimeout && !p.hasServingSessionLocked(isRecent)
	})
	if err == nil && !isMet {
		return fmt.Errorf("%w: it is waiting for the probes of a node or gateway that has just connected", ErrUnavailable)
	}
	return err
}

// startOwnerRound makes the next routing state request fresh probes.
func (p *prober) startOwnerRound() probeRound {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The IDs of one term are consecutive, so that a later owner round also answers an earlier one.
	if p.ownerRound.id == 0 {
		p.ownerRound.id = rand.Uint64() >> 1
	}
	p.ownerRound = probeRound{id: p.ownerRound.id + 1, requestedAt: time.Now()}
	return p.ownerRound
}

// hasServingSessionLocked reports whether a gateway or an owner is up and satisfies condition.
func (p *prober) hasServingSessionLocked(condition func(*session) bool) bool {
	for peer, s := range p.sessions {
		if s.isUp() && condition(s) && (peer.Role == identity.RoleGateway || p.current.committee.GetSlotCount(committee.NodeID(peer.ID)) > 0) {
			return true
		}
	}
	return false
}

// getOwnerRoundID returns the owner round that the routing state requests, or 0.
func (p *prober) getOwnerRoundID() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.ownerRound.requestedAt) > callTimeout {
		return 0
	}
	return p.ownerRound.id
}
