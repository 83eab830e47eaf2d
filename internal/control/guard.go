package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/control/planner"
	"github.com/vanterra/gimbal/internal/control/rotation"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// StopVerdict answers CheckStop.
type StopVerdict struct {
	// Objection is empty if reads and writes would work without the nodes.
	Objection string `json:"objection"`
}

// CheckStop reports whether reads and writes would work if nodes stopped now.
func (c *Controller) CheckStop(ctx context.Context, nodes []committee.NodeID) (StopVerdict, error) {
	t, err := c.getReadyTerm(ctx)
	if err != nil {
		return StopVerdict{}, err
	}
	for _, node := range nodes {
		if _, isMember := t.getSnapshot().findMember(node); !isMember {
			return StopVerdict{}, newInvalidError("node %q is not a member", node)
		}
	}
	if err := t.prober.probeOwners(ctx); err != nil {
		return StopVerdict{}, err
	}
	if err := t.describeCluster(t.observeNodes(t.getSnapshot())).CheckStop(nodes); err != nil {
		return StopVerdict{Objection: err.Error()}, nil //nolint:nilerr // The objection is the answer.
	}
	return StopVerdict{}, nil
}

// getObservedTerm is getReadyTerm, once the nodes have had the time to find this leader.
func (c *Controller) getObservedTerm(ctx context.Context) (*term, error) {
	t, err := c.getReadyTerm(ctx)
	if err == nil {
		_, err = t.pollUntil(ctx, callTimeout, t.areNodesObservedLocked)
	}
	return t, err
}

// changeGuard refuses an operator's change that the running processes could not sustain.
type changeGuard struct {
	*leaderState

	planner *epochPlanner
	prober  *prober
}

// waitForGuardInput returns nil once the sessions show all that guardChange needs to judge change.
func (g *changeGuard) waitForGuardInput(ctx context.Context, change Change) error {
	isRevoked := func(role identity.Role) bool {
		return slices.ContainsFunc(change.Revoke, func(peer identity.Peer) bool { return peer.Role == role })
	}
	hasNewAddress := func(added committee.Member) bool {
		known, isMember := g.getSnapshot().findMember(added.ID)
		return isMember && known.Address != added.Address
	}
	switch {
	case change.IsForced:
		return nil
	case isRevoked(identity.RoleNode) || slices.ContainsFunc(change.AddNodes, hasNewAddress):
		return g.prober.probeOwners(ctx)
	case isRevoked(identity.RoleGateway) || len(change.RetireWriterKeys) > 0:
		return g.prober.waitForReconnection(ctx)
	}
	return nil
}

// guardChange refuses a change that would stop reads or writes, or fill a disk, unless it is forced. next includes
// change, and plan is its plan.
func (g *changeGuard) guardChange(next *snapshot, change Change, plan epochPlan) error {
	previous := g.getSnapshot()
	if err := checkActivations(previous, change, plan); err != nil && !change.IsForced {
		return err
	}
	roomError := g.checkRoom(previous, change, plan)
	err := errors.Join(
		roomError, checkStandbyRoom(change, plan), checkMaintenance(change, plan.cluster),
		checkRevokedNodes(next, change, plan.cluster), g.checkGateways(previous, next, plan.cluster), g.checkForgottenNodes(change),
		g.checkFaultLimits(previous, change, plan), plan.cluster.CheckInterruption(g.recordAddressChanges(previous, next, change)),
	)
	if err != nil && !change.IsForced {
		return newInvalidError("%v; --force overrides this check", err)
	}
	next.Changes.IgnoresRoom = next.Changes.IgnoresRoom || roomError != nil
	for _, node := range change.getMovingNodes() {
		delete(next.MaintenanceEndTimes, node)
	}
	for _, node := range change.DeclareLost {
		delete(next.MaintenanceEndTimes, node)
	}
	return nil
}

// checkForgottenNodes refuses to enroll a node with the records of a lost epoch, which could override later deletions.
func (g *changeGuard) checkForgottenNodes(change Change) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, added := range change.AddNodes {
		if slices.Contains(g.getForgottenNodesLocked(), added.ID) {
			return fmt.Errorf("node %s holds data that may revive deleted blobs: stop it, run 'gimbal import --restore' "+
				"on its data directory, and start it on an empty one", added.ID)
		}
	}
	return nil
}

