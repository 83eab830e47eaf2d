package s3

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	collectionInterval  = time.Second
	collectionBatchSize = 256
	deletionConcurrency = 16
	// slowDeletionThreshold is how long a deletion counts against deletionConcurrency. One in a failed partition takes longer.
	slowDeletionThreshold = 500 * time.Millisecond
	deletionRetryDelay    = 5 * time.Second
	// batchConcurrency limits the running batches. An owner has at most one.
	batchConcurrency = 4
	// maxClaimDuration bounds one batch. What it has not deleted is then due again, for any instance.
	maxClaimDuration = time.Minute
	// persistentRetryBudget covers the stall timeouts of 15 attempts on silent gateways.
	persistentRetryBudget = 5 * time.Minute
)

// runCollector deletes unused references and expired uploads, and records deleted keys, until the backend stops.
func (b *backend) runCollector() {
	var activeOwners sync.Map
	batches := semaphore.NewWeighted(batchConcurrency)
	for delay := time.Duration(0); wait.Sleep(b.ctx, delay); delay = collectionInterval {
		keys, err := b.Catalog.ListKeysWithDueReferences(b.ctx)
		keysByOwner := map[string][]catalog.Key{}
		for _, key := range keys {
			keysByOwner[key.Owner] = append(keysByOwner[key.Owner], key)
		}
		for owner, keys := range keysByOwner {
			if _, isActive := activeOwners.LoadOrStore(owner, true); !isActive {
				b.tasks.Go(func() {
					defer activeOwners.Delete(owner)
					b.logCollectionError(b.collectReferences(keys, batches))
				})
			}
		}
		b.logCollectionError(errors.Join(err, b.Catalog.DeleteExpiredUploads(b.ctx, collectionBatchSize),
			b.Catalog.DeleteExpiredOverwrites(b.ctx), b.accounts.recordDeletedKeys(), b.forgetRetainedTokens()))
	}
}

func (b *backend) logCollectionError(err error) {
	if err != nil && b.ctx.Err() == nil {
		b.Logger.Warn("deleting unused references failed, and will be retried", "error", err)
	}
}

// collectReferences deletes the due references of the owner of keys, with the first working key. It acquires batches, which
// is FIFO, once per batch, so that no owner waits for another's whole backlog.
func (b *backend) collectReferences(keys []catalog.Key, batches *semaphore.Weighted) error {
	for _, key := range keys {
		for b.accounts.canDeleteReferences(key) {
			if err := batches.Acquire(b.ctx, 1); err != nil {
				return err
			}
			deletedCount, err := b.collectBatch(key)
			if batches.Release(1); err != nil || deletedCount < collectionBatchSize {
				return err
			}
		}
	}
	return nil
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
		cluster = b.accounts.getCollectorClient(key.Token)
		group   sync.WaitGroup
		workers = make(chan struct{}, deletionConcurrency)
		scans   = semaphore.NewWeighted(deletionConcurrency)
		results = make([]error, len(references))
	)
	for index, reference := range references {
		workers <- struct{}{}
		group.Go(func() {
			releaseWorker := sync.OnceFunc(func() { <-workers })
			defer releaseWorker()
			defer time.AfterFunc(slowDeletionThreshold, releaseWorker).Stop()
			results[index] = b.collectReference(ctx, cluster, b.accounts.getSearchClient(key.Token), reference, scans)
		})
	}
	group.Wait()
	var deleted, failed []catalog.Reference
	for index, reference := range references {
		if results[index] == nil {
			deleted = append(deleted, reference)
		} else {
			failed = append(failed, reference)
		}
	}
	if len(failed) > 0 {
		b.startPersistentDeletion(key.Token, failed[0])
	}
	return len(deleted), errors.Join(cmp.Or(results...), b.Catalog.ForgetReferences(b.ctx, deleted),
		b.Catalog.DeferReferences(b.ctx, failed, min(deletionRetryDelay, claimDuration)))
}

// deleteReference also succeeds for an absent reference, which gets a tombstone.
func deleteReference(ctx context.Context, cluster *client.Client, id client.ID, name string) error {
	err := cluster.Delete(ctx, id, client.WithReference(name))
	if hasGatewayCode(err, "not_found") {
		return nil
	}
	return err
}

// startPersistentDeletion retries one failed deletion per owner beside the batches. Their few attempts may all reach the
// faulty gateways of a load balancer, each time.
func (b *backend) startPersistentDeletion(token string, reference catalog.Reference) {
	if _, isActive := b.retryingOwners.LoadOrStore(reference.Owner, true); isActive {
		return
	}
	b.tasks.Go(func() {
		defer b.retryingOwners.Delete(reference.Owner)
		ctx, cancel := context.WithTimeout(b.ctx, persistentRetryBudget)
		defer cancel()
		cluster := b.accounts.getPersistentClient(token)
		err := b.collectReference(ctx, cluster, cluster, reference, semaphore.NewWeighted(1))
		if err == nil {
			err = b.Catalog.ForgetReferences(b.ctx, []catalog.Reference{reference})
		}
		b.logCollectionError(err)
	})
}

func (b *backend) collectReference(
	ctx context.Context, cluster, searchClient *client.Client, reference catalog.Reference, scans *semaphore.Weighted,
) error {
	object, err := b.Catalog.FindDeletedObject(ctx, reference)
	if object != nil {
		err = b.queueLostReferences(ctx, cluster, searchClient, reference.Owner, object, scans)
	}
	if err != nil {
		return err
	}
	err = deleteReference(ctx, cluster, reference.BlobID, reference.Name)
	if err != nil && object != nil { // Beside a silent gateway, a batch is too short for both the search and the deletion.
		err = errors.Join(err, b.Catalog.ForgetDeletedObject(b.ctx, reference))
	}
	return err
}

// queueLostReferences queues the references that a deleted object may have gained after the backup of a
// restored catalog. scans limits the concurrent searches, so that some finish before the timeout of ctx.
func (b *backend) queueLostReferences(
	ctx context.Context, cluster, searchClient *client.Client, owner string, object *catalog.Object, scans *semaphore.Weighted,
) error {
	// A reference in a failed partition fails here, before it can occupy scans.
	isLive, _, err := getReferenceState(ctx, cluster, object, object.Reference)
	if err != nil {
		return err
	}
	if err := scans.Acquire(ctx, 1); err != nil {
		return err
	}
	defer scans.Release(1)
	skipCount, isOutdated, err := b.findLostReferences(ctx, searchClient, object, isLive)
	if err != nil || !isOutdated {
		return err
	}
	return b.Catalog.QueueLaterReferences(ctx, owner, object, skipCount)
}
