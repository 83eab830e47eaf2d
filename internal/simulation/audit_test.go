package simulation

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/node/store"
)

// diskContent is what a node would find on its disk after a power loss.
type diskContent struct {
	entries map[blob.ID]durableEntry
	// hasMissingSegment means that the index lists pairs of a file that is missing or short.
	hasMissingSegment bool
}

type durableEntry struct {
	records        []blob.Record      // without reservations
	shards         committee.ShardSet // whose pair is intact
	hasDamagedPair bool
	leanShards     committee.ShardSet
}

// auditCache saves reading a disk that has not been synced since the last audit.
type auditCache struct {
	memory    *vfs.MemFS
	syncCount int64
	content   *diskContent
}

// readDisk opens a copy of the synced state of d.
func (w *world) readDisk(d *disk) *diskContent {
	content := &diskContent{entries: map[blob.ID]durableEntry{}}
	var warnings strings.Builder
	logger := slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
	s, err := store.Open(store.Config{FS: d.cloneSynced(), Directory: storeDirectory, Params: w.params, Logger: logger})
	if err != nil {
		w.reportViolation("a store cannot be opened after a power loss: %v", err)
		return content
	}
	defer func() {
		_ = s.Close()
		content.hasMissingSegment = strings.Contains(warnings.String(), "dropped pairs of missing")
	}()
	for partition := range w.params.PartitionCount {
		// A scan fails only on injected corruption; the rest of that index then counts as lost.
		_ = s.ScanEntries(partition, func(entry store.Entry) bool {
			var durable durableEntry
			_, _ = s.ScanBlobRecords(entry, nil, func(record blob.Record) bool {
				durable.records = append(durable.records, record)
				return true
			})
			for _, pair := range entry.Pairs {
				if pair.IsLean {
					durable.leanShards = durable.leanShards.With(pair.Shard)
				}
				if isPairIntact(s, entry, pair.Shard) {
					durable.shards = durable.shards.With(pair.Shard)
				} else {
					durable.hasDamagedPair = true
				}
			}
			content.entries[entry.ID] = durable
			return true
		})
	}
	return content
}

func isPairIntact(s *store.Store, entry store.Entry, shard int) bool {
	reader, err := s.OpenPair(entry, shard)
	if err != nil {
		return false
	}
	defer reader.Close()
	_, err = reader.ReadMetadata()
	for group := 0; group < reader.GetLayout().GetGroupCount() && err == nil; group++ {
		_, err = reader.ReadGroup(group, true)
	}
	return err == nil
}

func (n *nodeHost) getContent() *diskContent {
	memory, syncCount := n.disk.memory, n.disk.syncCount.Load()
	if p := n.process.Load(); p != nil && p.isDead.Load() {
		memory, syncCount = p.survivingFS, 0
	}
	if n.audited.memory != memory || n.audited.syncCount != syncCount {
		n.audited = auditCache{memory, syncCount, n.world.readDisk(newDisk(memory))}
	}
	return n.audited.content
}

