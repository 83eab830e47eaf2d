// Package reachability defines who probes which node, and judges the reports of those probes. It does no I/O.
//
// In a healthy cluster each node and its three partners probe each other, and gateways take turns to probe every
// node. A failed probe makes its node a suspect, which every gateway and every witness (an owner of partition 0)
// then probes. So the cost per node does not grow with the cluster. See journal/design/rotation.md.
package reachability

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
)

const (
	partnerCount = 3
	// ProbeTimeout is how long a node may take to answer a probe.
	ProbeTimeout = 3 * time.Second
	// WitnessPartition is the partition whose owners decide whether peers reach a suspect.
	WitnessPartition = 0
)

// Request is the controller's instruction to all probers.
type Request struct {
	Suspects map[committee.NodeID]bool `cbor:"1,keyasint,omitempty"`
	// Round, when it changes, requests one probe of each node without slots. It precedes a rotation.
	Round uint64 `cbor:"2,keyasint,omitempty"`
	// GatewayCount is the number of running gateways, rounded up to a power of two.
	GatewayCount int `cbor:"3,keyasint,omitempty"`
	// OwnerRound, when it changes, requests one probe of each owner that the prober is responsible for. It precedes a verdict
	// on stopping nodes.
	OwnerRound uint64 `cbor:"4,keyasint,omitempty"`
}

// Report is the state of one prober.
type Report struct {
	// Unreachable lists the nodes whose latest probe failed.
	Unreachable []committee.NodeID `cbor:"1,keyasint,omitempty"`
	// IsIsolated means that a gateway does not reach most owners, so its failures say nothing about them.
	IsIsolated bool `cbor:"2,keyasint,omitempty"`
	// Round is the latest Request.Round whose probes have ended.
	Round uint64 `cbor:"3,keyasint,omitempty"`
	// OwnerRound is the latest Request.OwnerRound whose probes have ended.
	OwnerRound uint64 `cbor:"4,keyasint,omitempty"`
}

// GetPartners returns the owners that probe node, and that node probes. If node owns slots, they share a
// partition with it, so the probes need no further connection.
func GetPartners(c *committee.Committee, node committee.NodeID) []committee.NodeID {
	hash := int(crc32.ChecksumIEEE([]byte(node)) >> 1)
	partition := hash % c.Params.PartitionCount
	if owned := c.GetOwnedPartitions(node); !owned.IsEmpty() {
		for !owned.Has(partition) {
			partition = (partition + 1) % c.Params.PartitionCount
		}
	}
	var partners []committee.NodeID
	shardCount := c.Params.ShardCount
	for index := range partnerCount {
		for offset := range shardCount {
			owner := c.GetSlot(partition, (hash>>8+index*shardCount/partnerCount+offset)%shardCount).Owner
			if owner != node && !slices.Contains(partners, owner) {
				partners = append(partners, owner)
				break
			}
		}
	}
	return partners
}

// IsWitness reports whether node owns a shard of WitnessPartition.
func IsWitness(c *committee.Committee, node committee.NodeID) bool {
	return c.GetOwnedPartitions(node).Has(WitnessPartition)
}
