package s3

import (
	"context"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	versity "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// preconditions are the If-Match and If-None-Match of a write. An absent one is empty.
type preconditions struct{ ifMatch, ifNoneMatch string }

func newPreconditions(ifMatch, ifNoneMatch *string) preconditions {
	return preconditions{strings.Clone(aws.ToString(ifMatch)), strings.Clone(aws.ToString(ifNoneMatch))}
}

func (c preconditions) isEmpty() bool { return c == preconditions{} }

// getCheck returns nil if the write is unconditional.
func (c preconditions) getCheck() catalog.Precondition {
	if c.isEmpty() {
		return nil
	}
	return c.checkObject
}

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
	return bucket, object, b.Catalog.CheckPrecondition(b.ctx, bucket, key, b.getWriteOrder(ctx), c.getCheck())
}

// putObject commits pending, whose retention reference exists.
func (b *backend) putObject(ctx context.Context, pending *pendingWrite, write catalog.Write) error {
	getRequest(ctx).queued.waitForEarlierWrites(b.ctx)
	commit, err := pending.commitWrite(b.getWriter(ctx), func() (catalog.Commit, error) {
		write.IsPending = true
		return b.Catalog.PutObject(b.ctx, pending.bucket, pending.object, write)
	})
	if getRequest(ctx).queued.leaveQueue(); err != nil {
		return err
	}
	getRequest(ctx).Set(blobIDHeader, pending.object.BlobID.String())
	getRequest(ctx).isSkipped = commit.IsSkipped
	return b.committer.finishCommit(commit)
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
	write := catalog.Write{Order: b.getWriteOrder(ctx), Check: c.getCheck()}
	pending := b.committer.beginWrite(bucket, object, write.Order)
	defer pending.endWrite()
	content.prepareUpload = pending.recordBlob
	digest, id, err := b.spool.storeBody(ctx, content, pending.getOptions()...)
	if err != nil {
		return output, err
	}
	object.BlobID, object.Size, object.ETag, object.Checksum = id, digest.Size, digest.ETag, digest.Checksum
	if err := b.putObject(ctx, pending, write); err != nil {
		return output, err
	}
	output.ETag, output.ChecksumType = object.ETag, types.ChecksumType(object.Checksum.Type)
	setChecksum(&output, object.Checksum)
	return output, nil
}
