package download

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	maxRefetchCount = 8
	// A refetch asks further holders after refetchHedgeDelay plus the time of one reply at refetchBytesPerSecond.
	refetchHedgeDelay     = 100 * time.Millisecond
	refetchBytesPerSecond = 4 << 20
)

// refetch fetches a whole group in a form that the metadata can verify per shard. It is the slow path for a stripe that
// does not match the blob ID, and it succeeds whenever f+1 shards answer correctly.
type refetch struct {
	downloader *Downloader
	record     blob.Record
	layout     blob.Layout
	class      rpc.Class
	group      int
}

// startRefetch recovers the fetch's incomplete stripes of one group in the background.
func (f *fetch) startRefetch(group int) {
	var stripes uint64
	for offset := range iterateBits(f.incomplete) {
		if f.layout.GetGroup(f.FirstStripe+offset) == group {
			stripes |= 1 << offset
		}
	}
	f.refetching |= stripes
	f.downloader.metrics.refetches.Inc()
	task := refetch{downloader: f.downloader, record: f.acceptedRecord, layout: f.layout, class: f.Class, group: group}
	f.startTask(func() func() error {
		primaries, err := task.fetchPrimaries(f.ctx)
		return func() error {
			if err == nil {
				err = f.recoverStripes(group, stripes, primaries)
			}
			if err != nil {
				return fmt.Errorf("%w: recover group %d: %w", ErrUnavailable, group, err)
			}
			return nil
		}
	})
}

// recoverStripes delivers stripes from the verified primaries of their group. It also quarantines the senders of
// wrong slivers, which catches a node that lies in reads and answers refetches correctly.
func (f *fetch) recoverStripes(group int, stripes uint64, primaries map[int][]byte) error {
	firstStripe, _ := f.layout.GetGroupStripes(group)
	correct := maps.Clone(primaries)
	for offset := range iterateBits(stripes) {
		index := f.FirstStripe + offset
		start, size := f.layout.GetRangePrimarySize(firstStripe, index-firstStripe), f.layout.GetPrimarySize(index)
		for _, received := range f.stripes[offset].slivers {
			sliverIndex := f.layout.GetSliverIndex(f.ID, received.shard)
			if correct[sliverIndex] == nil {
				pairGroup, err := f.placement.codec.RebuildPairGroup(f.layout, group, sliverIndex, primaries)
				if err != nil {
					return err
				}
				correct[sliverIndex] = pairGroup
			}
			if !bytes.Equal(received.part.Payload, correct[sliverIndex][start:][:size]) {
				f.downloader.quarantineNode(received.sender,
					fmt.Errorf("sliver of blob %s, shard %d, stripe %d: %w", f.ID, received.shard, index, blob.ErrMismatch))
			}
		}
		var inputs []erasure.Sliver
		for sliverIndex, data := range primaries {
			inputs = append(inputs, erasure.Sliver{Index: sliverIndex, Data: data[start:][:size]})
		}
		if err := f.deliverStripe(offset, inputs); err != nil {
			return err
		}
	}
	return nil
}

// fetchPrimaries returns the group's verified primary slivers of exactly f+1 sliver indexes.
func (a refetch) fetchPrimaries(ctx context.Context) (map[int][]byte, error) {
	select {
	case a.downloader.refetchSlots <- struct{}{}:
		defer func() { <-a.downloader.refetchSlots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	copies, err := a.collectParts(ctx, wire.PartMetadata, 1, a.layout.GetMetadataSize(), func(_ int, data []byte) error {
		if blob.Sum(data) != a.record.MetadataHash {
			return fmt.Errorf("metadata: %w", blob.ErrMismatch)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	metadata, err := blob.ParseMetadata(slices.Collect(maps.Values(copies))[0])
	if err != nil {
		return nil, err
	}
	return a.collectParts(ctx, wire.PartPrimaries, a.layout.GetDecodeThreshold(), a.layout.GetGroupPrimarySize(a.group),
		func(sliverIndex int, data []byte) error { return metadata.VerifyPrimary(a.group, sliverIndex, data) })
}

// collectParts returns one part of the pairs of requiredCount sliver indexes. It quarantines each node whose reply
// fails verify, replaces holders that fail, and doubles the number of calls whenever they are overdue.
func (a refetch) collectParts(
	ctx context.Context, part wire.PairPart, requiredCount, size int, verify func(sliverIndex int, data []byte) error,
) (map[int][]byte, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	holders := a.downloader.newSelector(a.downloader.getPlacement(a.record.ID), time.Now(), a.class, nil).rankHolders()
	hedge := time.NewTicker(refetchHedgeDelay + time.Duration(size)*time.Second/refetchBytesPerSecond)
	defer hedge.Stop()

	replies := make(chan *erasure.Sliver, len(holders)) // nil for a failed call
	collected := map[int][]byte{}
	for runningCount, spareCount := 0, 1; len(collected) < requiredCount; {
		for ; len(holders) > 0 && len(collected)+runningCount < requiredCount+spareCount; holders = holders[1:] {
			source := holders[0]
			runningCount++
			calls.Go(func() { replies <- a.fetchPart(ctx, source, part, verify) })
		}
		if runningCount == 0 {
			return nil, fmt.Errorf("%d shards sent valid data, expected %d", len(collected), requiredCount)
		}
		select {
		case reply := <-replies:
			runningCount--
			if reply != nil {
				collected[reply.Index] = reply.Data
			}
		case <-hedge.C:
			spareCount += runningCount
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return collected, nil
}

func (a refetch) fetchPart(
	ctx context.Context, source holder, part wire.PairPart, verify func(int, []byte) error,
) *erasure.Sliver {
	reply, received, err := wire.Call[wire.PairReply](ctx, a.downloader.config.Client, source.member, wire.Request{
		Method: wire.MethodGetPair, Class: a.class,
		Header: wire.PairRequest{ID: a.record.ID, Shard: source.shard, Group: a.group, Parts: part},
	})
	if err != nil || reply.IsMissing {
		return nil
	}
	sliverIndex := a.layout.GetSliverIndex(a.record.ID, source.shard)
	if err := verify(sliverIndex, received.Payload); err != nil {
		a.downloader.quarantineNode(source.peer, fmt.Errorf("blob %s: %w", a.record.ID, err))
		return nil
	}
	return &erasure.Sliver{Index: sliverIndex, Data: received.Payload}
}
