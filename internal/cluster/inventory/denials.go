package inventory

import (
	"context"
	"sync"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// maxDenialPageCount exceeds what an honest node can send.
const maxDenialPageCount = 256

// findDenials returns the shards that call a blob absent in spite of a live record, as after a failed write. A node that
// does not answer denies nothing.
func findDenials(ctx context.Context, endpoint *rpc.Endpoint, current *committee.Committee) map[blob.ID]committee.ShardSet {
	var (
		calls   sync.WaitGroup
		mutex   sync.Mutex
		denials = map[blob.ID]committee.ShardSet{}
	)
	for _, member := range current.Members {
		if current.GetOwnedPartitions(member.ID).IsEmpty() {
			continue
		}
		calls.Go(func() {
			var request wire.DenialsRequest
			for range maxDenialPageCount {
				page, err := readDenialPage(ctx, endpoint, member, request)
				if err != nil {
					return
				}
				mutex.Lock()
				for _, denial := range page.Holdings[:min(len(page.Holdings), wire.MaxPageRecords)] {
					owned := current.GetOwnedShards(member.ID, current.Params.GetPartition(denial.ID))
					denials[denial.ID] = denials[denial.ID].Union(denial.Shards.Intersect(owned))
				}
				mutex.Unlock()
				if request.After = page.Next; page.Next == nil {
					return
				}
			}
		})
	}
	calls.Wait()
	return denials
}

func readDenialPage(
	ctx context.Context, endpoint *rpc.Endpoint, member committee.Member, request wire.DenialsRequest,
) (page wire.HoldingsPage, _ error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	part, err := endpoint.Call(ctx, wire.GetTarget(member), rpc.Request{
		Method: wire.MethodListDenials, Class: rpc.ClassRepair, Header: codec.Marshal(request),
	})
	if err != nil {
		return page, err
	}
	defer part.Release()
	err = codec.Unmarshal(part.Header, &page)
	return page, err
}
