// Package wire defines the data-plane messages between gateways and nodes, and a typed client.
//
// A message header is CBOR with integer keys, so a later version can add fields; only those of
// a read have fixed encodings. Slivers travel in the payload.
// Every reply names the epoch of the node that sent it.
package wire

import (
	"time"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// Method numbers of wire format version 1.
const (
	MethodExchangeCommittee uint8 = iota + 1
	MethodRead
	MethodLookup
	MethodStore
	MethodCommit
	MethodGetDigests
	MethodListRecords
	MethodGetPair
	MethodGetSymbols
	MethodGetProgress
	MethodConfirm
	MethodGetGroups
)

// Limits that a node enforces on requests.
const (
	// MaxReadStripes is the most stripes in one ReadRequest: the width of a stripe mask.
	MaxReadStripes = 64
	// MaxPageRecords is the most items in one page of a listing, or in one request for several blobs.
	MaxPageRecords = 1024
	// MaxGroupItems is the most items in one GroupsRequest or SymbolsRequest.
	MaxGroupItems = 64
	// MaxGroupsSize limits the payload that answers a GroupsRequest, without its last item.
	MaxGroupsSize = 2 << 20
	// UploadIdleTimeout is how long a node keeps an incomplete upload without a request for it.
	UploadIdleTimeout = time.Minute
)

// FreshnessWindow is the maximum age of the index comparison behind a reply's IsFresh flag. It
// bounds how long a node can serve a deleted blob unnoticed.
const FreshnessWindow = 30 * time.Second

// Stamp is embedded in every reply. The node had persisted the committee of Epoch before it read
// the state that the reply describes.
type Stamp struct {
	Epoch uint64 `cbor:"0,keyasint"`
}

// GetEpoch returns the epoch of the replying node.
func (s Stamp) GetEpoch() uint64 { return s.Epoch }

// CommitteeExchange is the request and the reply of MethodExchangeCommittee. The payload of
// either is the sender's signed committee if the other side is known to be behind.
type CommitteeExchange struct {
	Stamp
	// PolicyVersion, in a request, asks for the version of the other side's policy, and for Policy if that is higher.
	PolicyVersion *uint64 `cbor:"10,keyasint,omitempty"`
	Policy        []byte  `cbor:"11,keyasint,omitempty"`
	// PolicyID, in a request, lets Policy be a result of membership.PolicyHistory.GetUpdate.
	PolicyID membership.PolicyID `cbor:"125,keyasint,omitempty"`
	// ReachesShards, in a gateway's reply, means that it reached f + 1 shards within the last seconds.
	ReachesShards bool `cbor:"12,keyasint,omitempty"`
}

// GetTarget returns the transport address of member.
func GetTarget(member committee.Member) rpc.Target {
	return rpc.Target{Role: identity.RoleNode, ID: string(member.ID), Address: member.Address}
}
