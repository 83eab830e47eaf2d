package control

import (
	"net/netip"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/membership/reachability"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// downTimeout is how long a silent process counts as up. One whose connection closes is down at once.
const downTimeout = 4 * membership.PollDuration

// session is what the leader knows of the current incarnation of a node or gateway.
type session struct {
	incarnation uint64
	createdAt   time.Time
	// credential is that of the latest heartbeat, or nil.
	credential *identity.Credential
	// isAddressSilent is the latest Heartbeat.IsAddressSilent.
	isAddressSilent bool
	// previousIncarnation identifies heartbeats that were delayed across a restart.
	previousIncarnation uint64
	// previousCallCount is the number of its heartbeats in this session, of which the first arrived at previousCalledAt.
	previousCallCount int
	previousCalledAt  time.Time
	// alternationCount is how often in a row previousIncarnation has returned. A delayed heartbeat causes that once.
	alternationCount int
	seenAt           time.Time
	isDisconnected   bool

	// pollSequence is the sequence number of the poll that set the next four fields.
	pollSequence   uint64
	epoch          uint64
	policyVersion  uint64
	checkpointHash blob.Hash
	// isCollected means that the agent holds no document that the leader has not merged.
	isCollected bool
	// sentCheckpointHash and sentSequence identify the latest snapshot whose checkpoint this leader sent to the agent.
	// storedSequence is that of the one that the agent holds, or 0.
	sentCheckpointHash           blob.Hash
	sentSequence, storedSequence uint64
	sentPolicyVersion            uint64
	// acceptedPartitions is the acceptance that the agent holds for epoch.
	acceptedPartitions committee.ShardSet

	// format and version are those of the latest poll.
	format  int
	version string

	loss lossDeclaration

	reportSequence uint64
	report         membership.NodeReport
	// awaitedSlots are the slots that every report of this epoch has listed as incomplete.
	// Unlike IncompleteSlots, they do not return when the node misses a write.
	awaitedSlots map[int]committee.ShardSet
	// gaps also covers the reports of earlier incarnations.
	gaps    slotGaps
	traffic *membership.Traffic
	// slowNodes, fillAddress and writerKeyID are set only for gateways.
	slowNodes   []committee.NodeID
	fillAddress netip.AddrPort
	writerKeyID uint32

	// probes is nil until the process reports any.
	probes        *reachability.Report
	probeSequence uint64

	// accusations is keyed by the accused node.
	accusations map[committee.NodeID]receivedAccusation
}

func (s *session) recordReport(report membership.NodeReport) {
	awaited := make(map[int]committee.ShardSet, len(report.IncompleteSlots))
	for partition, shards := range report.IncompleteSlots {
		if report.Epoch == s.report.Epoch {
			shards = shards.Intersect(s.awaitedSlots[partition])
		}
		awaited[partition] = shards.Subtract(report.BehindSlots[partition])
	}
	s.report, s.awaitedSlots, s.gaps = report, awaited, s.gaps.addReport(report)
}

// admitPreviousIncarnation counts a heartbeat of previousIncarnation, and reports whether that process must be running,
// as when it was a delayed heartbeat that created s. The last poll and report of a killed one may arrive at any time.
func (s *session) admitPreviousIncarnation() bool {
	if s.previousCallCount++; s.previousCallCount == 1 {
		s.previousCalledAt = time.Now()
	}
	return s.previousCallCount > 2 && time.Since(s.previousCalledAt) >= membership.PollDuration && time.Since(s.createdAt) >= downTimeout/2
}

func (s *session) isDown() bool {
	return s.isDisconnected || time.Since(s.seenAt) > downTimeout
}

// isDuplicated reports whether two running processes have the session's identity.
func (s *session) isDuplicated() bool {
	return s.alternationCount > 1 && time.Since(s.createdAt) < downTimeout
}

func (s *session) isUp() bool { return !s.isDown() }

// isIntact reports whether the session counts as a witness of a recovery. A node without a checkpoint proves nothing: it may be
// a former witness that was wiped as a standby. Any peer can forward a committee, but only a recovered leader sends a checkpoint.
func (s *session) isIntact() bool { return s.isCollected && s.checkpointHash != blob.Hash{} }

func (t *term) getNodeSessionLocked(node committee.NodeID) *session {
	return t.sessions[identity.Peer{Role: identity.RoleNode, ID: string(node)}]
}

// nodeObservation is a copy of what the leader knows of a node, for use without the mutex.
type nodeObservation struct {
	isDown          bool
	isDuplicated    bool
	isAddressSilent bool
	incarnation     uint64
	silence         time.Duration
	// hasCurrentReport means that report describes the observed epoch.
	hasCurrentReport bool
	report           membership.NodeReport
	awaitedSlots     map[int]committee.ShardSet
	gaps             slotGaps
}

// observation is a consistent copy of a snapshot and of its members' sessions.
type observation struct {
	*snapshot
	nodes map[committee.NodeID]*nodeObservation
	// verdicts has the nodes that are up and that a probe has failed to reach. gatewayCount gateways probe.
	verdicts     map[committee.NodeID]reachability.Verdict
	gatewayCount int
}

// observeNodes requires that s has a committee.
func (t *term) observeNodes(s *snapshot) observation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	result := observation{snapshot: s, nodes: make(map[committee.NodeID]*nodeObservation, len(s.committee.Members))}
	for _, member := range s.committee.Members {
		// A node gets downTimeout to find a new leader.
		silence := time.Since(t.startedAt)
		node := &nodeObservation{silence: silence, isDown: silence > downTimeout}
		if session := t.getNodeSessionLocked(member.ID); session != nil {
			*node = nodeObservation{
				isDown:           session.isDown(),
				isDuplicated:     session.isDuplicated(),
				isAddressSilent:  session.isAddressSilent,
				incarnation:      session.incarnation,
				silence:          time.Since(session.seenAt),
				hasCurrentReport: session.report.Epoch == s.committee.Epoch && !session.isDuplicated(),
				report:           session.report,
				awaitedSlots:     session.awaitedSlots,
			}
			if !node.isDuplicated {
				node.gaps = session.gaps
			}
		}
		result.nodes[member.ID] = node
	}
	reports := t.getProbeReportsLocked(s.committee)
	result.verdicts, result.gatewayCount = reachability.JudgeReports(s.committee, reports), len(reports.Gateways)
	return result
}

