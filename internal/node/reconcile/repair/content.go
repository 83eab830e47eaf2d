package repair

import (
	"context"
	"fmt"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/node/reconcile/assignment"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// DecodeContent returns the verified content of a blob of one group, from the primary slivers of other shards than
// that of slot.
func (r *Repairer) DecodeContent(ctx context.Context, slot assignment.Slot, record *blob.Record, metadata *blob.Metadata) ([]byte, error) {
	layout := blob.Layout{Params: r.Params, Size: record.Size}
	pair := &Pair{Slot: slot, Layout: layout, Record: record, metadata: metadata}
	primaries, err := r.fetchVerifiedPrimaries(ctx, &Group{Pair: pair}, rpc.ClassHandover)
	if err != nil {
		return nil, err
	}
	content, slivers := make([]byte, record.Size), make([]erasure.Sliver, 0, len(primaries))
	for stripe := range layout.GetStripeCount() {
		slivers = slivers[:0]
		for index, data := range primaries {
			slivers = append(slivers, erasure.Sliver{Index: index, Data: data[layout.GetRangePrimarySize(0, stripe):][:layout.GetPrimarySize(stripe)]})
		}
		if err := r.codec.DecodeStripe(layout, stripe, slivers, content[layout.GetStripeOffset(stripe):][:layout.GetStripeLength(stripe)]); err != nil {
			return nil, err
		}
	}
	if blob.ID(blob.Sum(content)) != record.ID {
		return nil, fmt.Errorf("%w: the slivers of blob %s decode to other content", assignment.ErrInvalidData, record.ID)
	}
	return content, nil
}
