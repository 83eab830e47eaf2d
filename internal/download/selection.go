package download

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

// This file is the read policy: which holders to ask, and when to stop waiting for one. It is deliberately plain:
// random shards and a few spares.

const (
	// sliverTimeout is how long a request may be silent before its slivers are requested elsewhere.
	sliverTimeout = 500 * time.Millisecond
	// inquiryTimeout is the same for a request without slivers.
	inquiryTimeout = 150 * time.Millisecond
)

// demand is one stripe's need for more slivers.
type demand struct {
	offset int                // of the stripe in the fetch's range
	count  int                // of slivers that are neither received nor expected
	taken  committee.ShardSet // shards that are received or expected
}

// selectHolders returns, for each of holders, the mask of stripe offsets to request from it. It reorders holders.
func (d *Downloader) selectHolders(holders []holder, demands []demand, decodeThreshold int) []uint64 {
	d.rankHolders(holders)
	spareCount := max(1, decodeThreshold/5)
	masks := make([]uint64, len(holders))
	for _, stripe := range demands {
		remainingCount := stripe.count + spareCount
		for i, candidate := range holders {
			if remainingCount > 0 && !stripe.taken.Has(candidate.shard) {
				masks[i] |= 1 << stripe.offset
				stripe.taken = stripe.taken.With(candidate.shard)
				remainingCount--
			}
		}
	}
	return masks
}

// rankHolders shuffles holders, and moves those that are unlikely to deliver to the end.
func (d *Downloader) rankHolders(holders []holder) {
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	now := time.Now()
	getTier := func(h holder) int {
		switch {
		case h.isQuarantined || now.Before(h.node.quarantineEnd):
			return 3
		case h.isDown:
			return 2
		case h.isAlternate:
			return 1
		}
		return 0
	}
	d.nodes.mutex.Lock()
	defer d.nodes.mutex.Unlock()
	slices.SortStableFunc(holders, func(a, b holder) int { return cmp.Compare(getTier(a), getTier(b)) })
}

// getLateTime returns when the fetch stops expecting a reply to r, unless more of the reply arrives first.
func (r *request) getLateTime() time.Time {
	if len(r.pending) == 0 {
		return r.progressTime.Add(inquiryTimeout)
	}
	return r.progressTime.Add(sliverTimeout)
}
