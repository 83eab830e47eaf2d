package control

import (
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// buildHealthInput returns what the verdict on observed rests on.
func (t *term) buildHealthInput(observed observation) health.Input {
	input := health.Input{
		Committee: observed.committee, Controllers: []health.Controller{},
		Nodes: make(map[committee.NodeID]health.Node, len(observed.nodes)),
	}
	if t.config.GetControllers != nil {
		input.Controllers = t.config.GetControllers()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	input.EpochAge, input.Gateways = time.Since(t.epochSeenAt), t.describeGatewaysLocked(observed.snapshot)
	input.ForgottenNodes = t.getForgottenNodesLocked()
	start := observed.getEpochStart()
	input.IntactSlots = start.selectIntactSlots(observed)
	for id, node := range observed.nodes {
		report := node.report
		_, isQuarantined := observed.QuarantinedNodes[id]
		input.Nodes[id] = health.Node{
			// Eviction gives a node time to find a new leader. The verdict assumes nothing of one that has not.
			IsDown: node.isDown || t.getNodeSessionLocked(id) == nil, IsQuarantined: isQuarantined,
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

// getForgottenNodesLocked returns the unlisted nodes that have reported pairs.
func (t *term) getForgottenNodesLocked() []committee.NodeID {
	return slices.DeleteFunc(t.getUnlistedNodesLocked(), func(node committee.NodeID) bool {
		return t.getNodeSessionLocked(node).report.LiveBytes == 0
	})
}

// describeGatewaysLocked returns the gateways that have a session, and the unrevoked ones with a writer key. The keys
// keep a gateway that is down in the list after a change of leader.
func (t *term) describeGatewaysLocked(state *snapshot) []health.Gateway {
	current, gateways := state.committee, map[string]health.Gateway{}
	for _, key := range current.WriterKeys {
		if key.Gateway != "" && (!key.Retired || state.History.isGatewayEnrolled(current, key.Gateway)) {
			gateways[key.Gateway] = health.Gateway{ID: key.Gateway, IsDown: true}
		}
	}
	for peer, s := range t.sessions {
		_, isEnrolled := gateways[peer.ID]
		if peer.Role != identity.RoleGateway || s.isDown() && !isEnrolled {
			continue
		}
		gateway := health.Gateway{ID: peer.ID, IsDown: s.isDown(), Epoch: s.epoch, Version: s.version}
		gateway.HasUnknownKey = s.writerKeyID != 0 && !current.IsWriterKeyActive(s.writerKeyID) && !current.IsWriterKeyRetired(s.writerKeyID)
		gateway.IsReadOnly = gateway.HasUnknownKey || !hasActiveWriterKey(current.WriterKeys, peer.ID)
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
