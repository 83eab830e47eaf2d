package control

import (
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/control/rotation"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/membership/reachability"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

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
func (v *clusterView) observeNodes(s *snapshot) observation {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	result := observation{snapshot: s, nodes: make(map[committee.NodeID]*nodeObservation, len(s.committee.Members))}
	for _, member := range s.committee.Members {
		// A node gets downTimeout to find a new leader.
		silence := time.Since(v.startedAt)
		node := &nodeObservation{silence: silence, isDown: silence > downTimeout}
		if session := v.getNodeSessionLocked(member.ID); session != nil {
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
	reports := v.getProbeReportsLocked(s.committee)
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
	// One broken link prevents it too. The source may then have a pair that only the link keeps from the owner.
	isFaulty = isFaulty || node.hasCurrentReport && node.report.DisconnectedSlots[partition].Has(shard) &&
		!o.nodes[slot.Owner].hasLostBlob(partition, shard) && !o.verdicts[slot.Owner].IsUnusable()
	return (isFaulty || isQuarantined) && o.nodes[slot.Owner].isSlotComplete(partition, shard)
}

// countUnneededDisconnectedSlots counts the DisconnectedSlots of node for which isReleased holds.
func (o observation) countUnneededDisconnectedSlots(node committee.NodeID) (count int) {
	params := o.committee.Params
	for partition, shards := range o.nodes[node].report.DisconnectedSlots {
		for shard := range shards.All() {
			if partition >= 0 && partition < params.PartitionCount && shard < params.ShardCount && o.isReleased(node, partition, shard) {
				count++
			}
		}
	}
	return count
}

// getProbeReportsLocked returns the reports of the processes that are up, about the nodes that are up.
func (v *clusterView) getProbeReportsLocked(current *committee.Committee) reachability.Reports {
	reports := reachability.Reports{
		Gateways: map[string]reachability.Report{}, Nodes: map[committee.NodeID]reachability.Report{},
	}
	isDown := func(node committee.NodeID) bool {
		s := v.getNodeSessionLocked(node)
		return s == nil || s.isDown()
	}
	for peer, s := range v.sessions {
		if s.probes == nil || peer.Role == identity.RoleNode && len(s.probes.Unreachable) == 0 || s.isDown() {
			continue
		}
		report := *s.probes
		report.Unreachable = slices.DeleteFunc(slices.Clone(report.Unreachable), isDown)
		if peer.Role == identity.RoleGateway {
			reports.Gateways[peer.ID] = report
		} else if _, isMember := current.GetMember(committee.NodeID(peer.ID)); isMember {
			reports.Nodes[committee.NodeID(peer.ID)] = report
		}
	}
	return reports
}

// describeCluster returns observed as the input of package rotation.
func (v *clusterView) describeCluster(observed observation) rotation.Cluster {
	cluster := rotation.Cluster{
		Input:   v.buildHealthInput(observed),
		Details: make(map[committee.NodeID]rotation.NodeDetails, len(observed.nodes)),
		IsLean:  observed.policy.Layout.IsLean(),
	}
	now, isNeeded := v.config.Now(), observed.findFormerHolders()
	for id, node := range observed.nodes {
		_, isDrained := observed.DrainedNodes[id]
		growth := observed.getPendingGrowth(node)
		cluster.Details[id] = rotation.NodeDetails{
			Reachability:         observed.verdicts[id],
			IsNeeded:             isNeeded[id],
			IsDrained:            isDrained,
			IsInMaintenance:      observed.isInMaintenance(id, now),
			IsAddressUnconfirmed: observed.isAddressUnconfirmed(id, now),
			StoredBytes:          node.report.StoredBytes + growth,
			LiveBytes:            node.report.LiveBytes + growth,
			FreeBytes:            node.report.FreeBytes - growth,

			UnreleasableSlotCount: observed.countUnneededDisconnectedSlots(id),
		}
	}
	return cluster
}

// buildHealthInput returns what the verdict on observed rests on.
func (v *clusterView) buildHealthInput(observed observation) health.Input {
	input := health.Input{
		Committee: observed.committee, Controllers: []health.Controller{},
		Nodes: make(map[committee.NodeID]health.Node, len(observed.nodes)),
	}
	if v.config.GetControllers != nil {
		input.Controllers = v.config.GetControllers()
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	input.EpochAge, input.Gateways = time.Since(v.epochSeenAt), v.describeGatewaysLocked(observed.snapshot)
	input.ForgottenNodes = v.getForgottenNodesLocked()
	start := observed.getEpochStart()
	input.IntactSlots = start.selectIntactSlots(observed)
	for id, node := range observed.nodes {
		report := node.report
		_, isQuarantined := observed.QuarantinedNodes[id]
		input.Nodes[id] = health.Node{
			// Eviction gives a node time to find a new leader. The verdict assumes nothing of one that has not.
			IsDown: node.isDown || v.getNodeSessionLocked(id) == nil, IsQuarantined: isQuarantined,
			IsDuplicated:              node.isDuplicated,
			IsUnreachableFromGateways: observed.verdicts[id].IsCutFromGateways,
			IsUnreachableFromPeers:    observed.verdicts[id].IsCutFromPeers,

			Epoch: report.Epoch, UnsyncedSlots: report.UnsyncedSlots, AwaitedSlots: node.awaitedSlots,
			MissingSlots: report.MissingSlots, UnscannedSlots: report.UnscannedSlots, HeldSlots: report.HeldSlots,
			PartialSlots: start.selectPartialSlots(observed.committee, id, report), DamagedSlots: report.DamagedSlots,
			LostSlots: report.LostSlots, LostBlobCounts: report.LostBlobCounts,

			IsReadOnly:    report.Epoch > 0 && !report.Writable || report.Disk == membership.DiskFailed || report.HasUnknownKey,
			HasUnknownKey: report.HasUnknownKey,
			Disk:          report.Disk, DiskError: report.DiskError, IsDiskUnreadable: report.IsDiskUnreadable,

			IsAtUndecidedLimit: report.IsAtUndecidedLimit, HasUnknownFiles: report.UnknownFileCount > 0,
		}
	}
	return input
}

// describeGatewaysLocked returns the gateways that have a session, and the unrevoked ones with a writer key. The keys
// keep a gateway that is down in the list after a change of leader.
func (v *clusterView) describeGatewaysLocked(state *snapshot) []health.Gateway {
	current, gateways := state.committee, map[string]health.Gateway{}
	hasActiveKey := newWriterCheck(current.WriterKeys)
	for _, key := range current.WriterKeys {
		if key.Gateway != "" && (!key.Retired || state.History.isGatewayEnrolled(current, key.Gateway)) {
			gateways[key.Gateway] = health.Gateway{ID: key.Gateway, IsDown: true}
		}
	}
	for peer, s := range v.sessions {
		_, isEnrolled := gateways[peer.ID]
		if peer.Role != identity.RoleGateway || s.isDown() && !isEnrolled {
			continue
		}
		gateway := health.Gateway{ID: peer.ID, IsDown: s.isDown(), Epoch: s.epoch, Version: s.version}
		gateway.HasUnknownKey = s.writerKeyID != 0 && !current.IsWriterKeyActive(s.writerKeyID) && !current.IsWriterKeyRetired(s.writerKeyID)
		gateway.IsReadOnly = gateway.HasUnknownKey || !hasActiveKey(peer.ID)
		if s.traffic != nil && s.isUp() {
			gateway.Reads = health.ResponseCounts(s.traffic.RecentReads)
			gateway.Writes = health.ResponseCounts(s.traffic.RecentWrites)
		}
		if s.probes != nil && s.isUp() {
			gateway.UnreachableNodes = s.probes.Unreachable
		}
		gateways[peer.ID] = gateway
	}
	result := make([]health.Gateway, 0, len(gateways))
	for _, id := range slices.Sorted(maps.Keys(gateways)) {
		result = append(result, gateways[id])
	}
	return result
}
