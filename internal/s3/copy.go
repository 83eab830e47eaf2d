package s3

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	versity "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// referenceSource adds a reference with options to the blob of the object that copySource names, and returns that
// object. inspect may refuse it first.
func (b *backend) referenceSource(
	ctx context.Context, copySource string, expectedOwner *string, expected versity.PreConditions,
	options []client.Option, inspect func(source readableObject) error,
) (source *catalog.Object, err error) {
	bucketName, key, versionID, err := versity.ParseCopySource(copySource)
	if err != nil {
		return nil, err
	}
	if bucket, err := b.getBucket(ctx, bucketName); err != nil {
		return nil, err
	} else if owner := aws.ToString(expectedOwner); owner != "" && owner != bucket.Owner {
		return nil, errAccessDenied
	}
	defer getRequest(ctx).startKeepAlive(b.ctx, time.Now())()
	err = b.visitReadableObject(ctx, bucketName, key, &versionID, func(object readableObject) error {
		source = object.Object
		conditions := getRequest(ctx).resolveETagLists(expected, "X-Amz-Copy-Source-", object.ETag)
		if err := versity.EvaluateCopySourcePreconditions(object.ETag, object.ModifiedAt, conditions); err != nil {
			return err
		}
		if err := inspect(object); err != nil {
			return err
		}
		if !isOwner(ctx, object.bucket) { // Another owner can add a reference only once the grant exists.
			if err := b.committer.finishKey(object.bucket, key); err != nil {
				return err
			}
		}
		_, err := b.getClient(ctx).AddReference(b.ctx, object.BlobID, options...)
		return b.gateways.translateError(err)
	})
	return source, err
}

// digestRange returns the digest of a range of object. It reads the range only if the catalog has no such digest.
func (b *backend) digestRange(object readableObject, offset, length int64, algorithm string) (catalog.Digest, error) {
	parts, partOffset := object.Parts, int64(0)
	if len(parts) == 0 {
		parts = []catalog.Digest{{Size: object.Size, ETag: object.ETag, Checksum: object.Checksum}}
	}
	for _, part := range parts {
		if partOffset == offset && part.Size == length && (algorithm == "" || algorithm == part.Checksum.Algorithm) {
			return part, nil
		}
		partOffset += part.Size
	}
	digest, err := object.readDigest(b.ctx, offset, length, algorithm)
	if err == nil && digest.Size != length {
		err = fmt.Errorf("read %d bytes at offset %d of %s, expected %d", digest.Size, offset, object.BlobID, length)
	}
	return digest, b.gateways.translateError(err)
}

func (object readableObject) readDigest(ctx context.Context, offset, length int64, algorithm string) (_ catalog.Digest, err error) {
	var reader io.ReadCloser
	if length == object.Size {
		reader = object.openVerifiedContent(ctx)
	} else if length == 0 {
		reader = http.NoBody
	} else if reader, err = object.client.OpenRange(ctx, object.BlobID, offset, length, object.visibility, client.WithChecksums()); err != nil {
		return catalog.Digest{}, err
	}
	defer reader.Close()
	return computeDigest(catalog.Checksum{Algorithm: algorithm}, func(hashes io.Writer) (int64, error) { return copyContent(hashes, reader) })
}

// openVerifiedContent returns all of object. The last Read fails unless the content matches the blob ID.
func (object readableObject) openVerifiedContent(ctx context.Context) io.ReadCloser {
	reader, destination := io.Pipe()
	go func() {
		_, err := object.client.Stream(ctx, object.BlobID, destination, object.visibility)
		destination.CloseWithError(err)
	}()
	return reader
}

func isSelfCopy(copySource string, bucket *catalog.Bucket, key string) bool {
	sourceBucketName, sourceKey, _, _ := versity.ParseCopySource(copySource) // referenceSource reports an error.
	return sourceBucketName == bucket.Name && sourceKey == key
}

