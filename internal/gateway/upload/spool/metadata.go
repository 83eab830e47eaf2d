package spool

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
)

// metadataConcurrency is how many groups of one upload are encoded at once for their hashes.
const metadataConcurrency = 4

// hashGroup encodes one group for its sliver hashes. Nodes need all of those before the first
// sliver, so several groups are encoded again for sending: that is cheaper than spooling them.
func (s *Spooler) hashGroup(ctx context.Context, c *Content, group int, isOnlyGroup bool) (blob.GroupHashes, error) {
	pairGroups, err := s.EncodeGroup(ctx, c, group)
	if err != nil {
		return nil, err
	}
	hashes := c.Layout.HashGroup(group, pairGroups)
	if isOnlyGroup {
		s.keepGroup(c, pairGroups)
	} else {
		s.ReleasePairGroups(c.Layout, group, pairGroups)
	}
	return hashes, nil
}

// startEarlyHash hashes the last group of c, which is full, while the rest of the body arrives. It
// leaves the group to BuildMetadata if hashers is at its limit, or after any error.
func (s *Spooler) startEarlyHash(ctx context.Context, hashers *errgroup.Group, c *Content) {
	snapshot, index := &Content{file: c.file, Layout: c.Layout, stripes: c.stripes}, len(c.groups)-1
	group := c.groups[index]
	hashers.TryGo(func() error {
		group.writes.Wait()
		group.hashes, _ = s.hashGroup(ctx, snapshot, index, false)
		return nil
	})
}

// BuildMetadata hashes the groups that startEarlyHash has left.
func (s *Spooler) BuildMetadata(ctx context.Context, c *Content) (*blob.Metadata, error) {
	builder, err := blob.NewMetadataBuilder(c.Layout, c.GetStripeHashes())
	if err != nil {
		return nil, err
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(metadataConcurrency)
	for index, group := range c.groups {
		workers.Go(func() (err error) {
			if group.hashes == nil {
				group.hashes, err = s.hashGroup(ctx, c, index, len(c.groups) == 1)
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
