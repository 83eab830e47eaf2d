package control

import (
	"maps"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// counterSaveInterval spaces the commits of the nodes' store counters. A leader change forgets the
// newer values until the next heartbeats.
const counterSaveInterval = 30 * time.Second

// lossDeclaration is the progress of an operator's statement that a running node's earlier store is lost.
type lossDeclaration uint8

const (
	lossUndeclared lossDeclaration = iota
	lossDeclared
	// lossRecovered means that the node has recovered since. Another loss needs another declaration.
	lossRecovered
	// lossUnlisted is a declaration for a node that is not a member. The node is not informed, since it has no slot to sync.
	lossUnlisted
)

// counterTracker follows the nodes' store counters (invariant I9).
type counterTracker struct {
	*clusterView

	// storeCounters holds the counters that nodes have reported in this term. The mutex guards it.
	storeCounters map[committee.NodeID]committee.StoreCounter
}

// getStoreCounterLocked returns the latest counter that the controllers have seen from node.
func (c *counterTracker) getStoreCounterLocked(node committee.NodeID) committee.StoreCounter {
	if seen, saved := c.storeCounters[node], c.current.StoreCounters[node]; seen.Covers(saved) {
		return seen
	}
	return c.current.StoreCounters[node]
}

// recordDiskReportLocked keeps the node's counter, unless it comes from an old store.
func (c *counterTracker) recordDiskReportLocked(node committee.NodeID, s *session) {
	_, isMember := c.current.findMember(node)
	isAfterSkip := s.report.Epoch >= c.current.getSkipEpoch()
	if counter := s.report.StoreCounter; isMember && isAfterSkip && counter.Covers(c.getStoreCounterLocked(node)) {
		c.storeCounters[node] = counter
	}
	if s.loss == lossDeclared && !s.report.Disk.IsRecovering() && s.report.Disk != membership.DiskFailed {
		s.loss = lossRecovered
	}
}

// buildStoreReply returns nil for a gateway.
func (c *counterTracker) buildStoreReply(peer identity.Peer, s *session) *membership.StoreReply {
	if peer.Role != identity.RoleNode {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The node must not vote again before it has the era that follows the loss.
	reply := &membership.StoreReply{IsLossDeclared: s.loss == lossDeclared && s.lossEpoch != 0 && s.report.Epoch >= s.lossEpoch}
	// In a state that precedes the node's enrollment, its name may be that of another node.
	if s.credential == nil || s.credential.EnrollmentEpoch <= c.current.getEpoch() {
		reply.Counter = c.getStoreCounterLocked(committee.NodeID(peer.ID))
	}
	return reply
}

// forgetRevokedCounters deletes from counters, which are of epoch, those of the nodes that current has revoked since.
// Another node may have taken the name. current may be nil.
func forgetRevokedCounters(counters map[committee.NodeID]committee.StoreCounter, epoch uint64, current *committee.Committee) {
	maps.DeleteFunc(counters, func(node committee.NodeID, _ committee.StoreCounter) bool {
		return current.GetRevocationEpoch(identity.RoleNode.String(), string(node)) > epoch
	})
}
