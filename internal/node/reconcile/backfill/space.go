package backfill

import "github.com/vanterra/gimbal/internal/node/store"

// LacksSpace reports whether a missing pair has failed for lack of space, and still does not fit. The store alone cannot
// tell: it erases the unfinished pair, and then has room for smaller ones.
func (b *Backfiller) LacksSpace() bool {
	usage := b.Store.GetUsage()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for pair := range b.queue.refusedPairs {
		if !usage.HasRoomForPair(pair.layout) {
			return true
		}
	}
	return false
}

// GetSpareBytes returns usage.FreeBytes minus the largest pair that has failed for lack of space, and would fit with
// reclaimableBytes more. The result is negative if that pair needs some of them.
func (b *Backfiller) GetSpareBytes(usage store.Usage, reclaimableBytes int64) int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	spareBytes := usage.FreeBytes
	for pair := range b.queue.refusedPairs {
		if room := usage.GetRoomAfterPair(pair.layout); room+reclaimableBytes > 0 {
			spareBytes = min(spareBytes, room)
		}
	}
	return spareBytes
}
