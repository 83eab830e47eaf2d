package antientropy

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/store"
)

const (
	// maxMissedWriteCount bounds missedWrites. For further blobs, only a repair can show that they are abandoned.
	maxMissedWriteCount      = 65536
	missedWritePruneInterval = time.Minute
)

// missedWrites has, by blob, the shards that were authoritative when its only live record arrived, and that this node has
// owned ever since. While store.Entry.IsUnacknowledged lasts, no certificate of the blob has one of them that lacks its
// pair. So it may go on calling the blob absent, as it did before the record arrived (invariant I5).
type missedWrites struct {
	pruneTime time.Time // used only by PruneMissedWrites

	mutex  sync.Mutex
	epoch  uint64
	shards map[blob.ID]committee.ShardSet
}

// advanceEpoch reports whether m now describes the epoch of current. The caller holds m.mutex.
func (m *missedWrites) advanceEpoch(current *assignment.Roles) bool {
	switch epoch := current.GetEpoch(); {
	case epoch <= m.epoch:
		return epoch == m.epoch
	case epoch > m.epoch+1 || m.shards == nil: // A shard may have had another owner in between.
		m.shards = map[blob.ID]committee.ShardSet{}
	}
	for id, shards := range m.shards {
		m.shards[id] = shards.Intersect(current.Partitions[current.View.Committee.Params.GetPartition(id)].Owned)
	}
	m.epoch = current.GetEpoch()
	return true
}

// addMissedWrite follows the merge of the only live record of blob id, before which authoritative was read. It omits the
// shards with a source, for which a concurrent commit may have been acknowledged without a pair.
func (s *Syncer) addMissedWrite(current *assignment.Roles, id blob.ID, authoritative committee.ShardSet) {
	for shard := range authoritative.All() {
		if len(current.View.Committee.GetSlot(s.Params.GetPartition(id), shard).Sources) > 0 {
			authoritative = authoritative.Without(shard)
		}
	}
	m := &s.missedWrites
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.advanceEpoch(current) && !authoritative.IsEmpty() && len(m.shards) < maxMissedWriteCount {
		m.shards[id] = authoritative
	}
}

// HasMissedWrite reports whether every owned shard without a pair in entry has missed the write of its blob.
func (s *Syncer) HasMissedWrite(entry store.Entry) bool {
	if !entry.IsUnacknowledged {
		return false
	}
	current, m := s.GetRoles(), &s.missedWrites
	missing := current.Partitions[s.Params.GetPartition(entry.ID)].Owned.Subtract(entry.GetShards())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.advanceEpoch(current) && !missing.IsEmpty() && missing.Subtract(m.shards[entry.ID]).IsEmpty()
}

// ListMissedWrites returns the blobs for which HasMissedWrite may be true.
func (s *Syncer) ListMissedWrites() []blob.ID {
	s.missedWrites.mutex.Lock()
	defer s.missedWrites.mutex.Unlock()
	return slices.Collect(maps.Keys(s.missedWrites.shards))
}

// PruneMissedWrites is a step of assignment.Node.RunLoop, so it also sees consecutive epochs.
func (s *Syncer) PruneMissedWrites(_ context.Context, current *assignment.Roles) time.Duration {
	m := &s.missedWrites
	m.mutex.Lock()
	m.advanceEpoch(current)
	m.mutex.Unlock()
	if delay := missedWritePruneInterval - time.Since(m.pruneTime); delay > 0 {
		return delay
	}
	m.pruneTime = time.Now()
	policy := s.Collector.GetRetention(current)
	for _, id := range s.ListMissedWrites() {
		if entry, err := s.Store.GetEntry(id); err == nil && (!policy.IsRetained(entry.Record) || !s.HasMissedWrite(entry)) {
			m.mutex.Lock()
			delete(m.shards, id)
			m.mutex.Unlock()
		}
	}
	return missedWritePruneInterval
}
