package antientropy

import (
	"slices"

	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
)

// HasLostIndex reports whether the store replaces one that the node voted with, and has not yet
// synced all its partitions.
func (s *Syncer) HasLostIndex() bool { return s.hasLostIndex(s.GetRoles()) }

func (s *Syncer) hasLostIndex(current *assignment.Roles) bool {
	recency := s.Store.GetRecency()
	if recency == store.Unused {
		return slices.ContainsFunc(current.Partitions, func(own assignment.PartitionRoles) bool {
			return !own.Accepted.Union(own.VoterShards).IsEmpty()
		})
	}
	return recency != store.Current
}

// DeclareLoss lets a store that has lost its index sync from the indexes that remain, however few.
func (s *Syncer) DeclareLoss() {
	if s.HasLostIndex() && !s.isLossDeclared.Swap(true) {
		s.Logger.Warn("the operator has declared the node's earlier store lost")
		s.Wake()
		s.Agent.ReportNow()
	}
}

// IsLossDeclared reports whether DeclareLoss has taken effect.
func (s *Syncer) IsLossDeclared() bool { return s.isLossDeclared.Load() }

// finishRecovery lets an empty or old store vote once it has synced every partition in which the node is an owner or
// a voter (invariant I9). Until then the node promises nothing, so the store that it last ran with may still return. It
// reports
// whether the recovery ended in this call.
func (s *Syncer) finishRecovery(current *assignment.Roles) bool {
	if s.Store.GetRecency() == store.Current {
		return false
	}
	isRecovered := true
	for partition, own := range current.Partitions {
		// A voter's release may drop the index again.
		state := &s.partitions[partition]
		state.wasSynced = s.Store.IsSynced(partition) || state.wasSynced && own.Owned.IsEmpty()
		isRecovered = isRecovered && (state.wasSynced || own.Owned.Union(own.VoterShards).IsEmpty())
	}
	if !isRecovered {
		return false
	}
	if err := s.Store.FinishRecovery(); err != nil {
		s.LogStoreFailure("cannot advance the store's counters", "error", err)
	}
	s.Agent.ReportNow()
	return s.Store.GetRecency() == store.Current
}