// CopyObject adds a reference to the source's blob. The copy keeps the source's ETag and parts.
func (b *backend) CopyObject(
	ctx context.Context, input s3response.CopyObjectInput,
) (output s3response.CopyObjectOutput, err error) {
	c := newPreconditions(input.IfMatch, input.IfNoneMatch)
	bucket, object, err := b.prepareWrite(ctx, *input.Bucket, *input.Key, c)
	if err != nil {
		return output, err
	}
	keepsHeaders := input.MetadataDirective != types.MetadataDirectiveReplace
	algorithm := strings.ToUpper(string(input.ChecksumAlgorithm))
	isOwnSource := isSelfCopy(*input.CopySource, bucket, object.Key)
	if isOwnSource && keepsHeaders && algorithm == "" {
		return output, s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	}
	var source *catalog.Object
	write, isPublicRequested := catalog.Write{Order: b.getWriteOrder(ctx), Check: c.getCheck()}, object.IsPublic
	if isOwnSource {
		write.IsPublication = object.IsPublic && !object.FollowsBucket
		write.Check = func(current *catalog.Object) error {
			if current == nil || current.Reference != source.Reference || current.Grant != source.Grant {
				return catalog.ErrObjectChanged
			}
			return c.checkObject(current)
		}
	}
	pending := b.committer.beginWrite(bucket, object, write.Order)
	defer pending.endWrite()
	source, err = b.referenceSource(ctx, *input.CopySource, input.ExpectedSourceBucketOwner, versity.PreConditions{
		IfMatch: input.CopySourceIfMatch, IfNoneMatch: input.CopySourceIfNoneMatch,
		IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
	}, pending.getOptions(), func(source readableObject) error {
		// Tools rename an object, or change its headers, with a copy that names no ACL. That must not publish it.
		if object.IsPublic = isPublicRequested && (source.IsPublic || !object.FollowsBucket); object.IsPublic {
			if err := b.committer.checkPublishable(source.blobReader, source.BlobID); err != nil {
				return err
			}
		}
		object.ETag, object.Checksum, object.Parts = source.ETag, source.Checksum, source.Parts
		if algorithm != "" && algorithm != source.Checksum.Algorithm {
			digest, err := b.digestRange(source, 0, source.Size, algorithm)
			if err != nil {
				return err
			}
			object.ETag, object.Checksum, object.Parts = digest.ETag, digest.Checksum, nil
		}
		return pending.recordBlob(source.BlobID)
	})
	if err != nil {
		return output, err
	}
	if object.BlobID, object.Size = source.BlobID, source.Size; keepsHeaders {
		object.Headers = source.Headers
	}
	if err := b.putObject(ctx, pending, write); err != nil {
		return output, err
	}
	output.CopyObjectResult = &s3response.CopyObjectResult{
		ETag: &object.ETag, LastModified: &object.ModifiedAt, ChecksumType: types.ChecksumType(object.Checksum.Type),
	}
	setChecksum(output.CopyObjectResult, object.Checksum)
	return output, nil
}

func containsETag(condition string) bool { return strings.Trim(condition, `"*`) != "" }

// UploadPartCopy records a range of the source's blob, and stores no bytes.
func (b *backend) UploadPartCopy(
	ctx context.Context, input *s3.UploadPartCopyInput,
) (output s3response.CopyPartResult, err error) {
	bucket, upload, err := b.getOpenUpload(ctx, *input.Bucket, *input.Key, *input.UploadId)
	if err != nil {
		return output, err
	}
	part := catalog.Part{Number: *input.PartNumber, ModifiedAt: b.Catalog.GetTime().UTC()}
	isOwnSource := isSelfCopy(*input.CopySource, bucket, upload.Key)
	hasETag := containsETag(aws.ToString(input.CopySourceIfMatch))
	source, err := b.referenceSource(ctx, *input.CopySource, input.ExpectedSourceBucketOwner, versity.PreConditions{
		IfMatch: input.CopySourceIfMatch, IfNoneMatch: input.CopySourceIfNoneMatch,
		IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
	}, b.getPartOptions(bucket, upload), func(source readableObject) error {
		// Unless the client names the source's ETag, it may have derived its ranges from the size of the replaced object.
		if origin := upload.Object.InitialOrigin; isOwnSource && !hasETag && origin != nil && *origin != source.GetOrigin() {
			return catalog.ErrObjectChanged
		}
		offset, length, err := versity.ParseCopySourceRange(source.Size, *input.CopySourceRange)
		if part.Offset = offset; err == nil {
			// The parser makes an open-ended range one byte too long.
			length = min(length, source.Size-offset)
			part.Digest, err = b.digestRange(source, offset, length, upload.Object.Checksum.Algorithm)
		}
		if err != nil {
			return err
		}
		return b.Catalog.RecordPartBlob(b.ctx, bucket, upload, source.BlobID)
	})
	if err != nil {
		return output, err
	}
	part.BlobID, part.BlobSize, part.IsPrivateCopy = source.BlobID, source.Size, !source.IsPublic
	if isOwnSource {
		part.SelfCopyOrigin, part.IsUnconditionalSelfCopy = source.GetOrigin(), !hasETag
	}
	output.ETag, output.LastModified = &part.ETag, part.ModifiedAt
	setChecksum(&output, part.Checksum)
	return output, b.putPart(ctx, bucket, upload, part)
}
