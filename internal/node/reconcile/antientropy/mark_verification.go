package antientropy

import (
	"context"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/wire"
)

const markVerificationInterval = 10 * time.Second

// RunMarkVerification unmarks the former shards whose owner holds the pair, until ctx ends. That owner may acknowledge
// the marked record unchanged, which no index sync reveals.
func (s *Syncer) RunMarkVerification(ctx context.Context) {
	for wait.Sleep(ctx, markVerificationInterval) {
		failedOwners := map[committee.NodeID]bool{}
		for _, id := range s.Store.ListUnacknowledgedBlobs() {
			if err := s.verifyMark(ctx, id, failedOwners); err != nil {
				s.LogStoreFailure("cannot verify the unacknowledged shards", "blob", id, "error", err)
				break
			}
		}
	}
}

// verifyMark skips failedOwners, and adds the owners that do not answer. It returns only errors of the store.
func (s *Syncer) verifyMark(ctx context.Context, id blob.ID, failedOwners map[committee.NodeID]bool) error {
	current, partition := s.GetRoles(), s.Params.GetPartition(id)
	own := &current.Partitions[partition]
	if own.SourceShards.IsEmpty() {
		return nil
	}
	marked, err := s.Store.GetUnacknowledgedShards(id)
	if err != nil {
		return err
	}
	for shard := range marked.Intersect(own.SourceShards).All() {
		owner := current.View.Committee.GetSlot(partition, shard).Owner
		if failedOwners[owner] {
			continue
		}
		reply, err := callSource[wire.PairReply](ctx, s, current, owner, wire.MethodGetPair, wire.PairRequest{ID: id, Shard: shard})
		if failedOwners[owner] = err != nil; err != nil || reply.IsMissing {
			continue
		}
		// The marks of shards that this node never held came from a proof of abandonment, which may be outdated too.
		if _, err := s.Store.RestrictUnacknowledged(id, own.GetAcceptedOrFormer().Union(own.Owned).Without(shard)); err != nil {
			return err
		}
	}
	return nil
}
