package s3

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	versity "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

const (
	minTargetChunkSize = 50
	// maxTargetChunkCount leaves other requests most of the catalog's connections.
	maxTargetChunkCount = 4
	// maxChunkWorkerCount limits the additional goroutines of all requests. Each one lengthens the queue for those connections.
	maxChunkWorkerCount = 6
)

// visitTargets calls visit for each target until one call fails. It visits chunks of them concurrently while chunkWorkers
// allows, since each target takes about 15 round trips to the catalog.
func (b *backend) visitTargets(targets []types.ObjectIdentifier, visit func(index int, target types.ObjectIdentifier) error) error {
	workerCount := 0
	for workerCount < min(maxTargetChunkCount, len(targets)/minTargetChunkSize)-1 && b.chunkWorkers.TryAcquire(1) {
		workerCount++
	}
	defer b.chunkWorkers.Release(int64(workerCount))
	group, ctx := errgroup.WithContext(context.Background())
	chunkSize := (len(targets) + workerCount) / (workerCount + 1)
	for start := 0; start < len(targets); start += chunkSize {
		group.Go(func() (err error) {
			for index := start; index < min(start+chunkSize, len(targets)) && err == nil && ctx.Err() == nil; index++ {
				err = visit(index, targets[index])
			}
			return err
		})
	}
	return group.Wait()
}

// commitDeletion is step 2 of a deletion, whose caller has been confirmed.
func (b *backend) commitDeletion(ctx context.Context, bucketName string, target types.ObjectIdentifier, order catalog.Order) (catalog.Commit, error) {
	bucket, err := b.getOwnedBucket(ctx, bucketName)
	if err != nil {
		return catalog.Commit{}, err
	}
	if err := checkVersionID(*target.Key, target.VersionId); err != nil {
		return catalog.Commit{}, err
	}
	write, conditions := catalog.Write{Order: order}, versity.ObjectDeletePreconditions{
		IfMatch: target.ETag, IfMatchLastModTime: target.LastModifiedTime, IfMatchSize: target.Size,
	}
	if conditions != (versity.ObjectDeletePreconditions{}) {
		write.Check = func(current *catalog.Object) error {
			if current == nil {
				return nil
			}
			return versity.EvaluateObjectDeletePreconditions(current.ETag, current.ModifiedAt, current.Size, conditions)
		}
	}
	return b.Catalog.DeleteObject(b.ctx, bucket, *target.Key, write)
}

// prepareDeletion confirms the caller, and loads the request's bucket before several goroutines use it.
func (b *backend) prepareDeletion(ctx context.Context, bucketName string) error {
	if bucket, err := b.getBucket(ctx, bucketName); err != nil || !isOwner(ctx, bucket) {
		return err // commitDeletion refuses each target of another owner.
	}
	return b.committer.confirmWriter(b.getWriter(ctx))
}

func (b *backend) DeleteObject(ctx context.Context, input *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	output := &s3.DeleteObjectOutput{}
	getRequest(ctx).queued.waitForEarlierWrites(b.ctx)
	if err := b.prepareDeletion(ctx, *input.Bucket); err != nil {
		return output, err
	}
	commit, err := b.commitDeletion(ctx, *input.Bucket, types.ObjectIdentifier{
		Key: input.Key, VersionId: input.VersionId,
		ETag: input.IfMatch, LastModifiedTime: input.IfMatchLastModifiedTime, Size: input.IfMatchSize,
	}, b.getWriteOrder(ctx))
	if getRequest(ctx).queued.leaveQueue(); err != nil {
		return output, err
	}
	getRequest(ctx).isSkipped = commit.IsSkipped
	return output, b.committer.finishCommit(commit)
}

// DeleteObjects ends the grants of earlier keys while it commits later ones. It stops at the first failure of the catalog
// or the cluster.
func (b *backend) DeleteObjects(
	ctx context.Context, input *s3.DeleteObjectsInput,
) (result s3response.DeleteResult, _ error) {
	targets, order, startTime := input.Delete.Objects, b.getWriteOrder(ctx), time.Now()
	if err := b.prepareDeletion(ctx, *input.Bucket); err != nil {
		return result, err
	}
	defer getRequest(ctx).startKeepAlive(b.ctx, startTime)()
	failures := make([]error, len(targets))
	recordOutcome := func(index int, err error) error {
		if failures[index] = err; err != nil && !errors.Is(err, catalog.ErrOvertaken) &&
			getErrorResponse(err).StatusCode() >= http.StatusInternalServerError {
			return err
		}
		return nil
	}
	var awaitsRetry atomic.Bool
	tombstones, tombstoneContext := errgroup.WithContext(context.Background())
	tombstones.SetLimit(refsync.EntryConcurrency)
	err := b.visitTargets(targets, func(index int, target types.ObjectIdentifier) error {
		commit, err := b.commitDeletion(ctx, *input.Bucket, target, order)
		if commit.AwaitsRetry {
			awaitsRetry.Store(true)
		}
		if err != nil {
			return recordOutcome(index, err)
		}
		b.Logger.Info("deleted", "path", "/"+*input.Bucket+"/"+*target.Key, "owner", getAccount(ctx).Access, "is_skipped", commit.IsSkipped)
		tombstones.Go(func() error { return recordOutcome(index, b.committer.finishCommit(commit)) })
		return context.Cause(tombstoneContext)
	})
	if err := cmp.Or(tombstones.Wait(), err); err != nil {
		return result, err
	} else if awaitsRetry.Load() { // An SDK does not retry the error of one key.
		return result, catalog.ErrOvertaken
	}
	for index, target := range targets {
		if failures[index] == nil {
			result.Deleted = append(result.Deleted, types.DeletedObject{Key: target.Key, VersionId: target.VersionId})
		} else {
			result.Error = append(result.Error, s3err.ObjectDeleteError(target.Key, target.VersionId, failures[index]))
		}
	}
	return result, nil
}
