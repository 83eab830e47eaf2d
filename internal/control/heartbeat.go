package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const maxReasonSize = 1024

// ServeHeartbeat serves a heartbeat of the authenticated node or gateway peer.
func (c *Controller) ServeHeartbeat(ctx context.Context, peer identity.Peer, heartbeat membership.Heartbeat) (membership.HeartbeatReply, error) {
	var reply membership.HeartbeatReply
	c.callers.recordCall(peer)
	t, err := c.getTerm()
	if err != nil {
		return reply, err
	}
	if err := validateHeartbeat(peer, heartbeat); err != nil {
		return reply, err
	}
	if err := t.getSnapshot().checkFormat(peer, heartbeat.Format); err != nil {
		return reply, err
	}
	// A starting gateway takes the reply as proof of the current policy, so a deposed leader must not answer.
	if peer.Role == identity.RoleGateway && heartbeat.IsPoll && heartbeat.RoutingStateVersion == 0 {
		if err := t.confirmLeadership(ctx); err != nil {
			return reply, err
		}
	}
	if heartbeat.Collected != nil {
		if err := cmp.Or(t.mergeDocuments(*heartbeat.Collected), t.checkControllerSet()); err != nil {
			return reply, err
		}
	}
	s, err := t.heartbeats.recordHeartbeat(peer, getCredential(ctx), heartbeat)
	if err != nil {
		return reply, err
	}
	if !heartbeat.IsPoll {
		if reply.Store = t.counters.buildStoreReply(peer, s); heartbeat.NeedsPolicyConfirmation {
			reply.ConfirmedPolicyVersion = t.policy.confirmPolicyVersion(ctx)
		}
		return reply, nil
	}
	var acceptance *membership.Acceptance
	var revocationError error
	pollDuration, isWatched := t.heartbeats.getPollDuration()
	_, err = t.waitUntil(ctx, pollDuration, func() bool {
		if revocationError = t.current.checkCredential(getCredential(ctx)); revocationError != nil {
			return true
		}
		reply, acceptance = t.heartbeats.buildReplyLocked(peer, s, heartbeat)
		documents := reply.Documents
		return acceptance != nil || reply.RoutingState != nil || reply.Collect != nil ||
			documents.Committee != nil || documents.Checkpoint != nil || documents.Policy != nil
	})
	if revocationError != nil {
		return membership.HeartbeatReply{}, revocationError
	}
	if ctx.Err() != nil {
		t.mutex.Lock()
		s.isDisconnected = s.isDisconnected || s.pollSequence == heartbeat.Sequence
		t.mutex.Unlock()
	}
	reply.IsWatched, reply.Store = isWatched, t.counters.buildStoreReply(peer, s)
	reply.Clock = c.config.Now().UnixMilli()
	if acceptance != nil {
		reply.Documents.Acceptance = membership.SignDocument(c.config.ClusterKey, acceptance)
	}
	return reply, err
}

func validateHeartbeat(peer identity.Peer, heartbeat membership.Heartbeat) error {
	if peer.Role != identity.RoleNode && (peer.Role != identity.RoleGateway || heartbeat.Report != nil) {
		return newInvalidError("%s may not send this heartbeat", peer)
	}
	if heartbeat.Incarnation == 0 {
		return newInvalidError("the heartbeat has no incarnation")
	}
	if report := heartbeat.Report; report != nil && max(
		len(report.IncompleteSlots), len(report.HeldSlots), len(report.LostSlots), len(report.UnsyncedSlots),
		len(report.MissingSlots), len(report.LostBlobCounts), len(report.MaxPairCounts), len(report.KnownPairCounts),
		len(report.PartialSlots), len(report.DamagedSlots), len(report.FirstGapEpochs), len(report.UnscannedSlots),
		len(report.DisconnectedSlots),
	) > blob.MaxPartitionCount {
		return newInvalidError("the report lists more than %d partitions", blob.MaxPartitionCount)
	}
	if report := heartbeat.Report; report != nil && len(report.Disk)+len(report.DiskError) > 2*membership.MaxDiskErrorLength {
		return newInvalidError("the disk error exceeds %d bytes", membership.MaxDiskErrorLength)
	}
	if !isTrafficValid(heartbeat.Traffic) || peer.Role != identity.RoleGateway && len(heartbeat.SlowNodes) > 0 {
		return newInvalidError("the traffic or the slow nodes in the heartbeat are out of range")
	}
	if len(heartbeat.Version) > committee.MaxNameLength {
		return newInvalidError("the version exceeds %d bytes", committee.MaxNameLength)
	}
	if heartbeat.Probes != nil && len(heartbeat.Probes.Unreachable) > committee.MaxMemberCount {
		return newInvalidError("the heartbeat lists more than %d unreachable nodes", committee.MaxMemberCount)
	}
	if len(heartbeat.FaultReports) > membership.MaxFaultReportCount {
		return newInvalidError("the heartbeat has more than %d fault reports", membership.MaxFaultReportCount)
	}
	for _, faultReport := range heartbeat.FaultReports {
		if len(faultReport.Reason) > maxReasonSize {
			return newInvalidError("a fault report's reason exceeds %d bytes", maxReasonSize)
		}
	}
	return nil
}

