package membership

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/vanterra/gimbal/internal/base/version"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership/reachability"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// heartbeatTimeout ends a heartbeat that transfers nothing, and so bounds the failover from a paused controller.
	heartbeatTimeout = PollDuration + 4*time.Second
	// minReportInterval coalesces bursts of ReportNow.
	minReportInterval      = 50 * time.Millisecond
	minMeasurementInterval = time.Second
	maxReasonLength        = 200
)

var retryBackoff = wait.Backoff{MinDelay: 50 * time.Millisecond, MaxDelay: time.Second}

// Run exchanges heartbeats until ctx ends, and then returns nil. getReport is nil on gateways.
// Calls to getReport do not overlap.
func (a *Agent) Run(ctx context.Context, getReport func() NodeReport) error {
	if a.config.Controller == nil {
		<-ctx.Done()
		return nil
	}
	sender := &heartbeatSender{agent: a, getReport: getReport, semaphore: make(chan struct{}, 1), meter: trafficMeter{gatherer: a.config.Gatherer}}
	// Reports travel beside the poll and never cancel it, so the controller can take a
	// cancelled poll to mean that the process is gone.
	var group sync.WaitGroup
	group.Go(func() { sender.sendReports(ctx) })
	if a.config.Self.Role == identity.RoleGateway {
		group.Go(func() { sender.requestConfirmations(ctx) })
	}
	sender.pollUpdates(ctx)
	group.Wait()
	return nil
}

// ReportNow sends the node's report without waiting for the next poll. It never blocks.
func (a *Agent) ReportNow() {
	wait.SendSignal(a.reportDue)
}

// SetPollDeferral makes the poll after a new committee wait until the time that getDeferral returns.
func (a *Agent) SetPollDeferral(getDeferral func() time.Time) { a.getPollDeferral.Store(&getDeferral) }

// ExpeditePoll ends the deferral of the poll in epoch. It never blocks.
func (a *Agent) ExpeditePoll(epoch uint64) {
	if a.expeditedEpoch.Swap(epoch) != epoch {
		wait.SendSignal(a.pollExpedited)
	}
}

// IsPollExpedited reports whether epoch is the latest argument of ExpeditePoll.
func (a *Agent) IsPollExpedited(epoch uint64) bool { return a.expeditedEpoch.Load() == epoch }

// deferPoll returns at deadline, or once ExpeditePoll has been called for the present epoch.
func (a *Agent) deferPoll(ctx context.Context, deadline time.Time) {
	for ctx.Err() == nil && time.Now().Before(deadline) && !a.IsPollExpedited(a.GetCommittee().Epoch) {
		select {
		case <-time.After(time.Until(deadline)):
		case <-a.pollExpedited:
		case <-ctx.Done():
		}
	}
}

// SuspendHeartbeats stops or resumes all heartbeats, and returns the previous value of isSuspended.
func (a *Agent) SuspendHeartbeats(isSuspended bool) bool { return a.isSuspended.Swap(isSuspended) }

// AreHeartbeatsSuspended returns the latest argument of SuspendHeartbeats.
func (a *Agent) AreHeartbeatsSuspended() bool { return a.isSuspended.Load() }

// SetAddressSilent sets IsAddressSilent in later heartbeats.
func (a *Agent) SetAddressSilent(isSilent bool) { a.isAddressSilent.Store(isSilent) }

// IsAddressSilent returns the latest argument of SetAddressSilent.
func (a *Agent) IsAddressSilent() bool { return a.isAddressSilent.Load() }

// SetProbeReport makes later heartbeats carry report.
func (a *Agent) SetProbeReport(report reachability.Report) { a.probeReport.Store(&report) }

// ListUnreachableNodes returns those of the latest argument of SetProbeReport. The caller must not modify them.
func (a *Agent) ListUnreachableNodes() []committee.NodeID {
	if report := a.probeReport.Load(); report != nil {
		return report.Unreachable
	}
	return nil
}

// ReportFaultyNode tells the controller that node served provably wrong data. It never blocks.
// Delivery is best effort: a node that keeps lying is accused again.
func (a *Agent) ReportFaultyNode(node committee.NodeID, reason string) {
	// Truncation by runes keeps the text valid UTF-8, which CBOR requires.
	runes := []rune(reason)
	select {
	case a.faultReports <- FaultReport{Node: node, Reason: string(runes[:min(len(runes), maxReasonLength)])}:
		a.ReportNow()
	default:
	}
}

type heartbeatSender struct {
	agent     *Agent
	getReport func() NodeReport
	// semaphore guards sequence, so that a later report has a higher sequence number.
	semaphore chan struct{}
	sequence  uint64

	// Only pollUpdates uses meter and traffic.
	meter   trafficMeter
	traffic *Traffic
}

