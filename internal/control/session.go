package control

import (
	"net/netip"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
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
	acceptedPartitions committee.PartitionSet

	// format and version are those of the latest poll.
	format  int
	version string

	loss lossDeclaration
	// lossEpoch is an epoch that includes the declaration, or 0 until there is one.
	lossEpoch uint64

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
	// prewarmStatus is nil for a node.
	prewarmStatus *membership.PrewarmStatus

	// probes is nil until the process reports any.
	probes        *reachability.Report
	probeSequence uint64

	// faultReports is keyed by the accused node.
	faultReports map[committee.NodeID]receivedFaultReport
}

func (s *session) recordReport(report membership.NodeReport) {
	awaited := make(map[int]committee.ShardSet, len(report.IncompleteSlots))
	for partition, shards := range report.IncompleteSlots {
		if report.Epoch == s.report.Epoch {
			shards = shards.Intersect(s.awaitedSlots[partition])
		}
		awaited[partition] = shards.Subtract(report.BehindSlots[partition])
	}
	if report.Epoch == 0 { // The store is closed, so its pairs stay as they are.
		report.Conversion = s.report.Conversion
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

// isIntact reports whether the session counts as a checkpoint replica of a recovery. A node without a checkpoint proves nothing: it may be
// a former checkpoint replica that was wiped as a standby. Any peer can forward a committee, but only a recovered leader sends a checkpoint.
func (s *session) isIntact() bool { return s.isCollected && s.checkpointHash != blob.Hash{} }
