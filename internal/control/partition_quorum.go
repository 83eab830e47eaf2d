package control

import (
	"maps"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// A partition must not depend on the checkpoint replicas, which belong to another. So while they do not store a checkpoint, an
// acceptance is also sent once 2f + 1 owners of its own partition store it. In turn, a committee is signed only after
// the owners of each partition that may have an unknown acceptance store its reservation. A leader reads a node's
// checkpoint before it replaces it, so either the signer finds the acceptance, or its sender finds the reservation.

// trackAcceptancesLocked derives from r.current which checkpoint each partition's owners must store. previous, the
// snapshot before it, may be nil.
func (r *replication) trackAcceptancesLocked(previous *snapshot) {
	current, known := r.current, map[committee.NodeID]committee.PartitionSet(nil)
	if previous != nil && previous.committee == current.committee {
		known = previous.Acceptances
	} else {
		r.replicatedAcceptances, r.fallbackPartitions = map[committee.NodeID]committee.PartitionSet{}, committee.PartitionSet{}
	}
	for node, partitions := range current.Acceptances {
		for partition := range partitions.Subtract(known[node]).All() {
			r.acceptanceSequences[partition] = current.sequence
		}
	}
	r.reservedPartitions = current.getReservedPartitions()
}

// getReservedPartitions returns the partitions whose owners must store the reservation of s, if it has one.
func (s *snapshot) getReservedPartitions() (partitions committee.PartitionSet) {
	if s.committee == nil || !s.hasReservation() {
		return partitions
	}
	for partition := range s.committee.Params.PartitionCount {
		for shard := range s.committee.Params.ShardCount {
			// A skipped committee may have moved any slot.
			slot := s.committee.GetSlot(partition, shard)
			if s.skipsEpoch() || slot.Owner != slot.Voter && !s.Acceptances[slot.Owner].Has(partition) {
				partitions = partitions.With(partition)
			}
		}
	}
	return partitions
}

// needsCheckpointLocked reports whether the reply to node's poll carries the current checkpoint.
func (r *replication) needsCheckpointLocked(node committee.NodeID, poll membership.Heartbeat) bool {
	current, isEmpty := r.current, poll.CheckpointHash == blob.Hash{}
	if poll.CheckpointHash == current.checkpointHash {
		return false
	}
	partitions := r.fallbackPartitions.Union(r.reservedPartitions)
	isOwner := !partitions.IsEmpty() && !current.committee.GetOwnedPartitions(node).Intersect(partitions).IsEmpty()
	if !current.isRecovered {
		// A stale checkpoint would make an empty node pass for an intact checkpoint replica.
		return !isEmpty && poll.Epoch == current.getEpoch() &&
			(isOwner && current.allowsAcceptances() || r.storesRestrictionsLocked(node, poll))
	}
	// Every node gets one checkpoint, so that it counts as intact as soon as it becomes a checkpoint replica.
	return isOwner || isEmpty || r.checkpointReplicas[node] > 0
}

// isReservationStoredLocked reports whether the owners of r.reservedPartitions have revealed their acceptances and
// store the reservation. Where more than f shards are down, f + 1 suffice, which still intersect every quorum.
func (r *replication) isReservationStoredLocked() bool {
	hasCheckpoint := func(s *session) bool { return s.checkpointHash == r.current.checkpointHash }
	for partition := range r.reservedPartitions.All() {
		if !r.isStoredLocked(getOwnerVotes(r.current.committee, partition), hasCheckpoint, voteCount.exceedsOneThird) {
			return false
		}
	}
	return true
}

// replicateAllAcceptancesLocked allows sending the acceptances of r.current, which the checkpoint replicas store.
func (r *replication) replicateAllAcceptancesLocked() {
	if r.fallbackPartitions = (committee.PartitionSet{}); r.current.allowsAcceptances() {
		maps.Copy(r.replicatedAcceptances, r.current.Acceptances)
	}
}

// selectFallbackPartitionsLocked returns the partitions in which a new owner has waited too long for the checkpoint replicas.
// Their owners may be all nodes, so a partition that has its quorum anyway waits longer in a larger cluster.
func (r *replication) selectFallbackPartitionsLocked() (selected committee.PartitionSet) {
	current, delay := r.current, time.Since(r.checkpointPendingSince)
	// A controller of format 1 would sign the next committee without asking the owners.
	if delay < tickInterval/2 || !current.allowsAcceptances() || current.committee.GetFormat() < committee.ReferenceFormat {
		return selected
	}
	for peer, s := range r.sessions {
		if node := committee.NodeID(peer.ID); peer.Role == identity.RoleNode && s.epoch == current.getEpoch() && s.isUp() {
			awaited := getUnacceptedPartitions(current, node, s).Union(current.Acceptances[node])
			selected = selected.Union(awaited.Subtract(s.acceptedPartitions).Subtract(r.replicatedAcceptances[node]))
		}
	}
	for partition := range selected.All() {
		if delay < time.Duration(len(r.sessions))*acceptanceIntervalPerNode && r.hasVotingQuorumLocked(partition) {
			selected = selected.Without(partition)
		}
	}
	return selected
}

// areAcceptancesStoredLocked reports whether 2f + 1 owners of partition store all its acceptances.
func (r *replication) areAcceptancesStoredLocked(partition int) bool {
	c, shardCount := r.current.committee, 0
	isEpochCheckpointed := r.checkpointed != nil && r.checkpointed.committee == c
	hasCommittee := func(s *session) bool { return s != nil && s.epoch == c.Epoch }
	for shard := range c.Params.ShardCount {
		slot := c.GetSlot(partition, shard)
		owner := r.getNodeSessionLocked(slot.Owner)
		// A leader that would skip this epoch asks the owners of the previous one.
		isDiscoverable := isEpochCheckpointed || len(slot.Sources) == 0 || hasCommittee(r.getNodeSessionLocked(slot.Sources[0]))
		if isDiscoverable && hasCommittee(owner) && owner.storedSequence >= r.acceptanceSequences[partition] {
			shardCount++
		}
	}
	return shardCount >= c.Params.GetQuorum()
}
