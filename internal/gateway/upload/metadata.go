package upload

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
)

// metadataConcurrency is how many groups of one upload are encoded at once for their hashes.
const metadataConcurrency = 4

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
