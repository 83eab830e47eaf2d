package etcdstore

import (
	"context"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

// maxYieldBackoffExponent limits the comparisons between two yields of one member to 1 + 2^5.
const maxYieldBackoffExponent = 5

// CallerSource describes the nodes and gateways that reach a member.
type CallerSource interface {
	// ListCallers returns those that have done so recently.
	ListCallers() []identity.Peer
	// NeedsCallers reports whether the member leads, and sees an outage because some of callers cannot reach it.
	NeedsCallers(callers []identity.Peer) bool
	// HasReplicaQuorum reports whether the member leads, and callers suffice for a leader to recover and start epochs.
	HasReplicaQuorum(callers []identity.Peer) bool
}

type emptyCallerSource struct{}

func (emptyCallerSource) ListCallers() []identity.Peer          { return nil }
func (emptyCallerSource) NeedsCallers([]identity.Peer) bool     { return false }
func (emptyCallerSource) HasReplicaQuorum([]identity.Peer) bool { return false }

// SetCallerSource lets a leader yield to a follower that the processes reach better. Call it before Run and ServeHTTP.
func (s *Store) SetCallerSource(callers CallerSource) { s.callers = callers }

// yieldBackoff spaces the yields for needed callers exponentially, since no member may reach every process.
type yieldBackoff struct{ comparisonCount, exponent int }

// recordComparison reports whether to yield. One comparison never suffices: a starting process also calls followers.
func (b *yieldBackoff) recordComparison(needsCallers bool) bool {
	if !needsCallers {
		*b = yieldBackoff{}
		return false
	}
	if b.comparisonCount++; b.comparisonCount <= 1<<b.exponent {
		return false
	}
	*b = yieldBackoff{exponent: min(b.exponent+1, maxYieldBackoffExponent)}
	return true
}

func (s *Store) hasMoreCallers(follower memberStatus) bool {
	return follower.CallerCount > len(s.callers.ListCallers())
}

// isBetterConnected compares follower with this member by a quorum of checkpoint replicas, and then by the number of callers.
func (s *Store) isBetterConnected(follower memberStatus) bool {
	if hasQuorum := s.callers.HasReplicaQuorum(follower.Callers); hasQuorum != s.callers.HasReplicaQuorum(s.callers.ListCallers()) {
		return hasQuorum
	}
	return s.hasMoreCallers(follower)
}

// yieldToReachableMember hands leadership to a follower that is better connected. With a backoff, it also tries one that
// has more callers or needed ones, because the callers of this member may reach that one too.
func (s *Store) yieldToReachableMember(ctx context.Context) {
	hasNeededCallers := func(status memberStatus) bool {
		return s.hasMoreCallers(status) || s.callers.NeedsCallers(status.Callers)
	}
	_, needsCallers := s.fetchMemberStatuses(ctx).findMember(hasNeededCallers)
	isYieldDue := s.yieldBackoff.recordComparison(needsCallers)
	isEligible := func(status memberStatus) bool {
		return s.isBetterConnected(status) || isYieldDue && hasNeededCallers(status)
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if s.transferLeadership(ctx, isEligible) == nil {
		s.config.Logger.Warn("transferred leadership, because nodes or gateways reach another controller but not this one")
	}
}
