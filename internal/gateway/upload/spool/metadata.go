package spool

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/erasure"
)

// metadataConcurrency is how many groups of one upload are encoded at once for their hashes.
const metadataConcurrency = 4

// hashGroup returns the sliver hashes of one of several groups. Nodes need all of those before the first sliver, so the
// group is encoded again for sending: that is cheaper than spooling its slivers.
func (s *Spooler) hashGroup(ctx context.Context, c *Content, group int) (blob.GroupHashes, error) {
	codec, err := s.getCodec(c.Layout.Params)
	if err != nil {
		return nil, err
	}
	charge := int64(c.Layout.GetGroupSize() + erasure.GetHashMemorySize(c.Layout.Params))
	if err := s.config.EncodingBudget.Acquire(ctx, charge); err != nil {
		return nil, err
	}
	defer s.config.EncodingBudget.Release(charge)
	var buffer []byte
	if c.file != nil {
		buffer = bufferpool.Get(c.Layout.GetGroupSize())
		defer bufferpool.Put(buffer)
	}
	first, count := c.Layout.GetGroupStripes(group)
	stripes := make([][]byte, count)
	for index := range stripes {
		if stripes[index], err = c.readStripe(first+index, buffer[min(index*c.Layout.StripeSize, len(buffer)):]); err != nil {
			return nil, s.reportFileError(err)
		}
	}
	return codec.HashGroup(c.Layout, group, stripes)
}

// hashOnlyGroup returns the sliver hashes of content of one group, and keeps its encoding for sending.
func (s *Spooler) hashOnlyGroup(ctx context.Context, c *Content) (blob.GroupHashes, error) {
	pairGroups, err := s.EncodeGroup(ctx, c, 0)
	if err != nil {
		return nil, err
	}
	defer s.keepGroup(c, pairGroups)
	return c.Layout.HashGroup(0, pairGroups), nil
}

// startEarlyHash hashes the last group of c, which is full, while the rest of the body arrives. It
// leaves the group to BuildMetadata if hashers is at its limit, or after any error.
func (s *Spooler) startEarlyHash(ctx context.Context, hashers *errgroup.Group, c *Content) {
	snapshot, index := &Content{file: c.file, Layout: c.Layout, stripes: c.stripes}, len(c.groups)-1
	group := c.groups[index]
	hashers.TryGo(func() error {
		group.writes.Wait()
		group.hashes, _ = s.hashGroup(ctx, snapshot, index)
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
			if group.hashes == nil && len(c.groups) == 1 {
				group.hashes, err = s.hashOnlyGroup(ctx, c)
			} else if group.hashes == nil {
				group.hashes, err = s.hashGroup(ctx, c, index)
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
