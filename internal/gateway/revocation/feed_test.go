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
	return func(_ context.Context, request wire.TablesRequest) (decoded wire.TablesReply, _ error) {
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
		_, _ = target.CopyTables(t.Context(), current, position, func(ctx context.Context, request wire.TablesRequest) (wire.TablesReply, error) {
			if random.IntN(3) == 0 {
				return wire.TablesReply{}, errors.New("the reply is lost")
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
	_, err := NewFeed().getReply(wire.TablesRequest{Cursors: make([]byte, blob.MaxPartitionCount+1)})
	require.ErrorContains(t, err, "over 4096 cursors")
}

func FuzzTableMessages(f *testing.F) {
	page := appendPage(nil, &lease.Page{Revocations: []lease.Revocation{{BlobKey: 1 << 63, Epoch: 1}}, Cursor: 1, Age: time.Second})
	f.Add(page)
	f.Add(page[:len(page)-1])
	f.Add(append([]byte{0}, page...))
	f.Fuzz(func(t *testing.T, data []byte) {
		feed, current := NewFeed(), &committee.Committee{Epoch: 1, Params: blob.Params{ShardCount: 4, PartitionCount: 1}}
		_, _ = feed.getReply(wire.TablesRequest{Cursors: data}) // Only a panic would matter.
		_, err := feed.CopyTables(t.Context(), current, &Position{}, func(context.Context, wire.TablesRequest) (wire.TablesReply, error) {
			return wire.TablesReply{Pages: data}, nil
		}, time.Minute)
		checkTime := feed.GetCheckTime(current.Params, blob.ID{})
		require.True(t, checkTime.IsZero() || err == nil && !checkTime.After(time.Now()))
	})
}

// BenchmarkCopyTables is one call between two processes with 4,096 partitions and no new deletion, on both sides.
func BenchmarkCopyTables(b *testing.B) {
	current := &committee.Committee{Epoch: 1000, Params: blob.Params{ShardCount: 4, PartitionCount: blob.MaxPartitionCount}}
	source, target, byteCount := NewFeed(), NewFeed(), 0
	addDeletions(source, current, rand.New(rand.NewPCG(1, 1)), 300)
	var position Position
	copyTables := func() {
		byteCount = 0
		_, err := target.CopyTables(b.Context(), current, &position, newCaller(source, &byteCount), time.Minute)
		require.NoError(b, err)
	}
	copyTables()
	for b.Loop() {
		copyTables()
	}
	b.ReportMetric(float64(byteCount), "B/call")
}
