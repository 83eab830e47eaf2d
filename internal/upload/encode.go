package upload

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/bufferpool"
	"github.com/vanterra/gimbal/internal/committee"
)

// metadataConcurrency is how many groups of one upload are encoded at once for their hashes.
const metadataConcurrency = 4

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

// hashGroup encodes one group for its sliver hashes. Nodes need all of those before the first
// sliver, so the groups are encoded again for sending: that is cheaper than spooling them.
func (u *Uploader) hashGroup(ctx context.Context, s *spool, group int) (blob.GroupHashes, error) {
	pairGroups, err := u.encodeGroup(ctx, s, group)
	if err != nil {
		return nil, err
	}
	defer u.releasePairGroups(s.layout, group, pairGroups)
	return s.layout.HashGroup(group, pairGroups), nil
}

// startEarlyHash hashes the last group of s, which is full, while the rest of the body arrives. It
// leaves the group to buildMetadata if hashers is at its limit, or after any error.
func (u *Uploader) startEarlyHash(ctx context.Context, hashers *errgroup.Group, s *spool) {
	snapshot, index := &spool{file: s.file, layout: s.layout, stripes: s.stripes}, len(s.groups)-1
	group := s.groups[index]
	hashers.TryGo(func() error {
		group.writes.Wait()
		group.hashes, _ = u.hashGroup(ctx, snapshot, index)
		return nil
	})
}

// buildMetadata hashes the groups that startEarlyHash has left.
func (u *Uploader) buildMetadata(ctx context.Context, s *spool) (*blob.Metadata, error) {
	builder, err := blob.NewMetadataBuilder(s.layout, s.getStripeHashes())
	if err != nil {
		return nil, err
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(metadataConcurrency)
	for index, group := range s.groups {
		workers.Go(func() (err error) {
			if group.hashes == nil {
				group.hashes, err = u.hashGroup(ctx, s, index)
			}
			builder.AddGroup(index, group.hashes)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	return builder.Build(), nil
}

// stragglerBudget accounts for the pair groups in flight to nodes that are behind the quorum. A
// node may hold no more than remains free, so stalled nodes leave room for those that are only late.
type stragglerBudget struct {
	mutex      sync.Mutex
	totalBytes int64
	nodeBytes  map[committee.NodeID]int64
}

func (b *stragglerBudget) tryAcquire(node committee.NodeID, size int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.nodeBytes[node]+size > stragglerMemory-b.totalBytes {
		return false
	}
	if b.nodeBytes == nil {
		b.nodeBytes = map[committee.NodeID]int64{}
	}
	b.nodeBytes[node] += size
	b.totalBytes += size
	return true
}

func (b *stragglerBudget) release(node committee.NodeID, size int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.totalBytes -= size
	if b.nodeBytes[node] -= size; b.nodeBytes[node] == 0 {
		delete(b.nodeBytes, node)
	}
}
