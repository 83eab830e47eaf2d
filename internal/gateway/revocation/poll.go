package revocation

import (
	"context"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	pollTimeout = time.Second
	// pollSpacing separates the requests of one round, which so takes about a second among 10,000 nodes.
	pollSpacing = 200 * time.Microsecond
	// skipDuration is how long other shards replace one that has sent no page.
	skipDuration = 5 * time.Second
)

// nodePoll is the gateway's position in one node's lists.
type nodePoll struct {
	Position
	// skippedUntil has, by partition, the time until which other shards are polled instead.
	skippedUntil map[int]time.Time
}

// pollDuePartitions sends one request to each node that a partition older than pollAge needs for its f+1 shards.
func (c *Collector) pollDuePartitions(ctx context.Context, pollAge time.Duration) {
	view, polls, now := c.agent.GetView(), c.polls, time.Now()
	current, due := view.Committee, map[committee.NodeID][]int{}
	for node := range polls {
		if _, isMember := current.GetMember(node); !isMember {
			delete(polls, node)
		}
	}
	for partition := range current.Params.PartitionCount {
		if wait.GetAge(c.tables[partition].GetCheckTime()) < pollAge {
			continue
		}
		covered := c.tables[partition].GetPolledShards(current.Epoch, now.Add(-pollAge))
		for offset := 0; offset < current.Params.ShardCount && covered.Count() < current.Params.GetDecodeThreshold(); offset++ {
			shard := (c.firstShard + offset) % current.Params.ShardCount
			owner := current.GetSlot(partition, shard).Owner
			if polls[owner] == nil {
				polls[owner] = &nodePoll{skippedUntil: map[int]time.Time{}}
			}
			if !covered.Has(shard) && !view.RoutingState.IsDown(owner) && !now.Before(polls[owner].skippedUntil[partition]) {
				covered = covered.Union(current.GetOwnedShards(owner, partition))
				due[owner] = append(due[owner], partition)
			}
		}
	}
	var waitGroup sync.WaitGroup
	for node, partitions := range due {
		state := polls[node]
		waitGroup.Go(func() { c.pollNode(ctx, current, node, state, partitions) })
		wait.Sleep(ctx, pollSpacing)
	}
	waitGroup.Wait()
}

func (c *Collector) pollNode(ctx context.Context, current *committee.Committee, node committee.NodeID, state *nodePoll, partitions []int) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	request, sendTime := wire.RevocationsRequest{ListID: state.listID, Cursors: map[int]uint64{}}, time.Now()
	for _, partition := range partitions {
		request.Cursors[partition] = state.cursors[partition]
	}
	member, _ := current.GetMember(node)
	reply, part, err := wire.Call[wire.RevocationsReply](ctx, c.client, member, wire.Request{
		Method: wire.MethodListRevocations, Class: rpc.ClassControl, Header: request,
	})
	part.Release()
	if err == nil {
		state.acceptListID(reply.ListID)
	}
	for _, partition := range partitions {
		page, isSent := reply.Pages[partition]
		page.MinEpoch = max(page.MinEpoch, reply.GetWindowStart())
		if err == nil && isSent && c.tables[partition].AddPage(current, current.GetOwnedShards(node, partition), sendTime, page) {
			state.cursors[partition] = page.Cursor
		} else {
			state.skippedUntil[partition] = sendTime.Add(skipDuration)
		}
	}
}