// heartbeatHandler records heartbeats in sessions, and builds their replies. The mutex guards its fields.
type heartbeatHandler struct {
	*leaderState

	routing         *routingPublisher
	policyTransfers policyTransfers
	// watchedAt is the time of the latest call to GetLiveStatus.
	watchedAt time.Time
}

func (h *heartbeatHandler) recordHeartbeat(peer identity.Peer, credential *identity.Credential, heartbeat membership.Heartbeat) (*session, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// A merge may have revealed the revocation since the call began.
	if err := h.current.checkCredential(credential); err != nil {
		return nil, err
	}
	s := h.sessions[peer]
	if s == nil || s.incarnation != heartbeat.Incarnation {
		replacement := &session{incarnation: heartbeat.Incarnation, createdAt: time.Now(), faultReports: map[committee.NodeID]receivedFaultReport{}}
		if s != nil {
			if heartbeat.Incarnation == s.previousIncarnation && !s.admitPreviousIncarnation() {
				return nil, fmt.Errorf("%w: %s has restarted since this heartbeat", ErrUnavailable, peer)
			}
			replacement.previousIncarnation, replacement.gaps = s.incarnation, s.gaps
			if heartbeat.Incarnation == s.previousIncarnation {
				replacement.alternationCount = s.alternationCount + 1
			}
		}
		s, h.sessions[peer] = replacement, replacement
	}
	s.seenAt, s.credential, s.isAddressSilent = time.Now(), credential, heartbeat.IsAddressSilent
	s.recordProbes(heartbeat)
	if heartbeat.Report != nil && heartbeat.Sequence > s.reportSequence {
		s.reportSequence = heartbeat.Sequence
		s.recordReport(*heartbeat.Report)
		h.counters.recordDiskReportLocked(committee.NodeID(peer.ID), s)
		if !getUnacceptedPartitions(h.current, committee.NodeID(peer.ID), s).IsEmpty() {
			h.requestStep()
		}
	}
	// A node's fault report has the weight of its shards, so like its report it is void in another epoch.
	hasWeight := peer.Role == identity.RoleGateway || h.current.committee != nil && heartbeat.Report != nil && heartbeat.Report.Epoch == h.current.getEpoch()
	for _, faultReport := range heartbeat.FaultReports {
		if _, isMember := h.current.findMember(faultReport.Node); isMember && hasWeight {
			s.faultReports[faultReport.Node] = receivedFaultReport{faultReport.Reason, time.Now(), h.current.committee}
		}
	}
	if heartbeat.IsPoll && heartbeat.Sequence > s.pollSequence {
		h.finishPolicyTransferLocked(peer)
		return s, h.recordPollLocked(s, heartbeat)
	}
	return s, nil
}

func (h *heartbeatHandler) recordPollLocked(s *session, poll membership.Heartbeat) error {
	// A checkpoint replica's checkpoint is replaced only after the leader has seen it. Otherwise a second
	// leader, with a store of its own, could have its reservation overwritten unnoticed.
	isCheckpointKnown := poll.Collected != nil || s.isCollected && poll.CheckpointHash == s.checkpointHash ||
		h.mergedCheckpoints[poll.CheckpointHash] || slices.Contains([]blob.Hash{{}, h.current.checkpointHash, s.sentCheckpointHash}, poll.CheckpointHash)
	isAhead := poll.Epoch > h.current.getEpoch() || h.hasUnmergedPolicyLocked(poll)
	s.pollSequence, s.isDisconnected, s.isCollected = poll.Sequence, false, isCheckpointKnown && !isAhead
	s.epoch, s.policyVersion, s.checkpointHash = poll.Epoch, poll.PolicyVersion, poll.CheckpointHash
	switch s.acceptedPartitions = poll.AcceptedPartitions; poll.CheckpointHash {
	case h.current.checkpointHash:
		s.storedSequence = h.current.sequence
	case s.sentCheckpointHash:
		s.storedSequence = s.sentSequence
	default:
		s.storedSequence = 0
	}
	s.traffic, s.slowNodes, s.fillAddress, s.writerKeyID = poll.Traffic, poll.SlowNodes, poll.FillAddress, poll.WriterKeyID
	s.format, s.version, s.prewarmStatus = max(poll.Format, 1), poll.Version, poll.Prewarm
	if isAhead && poll.Collected != nil {
		return newInvalidError("no document supports epoch %d and policy version %d", poll.Epoch, poll.PolicyVersion)
	}
	if h.replication.checkpointed != h.current || h.current.hasReservation() {
		h.requestStep()
	}
	return nil
}

