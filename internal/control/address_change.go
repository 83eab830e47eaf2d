package control

import (
	"maps"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

// addressProbeTimeout exceeds the time in which probes find that a node does not answer at its new address.
const addressProbeTimeout = time.Minute

// addressChange is a new address of a running node, which listens on the earlier one until it restarts.
type addressChange struct {
	Incarnation uint64    `cbor:"1,keyasint"`
	Time        time.Time `cbor:"2,keyasint"`
}

func (a addressChange) isRecent(now time.Time) bool {
	return now.Sub(a.Time).Abs() < addressProbeTimeout
}

// isAddressUnconfirmed reports whether node runs with an address that has changed too recently for probes to judge.
func (o observation) isAddressUnconfirmed(node committee.NodeID, now time.Time) bool {
	change, hasChanged := o.AddressChanges[node]
	return hasChanged && change.isRecent(now) && change.Incarnation == o.nodes[node].incarnation
}

// recordAddressChanges adds to next the running nodes to which change gives another address, and returns them.
func (g *changeGuard) recordAddressChanges(previous, next *snapshot, change Change) (nodes []committee.NodeID) {
	now := g.config.Now()
	maps.DeleteFunc(next.AddressChanges, func(_ committee.NodeID, earlier addressChange) bool { return !earlier.isRecent(now) })
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, member := range change.AddNodes {
		known, isMember := previous.findMember(member.ID)
		if s := g.getNodeSessionLocked(member.ID); isMember && known.Address != member.Address && s != nil && s.isUp() {
			allocateMap(&next.AddressChanges)
			next.AddressChanges[member.ID], nodes = addressChange{Incarnation: s.incarnation, Time: now}, append(nodes, member.ID)
		}
	}
	return nodes
}
