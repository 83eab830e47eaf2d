package control

import (
	"encoding/binary"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// routingStateIntervalPerNode limits the controller to about 500 routing state messages a second.
const routingStateIntervalPerNode = 2 * time.Millisecond

// progressRoutingStateInterval separates routing state that only announces completed slots. Every process answers
// routing state with a new poll. Sources keep a completed slot for 3 s, so gateways still learn of it in time.
const progressRoutingStateInterval = time.Second

// routingPublisher derives the routing state that heartbeat replies carry.
type routingPublisher struct {
	*leaderState

	prober   *prober
	upgrader *formatUpgrader

	// The mutex guards the next four fields. sharedRoutingState is routingState as gateways get it.
	routingState, sharedRoutingState *membership.RoutingState
	// provisionalRoutingState replaces routing state until the state is recovered. It may be nil.
	provisionalRoutingState *membership.RoutingState
	// announcedSlots is the NextOwners of routingState, by the node that they name.
	announcedSlots map[committee.NodeID]nextOwners

	// Only the term's goroutine uses the fields below.
	builtAt, publishedAt, provisionalRoutingStateTime time.Time
	// probeRoundID is the round that was current at builtAt.
	probeRoundID uint64
}

// updateRoutingState publishes new routing state if it differs from the last and the rate limit allows.
func (p *routingPublisher) updateRoutingState() {
	current := p.getSnapshot()
	if current.committee == nil {
		return
	}
	// A rotation waits for a new round of probes, so that is exempt from the rate limit.
	if p.probeRoundID == p.prober.probeRound.id && time.Since(p.builtAt) < max(2*tickInterval, time.Duration(len(current.committee.Members))*routingStateIntervalPerNode) {
		return
	}
	p.builtAt, p.probeRoundID = time.Now(), p.prober.probeRound.id
	observed := p.observeNodes(current)
	routingState := observed.buildRoutingState()
	p.prober.addProbeRoutingState(routingState, observed)
	routingState.NextOwners = p.getNextOwners(observed)
	routingState.FillAddresses, routingState.AreGatewaysAwaited = p.getFillAddresses()
	routingState.DueFormat = p.upgrader.dueFormat
	// The version is a hash, so that a new leader with the same routing state sends nothing.
	hash := blob.Sum(codec.Marshal(routingState))
	routingState.Version = binary.BigEndian.Uint64(hash[:])
	shared := routingState.WithCachedEncoding()
	shared.NextOwners = nil

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.routingState != nil && (p.routingState.Version == routingState.Version ||
		isOnlyProgress(p.routingState, routingState) && time.Since(p.publishedAt) < progressRoutingStateInterval) {
		return
	}
	p.routingState, p.announcedSlots, p.publishedAt = routingState, splitByNextOwner(routingState.NextOwners), time.Now()
	p.sharedRoutingState = shared
	p.notifyLocked()
}

// updateProvisionalRoutingState keeps gateways reading in an outage that prevents the recovery. A restored state may be
// arbitrarily old, so it gives none until checkpoint replicas confirm it.
func (p *routingPublisher) updateProvisionalRoutingState() {
	if time.Since(p.provisionalRoutingStateTime) < progressRoutingStateInterval {
		return
	}
	p.provisionalRoutingStateTime = time.Now()
	var routingState *membership.RoutingState
	p.mutex.Lock()
	current, isWithheld := p.current, p.recovery.isCommitteeWithheldLocked()
	p.mutex.Unlock()
	if current.committee != nil && !isWithheld {
		routingState = p.observeNodes(current).buildRoutingState()
		for partition, shards := range routingState.IncompleteSlots {
			routingState.IncompleteSlots[partition] = shards.Subtract(current.History.FinishedSlots[partition])
		}
		routingState = routingState.WithCachedEncoding()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.provisionalRoutingState = routingState
}

// nextOwners maps a partition and a shard to the slot's next owner.
type nextOwners = map[int]map[int]committee.NodeID

// splitByNextOwner returns each node's part of announced. The whole is most of a routing state, and no node needs it.
func splitByNextOwner(announced nextOwners) map[committee.NodeID]nextOwners {
	parts := map[committee.NodeID]nextOwners{}
	for partition, shards := range announced {
		for shard, node := range shards {
			if parts[node] == nil {
				parts[node] = nextOwners{}
			}
			if parts[node][partition] == nil {
				parts[node][partition] = map[int]committee.NodeID{}
			}
			parts[node][partition][shard] = node
		}
	}
	return parts
}

// isOnlyProgress reports whether next differs from previous in nothing but IncompleteSlots.
func isOnlyProgress(previous, next *membership.RoutingState) bool {
	unchanged := *next
	unchanged.Version, unchanged.IncompleteSlots = previous.Version, previous.IncompleteSlots
	return reflect.DeepEqual(*previous, unchanged)
}

func (o observation) buildRoutingState() *membership.RoutingState {
	routingState := &membership.RoutingState{
		Epoch:            o.committee.Epoch,
		IncompleteSlots:  map[int]committee.ShardSet{},
		DownNodes:        map[committee.NodeID]bool{},
		QuarantinedNodes: map[committee.NodeID]bool{},
	}
	for id, node := range o.nodes {
		if node.isDown {
			routingState.DownNodes[id] = true
		}
		if _, isQuarantined := o.QuarantinedNodes[id]; isQuarantined {
			routingState.QuarantinedNodes[id] = true
		}
		if node.hasCurrentReport && len(node.awaitedSlots) == 0 {
			continue
		}
		for partition := range o.committee.GetOwnedPartitions(id).All() {
			for shard := range o.committee.GetOwnedShards(id, partition).All() {
				if node.isSlotAwaited(partition, shard) {
					routingState.IncompleteSlots[partition] = routingState.IncompleteSlots[partition].With(shard)
				}
			}
		}
	}
	return routingState
}

func (p *routingPublisher) getFillAddresses() (addresses map[string]string, areGatewaysAwaited bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	addresses = map[string]string{}
	for peer, s := range p.sessions {
		if peer.Role == identity.RoleGateway && s.fillAddress.IsValid() && !s.isDown() {
			addresses[peer.ID] = s.fillAddress.String()
		}
	}
	var unlisted []health.Gateway
	for _, gateway := range p.describeGatewaysLocked(p.current) {
		if addresses[gateway.ID] == "" {
			unlisted = append(unlisted, health.Gateway{ID: gateway.ID, IsDown: true})
		}
	}
	return addresses, len(unlisted) > 0 && p.isReconnectionAwaitedLocked(unlisted)
}

// resolveFillAddress returns where other gateways reach a listener on announced, whose gateway
// connected from remote. The result is invalid if they cannot.
func resolveFillAddress(announced netip.AddrPort, remote netip.Addr) netip.AddrPort {
	switch host := announced.Addr().Unmap(); {
	case host.IsUnspecified():
		return netip.AddrPortFrom(remote, announced.Port())
	case host.IsLoopback() && !remote.IsLoopback():
		return netip.AddrPort{}
	default:
		return netip.AddrPortFrom(host, announced.Port())
	}
}

// getNextOwners returns the announced moves whose slots still have the owner that they had at the announcement.
// It withdraws those that no longer fit, whose pre-copies would fill a disk.
func (p *routingPublisher) getNextOwners(observed observation) map[int]map[int]committee.NodeID {
	s := observed.snapshot
	if s.Rotation == nil || s.Rotation.Announced == nil {
		return nil
	}
	nextOwners := map[int]map[int]committee.NodeID{}
	overfilled := p.describeCluster(observed).FindOverfilledReceivers(s.Rotation.Announced)
	for _, move := range s.Rotation.Announced.Moves {
		if s.committee.GetSlot(move.Partition, move.Shard).Owner != move.From || slices.Contains(overfilled, move.To) {
			continue
		}
		if nextOwners[move.Partition] == nil {
			nextOwners[move.Partition] = map[int]committee.NodeID{}
		}
		nextOwners[move.Partition][move.Shard] = move.To
	}
	return nextOwners
}
