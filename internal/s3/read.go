package s3

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	versity "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// nullVersionID is the version of every object in a bucket without versioning.
const nullVersionID = "null"

func checkVersionID(key string, versionID *string) error {
	if version := aws.ToString(versionID); version != "" && version != nullVersionID {
		return s3err.GetNoSuchVersionErr(key, version)
	}
	return nil
}

// getReadableObject does not tell others whether a key of a private bucket exists.
func (b *backend) getReadableObject(
	ctx context.Context, bucketName, key string, versionID *string,
) (*catalog.Object, error) {
	bucket, err := b.getBucket(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	r := getRequest(ctx)
	object := r.object
	if r.object = nil; object == nil || object.Key != key {
		object, err = b.Catalog.FindObject(b.getLookupContext(r), bucket, key)
	}
	switch {
	case err != nil:
		return nil, err
	case !isOwner(ctx, bucket) && (object == nil && !bucket.IsPublic || object != nil && !object.IsPublic):
		return nil, errAccessDenied
	case object == nil:
		return nil, errNoSuchKey
	}
	return object, checkVersionID(key, versionID)
}

// readableObject is an object whose row has authorized the caller.
type readableObject struct {
	*catalog.Object
	bucket *catalog.Bucket
	blobReader
}

// visitReadableObject calls visit with the object. If its blob is gone because the key has changed since the lookup, it
// starts again.
func (b *backend) visitReadableObject(
	ctx context.Context, bucketName, key string, versionID *string, visit func(readableObject) error,
) error {
	for previous := new(catalog.Object); ; {
		object, err := b.getReadableObject(ctx, bucketName, key, versionID)
		if err != nil {
			return err
		} else if object.Reference == previous.Reference && object.Grant == previous.Grant {
			return errBlobDeleted
		}
		if err := b.visitAuthorizedObject(ctx, object, visit); !errors.Is(err, errBlobDeleted) {
			return err
		}
		previous = object
	}
}

// visitAuthorizedObject reads for a caller other than the owner only what is public by ID, unless the grant is still to be added.
// The catalog may have lost a withdrawal, as a snapshot from just before a crash has, but the cluster has its tombstone.
func (b *backend) visitAuthorizedObject(ctx context.Context, object *catalog.Object, visit func(readableObject) error) error {
	bucket := getRequest(ctx).bucket
	visitAs := func(owner string) error {
		return visit(readableObject{object, bucket, b.gateways.getReader(object, owner).withRequestID(getRequest(ctx).getID())})
	}
	if isOwner(ctx, bucket) {
		return visitAs(bucket.Owner)
	} else if err := visitAs(""); !errors.Is(err, errBlobDeleted) {
		return err
	}
	if isPending, err := b.committer.outbox.IsGrantPending(b.ctx, bucket, object); err != nil {
		return b.gateways.translateError(err)
	} else if isPending {
		return visitAs(bucket.Owner)
	}
	return visitAs("") // The add may have finished since the first attempt.
}

// selection is the range of an object that a read asks for.
type selection struct {
	offset, length int64
	isPartial      bool
	// checksum covers exactly the range, or is empty.
	checksum catalog.Checksum
}

func selectRange(ctx context.Context, object *catalog.Object, input *s3.GetObjectInput) (s selection, err error) {
	s = selection{length: object.Size, checksum: object.Checksum}
	partNumber, validator := int(aws.ToInt32(input.PartNumber)), getRequest(ctx).Get("If-Range")
	switch {
	case partNumber > max(len(object.Parts), 1):
		return s, s3err.GetInvalidPartNumberRangeErr(int32(max(len(object.Parts), 1)), int32(partNumber))
	case partNumber > 0 && len(object.Parts) > 0:
		for _, part := range object.Parts[:partNumber-1] {
			s.offset += part.Size
		}
		part := object.Parts[partNumber-1]
		s.length, s.isPartial, s.checksum = part.Size, part.Size > 0, part.Checksum
	// A date in If-Range never matches, since two writes within a second have the same one.
	case validator == "" || validator == object.ETag:
		if s.offset, s.length, s.isPartial, err = versity.ParseObjectRange(object.Size, *input.Range); s.isPartial {
			s.checksum = catalog.Checksum{}
		}
	}
	return s, err
}

// describeObject returns the answer to a read without its body. With the error NotModified, it also has an output.
func describeObject(
	ctx context.Context, object *catalog.Object, input *s3.GetObjectInput,
) (*s3.GetObjectOutput, selection, error) {
	getHeader := func(name string) *string { return new(string(object.Headers[name])) }
	output := &s3.GetObjectOutput{
		ETag: &object.ETag, LastModified: &object.ModifiedAt, AcceptRanges: new("bytes"), Metadata: map[string]string{},
		CacheControl: getHeader("cache-control"), ContentDisposition: getHeader("content-disposition"),
		ContentEncoding: getHeader("content-encoding"), ContentLanguage: getHeader("content-language"),
		ContentType: getHeader("content-type"), ExpiresString: getHeader("expires"),
	}
	if *output.ContentType == "" {
		output.ContentType = new("binary/octet-stream")
	}
	for name, value := range object.Headers {
		if metadataName, isMetadata := strings.CutPrefix(name, metadataPrefix); isMetadata {
			output.Metadata[metadataName] = string(value)
		}
	}
	getRequest(ctx).servedObject = object
	getRequest(ctx).Set(blobIDHeader, object.BlobID.String())
	conditions := getRequest(ctx).resolveETagLists(versity.PreConditions{
		IfMatch: input.IfMatch, IfNoneMatch: input.IfNoneMatch,
		IfModSince: input.IfModifiedSince, IfUnmodeSince: input.IfUnmodifiedSince,
	}, "", object.ETag)
	if err := versity.EvaluatePreconditions(object.ETag, object.ModifiedAt, conditions); err != nil {
		return output, selection{}, err
	}
	s, err := selectRange(ctx, object, input)
	if output.ContentLength = &s.length; s.isPartial {
		output.ContentRange = new(fmt.Sprintf("bytes %d-%d/%d", s.offset, s.offset+s.length-1, object.Size))
	}
	if input.PartNumber != nil && len(object.Parts) > 0 {
		output.PartsCount = new(int32(len(object.Parts)))
	}
	if input.ChecksumMode != types.ChecksumModeEnabled {
		s.checksum = catalog.Checksum{}
	} else if s.checksum.Value != "" {
		output.ChecksumType = types.ChecksumType(object.Checksum.Type)
	}
	return output, s, err
}

func (b *backend) GetObject(ctx context.Context, input *s3.GetObjectInput) (output *s3.GetObjectOutput, err error) {
	if input.SSECustomerKey != nil {
		return nil, newNotImplementedError("Server-side encryption is not implemented.")
	}
	err = b.visitReadableObject(ctx, *input.Bucket, *input.Key, input.VersionId, func(object readableObject) (err error) {
		var s selection
		if output, s, err = describeObject(ctx, object.Object, input); err == nil {
			setChecksum(output, s.checksum)
			output.Body, err = b.downloader.openObject(ctx, object, s.offset, s.length)
		} else if getErrorResponse(err).StatusCode() == http.StatusNotModified {
			// A cache must not keep its copy of a blocked or deleted blob.
			if err := b.gateways.checkBlobReadable(getRequest(ctx).clientContext, object.blobReader, object.BlobID); err != nil {
				return err
			}
		}
		return err
	})
	return output, err
}

// HeadObject reads only the catalog if it has an Authorization header. Any other may come from a cache, which extends the
// life of its copy after a 200 (RFC 9111, section 4.3.5).
func (b *backend) HeadObject(ctx context.Context, input *s3.HeadObjectInput) (_ *s3.HeadObjectOutput, err error) {
	var object *catalog.Object
	if getRequest(ctx).Get("Authorization") != "" {
		object, err = b.getReadableObject(ctx, *input.Bucket, *input.Key, input.VersionId)
	} else {
		err = b.visitReadableObject(ctx, *input.Bucket, *input.Key, input.VersionId, func(current readableObject) error {
			object = current.Object
			return b.gateways.checkBlobReadable(getRequest(ctx).clientContext, current.blobReader, current.BlobID)
		})
	}
	if err != nil {
		return nil, err
	}
	get, s, err := describeObject(ctx, object, &s3.GetObjectInput{
		Range: input.Range, PartNumber: input.PartNumber, ChecksumMode: input.ChecksumMode,
		IfMatch: input.IfMatch, IfNoneMatch: input.IfNoneMatch,
		IfModifiedSince: input.IfModifiedSince, IfUnmodifiedSince: input.IfUnmodifiedSince,
	})
	output := &s3.HeadObjectOutput{
		ETag: get.ETag, LastModified: get.LastModified, AcceptRanges: get.AcceptRanges, Metadata: get.Metadata,
		CacheControl: get.CacheControl, ContentDisposition: get.ContentDisposition, ContentType: get.ContentType,
		ContentEncoding: get.ContentEncoding, ContentLanguage: get.ContentLanguage, ExpiresString: get.ExpiresString,
		ContentLength: get.ContentLength, ContentRange: get.ContentRange, PartsCount: get.PartsCount,
		ChecksumType: get.ChecksumType,
	}
	setChecksum(output, s.checksum)
	return output, err
}

func (b *backend) GetObjectAttributes(
	ctx context.Context, input *s3.GetObjectAttributesInput,
) (output s3response.GetObjectAttributesResponse, err error) {
	object, err := b.getReadableObject(ctx, *input.Bucket, *input.Key, input.VersionId)
	if err != nil {
		return output, err
	}
	output.ETag, output.ObjectSize = new(strings.Trim(object.ETag, `"`)), &object.Size
	output.LastModified, output.StorageClass = &object.ModifiedAt, types.StorageClassStandard
	if checksum := object.Checksum; checksum.Value != "" {
		output.Checksum = &types.Checksum{ChecksumType: types.ChecksumType(checksum.Type)}
		setChecksum(output.Checksum, checksum)
	}
	if len(object.Parts) == 0 {
		return output, nil
	}
	marker, _ := strconv.Atoi(*input.PartNumberMarker)
	start, limit := min(max(marker, 0), len(object.Parts)), int(aws.ToInt32(input.MaxParts))
	end := min(start+limit, len(object.Parts))
	output.ObjectParts = &s3response.ObjectParts{
		PartNumberMarker: start, NextPartNumberMarker: end, MaxParts: limit, IsTruncated: end < len(object.Parts),
		PartsCount: new(int32(len(object.Parts))),
	}
	if r := getRequest(ctx); !output.ObjectParts.IsTruncated { // versitygw omits the element by which a client ends its paging.
		r.finishResponse = func() {
			r.Response().SetBody(bytes.Replace(r.Response().Body(), []byte("<ObjectParts>"), []byte("<ObjectParts><IsTruncated>false</IsTruncated>"), 1))
		}
	}
	for i, part := range object.Parts[start:end] {
		entry := types.ObjectPart{PartNumber: new(int32(start + i + 1)), Size: &part.Size}
		setChecksum(&entry, part.Checksum)
		output.ObjectParts.Parts = append(output.ObjectParts.Parts, entry)
	}
	return output, nil
}

// GetObjectTagging reports no tags. aws-cli asks for them before a multipart copy.
func (b *backend) GetObjectTagging(ctx context.Context, bucketName, key, versionID string) (map[string]string, error) {
	_, err := b.getReadableObject(ctx, bucketName, key, &versionID)
	return nil, err
}
