package wire

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/committee/committeetest"
)

func TestOneLiarCannotKeepAnExpiredRecordLive(t *testing.T) {
	cluster := committeetest.New(t, blob.Params{ShardCount: 4, PartitionCount: 1, StripeSize: 1 << 10}, 4)
	const honestClock = 1_800_000_000_000
	for _, falseClock := range []int64{math.MinInt64, 0, 2 * honestClock, math.MaxInt64} {
		for _, clocks := range [][]int64{{falseClock, honestClock}, {falseClock, honestClock, honestClock}} {
			tally := Tally{Committee: cluster.Committee}
			for shard, clock := range clocks {
				tally.addVote(committee.NewShardSet(shard), Vote{Clock: clock}, 0)
			}
			clock := NewExpiryClock(nil, func() time.Time { return time.UnixMilli(0) })
			clock.sample.Store(&clockSample{ClockReading: ClockReading{tally.GetNodeTime(), time.Now().Add(-time.Second)}})
			require.True(t, blob.Record{ExpiresAt: honestClock}.IsExpired(clock.GetTime()), clocks)
			require.False(t, blob.Record{ExpiresAt: blob.NoExpiry}.IsExpired(clock.GetTime()), clocks)
			if len(clocks) == cluster.Committee.Params.GetQuorum() {
				require.EqualValues(t, honestClock, tally.GetNodeTime().UnixMilli())
			}
		}
	}
}

func TestEarliestTimeIsAheadOfNeitherClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, offset := range []time.Duration{-time.Hour, 0, time.Hour} {
			clock := NewExpiryClock(nil, func() time.Time { return time.Now().Add(offset) })
			require.Zero(t, clock.GetEarliestTime().UnixMilli())
			clock.sample.Store(&clockSample{ClockReading: ClockReading{time.Now(), time.Now()}})
			time.Sleep(time.Minute)
			require.WithinDuration(t, time.Now().Add(min(offset, 0)), clock.GetEarliestTime(), 0)
		}
	})
}
