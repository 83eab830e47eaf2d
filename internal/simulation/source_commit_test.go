package simulation

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// getShardsAtSources returns the shards of ack for which the pair and record are both durable on a source of the slot.
func (w *world) getShardsAtSources(record blob.Record, ack committee.Acknowledgement) (shards committee.ShardSet) {
	w.mutex.Lock()
	current := w.committees[ack.Epoch]
	w.mutex.Unlock()
	for shard := range ack.Shards.All() {
		for _, n := range w.nodes {
			if !slices.Contains(current.GetSlot(w.params.GetPartition(record.ID), shard).Sources, n.id) {
				continue
			}
			if entry := w.readDisk(n.disk).entries[record.ID]; entry.shards.Has(shard) && includesRecord(entry.records, record) {
				shards = shards.With(shard)
			}
		}
	}
	return shards
}

func TestExtensionSucceedsBeforeTheNewOwnerHasCopiedTheBlob(t *testing.T) {
	runScript(t, func(t *testing.T, s script) {
		b := s.storeBlob(3 * time.Minute)
		s.requireConverged(time.Minute)
		s.refuseMessages(message.isTransfer)
		s.moveSlots("A", "E")
		s.advanceTime(10 * time.Second)
		s.getNode('B').stop()
		require.Equal(t, http.StatusOK, s.writer.extendBlob(b, time.Hour))
		s.getNode('B').start()
		s.advanceTime(4 * time.Minute)
		s.advanceEpoch()
		s.advanceTime(10 * time.Second)
		require.True(t, s.holdsPair('A', b))
		s.finishScript(b)
	})
}
