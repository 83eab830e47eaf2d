package wholecopy

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/fetch"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

const (
	// maxCheckAge keeps a new result from needing revalidation at once. pollAge leaves time to replace a silent node.
	maxCheckAge = fetch.RevalidationAge - time.Second
	pollAge     = 10 * time.Second
	pollTimeout = time.Second
	// pollStep separates the rounds that look for due partitions, and pollSpacing the requests of one round.
	pollStep    = time.Second
	pollSpacing = time.Millisecond
	// idleStepCount steps without a read that would use a copy end the polls.
	idleStepCount = 30
)

// nodePoll is the gateway's position in one node's lists.
type nodePoll struct {
	listID  uint64
	cursors map[int]uint64
	// skippedUntil has, by partition, the time until which other shards are polled instead.
	skippedUntil map[int]time.Time
}

// runPolls keeps every partition's table current while reads need them, until ctx ends.
func (s *Source) runPolls(ctx context.Context) {
	polls := map[committee.NodeID]*nodePoll{}
	// Gateways start at different shards, and keep theirs so that their cursors stay useful.
	firstShard := rand.N(1 << 16)
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.needed:
		}
		for idleCount := 0; idleCount < idleStepCount && ctx.Err() == nil; idleCount++ {
			if s.isNeeded.Swap(false) {
				idleCount = 0
			}
			s.pollDuePartitions(ctx, polls, firstShard)
			wait.Sleep(ctx, pollStep)
		}
	}
}

// pollDuePartitions sends one request to each node that some partition needs for its f+1 shards.
func (s *Source) pollDuePartitions(ctx context.Context, polls map[committee.NodeID]*nodePoll, firstShard int) {
	view, now := s.config.Agent.GetView(), time.Now()
	current, due := view.Committee, map[committee.NodeID][]int{}
	for node := range polls {
		if _, isMember := current.GetMember(node); !isMember {
			delete(polls, node)
		}
	}
	for partition := range current.Params.PartitionCount {
		covered := s.tables[partition].GetPolledShards(now.Add(-pollAge))
		for offset := 0; offset < current.Params.ShardCount && covered.Count() < current.Params.GetDecodeThreshold(); offset++ {
			shard := (firstShard + offset) % current.Params.ShardCount
			owner := current.GetSlot(partition, shard).Owner
			if polls[owner] == nil {
				polls[owner] = &nodePoll{cursors: map[int]uint64{}, skippedUntil: map[int]time.Time{}}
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
		waitGroup.Go(func() { s.pollNode(ctx, current, node, state, partitions) })
		wait.Sleep(ctx, pollSpacing)
	}
	waitGroup.Wait()
}

func (s *Source) pollNode(ctx context.Context, current *committee.Committee, node committee.NodeID, state *nodePoll, partitions []int) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	request, sendTime := wire.RevocationsRequest{ListID: state.listID, Cursors: map[int]uint64{}}, time.Now()
	for _, partition := range partitions {
		request.Cursors[partition] = state.cursors[partition]
	}
	member, _ := current.GetMember(node)
	reply, part, err := wire.Call[wire.RevocationsReply](ctx, s.config.Client, member, wire.Request{
		Method: wire.MethodListRevocations, Class: rpc.ClassControl, Header: request,
	})
	part.Release()
	if err == nil && reply.ListID != state.listID {
		state.listID = reply.ListID
		clear(state.cursors)
	}
	for _, partition := range partitions {
		page, isSent := reply.Pages[partition]
		if err == nil && isSent && s.tables[partition].AddPage(current, current.GetOwnedShards(node, partition), sendTime, page) {
			state.cursors[partition] = page.Cursor
		} else {
			state.skippedUntil[partition] = sendTime.Add(pollAge / 2)
		}
	}
}
