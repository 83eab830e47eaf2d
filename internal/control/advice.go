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
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// adviceIntervalPerNode limits the controller to about 500 advice messages a second.
const adviceIntervalPerNode = 2 * time.Millisecond

// progressAdviceInterval separates advice that only announces completed slots. Every process answers
// advice with a new poll. Sources keep a completed slot for 3 s, so gateways still learn of it in time.
const progressAdviceInterval = time.Second

// routingPublisher derives the advice that heartbeat replies carry.
type routingPublisher struct {
	*leaderState

	prober   *prober
	upgrader *formatUpgrader

	// The mutex guards the next three fields.
	advice *membership.Advice
	// provisionalAdvice replaces advice until the state is recovered. It may be nil.
	provisionalAdvice *membership.Advice
	// announcedSlots is the NextOwners of advice, by the node that they name.
	announcedSlots map[committee.NodeID]nextOwners

	// Only the term's goroutine uses the fields below.
	advisedAt, publishedAt, provisionalAdviceTime time.Time
	// probeRoundID is the round that was current at advisedAt.
	probeRoundID uint64
}

// updateAdvice publishes new advice if it differs from the last and the rate limit allows.
func (p *routingPublisher) updateAdvice() {
	current := p.getSnapshot()
	if current.committee == nil {
		return
	}
	// A rotation waits for a new round of probes, so that is exempt from the rate limit.
	if p.probeRoundID == p.prober.probeRound.id && time.Since(p.advisedAt) < max(2*tickInterval, time.Duration(len(current.committee.Members))*adviceIntervalPerNode) {
		return
	}
	p.advisedAt, p.probeRoundID = time.Now(), p.prober.probeRound.id
	observed := p.observeNodes(current)
	advice := observed.buildAdvice()
	p.prober.addProbeAdvice(advice, observed)
	advice.NextOwners, advice.FillAddresses = p.getNextOwners(observed), p.getFillAddresses()
	advice.DueFormat = p.upgrader.dueFormat
	// The version is a hash, so that a new leader with the same advice sends nothing.
	hash := blob.Sum(codec.Marshal(advice))
	advice.Version = binary.BigEndian.Uint64(hash[:])

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.advice != nil && (p.advice.Version == advice.Version ||
		isOnlyProgress(p.advice, advice) && time.Since(p.publishedAt) < progressAdviceInterval) {
		return
	}
	p.advice, p.announcedSlots, p.publishedAt = advice, splitByNextOwner(advice.NextOwners), time.Now()
	p.notifyLocked()
}

// updateProvisionalAdvice keeps gateways reading in an outage that prevents the recovery. A restored state may be
// arbitrarily old, so it gives none until witnesses confirm it.
func (p *routingPublisher) updateProvisionalAdvice() {
	if time.Since(p.provisionalAdviceTime) < progressAdviceInterval {
		return
	}
	p.provisionalAdviceTime = time.Now()
	var advice *membership.Advice
	p.mutex.Lock()
	current, isWithheld := p.current, p.recovery.isCommitteeWithheldLocked()
	p.mutex.Unlock()
	if current.committee != nil && !isWithheld {
		advice = p.observeNodes(current).buildAdvice()
		for partition, shards := range advice.IncompleteSlots {
			advice.IncompleteSlots[partition] = shards.Subtract(current.History.FinishedSlots[partition])
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.provisionalAdvice = advice
}

// nextOwners maps a partition and a shard to the slot's next owner.
type nextOwners = map[int]map[int]committee.NodeID

// splitByNextOwner returns each node's part of announced. The whole is most of an advice, and no node needs it.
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
func isOnlyProgress(previous, next *membership.Advice) bool {
	unchanged := *next
	unchanged.Version, unchanged.IncompleteSlots = previous.Version, previous.IncompleteSlots
	return reflect.DeepEqual(*previous, unchanged)
}

func (o observation) buildAdvice() *membership.Advice {
	advice := &membership.Advice{
		Epoch:            o.committee.Epoch,
		IncompleteSlots:  map[int]committee.ShardSet{},
		DownNodes:        map[committee.NodeID]bool{},
		QuarantinedNodes: map[committee.NodeID]bool{},
	}
	for id, node := range o.nodes {
		if node.isDown {
			advice.DownNodes[id] = true
		}
		if _, isQuarantined := o.QuarantinedNodes[id]; isQuarantined {
			advice.QuarantinedNodes[id] = true
		}
		if node.hasCurrentReport && len(node.awaitedSlots) == 0 {
			continue
		}
		for partition := range o.committee.GetOwnedPartitions(id).All() {
			for shard := range o.committee.GetOwnedShards(id, partition).All() {
				if node.isSlotAwaited(partition, shard) {
					advice.IncompleteSlots[partition] = advice.IncompleteSlots[partition].With(shard)
				}
			}
		}
	}
	return advice
}

func (p *routingPublisher) getFillAddresses() map[string]string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	addresses := map[string]string{}
	for peer, s := range p.sessions {
		if peer.Role == identity.RoleGateway && s.fillAddress.IsValid() && !s.isDown() {
			addresses[peer.ID] = s.fillAddress.String()
		}
	}
	return addresses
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
