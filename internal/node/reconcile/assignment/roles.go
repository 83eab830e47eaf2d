package assignment

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
)

// All receivers learn of an epoch at the same instant. A read can avoid a few busy nodes but not all, so they start
// within startDelayPerReceiver for each. The sources stay busy meanwhile, so that costs no throughput.
const (
	startDelayPerReceiver = 30 * time.Millisecond
	maxStartDelay         = 800 * time.Millisecond
	// Before that, every node waits for half to all of deferralRatio times its core delay, so that the CPU time which all
	// processes spend on an epoch does not add to a burst of reads.
	deferralRatio = 1000
	// maxSyncDuration is the longest that busy cores spread a new owner's index sync. With the deferral, it is shorter
	// than the time for which the cluster's health tolerates an unsynced owner.
	maxSyncDuration = 6 * time.Second
)

// Slot is one shard of one partition.
type Slot struct{ Partition, Shard int }

// Roles is what one view asks of this node. It is immutable.
type Roles struct {
	View       *membership.View
	Partitions []PartitionRoles
	// installedAt is when the node first saw the committee. The next heartbeat and the loops' reaction wait for
	// DeferredUntil, and index syncs and scans for WorkStartAt.
	installedAt, DeferredUntil, WorkStartAt time.Time
	// SyncDuration is maxSyncDuration, or less after a short epoch, so that rapid epochs still progress. It is 0 if writes
	// wait for the new owners.
	SyncDuration time.Duration
}

// PartitionRoles lists this node's shards in one partition, by role.
type PartitionRoles struct {
	Owned committee.ShardSet
	// OwnerVoterShards is the owned shards for which the node is also the voter. Accepted adds those for which
	// it holds an acceptance.
	OwnerVoterShards, Accepted committee.ShardSet
	// Announced is the shards that it will own next, and may copy early.
	Announced committee.ShardSet
	// VoterShards and SourceShards are shards of other owners for which it is the voter or a source.
	VoterShards, SourceShards committee.ShardSet
	// departureEpoch is an epoch from which on the node has acknowledged nothing for the shards that it does not own.
	departureEpoch uint64
}

// computeRoles reuses what previous, which may be nil, has derived from the same committee.
func computeRoles(view *membership.View, self committee.NodeID, previous *Roles, getCoreDelay func() time.Duration) *Roles {
	result := &Roles{View: view}
	if previous != nil && previous.View.Committee == view.Committee {
		result.Partitions = slices.Clone(previous.Partitions)
		result.installedAt, result.DeferredUntil = previous.installedAt, previous.DeferredUntil
		result.WorkStartAt, result.SyncDuration = previous.WorkStartAt, previous.SyncDuration
	} else {
		result.Partitions, result.installedAt = getCommitteeRoles(view.Committee, self), time.Now()
		if result.SyncDuration = maxSyncDuration; previous != nil {
			if result.SyncDuration = min(maxSyncDuration, previous.GetAge()/2); needsNewOwners(view) {
				result.SyncDuration = 0
			}
			result.lowerDepartureEpochs(previous)
			halfDeferral := min(deferralRatio*getCoreDelay(), result.SyncDuration/4) / 2
			result.DeferredUntil = time.Now().Add(halfDeferral + rand.N(1+halfDeferral))
			result.WorkStartAt = result.DeferredUntil.Add(drawStartDelay(view.Committee, time.Since(previous.installedAt)))
		}
	}
	for partition := range result.Partitions {
		own := &result.Partitions[partition]
		own.Accepted, own.Announced = own.OwnerVoterShards, committee.ShardSet{}
		if view.AcceptedPartitions.Has(partition) {
			own.Accepted = own.Owned
		}
		for shard, next := range view.RoutingState.NextOwners[partition] {
			if next == self && shard >= 0 && shard < view.Committee.Params.ShardCount && !own.Owned.Has(shard) {
				own.Announced = own.Announced.With(shard)
			}
		}
	}
	return result
}

// lowerDepartureEpochs replaces the bounds that the committee gives with those that previous implies, if they are lower.
func (r *Roles) lowerDepartureEpochs(previous *Roles) {
	for partition := range r.Partitions {
		own, earlier := &r.Partitions[partition], &previous.Partitions[partition]
		epoch := earlier.departureEpoch
		if !earlier.Owned.Subtract(own.Owned).IsEmpty() || !own.SourceShards.Subtract(earlier.SourceShards).IsEmpty() {
			epoch = previous.GetEpoch() + 1
		}
		own.departureEpoch = min(own.departureEpoch, epoch)
	}
}

// needsNewOwners reports whether the running owners that are also voters lack a quorum in some partition.
func needsNewOwners(view *membership.View) bool {
	accepted := view.Committee.SelectSlots(func(slot committee.Slot) bool {
		return slot.Owner == slot.Voter && !view.RoutingState.IsDown(slot.Owner)
	})
	return slices.ContainsFunc(accepted, func(shards committee.ShardSet) bool { return shards.Count() < view.Committee.Params.GetQuorum() })
}

