package upload

import (
	"context"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
)

// encodeGroup returns the pair groups of one group, by sliver index. They are charged to the
// encoding budget until releasePairGroups. With 256 shards, one group takes 90 MiB of it.
func (u *Uploader) encodeGroup(ctx context.Context, s *spool, group int) ([][]byte, error) {
	codec, err := u.getCodec(s.layout.Params)
	if err != nil {
		return nil, err
	}
	contentSize := s.layout.GetGroupLength(group)
	if err := u.encodingBudget.Acquire(ctx, int64(contentSize)+getCharge(s.layout, group, s.layout.ShardCount)); err != nil {
		return nil, err
	}
	defer u.encodingBudget.Release(int64(contentSize))
	content := allocateBuffer(s.layout, group, contentSize)
	defer recycleBuffer(s.layout, group, content)
	pairGroups := make([][]byte, s.layout.ShardCount)
	for index := range pairGroups {
		pairGroups[index] = allocateBuffer(s.layout, group, s.layout.GetPairGroupSize(group))
	}
	if err = s.readGroup(group, content); err != nil {
		err = u.reportSpoolError(err)
	} else {
		err = codec.EncodeGroupInto(s.layout, group, content, pairGroups)
	}
	if err != nil {
		u.releasePairGroups(s.layout, group, pairGroups)
		return nil, err
	}
	return pairGroups, nil
}

// allocateBuffer uses the pool only for full groups. The others have arbitrary sizes, and the pool
// would retain up to a whole budget in each size class.
func allocateBuffer(layout blob.Layout, group, size int) []byte {
	if layout.GetGroupLength(group) < layout.GetGroupSize() {
		return make([]byte, size)
	}
	return bufferpool.Get(size)
}

func recycleBuffer(layout blob.Layout, group int, buffer []byte) {
	if layout.GetGroupLength(group) == layout.GetGroupSize() {
		bufferpool.Put(buffer)
	}
}

// getCharge returns what count pair groups cost in a budget. It is capped so that one group always
// fits the encoding budget, also when tiny stripes are mostly padding.
func getCharge(layout blob.Layout, group, count int) int64 {
	return int64(count) * int64(min(layout.GetPairGroupSize(group), (encodingMemory-layout.GetGroupSize())/layout.ShardCount))
}

// releasePairGroups recycles the pair groups that are not nil.
func (u *Uploader) releasePairGroups(layout blob.Layout, group int, pairGroups [][]byte) {
	count := 0
	for _, pairGroup := range pairGroups {
		if pairGroup != nil {
			recycleBuffer(layout, group, pairGroup)
			count++
		}
	}
	u.encodingBudget.Release(getCharge(layout, group, count))
}
