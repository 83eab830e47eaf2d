package control

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// clusterView is what a leader knows of the cluster: the current snapshot, and the sessions that heartbeats build.
// It does no I/O.
type clusterView struct {
	config    Config
	startedAt time.Time
	// genesisIndexes is keyed by the members of config.Genesis.
	genesisIndexes map[committee.NodeID]uint16
	// published is a copy of current.
	published atomic.Pointer[snapshot]

	// mutex guards the fields below, and the shared fields of the types that embed the view. Methods whose name ends in
	// Locked require it.
	mutex sync.Mutex
	// changed is closed and replaced whenever a waiting call may have something to return.
	changed chan struct{}
	// current is in the StateStore.
	current            *snapshot
	checkpointReplicas voteWeights
	sessions           map[identity.Peer]*session
	edges              map[string]*edgeSession
	// lostNodes holds the time until which a declaration of loss counts without being committed.
	lostNodes map[committee.NodeID]time.Time
	// epochSeenAt and rotationSeenAt are when this leader learned of the current committee and of the pending
	// rotation. The latter bounds the notice when the wall clock jumps back.
	epochSeenAt, rotationSeenAt time.Time
	// tickedAt is the latest time at which this process was seen running, and resumedAt the end of its latest pause.
	tickedAt, resumedAt time.Time
}

func newClusterView(config Config) *clusterView {
	genesisIndexes, _ := committee.IndexMembers(config.Genesis.Members) // New has validated them.
	return &clusterView{
		genesisIndexes: genesisIndexes, config: config, startedAt: time.Now(), changed: make(chan struct{}),
		sessions: map[identity.Peer]*session{}, lostNodes: map[committee.NodeID]time.Time{},
	}
}

// getSnapshot returns current without the mutex, which thousands of heartbeats await at the start of an epoch.
func (v *clusterView) getSnapshot() *snapshot { return v.published.Load() }

func (v *clusterView) notifyLocked() {
	close(v.changed)
	v.changed = make(chan struct{})
}

func (v *clusterView) getNodeSessionLocked(node committee.NodeID) *session {
	return v.sessions[identity.Peer{Role: identity.RoleNode, ID: string(node)}]
}

func (v *clusterView) isMemberLocked(node committee.NodeID) bool {
	if v.current.committee == nil {
		_, isMember := v.genesisIndexes[node]
		return isMember
	}
	_, isMember := v.current.findMember(node)
	return isMember
}

func (v *clusterView) isLostLocked(node committee.NodeID) bool {
	member, _ := v.current.findMember(node)
	return member.Lost || time.Now().Before(v.lostNodes[node])
}

// forgetCommittedLossesLocked leaves a committed declaration to the state, where it ends with the node's removal.
func (v *clusterView) forgetCommittedLossesLocked() {
	maps.DeleteFunc(v.lostNodes, func(node committee.NodeID, _ time.Time) bool {
		member, _ := v.current.findMember(node)
		return member.Lost && v.current.isRecovered
	})
}

// getUnlistedNodesLocked returns the sorted nodes that have a session and a valid certificate, but are not members.
// They enrolled in an epoch that the current state lacks.
func (v *clusterView) getUnlistedNodesLocked() (nodes []committee.NodeID) {
	for peer, s := range v.sessions {
		node := committee.NodeID(peer.ID)
		if peer.Role == identity.RoleNode && !v.isMemberLocked(node) && v.current.checkCredential(s.credential) == nil {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// getForgottenNodesLocked returns the unlisted nodes that have reported pairs.
func (v *clusterView) getForgottenNodesLocked() []committee.NodeID {
	return slices.DeleteFunc(v.getUnlistedNodesLocked(), func(node committee.NodeID) bool {
		return v.getNodeSessionLocked(node).report.LiveBytes == 0
	})
}

// hasUnseenProcessLocked reports whether a member or an enrolled gateway has no session. It requires a committee.
func (v *clusterView) hasUnseenProcessLocked() bool {
	isNodeUnseen := func(member committee.Member) bool { return !member.Lost && v.getNodeSessionLocked(member.ID) == nil }
	isGatewayUnseen := func(gateway health.Gateway) bool {
		return v.sessions[identity.Peer{Role: identity.RoleGateway, ID: gateway.ID}] == nil
	}
	return slices.ContainsFunc(v.current.committee.Members, isNodeUnseen) ||
		slices.ContainsFunc(v.describeGatewaysLocked(v.current), isGatewayUnseen)
}

// areNodesObservedLocked reports whether the nodes have had the time to find this leader. Until one has, it is not
// eligible, so a plan would drop the moves to it.
func (v *clusterView) areNodesObservedLocked() bool {
	isAwaited := func(member committee.Member) bool { return v.getNodeSessionLocked(member.ID) == nil }
	return time.Since(v.startedAt) > recoveryGracePeriod/2 || !slices.ContainsFunc(v.current.getMembers(), isAwaited)
}

// detectPauseLocked sets resumedAt if this process has not run for a while, so that its sessions look silent.
func (v *clusterView) detectPauseLocked() {
	if !v.tickedAt.IsZero() && time.Since(v.tickedAt) > membership.PollDuration {
		v.resumedAt = time.Now()
	}
	v.tickedAt = time.Now()
}

// isReconnectionAwaitedLocked reports whether a process that counts as down may still be looking for this leader,
// after its election or its pause. gateways are those that the caller judges, which may have reconnected since.
func (v *clusterView) isReconnectionAwaitedLocked(gateways []health.Gateway) bool {
	v.detectPauseLocked()
	// A gateway may have a session and still count as down, if its first poll ended with the timeout of the failover.
	isDown := func(gateway health.Gateway) bool { return gateway.IsDown }
	return time.Since(v.resumedAt) < reconnectDuration || time.Since(v.startedAt) < downTimeout &&
		(v.hasUnseenProcessLocked() || slices.ContainsFunc(gateways, isDown))
}

func (v *clusterView) isRotationDueLocked(s *snapshot) bool {
	return s.Rotation != nil &&
		(!v.config.Now().Before(s.Rotation.StartTime) || time.Since(v.rotationSeenAt) >= s.Rotation.Notice)
}

// checkControllerSet returns an error if other controllers have replaced this one. Callers then try the next address.
func (v *clusterView) checkControllerSet() error {
	latest := v.getSnapshot().policy.Controllers
	if latest.Version > v.config.Genesis.ControllerSetVersion && !slices.Equal(latest.PeerAddresses, v.config.PeerAddresses) {
		return fmt.Errorf("%w: the controllers with the peer addresses %v have replaced it", errNotLeader, latest.PeerAddresses)
	}
	return nil
}

// endSessions calls endSessionLocked for each of revoked.
func (v *clusterView) endSessions(revoked []identity.Peer) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, peer := range revoked {
		v.endSessionLocked(peer)
	}
}

// endRevokedSessionsLocked ends the sessions that began before this leader knew of their revocation.
func (v *clusterView) endRevokedSessionsLocked() {
	for peer, s := range v.sessions {
		if v.current.checkCredential(s.credential) != nil {
			v.endSessionLocked(peer)
		}
	}
}

// endSessionLocked makes a revoked node count as down at once and as no checkpoint replica of a recovery, and removes a revoked
// gateway from the status.
func (v *clusterView) endSessionLocked(peer identity.Peer) {
	if s := v.sessions[peer]; s != nil && peer.Role == identity.RoleNode {
		s.isDisconnected, s.isCollected = true, false
	} else {
		delete(v.sessions, peer)
	}
}
