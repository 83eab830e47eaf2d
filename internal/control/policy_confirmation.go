package control

import (
	"context"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// minLeadershipCheckInterval limits the reads of the StateStore while all gateways lack their nodes.
const minLeadershipCheckInterval = 250 * time.Millisecond

// confirmPolicyVersion returns a version that no change had exceeded when the call began, or 0 if this leader cannot tell.
// Concurrent calls share one check of the leadership.
func (w *policyWriter) confirmPolicyVersion(ctx context.Context) uint64 {
	arrivalTime := time.Now()
	select {
	case w.checkSemaphore <- struct{}{}:
		defer func() { <-w.checkSemaphore }()
	case <-ctx.Done():
		return 0
	}
	if w.checkStartTime.Before(arrivalTime) {
		if !wait.SleepUntil(ctx, w.checkStartTime.Add(minLeadershipCheckInterval)) {
			return 0
		}
		w.checkStartTime, w.checkedVersion = time.Now(), 0
		if w.confirmLeadership(ctx) == nil {
			w.checkedVersion = w.getKnownVersion()
		}
	}
	return w.checkedVersion
}

// getKnownVersion returns the version of the policy, or 0 if the leader may have lost a later one. Before its recovery, it needs the
// state of f + 1 shards of one partition. They may be sources, from which a gateway reads only while a leader answers.
func (w *policyWriter) getKnownVersion() uint64 {
	if current := w.getSnapshot(); current.isRecovered {
		return current.policy.Version
	} else if current.committee == nil {
		return 0
	}
	w.mutex.Lock()
	current, collectedNodes := w.current, w.selectMembersLocked(func(node committee.NodeID) bool {
		s := w.getNodeSessionLocked(node)
		return s != nil && s.isUp() && s.isCollected && s.policyVersion > 0
	})
	w.mutex.Unlock()
	if !current.committee.HasDecodeThreshold(collectedNodes.hasOwnerOrSource) {
		return 0
	}
	return current.policy.Version
}

// waitForEnforcement returns once no gateway can get an older policy than that of listing renewed, and otherwise sets
// listing.IsUnenforced. A gateway accepts f + 1 shards of any partition. It waits while further nodes receive the policy.
func (w *policyWriter) waitForEnforcement(ctx context.Context, listing *PolicyListing) error {
	for lowestCount, progressTime := committee.MaxMemberCount+1, time.Now(); len(listing.StaleGateways) > 0; {
		w.mutex.Lock()
		w.recordDeliveryLocked(listing)
		current, staleNodes := w.current.committee, w.selectMembersLocked(func(node committee.NodeID) bool {
			s := w.getNodeSessionLocked(node)
			return (s == nil || s.policyVersion < listing.Version) && !w.isLostLocked(node)
		})
		isSlotStale := staleNodes.hasOwner
		for _, gateway := range listing.StaleGateways {
			// The sources are the owners in an earlier committee.
			if s := w.sessions[identity.Peer{Role: identity.RoleGateway, ID: gateway}]; s == nil || s.epoch < current.Epoch {
				isSlotStale = staleNodes.hasOwnerOrSource
			}
		}
		w.mutex.Unlock()
		if len(staleNodes) < lowestCount {
			lowestCount, progressTime = len(staleNodes), time.Now()
		}
		listing.IsUnenforced = len(listing.StaleGateways) > 0 && current.HasDecodeThreshold(isSlotStale)
		if !listing.IsUnenforced || time.Since(progressTime) > confirmationTimeout {
			return nil
		}
		if !wait.Sleep(ctx, tickInterval) {
			return ctx.Err()
		}
	}
	return nil
}

type memberSet map[committee.NodeID]bool

func (w *policyWriter) selectMembersLocked(condition func(committee.NodeID) bool) memberSet {
	selected := memberSet{}
	for _, member := range w.current.committee.Members {
		if condition(member.ID) {
			selected[member.ID] = true
		}
	}
	return selected
}

func (m memberSet) hasOwner(slot committee.Slot) bool { return m[slot.Owner] }

func (m memberSet) hasOwnerOrSource(slot committee.Slot) bool {
	return m[slot.Owner] || slices.ContainsFunc(slot.Sources, func(source committee.NodeID) bool { return m[source] })
}
