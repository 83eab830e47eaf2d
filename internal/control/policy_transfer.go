package control

import (
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// maxPolicyBytesInFlight is the size of the unconfirmed policy replies beyond which an ordinary node must wait.
	// It is doubled for a checkpoint replica, and again for a gateway. Without a limit, all transfers would time out together.
	maxPolicyBytesInFlight = 2 << 20
	// An update of at most maxUnlimitedPolicyBytes never waits, so that a block overtakes the transfers of whole policies.
	maxUnlimitedPolicyBytes = 16 << 10
	// A large cluster has policyBytesPerSession in flight instead, if that is more. Waking its polls is costly, so the ends
	// of its transfers share one wake-up, after wakeDelayPer1000Sessions.
	policyBytesPerSession    = 4 << 10
	wakeDelayPer1000Sessions = 5 * time.Millisecond
	// policyTransferTimeout ends a transfer whose receiver sends no further poll.
	policyTransferTimeout = 2 * membership.PollDuration
)

// policyTransfers tracks the replies that carry the policy. The term's mutex guards it.
type policyTransfers struct {
	open map[identity.Peer]policyTransfer
	// totalSize is the sum over open.
	totalSize int
	isWakeDue bool
	// deferredAt is when a process last had to wait for its first transfer of a version.
	deferredAt time.Time
}

type policyTransfer struct {
	startTime time.Time
	size      int
}

// startPolicyTransferLocked reports whether the reply to peer may carry a policy update of size bytes, and then counts the transfer.
func (h *heartbeatHandler) startPolicyTransferLocked(peer identity.Peer, s *session, size int) bool {
	if size <= maxUnlimitedPolicyBytes {
		return true
	}
	transfers, limit := &h.policyTransfers, max(maxPolicyBytesInFlight, len(h.sessions)*policyBytesPerSession)
	isRetry := peer.Role == identity.RoleNode && s.sentPolicyVersion == h.current.policy.Version
	if peer.Role == identity.RoleGateway {
		limit *= 4
	} else if h.checkpointReplicas[committee.NodeID(peer.ID)] > 0 {
		limit *= 2
	}
	if transfers.totalSize >= limit {
		for receiver, transfer := range transfers.open {
			if time.Since(transfer.startTime) > policyTransferTimeout {
				transfers.removeTransfer(receiver)
			}
		}
	}
	// A node that cannot persist the policy retries forever, and must not starve the others.
	if transfers.totalSize >= limit || isRetry && transfers.hasDeferredProcess() {
		if !isRetry {
			transfers.deferredAt = time.Now()
		}
		return false
	}
	transfers.removeTransfer(peer)
	allocateMap(&transfers.open)
	transfers.open[peer], transfers.totalSize = policyTransfer{time.Now(), size}, transfers.totalSize+size
	s.sentPolicyVersion = h.current.policy.Version
	return true
}

func (h *heartbeatHandler) finishPolicyTransferLocked(peer identity.Peer) {
	if _, isStarted := h.policyTransfers.open[peer]; isStarted && h.policyTransfers.hasDeferredProcess() && !h.policyTransfers.isWakeDue {
		h.policyTransfers.isWakeDue = true
		time.AfterFunc(time.Duration(len(h.sessions)/1000)*wakeDelayPer1000Sessions, func() {
			h.mutex.Lock()
			defer h.mutex.Unlock()
			h.policyTransfers.isWakeDue = false
			h.notifyLocked()
		})
	}
	h.policyTransfers.removeTransfer(peer)
}

func (p *policyTransfers) removeTransfer(peer identity.Peer) {
	p.totalSize -= p.open[peer].size
	delete(p.open, peer)
}

func (p *policyTransfers) hasDeferredProcess() bool {
	return time.Since(p.deferredAt) <= membership.PollDuration
}
