package backfill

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
