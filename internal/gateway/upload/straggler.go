package upload

import "time"

// countQuorumGroups returns how many groups a quorum has stored. The first time for each, it earns pause credit.
func (w *write) countQuorumGroups() int {
	hasQuorum := func(group int) bool {
		return w.countShardsWhere(func(t *transfer) bool { return t.storedGroups > group }) >= w.committee.Params.GetQuorum()
	}
	count := w.maxQuorumGroupCount
	for ; count < len(w.groupStartTimes) && hasQuorum(count); count++ {
		w.uploader.backlog.addCredit(w.groupStartTimes[count])
	}
	// A failed transfer or a new epoch can undo a quorum.
	for w.maxQuorumGroupCount = count; count > 0 && !hasQuorum(count-1); {
		count--
	}
	return count
}

// demoteStragglers moves groups that a quorum has already stored from the encoding budget to the backlog, so that no
// upload waits for a slow node's memory. It abandons a transfer that does not fit.
func (w *write) demoteStragglers() {
	quorumGroupCount := w.countQuorumGroups()
	if quorumGroupCount == 0 {
		return
	}
	for node, o := range w.owners {
		t := o.transfer
		if t == nil {
			continue
		}
		for group, call := range t.inFlight {
			if call.isDemoted || group >= quorumGroupCount {
				continue
			}
			charge := getCharge(w.content.layout, group, t.shards.Count())
			if !w.uploader.backlog.addCall(node, charge) {
				w.uploader.metrics.abandonedTransfers.Inc()
				w.endTransfer(o)
				o.storeBackoff = backoff{delay: retryBackoff.MaxDelay, retryTime: time.Now().Add(retryBackoff.MaxDelay)}
				break
			}
			call.isDemoted = true
			w.uploader.encodingBudget.Release(charge)
		}
	}
}
