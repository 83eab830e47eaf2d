package control

import (
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// progressSaveInterval spaces the commits of history.FinishedSlots during a handover.
	progressSaveInterval = 30 * time.Second
	// failureSaveInterval spaces those of history.FailureDurations. A change of the leader delays an eviction by that much.
	failureSaveInterval = 10 * time.Second
)

// history holds the observations that a new leader cannot repeat, because their processes may be down.
type history struct {
	// FailureDurations holds the part of each failed owner's eviction timeout that has passed under a leader.
	FailureDurations map[committee.NodeID]time.Duration `cbor:"1,keyasint,omitempty"`
	// FinishedSlots are the moved slots that their current owner has completed.
	FinishedSlots health.SlotSet `cbor:"2,keyasint,omitempty"`
	// GatewayEnrollments holds, by gateway, the epoch of a revocation after which it has enrolled again.
	GatewayEnrollments map[string]uint64 `cbor:"3,keyasint,omitempty"`
	// ConfirmedSlots are the slots with a source whose current owner has held every pair. Unlike FinishedSlots, they
	// exclude a slot with a lost blob.
	ConfirmedSlots health.SlotSet `cbor:"4,keyasint,omitempty"`
	// UnconfirmedSlots are the slots that no longer name a former owner, although no later owner has held every pair.
	UnconfirmedSlots formerSlots `cbor:"5,keyasint,omitempty"`
}

// advanceCommittee adapts h, which describes previous, to next. previous may be nil.
func (h *history) advanceCommittee(previous, next *committee.Committee) {
	finished := health.SlotSet{}
	for partition, shards := range h.FinishedSlots {
		for shard := range shards.All() {
			slot := next.GetSlot(partition, shard)
			if previous != nil && isMoved(slot) && slot.Owner == previous.GetSlot(partition, shard).Owner {
				finished[partition] = finished[partition].With(shard)
			}
		}
	}
	h.FinishedSlots = finished
	if previous != nil && previous.Params == next.Params {
		h.advanceConfirmations(previous, next)
	}
	for _, key := range next.WriterKeys {
		if !key.Retired {
			h.recordGatewayEnrollment(next, key.Gateway)
		}
	}
}

// advanceConfirmations keeps the confirmations of the owners that stay, and records the unconfirmed holders that next drops.
func (h *history) advanceConfirmations(previous, next *committee.Committee) {
	confirmed := health.SlotSet{}
	for partition := range previous.Params.PartitionCount {
		for shard := range previous.Params.ShardCount {
			before, after := previous.GetSlot(partition, shard), next.GetSlot(partition, shard)
			isConfirmed := h.ConfirmedSlots[partition].Has(shard)
			if isConfirmed && after.Owner == before.Owner && len(after.Sources) > 0 {
				confirmed[partition] = confirmed[partition].With(shard)
			}
			for _, source := range before.Sources {
				if !isConfirmed && !slices.Contains(after.Sources, source) {
					h.UnconfirmedSlots.addSlot(source, partition, shard)
				}
			}
		}
	}
	h.ConfirmedSlots = confirmed
}

func isMoved(slot committee.Slot) bool { return slot.Voter != slot.Owner || len(slot.Sources) > 0 }

// isGatewayEnrolled reports whether gateway was never revoked, or is known to have enrolled since.
func (h *history) isGatewayEnrolled(current *committee.Committee, gateway string) bool {
	return current.GetRevocationEpoch(identity.RoleGateway.String(), gateway) <= h.GatewayEnrollments[gateway]
}

func (h *history) recordGatewayEnrollment(current *committee.Committee, gateway string) {
	if !h.isGatewayEnrolled(current, gateway) {
		allocateMap(&h.GatewayEnrollments)
		h.GatewayEnrollments[gateway] = current.GetRevocationEpoch(identity.RoleGateway.String(), gateway)
	}
}