// drawStartDelay returns how long a node postpones the work of c. That stays short beside the previous epoch, so
// that rapid epochs still progress.
func drawStartDelay(c *committee.Committee, previousDuration time.Duration) time.Duration {
	isReceiver := map[committee.NodeID]bool{}
	for slot := range c.ListDistinctSlots() {
		if slot.Owner != slot.Voter {
			isReceiver[slot.Owner] = true
		}
	}
	return rand.N(1 + min(time.Duration(len(isReceiver))*startDelayPerReceiver, maxStartDelay, previousDuration/4))
}

// getCommitteeRoles returns the roles that depend on neither acceptances nor routing state.
func getCommitteeRoles(c *committee.Committee, self committee.NodeID) []PartitionRoles {
	owned := c.SelectSlots(func(slot committee.Slot) bool { return slot.Owner == self })
	voted := c.SelectSlots(func(slot committee.Slot) bool { return slot.Voter == self })
	sourced := c.SelectSlots(func(slot committee.Slot) bool { return slices.Contains(slot.Sources, self) })
	partitions, departureEpoch := make([]PartitionRoles, c.Params.PartitionCount), c.GetLatestDepartureEpoch(self)
	for partition, shards := range owned {
		partitions[partition] = PartitionRoles{
			Owned: shards, OwnerVoterShards: voted[partition].Intersect(shards), departureEpoch: departureEpoch,
			VoterShards: voted[partition].Subtract(shards), SourceShards: sourced[partition].Subtract(shards),
		}
	}
	return partitions
}

// GetEpoch returns the epoch of the view.
func (r *Roles) GetEpoch() uint64 { return r.View.Committee.Epoch }

// GetDesired returns the shards whose pairs the node should hold.
func (p *PartitionRoles) GetDesired() committee.ShardSet { return p.Owned.Union(p.Announced) }

// GetAcceptedOrFormer returns the shards for which the node may have acknowledged commits.
func (p *PartitionRoles) GetAcceptedOrFormer() committee.ShardSet {
	return p.Accepted.Union(p.VoterShards).Union(p.SourceShards)
}

// GetWitnessShards returns the shards for which the node would have received the write of a record that it does not
// know, and whose generation began in recordEpoch. The index of an unaccepted owner may lack certified records.
func (p *PartitionRoles) GetWitnessShards(recordEpoch uint64) committee.ShardSet {
	if recordEpoch < p.departureEpoch {
		return p.GetAcceptedOrFormer()
	}
	return p.Accepted
}

// NeedsAcceptance reports whether the node owns a shard for which it is not yet accepted.
func (p *PartitionRoles) NeedsAcceptance() bool { return p.Owned != p.Accepted }

// GetHolders returns the nodes that may hold the pairs of a slot, the most likely one first.
func (r *Roles) GetHolders(slot Slot) []committee.NodeID {
	assignment := r.View.Committee.GetSlot(slot.Partition, slot.Shard)
	owner := []committee.NodeID{assignment.Owner}
	if r.View.RoutingState.IsSlotComplete(slot.Partition, slot.Shard) {
		return slices.Concat(owner, assignment.Sources)
	}
	return slices.Concat(assignment.Sources, owner)
}

func (r *Roles) listIncompleteSlots() iter.Seq[committee.Slot] {
	c := r.View.Committee
	allShards := committee.NewFullSet(c.Params.ShardCount)
	return func(yield func(committee.Slot) bool) {
		for partition := range c.Params.PartitionCount {
			for shard := range r.View.RoutingState.IncompleteSlots[partition].Intersect(allShards).All() {
				if !yield(c.GetSlot(partition, shard)) {
					return
				}
			}
		}
	}
}

// AreMostMembersSources reports whether over half of the members are the first source of an incomplete slot.
func (r *Roles) AreMostMembersSources() bool {
	isSource := map[committee.NodeID]bool{}
	for slot := range r.listIncompleteSlots() {
		if len(slot.Sources) > 0 {
			isSource[slot.Sources[0]] = true
		}
	}
	return 2*len(isSource) > len(r.View.Committee.Members)
}

// GetReceiverShare returns the share of the members that own an incomplete slot. It is 1 if the routing state does not
// show that: at the start of an epoch, and while this node copies announced slots.
func (r *Roles) GetReceiverShare() float64 {
	if r.View.RoutingState.Epoch == 0 || slices.ContainsFunc(r.Partitions, func(own PartitionRoles) bool { return !own.Announced.IsEmpty() }) {
		return 1
	}
	isReceiver := map[committee.NodeID]bool{}
	for slot := range r.listIncompleteSlots() {
		isReceiver[slot.Owner] = true
	}
	return float64(len(isReceiver)) / float64(len(r.View.Committee.Members))
}

// IsAnySlotRebuilt reports whether a running owner lacks data of a slot that no running source holds.
func (r *Roles) IsAnySlotRebuilt() bool {
	isRunning := func(node committee.NodeID) bool { return !r.View.RoutingState.IsDown(node) }
	for slot := range r.listIncompleteSlots() {
		if isRunning(slot.Owner) && !slices.ContainsFunc(slot.Sources, isRunning) {
			return true
		}
	}
	return false
}

// GetAge returns for how long this node has known the committee.
func (r *Roles) GetAge() time.Duration { return time.Since(r.installedAt) }
