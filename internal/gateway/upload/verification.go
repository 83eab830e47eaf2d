package upload

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// verificationSize is how many bytes of pairs one call verifies, unless one group has more.
const verificationSize = 16 << 20

// startVerifications has the nodes check the pairs that the write does not intend to send, and updates s.unverifiedShards.
// An index entry alone does not show that a pair is intact.
func (s *transferStep) startVerifications(now time.Time) {
	var onOwners, onAnyNode, verified committee.ShardSet
	for _, o := range s.owners {
		o.unverified = o.unverified.Intersect(o.owned.Union(o.sourceShards))
		if !o.isVerifying && !o.unverified.IsEmpty() && s.isDue(o.verificationBackoff, now) {
			s.startVerification(o)
		}
		onOwners, onAnyNode = onOwners.Union(o.unverified.Intersect(o.owned)), onAnyNode.Union(o.unverified)
		verified = verified.Union(o.verified)
	}
	s.unverifiedShards = onOwners.Union(onAnyNode.Subtract(verified))
}

// markVerifiedShards lets a write without content commit on the shards whose verification has a result. Their nodes have
// dropped any damaged pair, and the commit waits for a repair or a source as it does for any missing pair.
func (s *transferStep) markVerifiedShards() {
	if s.signed != nil {
		return
	}
	for _, o := range s.owners {
		o.stored = o.owned.Subtract(s.unverifiedShards)
	}
}

// adoptSources makes the sources verify their pairs too, because an owner can acknowledge a pair that only its source holds.
func (s *transferStep) adoptSources(ownedShards map[committee.NodeID]committee.ShardSet) {
	c, sourceShards := s.committee, map[committee.NodeID]committee.ShardSet{}
	for shard := range c.Params.ShardCount {
		for _, source := range c.GetSlot(c.Params.GetPartition(s.record.ID), shard).Sources {
			sourceShards[source] = sourceShards[source].With(shard)
		}
	}
	for source, shards := range sourceShards {
		if member, isMember := c.GetMember(source); isMember && !hasOwner(s.owners, source) {
			s.addOwner(member, shards.Union(ownedShards[source]))
		}
	}
	for _, o := range s.owners {
		o.sourceShards = sourceShards[o.member.ID]
	}
}

func (s *transferStep) getLayout() blob.Layout {
	return blob.Layout{Params: s.committee.Params, Size: s.record.Size}
}

func (s *transferStep) startVerification(o *owner) {
	o.isVerifying = true
	layout := s.getLayout()
	groupSize := max(1, layout.GetPairGroupSize(0)*o.unverified.Count())
	groupCount := max(1, verificationSize/groupSize)
	request := wire.VerifyRequest{
		ID: s.record.ID, Shards: o.unverified,
		FirstGroup: o.verifiedGroupCount, EndGroup: min(o.verifiedGroupCount+groupCount, layout.GetGroupCount()),
	}
	charge := int64(min(max((request.EndGroup-request.FirstGroup)*groupSize, minVerificationCharge), verificationBudget))
	queue := s.uploader.getVerificationQueue(o.member.ID)
	o.verificationQueue = queue
	s.startTask(func() func() {
		err := queue.budget.Acquire(s.ctx, charge)
		return func() {
			s.recordQueueProgress(o)
			if o.verificationQueue = nil; err == nil { // Otherwise the write has ended.
				s.startVerificationCall(o, request, queue, charge)
			}
		}
	})
}

// startVerificationCall sends request, and then releases charge to queue.
func (s *transferStep) startVerificationCall(o *owner, request wire.VerifyRequest, queue *verificationQueue, charge int64) {
	member, layout := o.member, s.getLayout()
	s.startTask(func() func() {
		defer queue.budget.Release(charge)
		reply, part, err := wire.Call[wire.VerifyReply](s.ctx, s.uploader.config.Client, member, wire.Request{
			Method: wire.MethodVerifyPairs, Class: rpc.ClassControl, Header: request,
		})
		part.Release()
		if err == nil {
			queue.replyTime.Store(new(time.Now()))
		}
		return func() {
			o.isVerifying = false
			if err != nil || !request.Shards.Subtract(reply.Intact).IsEmpty() {
				o.storeBackoff.retryTime = time.Now().Add(spareReplyTimeout) // The others may suffice for a certificate.
			}
			if err != nil {
				s.lastError = err
				o.verificationBackoff.increaseDelay()
				if s.content != nil {
					o.unverified = committee.ShardSet{} // The pairs are sent instead.
				}
				return
			}
			s.recordProgress()
			o.unverified, o.verifiedGroupCount = o.unverified.Intersect(reply.Intact), request.EndGroup
			if o.verifiedGroupCount == layout.GetGroupCount() {
				o.verified = o.unverified
				o.stored, o.unverified, o.needsCommit = o.stored.Union(o.unverified), committee.ShardSet{}, true
			}
		}
	})
}
