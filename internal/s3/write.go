package s3

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	versity "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/transport/presence"
)

// preconditions are the If-Match and If-None-Match of a write. An absent one is empty.
type preconditions struct{ ifMatch, ifNoneMatch string }

func newPreconditions(ifMatch, ifNoneMatch *string) preconditions {
	return preconditions{strings.Clone(aws.ToString(ifMatch)), strings.Clone(aws.ToString(ifNoneMatch))}
}

func (c preconditions) isEmpty() bool { return c == preconditions{} }

func (c preconditions) checkObject(current *catalog.Object) error {
	isMatch := func(etag string) bool {
		return current != nil && (etag == "*" || versity.AreEtagsSame(etag, current.ETag))
	}
	switch {
	case c.ifMatch != "" && current == nil:
		return errNoSuchKey
	case c.ifMatch != "" && !isMatch(c.ifMatch):
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
	case isMatch(strings.TrimPrefix(c.ifNoneMatch, "W/")):
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
	}
	return nil
}

// checkPreconditions refuses a write before it stores anything. The commit checks again.
func (b *backend) checkPreconditions(bucket *catalog.Bucket, key string, c preconditions) error {
	if c.isEmpty() {
		return nil
	}
	return b.checkCurrentObject(bucket, key, c.checkObject)
}

func (b *backend) checkCurrentObject(bucket *catalog.Bucket, key string, check catalog.Precondition) error {
	current, err := b.Catalog.FindObject(b.ctx, bucket, key)
	if err != nil {
		return err
	}
	return check(current)
}

func (b *backend) getWriteOrder(ctx context.Context, bucket *catalog.Bucket, key string, isOverwrite bool) (catalog.WriteOrder, error) {
	return b.Catalog.GetWriteOrder(b.ctx, bucket, key, getRequest(ctx).arrival, isOverwrite)
}

// prepareWrite returns the caller's bucket, and the object that the request describes, without its content.
func (b *backend) prepareWrite(
	ctx context.Context, bucketName, key string, c preconditions,
) (*catalog.Bucket, *catalog.Object, error) {
	bucket, err := b.getOwnedBucket(ctx, bucketName)
	if err != nil {
		return nil, nil, err
	}
	object, err := parseObject(ctx, bucket, key)
	if err != nil {
		return nil, nil, err
	}
	if object.Order, err = b.getWriteOrder(ctx, bucket, key, c.isEmpty()); err != nil {
		return nil, nil, err
	}
	return bucket, object, b.checkPreconditions(bucket, key, c)
}

// putObject commits object, whose reference exists.
func (b *backend) putObject(
	ctx context.Context, bucket *catalog.Bucket, object *catalog.Object, check catalog.Precondition,
) error {
	w := b.getWriter(ctx)
	err := b.commitObject(w, bucket, object, check, func() error {
		return b.Catalog.PutObject(b.ctx, bucket, object, check, w.confirmCaller)
	})
	if err == nil {
		getRequest(ctx).Set(blobIDHeader, object.BlobID.String())
		getRequest(ctx).isSkipped = object.IsSkipped
	}
	return err
}

func (b *backend) PutObject(
	ctx context.Context, input s3response.PutObjectInput,
) (output s3response.PutObjectOutput, err error) {
	c := newPreconditions(input.IfMatch, input.IfNoneMatch)
	bucket, object, err := b.prepareWrite(ctx, *input.Bucket, *input.Key, c)
	if err != nil {
		return output, err
	}
	content := body{
		Reader: input.Body, size: aws.ToInt64(input.ContentLength), checksum: getChecksum(&input, input.ChecksumAlgorithm),
	}
	if r := getRequest(ctx); r.Method() == http.MethodPost {
		fields := r.getFields()
		if err := checkForm(fields); err != nil {
			return output, err
		}
		content.formMD5 = fields["content-md5"]
		content.size = getFormFileSizeLimit(int64(r.Request().Header.ContentLength()), b.MaxObjectSize)
	}
	digest, id, err := b.storeBody(ctx, content, b.assignReference(object)...)
	if err != nil {
		return output, err
	}
	object.BlobID, object.Size, object.ETag, object.Checksum = id, digest.Size, digest.ETag, digest.Checksum
	if err := b.putObject(ctx, bucket, object, c.checkObject); err != nil {
		return output, err
	}
	output.ETag, output.ChecksumType = object.ETag, types.ChecksumType(object.Checksum.Type)
	setChecksum(&output, object.Checksum)
	return output, nil
}

// preparedKey is the state of a deletion's key before its caller was confirmed.
type preparedKey struct {
	// reference is empty if the key had no object.
	reference string
	order     catalog.WriteOrder
}

