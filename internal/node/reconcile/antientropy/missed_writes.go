package antientropy

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/node/store"
)

// A shard has missed a write if its owner got the record without a pair, which store.MarkUnacknowledged makes durable,
// and no source has acknowledged that pair. A slot keeps a source until the owner has its pairs (invariant I3), so the
// shard is then in no certificate of the blob. It may call the blob absent, as before the record arrived (invariant I5).

const missedWritePruneInterval = time.Minute

// missedWrites has, for at most store.MaxListedBlobCount blobs, the evidence that slots with sources need.
type missedWrites struct {
	pruneTime time.Time // used only by PruneMissedWrites

	mutex    sync.Mutex
	epoch    uint64
	evidence map[blob.ID]*sourceEvidence
}

// sourceEvidence is guarded by missedWrites.mutex.
type sourceEvidence struct {
	// shards have no source that has acknowledged the pair, and this node has owned them since it found that.
	shards committee.ShardSet
	// watchTime is that of the last watchBlob.
	watchTime time.Time
}

// advanceEpoch reports whether m now describes the epoch of current. The caller holds m.mutex.
func (m *missedWrites) advanceEpoch(current *assignment.Roles) bool {
	switch epoch := current.GetEpoch(); {
	case epoch <= m.epoch:
		return epoch == m.epoch
	case epoch > m.epoch+1 || m.evidence == nil: // A shard may have had another owner in between.
		m.evidence = map[blob.ID]*sourceEvidence{}
	}
	for id, evidence := range m.evidence {
		evidence.shards = evidence.shards.Intersect(current.Partitions[current.View.Committee.Params.GetPartition(id)].Owned)
	}
	m.epoch = current.GetEpoch()
	return true
}

// watchBlob precedes the search for evidence on blob id, and returns the function that adds its result. A
// ForgetMissedWrite in between voids that.
func (m *missedWrites) watchBlob(current *assignment.Roles, id blob.ID) (addShards func(committee.ShardSet)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.advanceEpoch(current) && m.evidence[id] == nil && len(m.evidence) < store.MaxListedBlobCount {
		m.evidence[id] = &sourceEvidence{}
	}
	evidence := m.evidence[id]
	if evidence != nil {
		evidence.watchTime = time.Now()
	}
	return func(shards committee.ShardSet) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if evidence != nil && m.epoch == current.GetEpoch() {
			evidence.shards = evidence.shards.Union(shards)
		}
	}
}

// getShards returns sourceEvidence.shards for blob id.
func (m *missedWrites) getShards(current *assignment.Roles, id blob.ID) committee.ShardSet {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.advanceEpoch(current) || m.evidence[id] == nil {
		return committee.ShardSet{}
	}
	return m.evidence[id].shards
}

// restrictShards removes all but shards from the evidence on blob id.
func (m *missedWrites) restrictShards(id blob.ID, shards committee.ShardSet) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if evidence := m.evidence[id]; evidence != nil { // The copy voids the result of a search in progress.
		m.evidence[id] = &sourceEvidence{shards: evidence.shards.Intersect(shards), watchTime: evidence.watchTime}
	}
}

// ForgetMissedWrite precedes an acknowledgement of pairs of blob id that only a source holds.
func (s *Syncer) ForgetMissedWrite(id blob.ID) error {
	s.missedWrites.mutex.Lock()
	delete(s.missedWrites.evidence, id)
	s.missedWrites.mutex.Unlock()
	return s.Store.ClearUnacknowledged(id)
}

// selectSourcedShards returns those of shards whose slot in partition has a source.
func selectSourcedShards(current *assignment.Roles, partition int, shards committee.ShardSet) (sourced committee.ShardSet) {
	for shard := range shards.All() {
		if len(current.View.Committee.GetSlot(partition, shard).Sources) > 0 {
			sourced = sourced.With(shard)
		}
	}
	return sourced
}

// addMissedWrite precedes the merge of the first live record of blob id. The authoritative shards, which were read before,
// know every certificate that has one of their sources.
func (s *Syncer) addMissedWrite(current *assignment.Roles, id blob.ID, authoritative committee.ShardSet) {
	sourced := selectSourcedShards(current, s.Params.GetPartition(id), authoritative)
	if sourced.IsEmpty() {
		return
	}
	addShards := s.missedWrites.watchBlob(current, id)
	if entry, err := s.Store.GetEntry(id); err == nil && !s.Collector.GetRetention(current).IsRetained(entry.Record) {
		addShards(sourced.Subtract(entry.GetShards()))
	}
}

// HasMissedWrite reports whether every owned shard without a pair in entry has missed the write of its blob.
func (s *Syncer) HasMissedWrite(entry store.Entry) bool {
	if !entry.IsUnacknowledged || s.Agent.GetCommittee().PrecedesLoss(entry.Record) {
		return false
	}
	current, partition := s.GetRoles(), s.Params.GetPartition(entry.ID)
	missing := current.Partitions[partition].Owned.Subtract(entry.GetShards())
	if missing.IsEmpty() || !selectSourcedShards(current, partition, missing).Subtract(s.missedWrites.getShards(current, entry.ID)).IsEmpty() {
		return false
	}
	marked, err := s.Store.GetUnacknowledgedShards(entry.ID)
	return err == nil && missing.Subtract(marked).IsEmpty()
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
	m.mutex.Lock()
	snapshot := maps.Clone(m.evidence)
	m.mutex.Unlock()
	policy := s.Collector.GetRetention(current)
	for id, evidence := range snapshot {
		entry, err := s.Store.GetEntry(id)
		// An index without the synced marker may still receive the record.
		if err != nil || !s.Store.IsSynced(s.Params.GetPartition(id)) && !m.getShards(current, id).IsEmpty() ||
			policy.IsRetained(entry.Record) && s.HasMissedWrite(entry) {
			continue
		}
		m.mutex.Lock()
		if m.evidence[id] == evidence && time.Since(evidence.watchTime) >= missedWritePruneInterval {
			delete(m.evidence, id)
		}
		m.mutex.Unlock()
	}
	return missedWritePruneInterval
}
