package revocation

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// newCaller returns a Caller of source that encodes both messages, and adds their lengths to byteCount.
func newCaller(source *Feed, byteCount *int) Caller {
	return func(_ context.Context, request wire.RevocationsRequest) (decoded wire.RevocationsReply, _ error) {
		reply, err := source.getReply(request)
		encoded := codec.Marshal(reply)
		*byteCount += len(encoded) + len(codec.Marshal(request))
		err = errors.Join(err, codec.Unmarshal(encoded, &decoded))
		return decoded, err
	}
}

// addDeletions adds count revocations to each partition of f, as a poll of the nodes does, and returns their blobs.
func addDeletions(f *Feed, current *committee.Committee, random *rand.Rand, count int) (ids []blob.ID) {
	pages := make([]lease.Page, current.Params.PartitionCount)
	for range count * len(pages) {
		var id blob.ID
		key := random.Uint64()
		binary.BigEndian.PutUint64(id[:], random.Uint64())
		binary.BigEndian.PutUint64(id[8:], key)
		page := &pages[current.Params.GetPartition(id)]
		page.Revocations, ids = append(page.Revocations, lease.Revocation{BlobKey: key, Epoch: current.Epoch}), append(ids, id)
	}
	for partition, page := range pages {
		f.tables[partition].AddPage(current, committee.NewShardSet(0, 1), time.Now(), page)
	}
	return ids
}

// The tables overflow, replies are truncated and lost, and the middle one of three processes restarts.
func TestCopiesOfCopiesConfirmNoRevokedLease(t *testing.T) {
	random, current := rand.New(rand.NewPCG(1, 1)), &committee.Committee{Params: blob.Params{ShardCount: 4, PartitionCount: 8}}
	collector, gateway, edge := NewFeed(), NewFeed(), NewFeed()
	var gatewayPosition, edgePosition Position
	var deletedIDs [][]blob.ID
	var deletionTimes []time.Time
	byteCount, confirmedCount := 0, 0
	copyTables := func(target, source *Feed, position *Position) {
		_, _ = target.CopyTables(t.Context(), current, position, func(ctx context.Context, request wire.RevocationsRequest) (wire.RevocationsReply, error) {
			if random.IntN(3) == 0 {
				return wire.RevocationsReply{}, errors.New("the reply is lost")
			}
			return newCaller(source, &byteCount)(ctx, request)
		}, time.Minute)
	}
	for current.Epoch = 1; current.Epoch <= 40; current.Epoch++ {
		deletionTimes = append(deletionTimes, time.Now())
		ids := addDeletions(collector, current, random, []int{1, 100, 3000, lease.MaxRevocationCount}[random.IntN(4)])
		deletedIDs = append(deletedIDs, ids[:min(len(ids), 50)])
		if random.IntN(5) == 0 {
			gateway, gatewayPosition = NewFeed(), Position{}
		}
		copyTables(gateway, collector, &gatewayPosition)
		copyTables(edge, gateway, &edgePosition)
		for index, ids := range deletedIDs {
			for _, id := range ids {
				checkTime, isValid := edge.CheckLease(current.Params, id, uint64(index+1))
				require.False(t, isValid && checkTime.After(deletionTimes[index]), "a deletion of epoch %d in epoch %d", index+1, current.Epoch)
			}
		}
		if _, isValid := edge.CheckLease(current.Params, blob.ID{}, current.Epoch-1); isValid {
			confirmedCount++
		}
	}
	require.NotZero(t, confirmedCount)
}

func TestTrafficFollowsTheDeletions(t *testing.T) {
	random, current := rand.New(rand.NewPCG(1, 1)), &committee.Committee{Epoch: 1000, Params: blob.Params{ShardCount: 4, PartitionCount: 256}}
	source, target := NewFeed(), NewFeed()
	var position Position
	for _, count := range []int{200, 0, 2} {
		byteCount, ids := 0, addDeletions(source, current, random, count)
		isCurrent, err := target.CopyTables(t.Context(), current, &position, newCaller(source, &byteCount), time.Minute)
		require.NoError(t, err)
		require.True(t, isCurrent)
		t.Logf("%d deletions took %d bytes", len(ids), byteCount)
		require.Less(t, byteCount, 8<<10+14*len(ids))
		for _, id := range ids {
			_, isRevokedValid := target.CheckLease(current.Params, id, current.Epoch)
			_, isLaterValid := target.CheckLease(current.Params, id, current.Epoch+1)
			require.True(t, !isRevokedValid && isLaterValid)
		}
	}
	_, err := source.getReply(wire.RevocationsRequest{Cursors: map[int]uint64{blob.MaxPartitionCount: 0}})
	require.ErrorContains(t, err, "the partition is 4096")
}
