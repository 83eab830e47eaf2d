package spool

import (
	"context"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
)

// EncodeGroup returns the pair groups of one group, by sliver index. They are charged to the
// encoding budget until ReleasePairGroups. With 256 shards, one group takes 90 MiB of it.
func (s *Spooler) EncodeGroup(ctx context.Context, c *Content, group int) ([][]byte, error) {
	if kept := c.takeKeptGroup(); kept != nil {
		return kept.pairGroups, nil
	}
	codec, err := s.getCodec(c.Layout.Params)
	if err != nil {
		return nil, err
	}
	if err := s.config.EncodingBudget.Acquire(ctx, GetCharge(c.Layout, group, c.Layout.ShardCount)); err != nil {
		return nil, err
	}
	pairGroups := make([][]byte, c.Layout.ShardCount)
	for index := range pairGroups {
		pairGroups[index] = allocateBuffer(c.Layout, group, c.Layout.GetPairGroupSize(group))
	}
	buffer := bufferpool.Get(c.Layout.StripeSize)
	defer bufferpool.Put(buffer)
	first, count := c.Layout.GetGroupStripes(group)
	for index := first; index < first+count; index++ {
		stripe, err := c.readStripe(index, buffer)
		if err != nil {
			err = s.reportFileError(err)
		} else {
			err = codec.EncodeStripe(c.Layout, index, stripe, pairGroups)
		}
		if err != nil {
			s.ReleasePairGroups(c.Layout, group, pairGroups)
			return nil, err
		}
	}
	return pairGroups, nil
}

// allocateBuffer uses the pool only for full groups, and with few size classes for those of one stripe. The others have
// arbitrary sizes, and the pool would retain up to a whole budget in each size class.
func allocateBuffer(layout blob.Layout, group, size int) []byte {
	switch length := layout.GetGroupLength(group); {
	case length == layout.GetGroupSize():
		return bufferpool.Get(size)
	case length <= layout.StripeSize:
		return bufferpool.GetTransient(size)
	}
	return make([]byte, size)
}

// RecycleBuffer takes back one pair group from EncodeGroup. The caller releases its charge.
func RecycleBuffer(layout blob.Layout, group int, buffer []byte) {
	if length := layout.GetGroupLength(group); length == layout.GetGroupSize() || length <= layout.StripeSize {
		bufferpool.Put(buffer)
	}
}

// GetCharge returns what count pair groups cost in a budget. It is capped so that one group always
// fits the encoding budget, also when tiny stripes are mostly padding.
func GetCharge(layout blob.Layout, group, count int) int64 {
	return int64(count) * int64(min(layout.GetPairGroupSize(group), (EncodingMemory-layout.GetGroupSize())/layout.ShardCount))
}

// ReleasePairGroups recycles the pair groups that are not nil.
func (s *Spooler) ReleasePairGroups(layout blob.Layout, group int, pairGroups [][]byte) {
	count := 0
	for _, pairGroup := range pairGroups {
		if pairGroup != nil {
			RecycleBuffer(layout, group, pairGroup)
			count++
		}
	}
	s.config.EncodingBudget.Release(GetCharge(layout, group, count))
}