// prepareDeletion returns the state of each key of targets, and confirms the caller.
func (b *backend) prepareDeletion(
	ctx context.Context, bucketName string, targets ...types.ObjectIdentifier,
) (map[string]preparedKey, error) {
	bucket, err := b.getBucket(ctx, bucketName)
	if err != nil || !isOwner(ctx, bucket) {
		return nil, err // deleteObject refuses each target of another owner.
	}
	prepared := make([]preparedKey, len(targets))
	if err := b.visitTargets(targets, func(index int, target types.ObjectIdentifier) (err error) {
		if prepared[index].order, err = b.getWriteOrder(ctx, bucket, *target.Key, true); err != nil {
			return err
		}
		current, err := b.Catalog.FindObject(b.ctx, bucket, *target.Key)
		if current != nil {
			prepared[index].reference = current.Reference
		}
		return err
	}); err != nil {
		return nil, err
	}
	keys := map[string]preparedKey{}
	for index, target := range targets {
		keys[*target.Key] = prepared[index]
	}
	return keys, b.confirmCaller(ctx)
}

const (
	// minTargetChunkSize exceeds presence.MaxConfirmationCount, so that no two targets confirm their caller concurrently.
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

// deleteObject calls confirmCaller for an object other than the one that prepareDeletion has found.
func (b *backend) deleteObject(
	ctx context.Context, bucketName string, target types.ObjectIdentifier, key preparedKey, confirmCaller func() error,
) (isSkipped bool, _ error) {
	bucket, err := b.getOwnedBucket(ctx, bucketName)
	if err != nil {
		return false, err
	}
	if err := checkVersionID(*target.Key, target.VersionId); err != nil {
		return false, err
	}
	conditions := versity.ObjectDeletePreconditions{
		IfMatch: target.ETag, IfMatchLastModTime: target.LastModifiedTime, IfMatchSize: target.Size,
	}
	key.order.IsOverwrite = conditions == versity.ObjectDeletePreconditions{}
	isChecked := false // An obsolete deletion succeeds only without the check.
	err = b.Catalog.DeleteObject(b.ctx, bucket, *target.Key, key.order, func(current *catalog.Object) error {
		if isChecked = true; current == nil {
			return nil
		}
		if current.Reference != key.reference {
			if err := confirmCaller(); err != nil {
				return err
			}
		}
		return versity.EvaluateObjectDeletePreconditions(current.ETag, current.ModifiedAt, current.Size, conditions)
	})
	return err == nil && !isChecked, err
}

func (b *backend) DeleteObject(ctx context.Context, input *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	target := types.ObjectIdentifier{
		Key: input.Key, VersionId: input.VersionId,
		ETag: input.IfMatch, LastModifiedTime: input.IfMatchLastModifiedTime, Size: input.IfMatchSize,
	}
	keys, err := b.prepareDeletion(ctx, *input.Bucket, target)
	if err == nil {
		getRequest(ctx).isSkipped, err = b.deleteObject(ctx, *input.Bucket, target, keys[*target.Key], b.getWriter(ctx).confirmCaller)
	}
	return &s3.DeleteObjectOutput{}, err
}

// DeleteObjects has only presence.MaxConfirmationCount confirmations. So it defers the keys that have changed since
// prepareDeletion to a further round, until it can confirm the caller for each one with its key locked.
func (b *backend) DeleteObjects(
	ctx context.Context, input *s3.DeleteObjectsInput,
) (result s3response.DeleteResult, _ error) {
	targets, startTime := input.Delete.Objects, time.Now()
	var keys map[string]preparedKey
	for remainingCount := presence.MaxConfirmationCount; len(targets) > 0; {
		confirmCaller, stopKeepAlive := b.getWriter(ctx).confirmCaller, func() {}
		if isFirst := remainingCount == presence.MaxConfirmationCount; isFirst || len(targets) > remainingCount {
			var err error
			if keys, err = b.prepareDeletion(ctx, *input.Bucket, targets...); err != nil {
				return result, err
			}
			confirmCaller = func() error { return catalog.ErrObjectChanged }
			if remainingCount--; isFirst {
				stopKeepAlive = getRequest(ctx).startKeepAlive(b.ctx, startTime)
			}
		}
		failures := make([]error, len(targets))
		err := b.visitTargets(targets, func(index int, target types.ObjectIdentifier) error {
			isSkipped, err := b.deleteObject(ctx, *input.Bucket, target, keys[*target.Key], confirmCaller)
			if failures[index] = err; err == nil {
				b.Logger.Info("deleted", "path", "/"+*input.Bucket+"/"+*target.Key, "owner", getAccount(ctx).Access, "is_skipped", isSkipped)
			} else if getErrorResponse(err).StatusCode() >= http.StatusInternalServerError {
				return err
			}
			return nil
		})
		if stopKeepAlive(); err != nil {
			return result, err
		}
		var deferred []types.ObjectIdentifier
		for index, target := range targets {
			switch err := failures[index]; {
			case err == nil:
				result.Deleted = append(result.Deleted, types.DeletedObject{Key: target.Key, VersionId: target.VersionId})
			case errors.Is(err, catalog.ErrObjectChanged) && remainingCount > 0:
				deferred = append(deferred, target)
			default:
				result.Error = append(result.Error, s3err.ObjectDeleteError(target.Key, target.VersionId, err))
			}
		}
		targets = deferred
	}
	return result, nil
}
