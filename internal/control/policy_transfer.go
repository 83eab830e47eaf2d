package control

import (
	"maps"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// maxPolicyBytesInFlight is the size of the unconfirmed policy replies beyond which an ordinary node must wait.
	// It is doubled for a checkpoint replica, and again for a gateway. Without a limit, all transfers would time out together.
	maxPolicyBytesInFlight = 2 << 20
	// policyTransferTimeout ends a transfer whose receiver sends no further poll.
	policyTransferTimeout = 2 * membership.PollDuration
)

// policyTransfers tracks the replies that carry the policy. The term's mutex guards it.
type policyTransfers struct {
	startTimes map[identity.Peer]time.Time
	// deferredAt is when a process last had to wait for its first transfer of a version.
	deferredAt time.Time
}

// startPolicyTransferLocked reports whether the reply to peer may carry the policy, and then counts the transfer.
func (h *heartbeatHandler) startPolicyTransferLocked(peer identity.Peer, s *session) bool {
	transfers, limit := &h.policyTransfers, maxPolicyBytesInFlight
	isRetry := peer.Role == identity.RoleNode && s.sentPolicyVersion == h.current.policy.Version
	if peer.Role == identity.RoleGateway {
		limit *= 4
	} else if h.checkpointReplicas[committee.NodeID(peer.ID)] > 0 {
		limit *= 2
	}
	isFull := func() bool { return len(transfers.startTimes)*len(h.current.documents.Policy) >= limit }
	if isFull() {
		maps.DeleteFunc(transfers.startTimes, func(_ identity.Peer, startTime time.Time) bool {
			return time.Since(startTime) > policyTransferTimeout
		})
	}
	// A node that cannot persist the policy retries forever, and must not starve the others.
	if isFull() || isRetry && transfers.hasDeferredProcess() {
		if !isRetry {
			transfers.deferredAt = time.Now()
		}
		return false
	}
	allocateMap(&transfers.startTimes)
	transfers.startTimes[peer], s.sentPolicyVersion = time.Now(), h.current.policy.Version
	return true
}

func (h *heartbeatHandler) finishPolicyTransferLocked(peer identity.Peer) {
	if _, isStarted := h.policyTransfers.startTimes[peer]; isStarted && h.policyTransfers.hasDeferredProcess() {
		h.notifyLocked()
	}
	delete(h.policyTransfers.startTimes, peer)
}

func (p *policyTransfers) hasDeferredProcess() bool {
	return time.Since(p.deferredAt) <= membership.PollDuration
}
