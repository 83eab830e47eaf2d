package wire

import (
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
)

// MethodVerifyPairs has a node check stored pairs, so that an upload need not send them.
const MethodVerifyPairs uint8 = 80

// VerifyRequest names the groups in [FirstGroup, EndGroup) of the pairs of Shards.
type VerifyRequest struct {
	ID         blob.ID            `cbor:"1,keyasint"`
	Shards     committee.ShardSet `cbor:"2,keyasint"`
	FirstGroup int                `cbor:"3,keyasint,omitempty"`
	EndGroup   int                `cbor:"4,keyasint"`
}

// VerifyReply answers a VerifyRequest.
type VerifyReply struct {
	Stamp
	// Intact is the shards for which the node has read those groups from the device, with matching checksums.
	Intact committee.ShardSet `cbor:"1,keyasint"`
}
