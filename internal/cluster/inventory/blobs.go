package inventory

import (
	"context"
	"sync"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// VisitBlobs is VisitRecords with one call per blob, for its records that isCounted accepts. It skips a blob that has
// none, or that 2f + 1 shards call absent. visit must not retain the slice.
func VisitBlobs(
	ctx context.Context, endpoint *rpc.Endpoint, current *committee.Committee, getLatest CommitteeSource,
	isCounted func(blob.Record) bool, visit func([]blob.Record) error,
) error {
	var records []blob.Record
	// The two listings run concurrently, so that a silent node costs one timeout.
	ctx, cancel := context.WithCancel(ctx)
	getDenials := sync.OnceValue(func() map[blob.ID]committee.ShardSet { return findDenials(ctx, endpoint, current) })
	var search sync.WaitGroup
	search.Go(func() { getDenials() })
	defer search.Wait()
	defer cancel()
	err := VisitRecords(ctx, endpoint, current, getLatest, func(record blob.Record) (err error) {
		if len(records) > 0 && records[0].ID != record.ID {
			err, records = visit(records), records[:0]
		}
		if isCounted(record) && getDenials()[record.ID].Count() < current.Params.GetQuorum() {
			records = append(records, record)
		}
		return err
	})
	if err != nil || len(records) == 0 {
		return err
	}
	return visit(records)
}

// Usage is what one owner stores. A blob counts once, however many references the owner has to it.
type Usage struct {
	Owner          string `json:"owner"`
	ReferenceCount int    `json:"reference_count"`
	BlobCount      int    `json:"blob_count"`
	Bytes          int64  `json:"bytes"`
}

// UsageTable maps owners to their usage. The owner of a format 1 reference is empty.
type UsageTable map[string]Usage

// AddBlob counts the live references of one blob.
func (t UsageTable) AddBlob(records []blob.Record) {
	isCounted := map[string]bool{}
	for _, record := range records {
		owner := record.Reference.Owner
		usage := t[owner]
		usage.Owner, usage.ReferenceCount = owner, usage.ReferenceCount+1
		if !isCounted[owner] {
			usage.BlobCount, usage.Bytes = usage.BlobCount+1, usage.Bytes+record.Size
		}
		t[owner], isCounted[owner] = usage, true
	}
}
