package membership

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership/reachability"
)

// View is an immutable snapshot of what a process knows of the cluster.
type View struct {
	Committee *committee.Committee
	// AcceptedPartitions is where the controller accepted this node's index sync in Committee.Epoch.
	// It is empty on gateways.
	AcceptedPartitions committee.PartitionSet
	RoutingState       RoutingState
}

// GetDueFormat returns the format with which a node must mark its store. A mark prevents a downgrade,
// so it is due only once every process has been upgraded.
func (v *View) GetDueFormat() int {
	return min(max(v.Committee.GetFormat(), v.RoutingState.DueFormat), committee.LatestFormat)
}

// RoutingState is unsigned and may be stale or empty, so safety never depends on it.
type RoutingState struct {
	// Version identifies the content. Versions are not ordered.
	Version uint64 `cbor:"1,keyasint"`
	// Epoch is the epoch of NextOwners and IncompleteSlots, or 0 if they are unknown.
	Epoch uint64 `cbor:"2,keyasint,omitempty"`
	// NextOwners announces, by partition and shard, the slots that move in the next epoch. A node gets only its own,
	// and a gateway none.
	NextOwners map[int]map[int]committee.NodeID `cbor:"3,keyasint,omitempty"`
	// IncompleteSlots lists, by partition, the slots whose owner lacks data or has not reported.
	IncompleteSlots  map[int]committee.ShardSet `cbor:"4,keyasint,omitempty"`
	DownNodes        map[committee.NodeID]bool  `cbor:"5,keyasint,omitempty"`
	QuarantinedNodes map[committee.NodeID]bool  `cbor:"6,keyasint,omitempty"`
	// FillAddresses has, by ID, the gateways that serve fills to the others. Only gateways receive it.
	FillAddresses map[string]string `cbor:"7,keyasint,omitempty"`
	// AreGatewaysAwaited means that FillAddresses may lack running gateways, which have not found a new leader yet.
	AreGatewaysAwaited bool `cbor:"75,keyasint,omitempty"`
	// Probes directs the reachability probes.
	Probes reachability.Request `cbor:"20,keyasint,omitzero"`
	// UnreachableNodes send heartbeats, but most gateways do not reach them.
	UnreachableNodes map[committee.NodeID]bool `cbor:"21,keyasint,omitempty"`
	// DueFormat is a format that every process supports and that the committee does not have yet, or 0.
	DueFormat int `cbor:"8,keyasint,omitempty"`

	encodedSlots, encodedAddresses cbor.RawMessage
}

// WithCachedEncoding returns a copy that encodes its largest maps once for all replies. IncompleteSlots and
// FillAddresses of the copy may be set to nil, but not changed otherwise.
func (a RoutingState) WithCachedEncoding() *RoutingState {
	a.encodedSlots, a.encodedAddresses = codec.Marshal(a.IncompleteSlots), codec.Marshal(a.FillAddresses)
	return &a
}

// MarshalCBOR implements cbor.Marshaler.
func (a RoutingState) MarshalCBOR() ([]byte, error) {
	type plainFields RoutingState
	if a.encodedSlots == nil {
		return codec.Marshal(plainFields(a)), nil
	}
	fields := struct {
		plainFields
		IncompleteSlots *cbor.RawMessage `cbor:"4,keyasint,omitzero"`
		FillAddresses   *cbor.RawMessage `cbor:"7,keyasint,omitzero"`
	}{plainFields: plainFields(a)}
	if len(a.IncompleteSlots) > 0 {
		fields.IncompleteSlots = &a.encodedSlots
	}
	if len(a.FillAddresses) > 0 {
		fields.FillAddresses = &a.encodedAddresses
	}
	return codec.Marshal(fields), nil
}

// IsSlotComplete reports whether this epoch's owner is known to hold all the slot's data.
func (a RoutingState) IsSlotComplete(partition, shard int) bool {
	return a.Epoch != 0 && !a.IncompleteSlots[partition].Has(shard)
}

// IsDown reports whether the controller has lost contact with node.
func (a RoutingState) IsDown(node committee.NodeID) bool {
	return a.DownNodes[node]
}

// IsQuarantined reports whether node was found to serve wrong data.
func (a RoutingState) IsQuarantined(node committee.NodeID) bool {
	return a.QuarantinedNodes[node]
}

// restrictToEpoch drops the parts of the routing state that describe another epoch.
func (a RoutingState) restrictToEpoch(epoch uint64) RoutingState {
	if a.Epoch != epoch {
		a.Epoch, a.NextOwners, a.IncompleteSlots = 0, nil, nil
	}
	return a
}
