package download

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/membership"
)

// routes caches what follows from one view of the cluster.
type routes struct {
	view  *membership.View
	codec *erasure.Codec
	nodes map[committee.NodeID]*node
	// complete is, by partition, the shards whose owner is known to hold the slot's data.
	complete   []committee.ShardSet
	placements []atomic.Pointer[placement]
}

// placement lists the nodes that may hold the slivers of one partition. It is immutable.
type placement struct {
	committee *committee.Committee
	codec     *erasure.Codec
	peers     []*peer
	holders   []holder // those of one shard are in descending order of their chance to have a pair
}

// peer is a node in its role for one partition.
type peer struct {
	index  int // in placement.peers
	node   *node
	member committee.Member
	// owned is the shards that the node owns, and held adds those for which it is a source.
	owned, held committee.ShardSet
	// incomplete is the part of owned whose data the node is still copying or rebuilding.
	incomplete committee.ShardSet
	// isDown and isQuarantined are the controller's routing state.
	isDown, isQuarantined bool
}

// holderRole separates the misses of a node, so that those in one slot do not divert the reads of its complete slots.
type holderRole int

const (
	roleSource holderRole = iota
	roleOwner
	roleIncompleteOwner
	roleCount
)

func (p *peer) getRole(shard int) holderRole {
	switch {
	case p.incomplete.Has(shard):
		return roleIncompleteOwner
	case p.owned.Has(shard):
		return roleOwner
	}
	return roleSource
}

// holder is the owner or a source of one shard.
type holder struct {
	*peer
	shard int
	// related lists the holders with the same node or shard, this one included, by index in placement.holders.
	related []int
}

// holderKey identifies a holder across placements.
type holderKey struct {
	node  *node
	shard int
}

func (h holder) getKey() holderKey { return holderKey{h.node, h.shard} }

// getPlacement returns the holders of id in the current view, which must exist.
func (d *Downloader) getPlacement(id blob.ID) *placement {
	current := d.routes.Load()
	if current.view != d.config.Agent.GetView() {
		current = d.updateRoutes()
	}
	partition := current.view.Committee.Params.GetPartition(id)
	result := current.placements[partition].Load()
	if result == nil {
		result = current.buildPlacement(partition)
		current.placements[partition].Store(result)
	}
	return result
}

// updateRoutes adopts the current view, and keeps what is known of the nodes that are still members.
func (d *Downloader) updateRoutes() *routes {
	d.routesMutex.Lock()
	defer d.routesMutex.Unlock()
	view, previous := d.config.Agent.GetView(), d.routes.Load()
	if previous.view == view {
		return previous
	}
	next := &routes{view: view, codec: previous.codec, nodes: map[committee.NodeID]*node{}}
	if next.codec == nil {
		next.codec, _ = erasure.NewCodec(view.Committee.Params) // A parsed committee has valid parameters.
	}
	for _, member := range view.Committee.Members {
		next.nodes[member.ID] = cmp.Or(previous.nodes[member.ID], new(node))
	}
	next.findCompleteSlots(previous)
	next.keepPlacements(previous)
	d.routes.Store(next)
	return next
}

// findCompleteSlots sets r.complete. A slot stays complete while it keeps its owner: the first routing state of an epoch
// knows nothing yet, and would send reads to sources that have released the slot.
func (r *routes) findCompleteSlots(previous *routes) {
	current := r.view.Committee
	r.complete = make([]committee.ShardSet, current.Params.PartitionCount)
	copy(r.complete, previous.complete)
	for partition, wasComplete := range r.complete {
		var complete committee.ShardSet
		if r.view.RoutingState.Epoch != 0 {
			complete = committee.NewFullSet(current.Params.ShardCount).Subtract(r.view.RoutingState.IncompleteSlots[partition])
		}
		for shard := range wasComplete.Subtract(complete).All() {
			if previous.view.Committee.GetSlot(partition, shard).Owner == current.GetSlot(partition, shard).Owner {
				complete = complete.With(shard)
			}
		}
		r.complete[partition] = complete
	}
}

// keepPlacements adopts the placements of previous that the new view does not change.
func (r *routes) keepPlacements(previous *routes) {
	before, after := previous.view, r.view
	r.placements = make([]atomic.Pointer[placement], len(r.complete))
	if before == nil || before.Committee != after.Committee ||
		!maps.Equal(before.RoutingState.DownNodes, after.RoutingState.DownNodes) ||
		!maps.Equal(before.RoutingState.QuarantinedNodes, after.RoutingState.QuarantinedNodes) {
		return
	}
	for partition := range r.placements {
		if previous.complete[partition] == r.complete[partition] {
			r.placements[partition].Store(previous.placements[partition].Load())
		}
	}
}

func (r *routes) buildPlacement(partition int) *placement {
	current, routingState := r.view.Committee, r.view.RoutingState
	result := &placement{committee: current, codec: r.codec}
	peers := map[committee.NodeID]*peer{}
	for shard := range current.Params.ShardCount {
		slot := current.GetSlot(partition, shard)
		candidates := slices.Concat([]committee.NodeID{slot.Owner}, slot.Sources)
		if !r.complete[partition].Has(shard) {
			// Until the owner has copied the slot, most blobs are on the oldest source.
			slices.Reverse(candidates)
		}
		for _, id := range candidates {
			member, isMember := current.GetMember(id)
			if !isMember {
				continue
			}
			if peers[id] == nil {
				peers[id] = &peer{
					index: len(result.peers), node: r.nodes[id], member: member,
					isDown: routingState.IsDown(id), isQuarantined: routingState.IsQuarantined(id),
				}
				result.peers = append(result.peers, peers[id])
			}
			if id == slot.Owner {
				peers[id].owned = peers[id].owned.With(shard)
				if complete := r.complete[partition]; !complete.IsEmpty() { // An empty set means that no owner has reported.
					peers[id].incomplete = peers[id].owned.Subtract(complete)
				}
			}
			peers[id].held = peers[id].held.With(shard)
			result.holders = append(result.holders, holder{peer: peers[id], shard: shard})
		}
	}
	for i := range result.holders {
		for j, other := range result.holders {
			if h := &result.holders[i]; h.peer == other.peer || h.shard == other.shard {
				h.related = append(h.related, j)
			}
		}
	}
	return result
}
