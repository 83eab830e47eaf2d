package control

import (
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

// getProbeReportsLocked returns the reports of the processes that are up, about the nodes that are up.
func (t *term) getProbeReportsLocked(current *committee.Committee) reachability.Reports {
	reports := reachability.Reports{
		Gateways: map[string]reachability.Report{}, Nodes: map[committee.NodeID]reachability.Report{},
	}
	isDown := func(node committee.NodeID) bool {
		s := t.getNodeSessionLocked(node)
		return s == nil || s.isDown()
	}
	for peer, s := range t.sessions {
		if s.probes == nil || peer.Role == identity.RoleNode && len(s.probes.Unreachable) == 0 || s.isDown() {
			continue
		}
		report := *s.probes
		report.Unreachable = slices.DeleteFunc(slices.Clone(report.Unreachable), isDown)
		if peer.Role == identity.RoleGateway {
			reports.Gateways[peer.ID] = report
		} else if _, isMember := current.GetMember(committee.NodeID(peer.ID)); isMember {
			reports.Nodes[committee.NodeID(peer.ID)] = report
		}
	}
	return reports
}

// addProbeAdvice tells the probers what to probe, and the sources which owners they must not yet release to.
func (t *term) addProbeAdvice(advice *membership.Advice, observed observation) {
	advice.Probes = reachability.Request{Suspects: map[committee.NodeID]bool{}, Round: t.probeRound.id, Survey: t.getSurveyID()}
	advice.UnreachableNodes = map[committee.NodeID]bool{}
	// Rounding keeps the start of each gateway from changing the advice of all nodes.
	advice.Probes.GatewayCount = 1 << bits.Len(uint(max(observed.gatewayCount, 1)-1))
	for id, verdict := range observed.verdicts {
		advice.Probes.Suspects[id] = true
		if verdict.IsCutFromGateways {
			advice.UnreachableNodes[id] = true
		}
	}
}

// areStandbyNodesProbed requests a round of probes unless one is recent, and reports whether that round has ended.
// Periodic probes alone would let a rotation hand slots to a node that failed seconds ago.
func (t *term) areStandbyNodesProbed(current *snapshot) bool {
	age := time.Since(t.probeRound.requestedAt)
	if age > 2*roundTimeout {
		t.probeRound, t.advisedAt, age = probeRound{id: rand.Uint64() | 1, requestedAt: time.Now()}, time.Time{}, 0
	}
	if age > roundTimeout {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isAwaited := func(s *session) bool {
		return s != nil && s.isUp() && s.probes != nil && s.probes.Round != t.probeRound.id
	}
	isNodeAwaited := func(node committee.NodeID) bool { return isAwaited(t.getNodeSessionLocked(node)) }
	hasStandby := false
	for _, member := range current.committee.Members {
		s := t.getNodeSessionLocked(member.ID)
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
	for peer, s := range t.sessions {
		if hasStandby && peer.Role == identity.RoleGateway && isAwaited(s) {
			return false
		}
	}
	return true
}