// getMovingNodes returns the nodes that the operator asks to gain or lose slots.
func (c Change) getMovingNodes() []committee.NodeID {
	return slices.Concat(c.Activate, c.Drain, c.Remove, slices.Sorted(maps.Keys(c.Weights)))
}

// checkActivations refuses to activate a standby node to no effect.
func checkActivations(previous *snapshot, change Change, plan epochPlan) error {
	for _, node := range change.Activate {
		if _, isListed := previous.committee.GetMember(node); !isListed || previous.committee.GetSlotCount(node) > 0 {
			continue
		}
		// A node looks for its key in its own committee.
		reported := plan.cluster.Nodes[node]
		mayAwaitItsKey := reported.HasUnknownKey && reported.Epoch < previous.getEpoch()
		switch condition, cause := plan.cluster.GetCondition(node); {
		case cause == rotation.CauseDown || cause == rotation.CauseStoreClosed || cause == rotation.CauseLagging ||
			mayAwaitItsKey || !plan.cluster.Details[node].Reachability.IsReachable():
			// The client repeats the call, which gives a node that has just been started the time to report and be probed.
			return fmt.Errorf("%w: node %s cannot gain slots: %s", ErrUnavailable, node, cause)
		case condition != rotation.Eligible:
			return newInvalidError("node %s cannot gain slots: %s", node, cause)
		case plan.Outcome.Owners[node]:
		case slices.Contains(plan.FullNodes, node):
			return newInvalidError("node %s cannot gain slots: too little free space", node)
		default:
			return newInvalidError("node %s cannot gain slots: its weight and the limits of its host and zone give it less than one slot", node)
		}
	}
	return nil
}

func checkMaintenance(change Change, cluster rotation.Cluster) error {
	nodes := slices.DeleteFunc(change.getMovingNodes(), func(node committee.NodeID) bool {
		return !cluster.Details[node].IsInMaintenance
	})
	if len(nodes) > 0 {
		return fmt.Errorf("the change would end the maintenance of %s", health.FormatNames("node", nodes))
	}
	return nil
}

// checkRoom refuses to take slots off nodes, or to change weights, beyond the room on the other disks.
func (g *changeGuard) checkRoom(previous *snapshot, change Change, plan epochPlan) error {
	moving := change.getMovingNodes()
	kept := slices.DeleteFunc(slices.Clone(plan.KeptNodes), func(node committee.NodeID) bool {
		return !slices.Contains(moving, node)
	})
	const limitPercent = 100 * rotation.PeakUsageLimit
	if len(kept) > 0 {
		return fmt.Errorf("the slots of %s would fill the other disks above %.0f%%: activate a standby node first",
			health.FormatNames("node", kept), limitPercent)
	}
	if len(change.Weights) == 0 || len(plan.FullNodes) == 0 {
		return nil
	}
	full := slices.Clone(plan.FullNodes)
	if unchanged, err := g.planner.planEpoch(previous, nil); err == nil {
		full = slices.DeleteFunc(full, func(node committee.NodeID) bool {
			member, _ := previous.findMember(node)
			return slices.Contains(unchanged.FullNodes, node) && change.Weights[node] <= member.Weight
		})
	}
	if len(full) > 0 {
		return fmt.Errorf(
			"the weights would fill the disk of %s above %.0f%%",
			health.FormatNames("node", full),
			limitPercent,
		)
	}
	return nil
}

// checkStandbyRoom is separate from checkRoom, so that overriding it keeps the peak limit.
func checkStandbyRoom(change Change, plan epochPlan) error {
	if len(plan.OverfilledStandby) == 0 || len(change.getMovingNodes()) == 0 {
		return nil
	}
	return fmt.Errorf("the change would fill standby %s above %.0f%%",
		health.FormatNames("node", plan.OverfilledStandby), 100*rotation.SteadyUsageLimit)
}

