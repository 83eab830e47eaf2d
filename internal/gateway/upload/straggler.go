package upload

import (
	"time"

	"github.com/vanterra/gimbal/internal/gateway/upload/spool"
)

// countQuorumGroups returns how many groups a quorum has stored. The first time for each, it earns pause credit.
func (s *transferStep) countQuorumGroups() int {
	hasQuorum := func(group int) bool {
		return s.countShardsWhere(func(t *transfer) bool { return t.storedGroups > group }) >= s.committee.Params.GetQuorum()
	}
	count := s.maxQuorumGroupCount
	for ; count < len(s.groupStartTimes) && hasQuorum(count); count++ {
		// Time that was yielded to reads earns none, or the pauses would multiply that slowdown.
		if startTime := s.groupStartTimes[count]; !s.uploader.config.Client.Endpoint.GetUploadPacer().HasDelayedSince(startTime) {
			s.uploader.backlog.addCredit(startTime)
		}
	}
	// A failed transfer or a new epoch can undo a quorum.
	for s.maxQuorumGroupCount = count; count > 0 && !hasQuorum(count-1); {
		count--
	}
	return count
}

// demoteStragglers moves groups that a quorum has already stored from the encoding budget to the backlog, so that no
// upload waits for a slow node's memory. It abandons a transfer that does not fit.
func (s *transferStep) demoteStragglers() {
	quorumGroupCount := s.countQuorumGroups()
	if quorumGroupCount == 0 {
		return
	}
	for _, o := range s.owners {
		t := o.transfer
		if t == nil {
			continue
		}
		for group, call := range t.inFlight {
			if call.isDemoted || group >= quorumGroupCount {
				continue
			}
			charge := spool.GetCharge(s.content.Layout, group, t.shards.Count())
			if !s.uploader.backlog.addCall(o.member.ID, charge) {
				s.uploader.metrics.abandonedTransfers.Inc()
				s.endTransfer(o)
				o.storeBackoff = backoff{delay: retryBackoff.MaxDelay, retryTime: time.Now().Add(retryBackoff.MaxDelay)}
				break
			}
			call.isDemoted = true
			s.uploader.encodingBudget.Release(charge)
		}
	}
}
