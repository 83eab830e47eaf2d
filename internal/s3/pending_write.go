package s3

import (
	"context"
	"slices"
	"time"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const pendingWriteRenewalInterval = catalog.PendingWriteTimeout / 6

// pendingWrite tracks the retention reference of an object from step 1 to step 2. One goroutine uses it.
type pendingWrite struct {
	*committer
	bucket *catalog.Bucket
	object *catalog.Object
	// blobIDs are those with a record that this write must remove. A copy has several if its source changes.
	blobIDs     []client.ID
	stopRenewal context.CancelFunc
}

// beginWrite gives object a new retention reference. The caller must defer endWrite.
func (c *committer) beginWrite(bucket *catalog.Bucket, object *catalog.Object, order catalog.Order) *pendingWrite {
	object.Reference = c.catalog.NewRetentionName(order.Sequence)
	return &pendingWrite{committer: c, bucket: bucket, object: object, stopRenewal: func() {}}
}

func (p *pendingWrite) startRenewal() {
	ctx, cancel := context.WithCancel(p.ctx)
	p.stopRenewal = cancel
	go func(name string) {
		for wait.Sleep(ctx, pendingWriteRenewalInterval) {
			_ = p.catalog.RenewPendingWrite(p.ctx, name) // After the timeout, the commit fails.
		}
	}(p.object.Reference)
}

// getOptions returns the options of step 1.
func (p *pendingWrite) getOptions() []client.Option {
	return []client.Option{
		client.WithReference(p.object.Reference), client.WithVisibility(client.Private),
		// A write that arrives after its timeout must not revive the reference that this timeout has deleted.
		client.WithReservationCheck(func(ctx context.Context) error {
			return p.catalog.RequirePendingWrite(ctx, p.object.Reference, len(p.blobIDs))
		}),
	}
}

func (p *pendingWrite) getReference(id client.ID) catalog.Reference {
	return catalog.Reference{Name: p.object.Reference, BlobID: id, Owner: p.bucket.Owner}
}

// recordBlob must precede each attempt at step 1. It records a blob only once, so that a write stays refused after its timeout.
func (p *pendingWrite) recordBlob(id client.ID) error {
	if slices.Contains(p.blobIDs, id) {
		return nil
	}
	if err := p.catalog.BeginWrite(p.ctx, p.getReference(id)); err != nil {
		return err
	}
	if p.blobIDs = append(p.blobIDs, id); len(p.blobIDs) == 1 {
		p.startRenewal()
	}
	return nil
}

// commitWrite calls writeRow for step 2.
func (p *pendingWrite) commitWrite(w writer, writeRow func() (catalog.Commit, error)) (commit catalog.Commit, err error) {
	if err = p.confirmWriter(w); err == nil {
		p.object.ModifiedAt = p.catalog.GetTime().UTC().Truncate(time.Millisecond)
		commit, err = writeRow()
	}
	p.stopRenewal()
	if err == nil || catalog.IsUnavailable(err) { // A discard would delay the response by another timeout of the catalog.
		p.blobIDs = slices.DeleteFunc(p.blobIDs, func(id client.ID) bool { return id == p.object.BlobID })
	}
	return commit, err
}

// endWrite has the references of step 1 deleted, except one that has been committed.
func (p *pendingWrite) endWrite() {
	p.stopRenewal()
	for _, id := range p.blobIDs {
		_ = p.catalog.DiscardWrite(p.ctx, p.bucket, p.object.Key, p.getReference(id)) // Otherwise the write times out.
	}
}