// checkFaultLimits refuses a drain, removal or weight that takes a failure domain beyond f shards, or further beyond.
func (g *changeGuard) checkFaultLimits(previous *snapshot, change Change, plan epochPlan) error {
	hasNewShare := func(added committee.Member) bool {
		known, isMember := previous.findMember(added.ID)
		return isMember && (known.Weight != added.Weight || known.Zone != added.Zone || known.GetHost() != added.GetHost())
	}
	if len(change.Drain)+len(change.Remove)+len(change.Weights) == 0 && !slices.ContainsFunc(change.AddNodes, hasNewShare) ||
		!plan.Outcome.WorsensExcess(planner.Outcome{}) {
		return nil
	}
	// The remainder of an earlier request may be the cause.
	if unchanged, err := g.planner.planEpoch(previous, nil); err == nil && !plan.Outcome.WorsensExcess(unchanged.Outcome) {
		return nil
	}
	return errors.New("a node, host or zone would hold more than f shards of a partition, because others are in maintenance, " +
		"are not eligible or have too little free space")
}

// checkRevokedNodes counts all pending revocations, since each takes effect at once and without a handover.
func checkRevokedNodes(next *snapshot, change Change, cluster rotation.Cluster) error {
	var revoked []committee.NodeID
	for _, peer := range next.Changes.Revoke {
		if peer.Role == identity.RoleNode {
			revoked = append(revoked, committee.NodeID(peer.ID))
		}
	}
	if len(change.Revoke) == 0 || len(revoked) == 0 {
		return nil
	}
	if len(change.Remove) == 0 {
		// A node with new keys keeps its slots, so replacing one that has failed leads back to service.
		return cluster.CheckInterruption(revoked)
	}
	return cluster.CheckRemoval(revoked)
}

// checkGateways refuses to revoke the last gateway that is up, or to retire the last writer key of those.
func (g *changeGuard) checkGateways(previous, next *snapshot, cluster rotation.Cluster) error {
	hasGateway := func(s *snapshot, mustWrite bool) bool {
		hasActiveKey := newWriterCheck(s.getWriterKeys())
		return slices.ContainsFunc(cluster.Gateways, func(gateway health.Gateway) bool {
			return !gateway.IsDown && (!mustWrite || !gateway.HasUnknownKey && hasActiveKey(gateway.ID)) &&
				!slices.Contains(s.Changes.Revoke, identity.Peer{Role: identity.RoleGateway, ID: gateway.ID})
		})
	}
	hasWriterKey := func(s *snapshot) bool {
		return slices.ContainsFunc(s.getWriterKeys(), func(key committee.WriterKey) bool { return !key.Retired })
	}
	switch {
	case hasGateway(previous, false) && !hasGateway(next, false):
		return errors.New("no other gateway is up, so reads and writes would stop")
	case hasWriterKey(previous) && !hasWriterKey(next):
		return errors.New("no other writer key is active, so writes would stop")
	case hasGateway(previous, true) && !hasGateway(next, true):
		return errors.New("no other gateway with an active writer key is up, so writes would stop")
	}
	return nil
}

func (g *changeGuard) canStartEpoch() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return !g.isStalledLocked() && g.countVotesLocked(g.checkpointReplicas, (*session).isUp).isQuorum() &&
		g.replication.canStoreReservationLocked((*session).isUp)
}

// checkReplicaMajority returns an error if too few checkpoint replicas or owners are up to start an epoch. An enrollment must not be queued
// then: it would yield no grant, and its revocation would void those that the checkpoint replicas need to return.
func (g *changeGuard) checkReplicaMajority(ctx context.Context, change Change) error {
	// A silent node counts as up for downTimeout. The owner round ends the polls, so a running node sends its next one at once.
	requestedAt := g.prober.startOwnerRound().requestedAt
	var canStore bool
	_, err := g.pollUntil(ctx, callTimeout, func() bool {
		canStore = g.replication.canStoreReservationLocked(func(s *session) bool { return s.isUp() && s.seenAt.After(requestedAt) })
		return canStore || !g.replication.canStoreReservationLocked((*session).isUp)
	})
	if err != nil || canStore {
		return err
	}
	err = fmt.Errorf("%w: too few nodes are up to start the epoch of this enrollment", ErrUnavailable)
	for _, peer := range change.Revoke {
		if slices.Contains(g.getSnapshot().Changes.Revoke, peer) {
			return fmt.Errorf("%w; the revocation of %s is already queued, so repeat the approval once they are", err, peer)
		}
	}
	return err
}
