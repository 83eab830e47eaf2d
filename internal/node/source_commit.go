package node

import (
	"context"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// sourceCommitTimeout bounds the delay of a commit by a silent source.
const sourceCommitTimeout = 2 * time.Second

// commitAtSources returns those of shards for which a source durably holds the pair and the record of request. This
// node has merged the record, so it does not let the source release that pair before it has its own (invariant I3).
func (s *service) commitAtSources(ctx context.Context, request *wire.CommitRequest, shards committee.ShardSet) (held committee.ShardSet) {
	view, partition := s.config.Agent.GetView(), s.params.GetPartition(request.Record.ID)
	shardsBySource := map[committee.NodeID]committee.ShardSet{}
	for shard := range shards.All() {
		for _, source := range view.Committee.GetSlot(partition, shard).Sources {
			shardsBySource[source] = shardsBySource[source].With(shard)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, sourceCommitTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex // guards held
	for source, requested := range shardsBySource {
		member, isMember := view.Committee.GetMember(source)
		if !isMember || source == s.config.ID || view.RoutingState.IsDown(source) || view.RoutingState.IsQuarantined(source) {
			continue
		}
		calls.Go(func() {
			reply, _, err := wire.Call[wire.SourceCommitReply](ctx, s.reconciler.Client, member, wire.Request{
				Method: wire.MethodCommitAtSource, Class: rpc.ClassRepair, Priority: assignment.ControlPriority, Header: request,
			})
			if err != nil || reply.Epoch != request.Epoch {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if held = held.Union(reply.Held.Intersect(requested)); held == shards {
				cancel()
			}
		})
	}
	calls.Wait()
	return held
}

func (s *service) handleCommitAtSource(ctx context.Context, call *rpc.Call, request *wire.CommitRequest) error {
	s.waitForCallerEpoch(ctx, request.Epoch)
	current, partition := s.reconciler.GetRoles(), s.params.GetPartition(request.Record.ID)
	reply, shards := wire.SourceCommitReply{Stamp: s.getStamp()}, current.Partitions[partition].SourceShards
	if current.GetEpoch() != request.Epoch || shards.IsEmpty() || !s.store.IsSynced(partition) {
		return sendReply(call, reply)
	}
	state, err := s.mergeRecord(request.Record)
	if err != nil {
		return err
	}
	if err := s.store.SyncForAcknowledgement(); err != nil {
		return err
	}
	if s.reconciler.Collector.GetRetention(current).IsRetained(state.Record) {
		if reply.Held, err = s.reconciler.Releaser.RetainPairs(request.Record.ID, shards); err != nil {
			return err
		}
	}
	return sendReply(call, reply)
}
