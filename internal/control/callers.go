package control

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

// callerSet holds the time of each process's latest heartbeat to this controller, whether it led or not.
type callerSet struct {
	mutex     sync.Mutex
	callTimes map[identity.Peer]time.Time
}

func (s *callerSet) recordCall(peer identity.Peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	allocateMap(&s.callTimes)
	s.callTimes[peer] = time.Now()
}

// ListCallers returns the nodes and gateways that have recently sent this controller a heartbeat.
// A follower gets heartbeats only from processes that search for the leader.
func (c *Controller) ListCallers() []identity.Peer {
	c.callers.mutex.Lock()
	defer c.callers.mutex.Unlock()
	maps.DeleteFunc(c.callers.callTimes, func(_ identity.Peer, callTime time.Time) bool { return time.Since(callTime) > downTimeout })
	return slices.Collect(maps.Keys(c.callers.callTimes))
}

// NeedsCallers reports whether this controller leads, and callers add a first gateway or the quorum of a partition to
// its own. The result is false if both together lack a quorum of checkpoint replicas, without which no successor recovers.
func (c *Controller) NeedsCallers(callers []identity.Peer) bool {
	t := c.term.Load()
	if t == nil || len(callers) == 0 {
		return false
	}
	own := c.ListCallers()
	combined := slices.Concat(own, callers)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hasOwnQuorum, hasCombinedQuorum := t.buildQuorumCheckLocked(own), t.buildQuorumCheckLocked(combined)
	isGateway := func(peer identity.Peer) bool { return peer.Role == identity.RoleGateway }
	isNeeded := !hasOwnQuorum(t.checkpointReplicas) || !slices.ContainsFunc(own, isGateway) && slices.ContainsFunc(callers, isGateway)
	if current := t.current.committee; current != nil {
		for partition := range current.Params.PartitionCount {
			owners := getOwnerVotes(current, partition)
			isNeeded = isNeeded || !hasOwnQuorum(owners) && hasCombinedQuorum(owners)
		}
	}
	return isNeeded && hasCombinedQuorum(t.checkpointReplicas)
}

// HasReplicaQuorum reports whether this controller leads, and callers and the lost nodes are a quorum of checkpoint replicas.
func (c *Controller) HasReplicaQuorum(callers []identity.Peer) bool {
	t := c.term.Load()
	if t == nil {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.buildQuorumCheckLocked(callers)(t.checkpointReplicas)
}