// auditDisks checks promise 1 and I3 as if every node lost power now: a saved blob can be decoded,
// and no shard that has not failed has lost a pair that it acknowledged or stored with its record.
func (w *world) auditDisks() map[committee.NodeID]*diskContent {
	contents := map[committee.NodeID]*diskContent{}
	// Opening a corrupt index can take time. The contents must be of one instant, so they are then
	// read again, mostly from the cache.
	for startTime := (time.Time{}); !startTime.Equal(time.Now()); {
		w.advanceTime(0)
		startTime = time.Now()
		for _, n := range w.nodes {
			contents[n.id] = n.getContent()
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for id, history := range w.blobs {
		var held committee.ShardSet
		history.storedIntents = nil
		for _, content := range contents {
			entry := content.entries[id]
			held = held.Union(entry.shards)
			for _, record := range entry.records {
				history.addPromises(record, entry.shards)
				if record.Purpose == blob.PurposeIntent {
					history.storedIntents = append(history.storedIntents, record)
				}
			}
		}
		history.isContentGone = held.Count() < w.params.GetDecodeThreshold()
		for key, record := range history.promises {
			if w.failedShards[w.params.GetPartition(id)].Has(key.shard) {
				delete(history.promises, key)
			} else if history.isPromised(record) && !held.Has(key.shard) {
				w.reportViolation("I3: no node has shard %d of %s any more", key.shard, history.name)
			}
		}
		if history.isSaved(time.Now()) && held.Count() < w.params.GetDecodeThreshold() {
			w.reportViolation("promise 1: the saved blob %s is on %d shards", history.name, held.Count())
		}
	}
	return contents
}

// checkConverged returns nil if every owner has every certified record and the pairs of every saved
// blob, no node has a pair of a slot that it does not own, and deleted blobs have no pairs.
func (w *world) checkConverged() error {
	if err := w.checkSettled(); err != nil {
		return err
	}
	if w.usesLayouts {
		if err := w.checkLayoutApplied(); err != nil {
			return err
		}
	}
	contents := w.auditDisks()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for node, content := range contents {
		if content.hasMissingSegment { // as for a damaged pair below
			return fmt.Errorf("node %s has not found its missing segment", node)
		}
	}
	for id, history := range w.blobs {
		for node, content := range contents {
			entry, owned := content.entries[id], w.latest.GetOwnedShards(node, w.params.GetPartition(id))
			isBehind := slices.ContainsFunc(history.certificates, func(c timedCertificate) bool {
				return !includesRecord(entry.records, c.Record) && !history.mayBeDropped(w.latest, c.Record)
			})
			switch {
			case !entry.shards.Subtract(owned).IsEmpty():
				return fmt.Errorf("node %s has not released %s", node, history.name)
			case entry.hasDamagedPair:
				// Its shard must count as failed, since an upload could still get it acknowledged.
				return fmt.Errorf("node %s has not found its damaged pair of %s", node, history.name)
			case isBehind && !owned.IsEmpty():
				return fmt.Errorf("node %s lacks the certified record of %s", node, history.name)
			case history.isSaved(time.Now()) && entry.shards != owned:
				return fmt.Errorf("node %s lacks a pair of %s", node, history.name)
			}
		}
	}
	return nil
}

// requireConverged waits for convergence, after which no shard counts as failed.
func (w *world) requireConverged(timeout time.Duration) {
	w.waitUntil(timeout, w.checkConverged)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.logfLocked("converged")
	clear(w.failedShards)
}

// chargeNode counts as failed every shard of which node is the owner, the voter or a source, in the
// latest committee and in its own view, which may be nil. It changes nothing and returns false if
// a partition would have more than f failed shards.
func (w *world) chargeNode(node committee.NodeID, view *membership.View) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	committees := []*committee.Committee{w.latest}
	if view != nil {
		committees = append(committees, view.Committee)
	}
	failed := slices.Clone(w.failedShards)
	for partition := range failed {
		for _, c := range committees {
			failed[partition] = failed[partition].Union(getRoleShards(c, node, partition))
		}
		if failed[partition].Count() > w.params.GetMaxFaulty() {
			return false
		}
	}
	w.failedShards = failed
	return true
}

func getRoleShards(c *committee.Committee, node committee.NodeID, partition int) (shards committee.ShardSet) {
	for shard := range c.Params.ShardCount {
		if slices.Contains(c.GetSlot(partition, shard).GetHolders(), node) {
			shards = shards.With(shard)
		}
	}
	return shards
}

// chargeDisk is chargeNode for a loss of data. It also counts the shards that the node still holds
// without a role, since one of them may have the only copy of a pair.
func (n *nodeHost) chargeDisk() bool {
	w, content := n.world, n.getContent()
	w.mutex.Lock()
	previous := slices.Clone(w.failedShards)
	for id, entry := range content.entries {
		partition := w.params.GetPartition(id)
		w.failedShards[partition] = w.failedShards[partition].Union(entry.shards)
	}
	w.mutex.Unlock()
	if w.chargeNode(n.id, nil) {
		return true
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.failedShards = previous
	return false
}
