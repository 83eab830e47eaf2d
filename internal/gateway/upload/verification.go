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

// startVerifications has the owners check the pairs that the write does not intend to send. An index entry alone does
// not show that a pair is intact. Pairs that fail the check, or whose node fails the call, are sent.
func (w *write) startVerifications() {
	for _, o := range w.owners {
		if o.unverified = o.unverified.Intersect(o.owned.Union(o.sourceShards)); !o.isVerifying && !o.unverified.IsEmpty() {
			w.startVerification(o)
		}
	}
}

// markVerifiedOwners lets a write without content commit on the owners whose verification has ended, with any result. They
// have dropped their damaged pairs, and the commit waits for a repair or a source as it does for any missing pair.
func (w *write) markVerifiedOwners() {
	for _, o := range w.owners {
		if w.signed == nil && !o.isVerifying && !w.isAwaitingSource(o) {
			o.stored = o.owned
		}
	}
}

// adoptSources makes the sources verify their pairs too, because an owner can acknowledge a pair that only its source holds.
func (w *write) adoptSources(ownedShards map[committee.NodeID]committee.ShardSet) {
	c, sourceShards := w.committee, map[committee.NodeID]committee.ShardSet{}
	for shard := range c.Params.ShardCount {
		for _, source := range c.GetSlot(c.Params.GetPartition(w.record.ID), shard).Sources {
			sourceShards[source] = sourceShards[source].With(shard)
		}
	}
	for source, shards := range sourceShards {
		if member, isMember := c.GetMember(source); isMember && w.owners[source] == nil {
			w.owners[source] = &owner{member: member, needsCommit: true, unverified: shards.Union(ownedShards[source])}
		}
	}
	for node, o := range w.owners {
		o.sourceShards = sourceShards[node]
	}
}

// isAwaitingSource reports whether o lacks a pair that a source is verifying, and that no other source has verified.
func (w *write) isAwaitingSource(o *owner) bool {
	missing := o.owned.Subtract(o.stored)
	if !w.verifiesPairs || missing.IsEmpty() {
		return false
	}
	var verifying committee.ShardSet
	for _, source := range w.owners {
		if missing = missing.Subtract(source.verified); source.isVerifying {
			verifying = verifying.Union(source.sourceShards)
		}
	}
	return !missing.Intersect(verifying).IsEmpty()
}

func (w *write) getLayout() blob.Layout {
	return blob.Layout{Params: w.committee.Params, Size: w.record.Size}
}

func (w *write) startVerification(o *owner) {
	o.isVerifying = true
	layout := w.getLayout()
	groupSize := max(1, layout.GetPairGroupSize(0)*o.unverified.Count())
	groupCount := max(1, verificationSize/groupSize)
	request := wire.VerifyRequest{
		ID: w.record.ID, Shards: o.unverified,
		FirstGroup: o.verifiedGroupCount, EndGroup: min(o.verifiedGroupCount+groupCount, layout.GetGroupCount()),
	}
	charge := int64(min(max((request.EndGroup-request.FirstGroup)*groupSize, minVerificationCharge), verificationBudget))
	queue := w.uploader.getVerificationQueue(o.member.ID)
	o.verificationQueue = queue
	w.startTask(func() func() {
		err := queue.budget.Acquire(w.ctx, charge)
		return func() {
			w.recordQueueProgress(o)
			if o.verificationQueue = nil; err == nil { // Otherwise the write has ended.
				w.startVerificationCall(o, request, queue, charge)
			}
		}
	})
}

// startVerificationCall sends request, and then releases charge to queue.
func (w *write) startVerificationCall(o *owner, request wire.VerifyRequest, queue *verificationQueue, charge int64) {
	member, layout := o.member, w.getLayout()
	w.startTask(func() func() {
		defer queue.budget.Release(charge)
		reply, part, err := wire.Call[wire.VerifyReply](w.ctx, w.uploader.config.Client, member, wire.Request{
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
				w.lastError, o.unverified = err, committee.ShardSet{}
				return
			}
			w.recordProgress()
			o.unverified, o.verifiedGroupCount = o.unverified.Intersect(reply.Intact), request.EndGroup
			if o.verifiedGroupCount == layout.GetGroupCount() {
				o.verified = o.unverified
				o.stored, o.unverified, o.needsCommit = o.stored.Union(o.unverified), committee.ShardSet{}, true
			}
		}
	})
}
