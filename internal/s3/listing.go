package s3

import (
	"context"
	"encoding/base64"
	"net/http"
	"runtime"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	versity "github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
	"golang.org/x/sync/semaphore"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const publicListingWaitTimeout = time.Second

// newPublicListingLimit limits the listings of callers other than the owner to half of the catalog's reading connections.
// Anybody can start one, and it reads every private row that it skips.
func newPublicListingLimit() *semaphore.Weighted {
	const maxCount = 5
	return semaphore.NewWeighted(int64(min(max(runtime.GOMAXPROCS(0)/2, 1), maxCount)))
}

// objectPage is what the three listings of objects share.
type objectPage struct {
	objects  []s3response.Object
	prefixes []types.CommonPrefix
	// lastKey is nil unless the page is truncated.
	lastKey *string
}

func newQuery(prefix, delimiter *string, after catalog.Position, limit *int32) catalog.Query {
	return catalog.Query{Prefix: *prefix, Delimiter: *delimiter, After: after, Limit: int(*limit)}
}

func (b *backend) listObjects(
	ctx context.Context, bucketName string, query catalog.Query, showsOwner bool,
) (result objectPage, err error) {
	bucket, err := b.getListableBucket(ctx, bucketName)
	if err != nil {
		return result, err
	}
	var owner *types.Owner
	if showsOwner {
		owner = &types.Owner{ID: &bucket.Owner, DisplayName: &bucket.Owner}
	}
	if query.IsPublicOnly = !isOwner(ctx, bucket); query.IsPublicOnly {
		waitContext, cancel := context.WithTimeout(b.ctx, publicListingWaitTimeout)
		defer cancel()
		if b.publicListings.Acquire(waitContext, 1) != nil {
			return result, s3err.GetAPIError(s3err.ErrSlowDown)
		}
		defer b.publicListings.Release(1)
	}
	page, err := b.Catalog.ListObjects(b.ctx, bucket, query)
	if err != nil {
		return result, err
	}
	keysSize := 0
	result.objects = make([]s3response.Object, len(page.Rows))
	for i := range page.Rows {
		row := &page.Rows[i]
		keysSize += len(row.Key)
		result.objects[i] = s3response.Object{
			Key: &row.Key, Size: &row.Size, ETag: &row.ETag, LastModified: &row.ModifiedAt, Owner: owner,
			StorageClass: types.ObjectStorageClassStandard,
		}
	}
	for _, prefix := range page.Prefixes {
		keysSize += len(prefix)
		result.prefixes = append(result.prefixes, types.CommonPrefix{Prefix: &prefix})
	}
	if page.IsTruncated {
		result.lastKey = &page.Next.Key
	}
	return result, getRequest(ctx).reserveListingMemory(len(page.Rows)+len(page.Prefixes), keysSize)
}

func (b *backend) ListObjects(ctx context.Context, input *s3.ListObjectsInput) (s3response.ListObjectsResult, error) {
	query := newQuery(input.Prefix, input.Delimiter, catalog.Position{Key: *input.Marker}, input.MaxKeys)
	page, err := b.listObjects(ctx, *input.Bucket, query, true)
	return s3response.ListObjectsResult{
		Name: input.Bucket, Prefix: input.Prefix, Delimiter: versity.GetPtrFromString(*input.Delimiter),
		Marker: input.Marker, MaxKeys: input.MaxKeys, NextMarker: page.lastKey, IsTruncated: new(page.lastKey != nil),
		Contents: page.objects, CommonPrefixes: page.prefixes,
	}, err
}

func (b *backend) ListObjectsV2(
	ctx context.Context, input *s3.ListObjectsV2Input,
) (result s3response.ListObjectsV2Result, err error) {
	lastKey, err := base64.RawURLEncoding.DecodeString(*input.ContinuationToken)
	if err != nil {
		return result, newError(http.StatusBadRequest, "InvalidArgument", "The continuation token is not from a listing.")
	}
	after := catalog.Position{Key: max(string(lastKey), *input.StartAfter)}
	query := newQuery(input.Prefix, input.Delimiter, after, input.MaxKeys)
	page, err := b.listObjects(ctx, *input.Bucket, query, aws.ToBool(input.FetchOwner))
	result = s3response.ListObjectsV2Result{
		Name: input.Bucket, Prefix: input.Prefix, Delimiter: versity.GetPtrFromString(*input.Delimiter),
		StartAfter: versity.GetPtrFromString(*input.StartAfter), MaxKeys: input.MaxKeys,
		KeyCount: new(int32(len(page.objects) + len(page.prefixes))), IsTruncated: new(page.lastKey != nil),
		Contents: page.objects, CommonPrefixes: page.prefixes,
	}
	if getRequest(ctx).Request().URI().QueryArgs().Has("continuation-token") {
		result.ContinuationToken = input.ContinuationToken
	}
	if page.lastKey != nil {
		result.NextContinuationToken = new(base64.RawURLEncoding.EncodeToString([]byte(*page.lastKey)))
	}
	return result, err
}

// ListObjectVersions lists each object as its only version. Tools use it to empty a bucket.
func (b *backend) ListObjectVersions(
	ctx context.Context, input *s3.ListObjectVersionsInput,
) (s3response.ListVersionsResult, error) {
	query := newQuery(input.Prefix, input.Delimiter, catalog.Position{Key: *input.KeyMarker}, input.MaxKeys)
	page, err := b.listObjects(ctx, *input.Bucket, query, true)
	result := s3response.ListVersionsResult{
		Name: input.Bucket, Prefix: input.Prefix, Delimiter: versity.GetPtrFromString(*input.Delimiter),
		KeyMarker: input.KeyMarker, VersionIdMarker: input.VersionIdMarker, MaxKeys: input.MaxKeys,
		NextKeyMarker: page.lastKey, IsTruncated: new(page.lastKey != nil), CommonPrefixes: page.prefixes,
	}
	if page.lastKey != nil {
		result.NextVersionIdMarker = new(nullVersionID)
	}
	for _, object := range page.objects {
		result.Versions = append(result.Versions, s3response.ObjectVersion{
			Key: object.Key, Size: object.Size, ETag: object.ETag, LastModified: object.LastModified, Owner: object.Owner,
			VersionId: new(nullVersionID), IsLatest: new(true), StorageClass: types.ObjectVersionStorageClassStandard,
		})
	}
	return result, err
}

func (b *backend) ListMultipartUploads(
	ctx context.Context, input *s3.ListMultipartUploadsInput,
) (result s3response.ListMultipartUploadsResult, err error) {
	bucket, err := b.getOwnedBucket(ctx, *input.Bucket)
	if err != nil {
		return result, err
	}
	after := catalog.Position{Key: *input.KeyMarker, UploadID: *input.UploadIdMarker}
	page, err := b.Catalog.ListUploads(b.ctx, bucket, newQuery(input.Prefix, input.Delimiter, after, input.MaxUploads))
	result = s3response.ListMultipartUploadsResult{
		Bucket: bucket.Name, Prefix: *input.Prefix, Delimiter: *input.Delimiter, MaxUploads: int(*input.MaxUploads),
		KeyMarker: after.Key, UploadIDMarker: after.UploadID, IsTruncated: page.IsTruncated,
		NextKeyMarker: page.Next.Key, NextUploadIDMarker: page.Next.UploadID,
	}
	owner := s3response.Owner{ID: bucket.Owner, DisplayName: bucket.Owner}
	for _, upload := range page.Rows {
		result.Uploads = append(result.Uploads, s3response.Upload{
			Key: upload.Key, UploadID: upload.ID, Initiated: upload.CreatedAt, StorageClass: types.StorageClassStandard,
			Owner: owner, Initiator: s3response.Initiator(owner),
			ChecksumAlgorithm: types.ChecksumAlgorithm(upload.Object.Checksum.Algorithm),
			ChecksumType:      types.ChecksumType(upload.Object.Checksum.Type),
		})
	}
	for _, prefix := range page.Prefixes {
		result.CommonPrefixes = append(result.CommonPrefixes, s3response.CommonPrefix{Prefix: prefix})
	}
	return result, err
}
