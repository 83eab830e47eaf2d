package upload

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// commitStep is the second step of a write: once a quorum has its pairs, it locks the reference, confirms the caller,
// signs the record and collects the acknowledgements.
type commitStep struct {
	*write
	// otherVotes is the shards whose vote contradicts a first write, and voteDeadline ends the wait for the rest.
	otherVotes   committee.ShardSet
	voteDeadline time.Time

	isLocking bool
	// lockDeadline is zero until the lock is acquired.
	lockDeadline   time.Time
	refusingShards committee.ShardSet

	// intent is set once it is signed. needsSettlement is any wire.CommitReply.NeedsSettlement.
	intent                     *blob.Record
	needsSettlement, isSettled bool

	isConfirming bool
	// confirmation counts the running call of confirmCaller, which uses the connection of the response.
	confirmation sync.WaitGroup

	maxAcknowledgedCount int // the most shards that have acknowledged in one epoch
	// isCertified tells the tasks that further acknowledgements need no verification.
	isCertified atomic.Bool
}

// commitState is the progress of the commitStep on one node.
type commitState struct {
	acknowledgement committee.Acknowledgement // of the current epoch
	// uncountedShards is transferStep.unverifiedShards when the commit of acknowledgement was sent.
	uncountedShards committee.ShardSet
	commitBackoff   backoff
	isCommitting    bool
	// needsCommit means that the node has not been asked since the last change of its pairs.
	needsCommit bool
	// repairProgress is the highest wire.CommitReply.RepairProgress.
	repairProgress uint64
	// idleTime is the highest wire.CommitReply.IdleTime.
	idleTime time.Duration
	// missingShards is wire.CommitReply.Missing of the last reply.
	missingShards committee.ShardSet
}

// advanceState signs the record and starts the commits, as far as the current state allows.
func (s *commitStep) advanceState(now time.Time) {
	if s.signed == nil && s.countShards(getStoredShards) >= s.committee.Params.GetQuorum() && s.checkFirstVotes(now) {
		s.signForCaller()
	}
	if s.signed != nil {
		s.startCommits(now)
	}
}

// startCommits sends the record to the owners that have not acknowledged all their shards. That
// includes those whose transfer failed, because the record triggers their repair. After the
// certificate, a refusal is not retried.
func (s *commitStep) startCommits(now time.Time) {
	for _, o := range s.owners {
		pending := o.owned.Subtract(getAcknowledgedShards(o)).Subtract(s.transfers.unverifiedShards)
		if o.transfer != nil || o.isVerifying {
			pending = pending.Intersect(o.stored)
		}
		if o.isCommitting || pending.IsEmpty() {
			continue
		}
		if o.needsCommit || (s.certificate == nil && s.isDue(o.commitBackoff, now)) {
			s.startCommit(o)
		}
	}
}

func (s *commitStep) startCommit(o *owner) {
	o.isCommitting, o.needsCommit = true, false
	c, member, record, storedBefore := s.committee, o.member, *s.signed, o.stored
	unverifiedShards := s.transfers.unverifiedShards
	request := wire.CommitRequest{Epoch: c.Epoch, Record: record, IsResolution: s.onResolved != nil}
	if s.maxAcknowledgedCount == 0 { // A record that one node has merged spreads in any case.
		request.Precondition = s.getRevivablePrecondition()
	}
	if s.lock != nil {
		request.LockID = s.lock.ID
	}
	s.startTask(func() func() {
		reply, part, err := wire.Call[wire.CommitReply](s.ctx, s.uploader.config.Client, member, wire.Request{
			Method: wire.MethodCommit, Class: rpc.ClassControl, Header: request,
		})
		part.Release()
		if err == nil && reply.Acknowledgement != nil && !s.isCertified.Load() {
			err = c.VerifyAcknowledgement(member.ID, record, *reply.Acknowledgement)
		}
		return func() {
			o.isCommitting = false
			if c == s.committee {
				o.commitBackoff.increaseDelay() // It has no effect once every shard is acknowledged.
			}
			if err != nil {
				s.lastError = err
				return
			}
			o.missingShards = reply.Missing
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
				s.recordProgress()
			}
			s.handleCommitReply(o, reply, unverifiedShards)
		}
	})
}

func (s *commitStep) handleCommitReply(o *owner, reply wire.CommitReply, unverifiedShards committee.ShardSet) {
	s.needsSettlement, o.idleTime = s.needsSettlement || reply.NeedsSettlement, max(o.idleTime, reply.IdleTime)
	for _, bound := range []*blob.Record{reply.Newer, reply.Bound} {
		if bound == nil || s.ignoresRetiredBounds && s.committee.IsWriterKeyRetired(bound.WriterKey) {
			continue
		}
		rank := wire.GetBound(s.committee, bound, s.signed.ID, s.signed.Reference)
		if rank > s.signed.GetRank() && s.committee.VerifyRecord(*bound) == nil {
			if s.isRefusalTolerated(o.owned) {
				return
			}
			if reply.Newer != nil && !s.committee.IsWriterKeyActive(reply.Newer.WriterKey) {
				reply.Newer = nil // It may be forged, so only the next lookup can support it.
			}
			s.cancel(&supersededError{rank: rank, record: reply.Newer})
			return
		}
	}
	if reply.Acknowledgement == nil || reply.Acknowledgement.Epoch != s.committee.Epoch {
		return
	}
	if o.acknowledgement, o.uncountedShards = *reply.Acknowledgement, unverifiedShards; s.certificate != nil {
		return
	}
	count := s.countShards(getAcknowledgedShards)
	if count > s.maxAcknowledgedCount {
		s.maxAcknowledgedCount = count
		s.recordProgress()
	}
	if count < s.committee.Params.GetQuorum() {
		return
	}
	acknowledgements := map[committee.NodeID]committee.Acknowledgement{}
	for _, o := range s.owners {
		acknowledgements[o.member.ID] = o.acknowledgement
	}
	var err error
	if s.certificate, err = s.committee.BuildCertificate(*s.signed, acknowledgements); err != nil {
		s.cancel(err)
	}
	s.isCertified.Store(s.certificate != nil)
}
