package wire

import "github.com/vanterra/gimbal/internal/blob"

// The methods with which a node that decodes a lean blob rebuilds the pairs that other nodes lack, too.
const (
	MethodClaimRepair uint8 = 95
	// MethodStoreRebuilt is answered with a ClaimReply, whose state is ClaimUnneeded if the sender holds no claim.
	MethodStoreRebuilt uint8 = 96
)

// PairClaim names the attempt of a node to rebuild the pair of Shard.
type PairClaim struct {
	ID    blob.ID `cbor:"1,keyasint"`
	Shard int     `cbor:"2,keyasint,omitempty"`
	// Token is chosen at random for each attempt.
	Token uint64 `cbor:"3,keyasint"`
}

// ClaimAction selects what a ClaimRequest does.
type ClaimAction uint8

// The actions of a ClaimRequest.
const (
	// ClaimQuery changes nothing. The answer is ClaimUnneeded or ClaimNeeded.
	ClaimQuery ClaimAction = iota
	// ClaimAcquire makes the owner wait for the sender's pair.
	ClaimAcquire
	// ClaimRelease undoes ClaimAcquire.
	ClaimRelease
)

// ClaimRequest is sent to the owner of a shard.
type ClaimRequest struct {
	PairClaim
	Action ClaimAction `cbor:"4,keyasint,omitempty"`
}

// ClaimState is what the owner of a shard says of a pair.
type ClaimState uint8

// The states in a ClaimReply.
const (
	// ClaimUnneeded means that the owner has the pair, can copy it, or cannot store it.
	ClaimUnneeded ClaimState = iota
	// ClaimNeeded means that the owner lacks the pair. After ClaimAcquire, the sender holds the claim.
	ClaimNeeded
	// ClaimBusy means that another attempt holds the claim.
	ClaimBusy
)

// ClaimReply answers a ClaimRequest.
type ClaimReply struct {
	Stamp
	State ClaimState `cbor:"1,keyasint,omitempty"`
}

// RebuiltRequest carries one lean group of a claimed pair, after the metadata if Group is 0. Once that has been answered,
// the others may follow in any order. The last makes the pair durable.
type RebuiltRequest struct {
	PairClaim
	Group int `cbor:"4,keyasint,omitempty"`
}
