package revocation

import (
	"context"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// ObtainLeases is ObtainLease for at most wire.MaxLeaseBatchSize records, with one request per owner. It returns a lease
// on each that 2f+1 shards of one epoch confirm before ctx ends. The records need no verification: f+1 of those shards are
// honest, and hold the same bytes.
func (c *Collector) ObtainLeases(ctx context.Context, records []blob.Record) (leases []lease.Lease) {
	current := c.agent.GetCommittee()
	indexesByOwner := map[committee.NodeID][]int{}
	for index, record := range records {
		for owner := range wire.GetOwners(current, current.Params.GetPartition(record.ID)) {
			indexesByOwner[owner] = append(indexesByOwner[owner], index)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var waitGroup sync.WaitGroup
	var mutex sync.Mutex
	confirmed := make([]committee.ShardSet, len(records))
	for owner, indexes := range indexesByOwner {
		waitGroup.Go(func() {
			request := wire.ConfirmRecordsRequest{Records: make([]blob.Record, len(indexes))}
			for position, index := range indexes {
				request.Records[position] = records[index]
			}
			member, _ := current.GetMember(owner)
			reply, part, err := wire.Call[wire.ConfirmRecordsReply](ctx, c.client, member, wire.Request{
				Method: wire.MethodConfirmRecords, Class: rpc.ClassStream, Header: request,
			})
			if part.Release(); err != nil || reply.Epoch != current.Epoch || len(reply.Shards) != len(indexes) {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			for position, index := range indexes {
				owned, previous := current.GetOwnedShards(owner, current.Params.GetPartition(records[index].ID)), confirmed[index]
				confirmed[index] = previous.Union(reply.Shards[position].Intersect(owned))
				if quorum := current.Params.GetQuorum(); previous.Count() < quorum && confirmed[index].Count() >= quorum {
					leases = append(leases, lease.Lease{Record: records[index], Epoch: current.Epoch})
				}
			}
			if len(leases) == len(records) {
				cancel()
			}
		})
	}
	waitGroup.Wait()
	return leases
}