// isSlotComplete reports whether the node, which owns the slot, is up and holds all its data that
// can be rebuilt.
func (n *nodeObservation) isSlotComplete(partition, shard int) bool {
	return !n.isDown && n.hasCurrentReport && !n.report.IsDiskUnreadable && !n.report.IncompleteSlots[partition].Has(shard)
}

// hasLostBlob reports whether the node, which owns the slot, lacks only pairs that cannot be rebuilt.
func (n *nodeObservation) hasLostBlob(partition, shard int) bool {
	return n.isSlotComplete(partition, shard) && n.report.LostSlots[partition].Has(shard)
}

// isSlotAwaited reports whether the node, which owns the slot, has not yet completed it in this epoch.
func (n *nodeObservation) isSlotAwaited(partition, shard int) bool {
	return !n.hasCurrentReport || n.awaitedSlots[partition].Has(shard)
}

func (o observation) isAccepted(node committee.NodeID, partition int) bool {
	return o.Acceptances[node].Has(partition)
}

// isReleased reports whether the next committee may drop source from the slot, because its owner has everything that
// source can currently provide.
func (o observation) isReleased(source committee.NodeID, partition, shard int) bool {
	slot, node := o.committee.GetSlot(partition, shard), o.nodes[source]
	if slot.Owner == source || slot.Voter != slot.Owner && !o.isAccepted(slot.Owner, partition) {
		return false
	}
	if node.hasCurrentReport && !node.report.HeldSlots[partition].Has(shard) {
		// The pairs of a source that runs on another disk may return (invariant I10).
		return !node.report.DamagedSlots[partition].Has(shard) || o.nodes[slot.Owner].isSlotComplete(partition, shard)
	}
	// A quarantined source's report may claim to hold the slot forever, and these faults prevent a release.
	_, isQuarantined := o.QuarantinedNodes[source]
	isFaulty := node.isDown || node.report.Disk == membership.DiskFailed || o.verdicts[source].IsCutFromPeers
	// A node that cannot store the current committee never learns that it is a source.
	isLagging := node.report.Epoch+1 < o.committee.Epoch ||
		node.report.Epoch < o.committee.Epoch && time.Since(o.committee.StartTime) > downTimeout
	isFaulty = isFaulty || isLagging && node.report.Disk == membership.DiskFull
	return (isFaulty || isQuarantined) && o.nodes[slot.Owner].isSlotComplete(partition, shard)
}

// hasUnseenProcessLocked reports whether a member or an enrolled gateway has no session. It requires a committee.
func (t *term) hasUnseenProcessLocked() bool {
	isNodeUnseen := func(member committee.Member) bool { return !member.Lost && t.getNodeSessionLocked(member.ID) == nil }
	isGatewayUnseen := func(gateway health.Gateway) bool {
		return t.sessions[identity.Peer{Role: identity.RoleGateway, ID: gateway.ID}] == nil
	}
	return slices.ContainsFunc(t.current.committee.Members, isNodeUnseen) ||
		slices.ContainsFunc(t.describeGatewaysLocked(t.current), isGatewayUnseen)
}