// hasUnmergedPolicyLocked reports whether the leader must collect the policy of poll; see stateEditor.mergePolicy.
func (h *heartbeatHandler) hasUnmergedPolicyLocked(poll membership.Heartbeat) bool {
	own := &h.current.policy
	if h.current.isRecovered {
		return poll.PolicyVersion > own.Version
	}
	return poll.PolicyVersion > own.Version && !h.deferredPolicyVersions[poll.PolicyVersion] ||
		membership.IsFromLaterLeader(poll.PolicyRecoveryRevision, own.RecoveryRevision)
}

// buildReplyLocked returns what the sender of poll lacks. The acceptance is not yet signed.
func (h *heartbeatHandler) buildReplyLocked(peer identity.Peer, s *session, poll membership.Heartbeat) (membership.HeartbeatReply, *membership.Acceptance) {
	var reply membership.HeartbeatReply
	current, node := h.current, committee.NodeID(peer.ID)
	reply.IsRecovering = !current.isRecovered
	if !s.isCollected || current.isRecovered && h.deferredPolicyVersions[poll.PolicyVersion] && h.hasUnmergedPolicyLocked(poll) {
		reply.Collect = &membership.CollectRequest{
			Epoch: current.getEpoch(), PolicyVersion: current.policy.Version, PolicyRecoveryRevision: current.policy.RecoveryRevision,
		}
		return reply, nil
	}
	isGateway := peer.Role == identity.RoleGateway
	if isGateway && reply.IsRecovering {
		reply.ProvisionalRoutingState = h.routing.provisionalRoutingState
	}
	var acceptance *membership.Acceptance
	if !isGateway {
		acceptance = h.replication.getAcceptanceLocked(node, poll)
	}
	// A gateway can use a stale committee to read from the minority of nodes that is up.
	sendsState := current.isRecovered || isGateway && h.isStalledLocked() && !h.recovery.isCommitteeWithheldLocked()
	sendsRestrictions := !isGateway && h.replication.storesRestrictionsLocked(node, poll)
	if (sendsState || sendsRestrictions) && poll.PolicyVersion < current.policy.Version {
		if h.startPolicyTransferLocked(peer, s, current.policyHistory.EstimateUpdateSize(poll.PolicyID)) {
			reply.Documents.Policy = current.policyHistory.GetUpdate(poll.PolicyID)
		} else if isGateway || h.checkpointReplicas[node] > 0 {
			// RoutingState confirms a gateway's policy, and a checkpoint makes a checkpoint replica count as intact.
			return reply, acceptance
		}
	}
	if !isGateway && h.replication.needsCheckpointLocked(node, poll) {
		reply.Documents.Checkpoint = current.documents.Checkpoint
		s.sentCheckpointHash, s.sentSequence = current.checkpointHash, current.sequence
	}
	// A replica stores the checkpoint with the restrictions only in its epoch. A gateway may forward that committee to it too.
	if poll.Epoch < current.getEpoch() && (sendsState || sendsRestrictions && !h.recovery.isCommitteeWithheldLocked()) {
		reply.Documents.Committee = current.documents.Committee
	}
	if !sendsState {
		return reply, acceptance
	}
	if current.isRecovered && h.routing.routingState != nil && poll.RoutingStateVersion != h.routing.routingState.Version {
		if reply.RoutingState = new(*h.routing.sharedRoutingState); !isGateway {
			reply.RoutingState.FillAddresses, reply.RoutingState.NextOwners = nil, h.routing.announcedSlots[node]
		}
	}
	if isGateway {
		reply.LeaseKey = deriveLeaseKey(h.config.ClusterKey, current.committee)
	}
	return reply, acceptance
}

// getPollDuration shortens polls while the status page is watched, as far as the cluster's size allows.
func (h *heartbeatHandler) getPollDuration() (duration time.Duration, isWatched bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.watchedAt) > watchDuration {
		return membership.PollDuration, false
	}
	return min(membership.PollDuration, time.Second+time.Duration(len(h.sessions))*routingStateIntervalPerNode), true
}
