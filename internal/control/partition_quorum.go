package control

import (
	"maps"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// A partition must not depend on the witnesses, which belong to another. So while they do not store a checkpoint, an
// acceptance is also sent once 2f + 1 owners of its own partition store it. In turn, a committee is signed only after
// the owners of each partition that may have an unknown acceptance store its reservation. A leader reads a node's
// checkpoint before it replaces it, so either the signer finds the acceptance, or its sender finds the reservation.

// trackAcceptancesLocked derives from t.current which checkpoint each partition's owners must store. previous, the
// snapshot before it, may be nil.
func (t *term) trackAcceptancesLocked(previous *snapshot) {
	current, known := t.current, map[committee.NodeID]committee.ShardSet(nil)
	if previous != nil && previous.committee == current.committee {
		known = previous.Acceptances
	} else {
		t.replicatedAcceptances, t.fallbackPartitions = map[committee.NodeID]committee.ShardSet{}, committee.ShardSet{}
	}
	for node, partitions := range current.Acceptances {
		for partition := range partitions.Subtract(known[node]).All() {
			t.acceptanceSequences[partition] = current.sequence
		}
	}
	t.reservedPartitions = current.getReservedPartitions()
}

// getReservedPartitions returns the partitions whose owners must store the reservation of s, if it has one.
func (s *snapshot) getReservedPartitions() (partitions committee.ShardSet) {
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
func (t *term) needsCheckpointLocked(node committee.NodeID, poll membership.Heartbeat) bool {
	current, isEmpty := t.current, poll.CheckpointHash == blob.Hash{}
	if poll.CheckpointHash == current.checkpointHash {
		return false
	}
	partitions := t.fallbackPartitions.Union(t.reservedPartitions)
	isOwner := !partitions.IsEmpty() && !current.committee.GetOwnedPartitions(node).Intersect(partitions).IsEmpty()
	if !current.isRecovered {
		// A stale checkpoint would make an empty node pass for an intact witness.
		return !isEmpty && poll.Epoch == current.getEpoch() &&
			(isOwner && current.allowsAcceptances() || t.storesRestrictionsLocked(node, poll))
	}
	// Every node gets one checkpoint, so that it counts as intact as soon as it becomes a witness.
	return isOwner || isEmpty || t.witnesses[node] > 0
}

// isReservationStoredLocked reports whether the owners of t.reservedPartitions have revealed their acceptances and
// store the reservation. Where more than f shards are down, f + 1 suffice, which still intersect every quorum.
func (t *term) isReservationStoredLocked() bool {
	hasCheckpoint := func(s *session) bool { return s.checkpointHash == t.current.checkpointHash }
	for partition := range t.reservedPartitions.All() {
		if !t.isStoredLocked(getOwnerVotes(t.current.committee, partition), hasCheckpoint, voteCount.exceedsOneThird) {
			return false
		}
	}
	return true
}

// replicateAllAcceptancesLocked allows sending the acceptances of t.current, which the witnesses store.
func (t *term) replicateAllAcceptancesLocked() {
	if t.fallbackPartitions = (committee.ShardSet{}); t.current.allowsAcceptances() {
		maps.Copy(t.replicatedAcceptances, t.current.Acceptances)
	}
}

// acceptWithoutWitnesses advances the acceptances while the current snapshot is not witnessed.
func (t *term) acceptWithoutWitnesses() error {
	t.mutex.Lock()
	previous := t.fallbackPartitions
	t.fallbackPartitions = t.selectFallbackPartitionsLocked()
	var stored committee.ShardSet
	for partition := range t.fallbackPartitions.All() {
		if t.areAcceptancesStoredLocked(partition) {
			stored = stored.With(partition)
		}
	}
	isChanged := !t.fallbackPartitions.Subtract(previous).IsEmpty()
	for node, partitions := range t.current.Acceptances {
		if added := partitions.Intersect(stored).Subtract(t.replicatedAcceptances[node]); !added.IsEmpty() {
			t.replicatedAcceptances[node], isChanged = t.replicatedAcceptances[node].Union(added), true
		}
	}
	if isChanged {
		t.notifyLocked()
	}
	t.mutex.Unlock()
	return t.grantAcceptances()
}

// selectFallbackPartitionsLocked returns the partitions in which a new owner has waited too long for the witnesses.
// Their owners may be all nodes, so a partition that has its quorum anyway waits longer in a larger cluster.
func (t *term) selectFallbackPartitionsLocked() (selected committee.ShardSet) {
	current, delay := t.current, time.Since(t.unwitnessedSince)
	// A controller of format 1 would sign the next committee without asking the owners.
	if delay < tickInterval/2 || !current.allowsAcceptances() || current.committee.GetFormat() < committee.ReferenceFormat {
		return selected
	}
	for peer, s := range t.sessions {
		if node := committee.NodeID(peer.ID); peer.Role == identity.RoleNode && s.epoch == current.getEpoch() && s.isUp() {
			awaited := getUnacceptedPartitions(current, node, s).Union(current.Acceptances[node])
			selected = selected.Union(awaited.Subtract(s.acceptedPartitions).Subtract(t.replicatedAcceptances[node]))
		}
	}
	for partition := range selected.All() {
		if delay < time.Duration(len(t.sessions))*acceptanceIntervalPerNode && t.hasVotingQuorumLocked(partition) {
			selected = selected.Without(partition)
		}
	}
	return selected
}

// areAcceptancesStoredLocked reports whether 2f + 1 owners of partition store all its acceptances.
func (t *term) areAcceptancesStoredLocked(partition int) bool {
	c, shardCount := t.current.committee, 0
	isEpochWitnessed := t.witnessed != nil && t.witnessed.committee == c
	hasCommittee := func(s *session) bool { return s != nil && s.epoch == c.Epoch }
	for shard := range c.Params.ShardCount {
		slot := c.GetSlot(partition, shard)
		owner := t.getNodeSessionLocked(slot.Owner)
		// A leader that would skip this epoch asks the owners of the previous one.
		isDiscoverable := isEpochWitnessed || len(slot.Sources) == 0 || hasCommittee(t.getNodeSessionLocked(slot.Sources[0]))
		if isDiscoverable && hasCommittee(owner) && owner.storedSequence >= t.acceptanceSequences[partition] {
			shardCount++
		}
	}
	return shardCount >= c.Params.GetQuorum()
}
