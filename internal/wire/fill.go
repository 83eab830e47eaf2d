package wire

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// MethodFindUpload succeeds if the gateway is processing the upload whose X-Upload-Id is the header. The reply has no part.
const MethodFindUpload uint8 = 89

// MethodFill has a FillRequest. Method 13 was a fill without a decision, and its number must not be reused.
const MethodFill uint8 = 171

// FillRequest asks another gateway for decoded stripes. The reply is an empty part at once, then a FillPart
// with the record, then one for each stripe that exists, in order, with the content as its payload, and then
// the decision. The record and the stripes allow no read without that. The zero request is a probe, whose reply has no part.
type FillRequest struct {
	ID          blob.ID `cbor:"1,keyasint"`
	FirstStripe int     `cbor:"2,keyasint,omitempty"`
	StripeCount int     `cbor:"3,keyasint"`
	// MayShrink lets the reply end after one stripe if the blob is large enough to be streamed.
	MayShrink bool `cbor:"4,keyasint,omitempty"`
	// Timeout is what remains until the read's deadline, or 0 if it is unknown.
	Timeout time.Duration `cbor:"5,keyasint,omitempty"`
	// FetchID, unless 0, lets the receiver delegate a miss to this fetch of the caller, by failing with rpc.ErrOverloaded.
	FetchID uint64 `cbor:"155,keyasint,omitempty"`
	// RecalledFetchID, unless 0, is the FetchID of a request that the caller has delegated. The receiver then fails in the
	// same way, unless it has the first stripe or is fetching it.
	RecalledFetchID uint64 `cbor:"156,keyasint,omitempty"`
}

// FillPart is the header of a part of the reply to a FillRequest.
type FillPart struct {
	// Record is provisional: it describes the content, and its reference may have been deleted.
	Record *blob.Record `cbor:"1,keyasint,omitempty"`
	// Proof covers a range that includes the stripe. It is nil if the previous stripe has the same proof.
	Proof *blob.RangeProof `cbor:"3,keyasint,omitempty"`
	// IsDeclined ends the reply at any part. The caller must ask the nodes, although the sender has not
	// failed: it found the blob absent, or joined an earlier fetch that failed.
	IsDeclined bool `cbor:"4,keyasint,omitempty"`
	// Wait is how long the sender has waited for the nodes so far.
	Wait     time.Duration `cbor:"5,keyasint,omitempty"`
	Decision *ReadDecision `cbor:"10,keyasint,omitempty"`
}

// ReadDecision allows the audience of a request to read the blob.
type ReadDecision struct {
	// ExpiresAt and IsPrivate are those of the liveness result.
	ExpiresAt int64 `cbor:"1,keyasint"`
	IsPrivate bool  `cbor:"2,keyasint,omitempty"`
	// Age is how long before the arrival of the request the check began.
	Age time.Duration `cbor:"3,keyasint,omitempty"`
	// LeaseEpoch, unless 0, is the epoch of a lease.Lease with this expiry and visibility.
	LeaseEpoch uint64 `cbor:"20,keyasint,omitempty"`
	// Record is the one on which the decision rests, unless that is the FillPart.Record of the reply.
	Record *blob.Record `cbor:"171,keyasint,omitempty"`
	// Scope is that of the audience for which the sender has decided.
	Scope blob.Scope `cbor:"172,keyasint,omitempty"`
}
