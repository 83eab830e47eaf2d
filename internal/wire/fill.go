package wire

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// MethodFindUpload succeeds if the gateway is processing the upload whose X-Upload-Id is the header. The reply has no part.
const MethodFindUpload uint8 = 89

// FillRequest asks another gateway for decoded stripes. The reply is an empty part at once, then a FillPart
// with the record, then one for each stripe that exists, in order, with the content as its payload. The
// parts are void unless the call succeeds. The zero request is a probe, whose reply has no part.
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
	Record *blob.Record `cbor:"1,keyasint,omitempty"`
	// Age is the time since the deletion check of Record began.
	Age time.Duration `cbor:"2,keyasint,omitempty"`
	// Proof covers a range that includes the stripe. It is nil if the previous stripe has the same proof.
	Proof *blob.RangeProof `cbor:"3,keyasint,omitempty"`
	// IsDeclined ends the reply at any part. The caller must ask the nodes, although the sender has not
	// failed: it found the blob absent, or joined an earlier fetch that failed.
	IsDeclined bool `cbor:"4,keyasint,omitempty"`
	// Wait is how long the sender has waited for the nodes so far.
	Wait time.Duration `cbor:"5,keyasint,omitempty"`
	// LeaseEpoch, unless 0, is the epoch of a lease.Lease on Record.
	LeaseEpoch uint64 `cbor:"189,keyasint,omitempty"`
}