func (s *heartbeatSender) pollUpdates(ctx context.Context) {
	var reply HeartbeatReply
	var retryDelay time.Duration
	for ctx.Err() == nil {
		var err error
		reply, err = s.sendHeartbeat(ctx, s.buildPoll(reply))
		if errors.Is(err, identity.ErrRevoked) {
			s.agent.isRevoked.Store(true)
		}
		if err == nil {
			s.agent.RecordControllerClock(reply.Clock)
			err = s.agent.ApplyReply(reply)
		}
		if err == nil {
			retryDelay = 0
			if getDeferral := s.agent.getPollDeferral.Load(); getDeferral != nil && reply.Documents.Committee != nil {
				s.agent.deferPoll(ctx, (*getDeferral)())
			}
			continue
		}
		// Log once for each outage, when it has outlasted the quick retries.
		if retryDelay < retryBackoff.MaxDelay && retryBackoff.GetNextDelay(retryDelay) == retryBackoff.MaxDelay {
			s.agent.config.Logger.Warn("heartbeats are failing", "error", err)
		}
		retryDelay = retryBackoff.GetNextDelay(retryDelay)
		wait.Sleep(ctx, wait.ApplyJitter(retryDelay))
	}
}

// buildPoll returns the poll that follows previous.
func (s *heartbeatSender) buildPoll(previous HeartbeatReply) Heartbeat {
	// A gateway always measures, because its failed responses count in the cluster's health.
	if isGateway := s.getReport == nil; !previous.IsWatched && !isGateway || s.meter.gatherer == nil {
		s.traffic = nil
	} else if time.Since(s.meter.measuredAt) >= minMeasurementInterval {
		s.traffic = s.meter.measureRates()
	}
	poll := s.agent.describeDocuments(previous.Collect)
	poll.Traffic, poll.Version, poll.WriterKeyID = s.traffic, version.GetVersion(), s.agent.writerKeyID.Load()
	poll.Prewarm = s.agent.GetPrewarmStatus()
	if address := s.agent.fillAddress.Load(); address != nil {
		poll.FillAddress = *address
	}
	if getSlowNodes := s.agent.getSlowNodes.Load(); getSlowNodes != nil {
		poll.SlowNodes = (*getSlowNodes)()
	}
	return poll
}

func (s *heartbeatSender) sendReports(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.agent.reportDue:
		}
		var heartbeat Heartbeat
		for range len(s.agent.faultReports) {
			heartbeat.FaultReports = append(heartbeat.FaultReports, <-s.agent.faultReports)
		}
		// The next poll repeats the report, so only fault reports need a retry.
		if _, err := s.sendHeartbeat(ctx, heartbeat); err != nil && len(heartbeat.FaultReports) > 0 {
			for _, faultReport := range heartbeat.FaultReports {
				s.agent.ReportFaultyNode(faultReport.Node, faultReport.Reason)
			}
			wait.Sleep(ctx, retryBackoff.MaxDelay)
		}
		wait.Sleep(ctx, minReportInterval)
	}
}

func (s *heartbeatSender) sendHeartbeat(ctx context.Context, heartbeat Heartbeat) (HeartbeatReply, error) {
	if s.agent.isSuspended.Load() {
		return HeartbeatReply{}, errors.New("heartbeats are suspended")
	}
	s.semaphore <- struct{}{}
	s.sequence++
	heartbeat.Incarnation, heartbeat.Sequence = s.agent.incarnation, s.sequence
	heartbeat.Probes, heartbeat.IsAddressSilent = s.agent.probeReport.Load(), s.agent.IsAddressSilent()
	heartbeat.Format = committee.LatestFormat
	if s.getReport != nil {
		heartbeat.Report = new(s.getReport())
	}
	<-s.semaphore

	ctx, cancel := wait.WithIdleTimeout(ctx, heartbeatTimeout)
	defer cancel()
	startTime := time.Now()
	reply, err := s.agent.config.Controller.ExchangeHeartbeat(ctx, heartbeat)
	if time.Since(startTime) > heartbeatTimeout {
		// Signed documents stay valid, but the rest of a slow reply is outdated. IsRecovering keeps it from counting as contact.
		return HeartbeatReply{Documents: reply.Documents, IsRecovering: true}, err
	}
	if err == nil {
		s.agent.deliverStoreReply(reply.Store)
	}
	return reply, err
}

// describeDocuments returns a poll that names the persisted documents and answers collect.
func (a *Agent) describeDocuments(collect *CollectRequest) Heartbeat {
	defer a.lockDocuments()()
	heartbeat := Heartbeat{
		IsPoll:              true,
		Epoch:               a.getEpoch(),
		PolicyVersion:       a.persistedPolicyVersion,
		RoutingStateVersion: a.routingState.Version,
		PolicyID:            a.policy.Load().history.GetID(),
	}
	heartbeat.PolicyRecoveryRevision = a.persistedRecoveryRevision
	if a.documents.Checkpoint != nil {
		heartbeat.CheckpointHash = blob.Sum(a.documents.Checkpoint)
	}
	if a.acceptance.Epoch == heartbeat.Epoch {
		heartbeat.AcceptedPartitions = a.acceptance.Partitions
	}
	if collect != nil {
		heartbeat.Collected = &Documents{Checkpoint: a.documents.Checkpoint}
		if heartbeat.Epoch > collect.Epoch {
			heartbeat.Collected.Committee = a.documents.Committee
		}
		if heartbeat.PolicyVersion > collect.PolicyVersion || IsFromLaterLeader(heartbeat.PolicyRecoveryRevision, collect.PolicyRecoveryRevision) {
			heartbeat.Collected.Policy = a.documents.Policy
		}
	}
	return heartbeat
}
