package wire

import (
	"time"

	"github.com/vanterra/gimbal/internal/blob"
)

// FillRequest asks another gateway for decoded stripes. The reply is an empty part at once, then one
// FillRecord part, then one FillStripe part for each stripe that exists, in order. The parts are
// void unless the call succeeds.
type FillRequest struct {
	ID          blob.ID `cbor:"1,keyasint"`
	FirstStripe int     `cbor:"2,keyasint,omitempty"`
	StripeCount int     `cbor:"3,keyasint"`
}

// FillRecord carries the blob's commit record.
type FillRecord struct {
	Record blob.Record `cbor:"1,keyasint"`
	// Age is the time since the record's deletion check began.
	Age time.Duration `cbor:"2,keyasint,omitempty"`
}

// FillStripe precedes the content of one stripe, which is the part's payload.
type FillStripe struct {
	// Proof covers a range that includes the stripe.
	Proof blob.RangeProof `cbor:"1,keyasint"`
}
