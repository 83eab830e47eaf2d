package upload

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// startCommits sends the record to the owners that have not acknowledged all their shards. That
// includes those whose transfer failed, because the record triggers their repair. After the
// certificate, a refusal is not retried.
func (w *write) startCommits(now time.Time) {
	for _, o := range w.owners {
		pending := o.owned.Subtract(o.acknowledgement.Shards)
		if o.transfer != nil || o.isVerifying {
			pending = pending.Intersect(o.stored)
		}
		if o.isCommitting || pending.IsEmpty() || w.isAwaitingSource(o) {
			continue
		}
		if o.needsCommit || (w.certificate == nil && w.isDue(o.commitBackoff, now)) {
			w.startCommit(o)
		}
	}
}

func (w *write) startCommit(o *owner) {
	o.isCommitting, o.needsCommit = true, false
	c, member, record, storedBefore := w.committee, o.member, *w.signed, o.stored
	request := wire.CommitRequest{Epoch: c.Epoch, Record: record}
	if w.maxAcknowledgedCount == 0 { // A record that one node has merged spreads in any case.
		request.Precondition = w.getRevivablePrecondition()
	}
	if w.lock != nil {
		request.LockID = w.lock.ID
	}
	w.startTask(func() func() {
		reply, part, err := wire.Call[wire.CommitReply](w.ctx, w.uploader.config.Client, member, wire.Request{
			Method: wire.MethodCommit, Class: rpc.ClassControl, Header: request,
		})
		part.Release()
		if err == nil && reply.Acknowledgement != nil && !w.isCertified.Load() {
			err = c.VerifyAcknowledgement(member.ID, record, *reply.Acknowledgement)
		}
		return func() {
			o.isCommitting = false
			if c == w.committee {
				o.commitBackoff.increaseDelay() // It has no effect once every shard is acknowledged.
			}
			if err != nil {
				w.lastError = err
				return
			}
			// A transfer that ended during the call may have stored what the reply calls missing.
			if lost := reply.Missing.Intersect(storedBefore); !lost.IsEmpty() {
				o.stored = o.stored.Subtract(lost)
				o.restartCount++
			}
			if !reply.Missing.IsEmpty() && o.storeBackoff.delay == 0 {
				o.storeBackoff.increaseDelay()
			}
			if reply.RepairProgress > o.repairProgress {
				o.repairProgress = reply.RepairProgress
				w.recordProgress()
			}
			w.handleCommitReply(o, reply)
		}
	})
}

func (w *write) handleCommitReply(o *owner, reply wire.CommitReply) {
	for _, bound := range []*blob.Record{reply.Newer, reply.Bound} {
		if bound == nil || w.ignoresRetiredBounds && w.committee.IsWriterKeyRetired(bound.WriterKey) {
			continue
		}
		rank := wire.GetBound(w.committee, bound, w.signed.ID, w.signed.Reference)
		if rank > w.signed.GetRank() && w.committee.VerifyRecord(*bound) == nil {
			if w.isRefusalTolerated(o.owned) {
				return
			}
			if reply.Newer != nil && !w.committee.IsWriterKeyActive(reply.Newer.WriterKey) {
				reply.Newer = nil // It may be forged, so only the next lookup can support it.
			}
			w.cancel(&supersededError{rank: rank, record: reply.Newer})
			return
		}
	}
	if reply.Acknowledgement == nil || reply.Acknowledgement.Epoch != w.committee.Epoch {
		return
	}
	if o.acknowledgement = *reply.Acknowledgement; w.certificate != nil {
		return
	}
	count := w.countShards(getAcknowledgedShards)
	if count > w.maxAcknowledgedCount {
		w.maxAcknowledgedCount = count
		w.recordProgress()
	}
	if count < w.committee.Params.GetQuorum() {
		return
	}
	acknowledgements := map[committee.NodeID]committee.Acknowledgement{}
	for node, o := range w.owners {
		acknowledgements[node] = o.acknowledgement
	}
	var err error
	if w.certificate, err = w.committee.BuildCertificate(*w.signed, acknowledgements); err != nil {
		w.cancel(err)
	}
	w.isCertified.Store(w.certificate != nil)
}
