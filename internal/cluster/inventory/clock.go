package inventory

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// SampleNodeClock returns a clock that follows the median of partition 0's shards, so that one wrong clock, the
// caller's included, decides no expiry. If no owner answers, it is the local clock.
func SampleNodeClock(ctx context.Context, endpoint *rpc.Endpoint, current *committee.Committee) (getTime func() time.Time) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	// startTimes holds, for each shard that has answered, its clock at startTime.
	var startTimes []time.Time
	startTime := time.Now()
	for node, shards := range wire.GetOwners(current, 0) {
		member, _ := current.GetMember(node)
		calls.Go(func() {
			part, err := endpoint.Call(ctx, wire.GetTarget(member), rpc.Request{
				Method: wire.MethodLookup, Class: rpc.ClassRepair, Header: codec.Marshal(wire.LookupRequest{}),
			})
			defer part.Release()
			var vote wire.Vote
			if err != nil || codec.Unmarshal(part.Header, &vote) != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			sample := time.UnixMilli(vote.Clock).Add(-time.Since(startTime))
			if startTimes = append(startTimes, slices.Repeat([]time.Time{sample}, shards.Count())...); len(startTimes) >= current.Params.GetQuorum() {
				cancel()
			}
		})
	}
	calls.Wait()
	if len(startTimes) == 0 {
		return time.Now
	}
	slices.SortFunc(startTimes, time.Time.Compare)
	median := startTimes[(len(startTimes)-1)/2]
	return func() time.Time { return median.Add(time.Since(startTime)) }
}
