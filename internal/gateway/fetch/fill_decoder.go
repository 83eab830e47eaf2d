package fetch

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/gateway/cache"
	"github.com/vanterra/gimbal/internal/gateway/download"
	"github.com/vanterra/gimbal/internal/gateway/liveness"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire"
)

// FillDecoder verifies the reply of another process to Request. It passes the record and the stripes to Sink.
type FillDecoder struct {
	Request download.Request
	Params  blob.Params
	Sink    download.Sink
	// Record and NeededCount, which is the result of Sink.OnRecord, are set by AcceptRecord.
	Record      *blob.Record
	NeededCount int
	// ReceivedCount counts the stripes that AcceptStripe has passed on.
	ReceivedCount int
	// Result is nil until AcceptDecision. Nothing else in a reply allows a read.
	Result *cache.Result

	verifier *blob.StripeVerifier // from the last proof in the reply
}

// IsUrgentRecord reports whether record, which may be nil, must reach the Sink before its stripes arrive. That of a blob
// with one stripe starts no further fetch, so it can wait for that stripe's wake-up.
func IsUrgentRecord(record *blob.Record, params blob.Params) bool {
	return record != nil && record.Size > int64(params.StripeSize)
}

// AcceptRecord checks the signature of record under current. It does not show that the blob is live.
func (d *FillDecoder) AcceptRecord(record *blob.Record, current *committee.Committee) error {
	if d.Record != nil || record.ID != d.Request.ID {
		return fmt.Errorf("the reply has a record of blob %s, expected a single one of blob %s", record.ID, d.Request.ID)
	}
	if known := d.Request.Record; known == nil || *known != *record {
		if err := current.VerifyRecord(*record); err != nil {
			return err
		}
	}
	d.Record, d.NeededCount = record, d.Sink.OnRecord(*record)
	return nil
}

// AcceptDecision sets Result. The request was sent at sendTime in sendEpoch. That epoch limits the lease, which with a later
// one would outlive the revocation of the blob or the sender.
func (d *FillDecoder) AcceptDecision(decision *wire.ReadDecision, current *committee.Committee, sendTime time.Time, sendEpoch uint64) error {
	if d.Record == nil {
		return errors.New("the reply has a decision before its record")
	}
	record := cmp.Or(decision.Record, d.Record)
	if record.ID != d.Record.ID || record.Size != d.Record.Size {
		return fmt.Errorf("the decision is for %d bytes of blob %s, expected %d of %s", record.Size, record.ID, d.Record.Size, d.Record.ID)
	}
	if decision.Record != nil {
		if err := current.VerifyRecord(*record); err != nil {
			return err
		}
	}
	d.Result = &cache.Result{
		Result:    liveness.Result{Record: *record, ExpiresAt: decision.ExpiresAt, IsPrivate: decision.IsPrivate},
		CheckTime: sendTime.Add(-max(decision.Age, 0)), LeaseEpoch: min(decision.LeaseEpoch, sendEpoch),
	}
	return nil
}

// AcceptStripe takes the next stripe from the payload of part. A nil proof means that of the previous stripe.
func (d *FillDecoder) AcceptStripe(proof *blob.RangeProof, part *rpc.Part) (err error) {
	if d.Record == nil {
		return errors.New("the reply has a stripe before its record")
	}
	layout := blob.Layout{Params: d.Params, Size: d.Record.Size}
	switch {
	case d.ReceivedCount >= layout.ClampStripeCount(d.Request.FirstStripe, d.Request.StripeCount):
		return fmt.Errorf("the reply has more than %d stripes", d.ReceivedCount)
	case proof != nil:
		d.verifier, err = blob.VerifyProof(d.Request.ID, layout, proof.FirstStripe, proof.StripeCount, proof.Hashes)
		if err != nil {
			return err
		}
	case d.verifier == nil:
		return errors.New("the first stripe of the reply has no proof")
	}
	index := d.Request.FirstStripe + d.ReceivedCount
	if err := d.verifier.Verify(index, part.Payload); err != nil {
		return err
	}
	d.Sink.OnStripe(index, part.TakePayload(), d.verifier.GetProof())
	d.ReceivedCount++
	return nil
}
