package control

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/identity"
	"github.com/vanterra/gimbal/internal/membership"
)

// adviceIntervalPerNode limits the controller to about 500 advice messages a second.
const adviceIntervalPerNode = 2 * time.Millisecond

// progressAdviceInterval separates advice that only announces completed slots. Every process answers
// advice with a new poll. Sources keep a completed slot for 3 s, so gateways still learn of it in time.
const progressAdviceInterval = time.Second

// announcement caches the planned moves of the pending rotation.
type announcement struct {
	epoch      uint64
	startTime  time.Time
	nextOwners map[int]map[int]committee.NodeID
}

// updateAdvice publishes new advice if it differs from the last and the rate limit allows.
func (t *term) updateAdvice() {
	current := t.getSnapshot()
	if current.committee == nil {
		return
	}
	if time.Since(t.advisedAt) < max(2*tickInterval, time.Duration(len(current.committee.Members))*adviceIntervalPerNode) {
		return
	}
	t.advisedAt = time.Now()
	advice := t.observeNodes(current).buildAdvice()
	advice.NextOwners, advice.FillAddresses = t.getNextOwners(current), t.getFillAddresses()
	// The version is a hash, so that a new leader with the same advice sends nothing.
	hash := blob.Sum(codec.Marshal(advice))
	advice.Version = binary.BigEndian.Uint64(hash[:])

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.advice != nil && (t.advice.Version == advice.Version ||
		isOnlyProgress(t.advice, advice) && time.Since(t.publishedAt) < progressAdviceInterval) {
		return
	}
	t.advice, t.publishedAt = advice, time.Now()
	t.notifyLocked()
}

// isOnlyProgress reports whether next differs from previous in nothing but IncompleteSlots.
func isOnlyProgress(previous, next *membership.Advice) bool {
	return previous.Epoch == next.Epoch && maps.Equal(previous.FillAddresses, next.FillAddresses) && maps.Equal(previous.DownNodes, next.DownNodes) &&
		maps.Equal(previous.QuarantinedNodes, next.QuarantinedNodes) && maps.EqualFunc(previous.NextOwners, next.NextOwners, maps.Equal)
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

func (t *term) getFillAddresses() map[string]string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	addresses := map[string]string{}
	for peer, s := range t.sessions {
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

// getNextOwners plans the pending rotation if it was requested with notice. The rotation is
// planned again when it starts, so the result is a forecast.
func (t *term) getNextOwners(current *snapshot) map[int]map[int]committee.NodeID {
	if current.Rotation == nil || current.Rotation.Notice == 0 {
		return nil
	}
	if t.announcement.epoch == current.committee.Epoch && t.announcement.startTime.Equal(current.Rotation.StartTime) {
		return t.announcement.nextOwners
	}
	t.announcement = announcement{epoch: current.committee.Epoch, startTime: current.Rotation.StartTime}
	plan, err := t.planEpoch(current, current.Rotation.getRequest())
	if err != nil {
		t.config.Logger.Warn("cannot announce the next owners", "error", err)
		return nil
	}
	nextOwners := map[int]map[int]committee.NodeID{}
	for partition, slots := range plan.Draft.Slots {
		nextOwners[partition] = map[int]committee.NodeID{}
		for shard, slot := range slots {
			if slot.Owner != current.committee.GetSlot(partition, shard).Owner {
				nextOwners[partition][shard] = slot.Owner
			}
		}
	}
	t.announcement.nextOwners = nextOwners
	return nextOwners
}
