package s3

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/wait"
)

const (
	collectionInterval  = time.Second
	collectionBatchSize = 256
	deletionConcurrency = 16
	// maxClaimDuration bounds one batch. What it has not deleted is then due again, for any instance.
	maxClaimDuration = time.Minute
)

// runCollector deletes unused references and expired uploads, and records deleted keys, until the backend stops.
func (b *backend) runCollector() {
	for delay := time.Duration(0); wait.Sleep(b.ctx, delay); {
		hasBacklog, err := b.collectReferences()
		err = errors.Join(err, b.Catalog.DeleteExpiredUploads(b.ctx, collectionBatchSize), b.accounts.recordDeletedKeys())
		if err != nil && b.ctx.Err() == nil {
			b.Logger.Warn("deleting unused references failed, and will be retried", "error", err)
		}
		if delay = collectionInterval; hasBacklog {
			delay = 0
		}
	}
}

// collectReferences deletes one batch for each working key, so that no owner's backlog delays another's deletions.
func (b *backend) collectReferences() (hasBacklog bool, err error) {
	keys, err := b.Catalog.ListKeysWithDueReferences(b.ctx)
	for _, key := range keys {
		if b.accounts.getCheckedKey(key.AccessKey, 0).err == nil {
			deletedCount, batchErr := b.collectBatch(key)
			hasBacklog, err = hasBacklog || deletedCount == collectionBatchSize, errors.Join(err, batchErr)
		}
	}
	return hasBacklog, err
}

func (b *backend) collectBatch(key catalog.Key) (deletedCount int, err error) {
	claimDuration := min(b.CommitTimeout, maxClaimDuration)
	ctx, cancel := context.WithTimeout(b.ctx, claimDuration)
	defer cancel()
	references, err := b.Catalog.ClaimReferences(ctx, key.Owner, collectionBatchSize, claimDuration)
	if err != nil {
		return 0, err
	}
	var (
		cluster = b.accounts.getClient(key.Token)
		group   errgroup.Group
		mutex   sync.Mutex
		deleted []catalog.Reference
	)
	group.SetLimit(deletionConcurrency)
	for _, reference := range references {
		group.Go(func() error {
			if err := b.queueLostReferences(ctx, cluster, reference); err != nil {
				return err
			}
			err := cluster.Delete(ctx, reference.BlobID, client.WithReference(reference.Name))
			// Only the gateway's own code proves absence: a proxy may answer 404 for other reasons.
			if refusal, _ := errors.AsType[*client.StatusError](err); err != nil &&
				(refusal == nil || refusal.Code != "not_found") {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			deleted = append(deleted, reference)
			return nil
		})
	}
	err = group.Wait()
	return len(deleted), errors.Join(err, b.Catalog.ForgetReferences(b.ctx, deleted))
}

// queueLostReferences queues the references that the deleted object of reference may have gained after the backup of a
// restored catalog.
func (b *backend) queueLostReferences(ctx context.Context, cluster *client.Client, reference catalog.Reference) error {
	object, err := b.Catalog.FindDeletedObject(ctx, reference)
	if object == nil {
		return err
	}
	skipCount, isOutdated, err := b.findLostReferences(ctx, cluster, object)
	if err != nil || !isOutdated {
		return err
	}
	return b.Catalog.QueueLaterReferences(ctx, reference.Owner, object, skipCount)
}