// saveHistory commits what observed and the monitor add to the history.
func (r *memberReviewer) saveHistory(observed observation) error {
	saved := observed.History
	updated := history{
		FailureDurations: r.getFailureDurations(observed), GatewayEnrollments: maps.Clone(saved.GatewayEnrollments),
		FinishedSlots: saved.FinishedSlots, ConfirmedSlots: saved.ConfirmedSlots, UnconfirmedSlots: saved.UnconfirmedSlots,
	}
	if finished, isHandoverOver := observed.getFinishedSlots(); isHandoverOver || time.Since(r.historySavedAt) > progressSaveInterval {
		updated.FinishedSlots = finished
		updated.updateConfirmations(observed)
	}
	r.mutex.Lock()
	for peer := range r.sessions {
		// A revocation ends the session.
		if peer.Role == identity.RoleGateway {
			updated.recordGatewayEnrollment(observed.committee, peer.ID)
		}
	}
	r.mutex.Unlock()
	if maps.Equal(updated.FailureDurations, saved.FailureDurations) && maps.Equal(updated.FinishedSlots, saved.FinishedSlots) &&
		maps.Equal(updated.GatewayEnrollments, saved.GatewayEnrollments) && maps.Equal(updated.ConfirmedSlots, saved.ConfirmedSlots) &&
		maps.EqualFunc(updated.UnconfirmedSlots, saved.UnconfirmedSlots, maps.Equal) {
		return nil
	}
	r.historySavedAt = time.Now()
	return r.commitState(func(next *snapshot) error {
		if next.isRecovered && next.committee == observed.committee {
			next.History = updated
		}
		return nil
	})
}

// getFailureDurations returns the saved durations, without the nodes that have recovered, until one has grown by
// failureSaveInterval. Silence is no evidence while this leader is isolated.
func (r *memberReviewer) getFailureDurations(observed observation) map[committee.NodeID]time.Duration {
	saved, current := maps.Clone(observed.History.FailureDurations), r.monitor.GetFailureDurations()
	maps.DeleteFunc(current, func(node committee.NodeID, _ time.Duration) bool { return observed.committee.GetSlotCount(node) == 0 })
	maps.DeleteFunc(saved, func(node committee.NodeID, _ time.Duration) bool {
		_, isFailed := current[node]
		return !isFailed
	})
	for node, duration := range current {
		if saved[node] < r.config.EvictionTimeout && duration-saved[node] > failureSaveInterval && time.Since(r.isolatedAt) > downTimeout {
			return current
		}
	}
	return saved
}

func (h *history) updateConfirmations(observed observation) {
	h.ConfirmedSlots, h.UnconfirmedSlots = observed.getConfirmedSlots(), observed.getUnconfirmedSlots()
}

// getFinishedSlots returns the current value for history.FinishedSlots, and whether that has every moved slot.
func (o observation) getFinishedSlots() (finished health.SlotSet, isHandoverOver bool) {
	finished, isHandoverOver = health.SlotSet{}, true
	for partition := range o.committee.Params.PartitionCount {
		for shard := range o.committee.Params.ShardCount {
			switch slot := o.committee.GetSlot(partition, shard); {
			case !isMoved(slot) || slot.Voter == "" && len(slot.Sources) == 0:
			case o.History.FinishedSlots[partition].Has(shard) || !o.nodes[slot.Owner].isSlotAwaited(partition, shard):
				finished[partition] = finished[partition].With(shard)
			default:
				isHandoverOver = false
			}
		}
	}
	return finished, isHandoverOver
}

// saveStoreCounters commits the counters if one has advanced and counterSaveInterval has passed.
func (r *memberReviewer) saveStoreCounters() error {
	current := r.getSnapshot()
	if current.committee == nil || current.hasReservation() || time.Since(r.countersSavedAt) < counterSaveInterval {
		return nil
	}
	r.countersSavedAt = time.Now()
	counters := map[committee.NodeID]committee.StoreCounter{}
	r.mutex.Lock()
	for _, member := range current.committee.Members {
		if counter := r.counters.getStoreCounterLocked(member.ID); counter.Number > 0 {
			counters[member.ID] = counter
		}
	}
	maps.DeleteFunc(r.counters.storeCounters, func(node committee.NodeID, _ committee.StoreCounter) bool {
		return counters[node].Number == 0
	})
	r.mutex.Unlock()
	if maps.Equal(counters, current.StoreCounters) {
		return nil
	}
	return r.commitState(func(next *snapshot) error {
		if next.isRecovered {
			next.StoreCounters = counters
		}
		return nil
	})
}
